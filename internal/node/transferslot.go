package node

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	minPullTimeout = 5 * time.Second
	// A transfer is fast for fastTransferWindow after it has received fastTransferSize within that time.
	fastTransferSize, fastTransferWindow = 16 << 20, 2 * time.Second
)

var errOtherTransfer = errors.New("the replica is receiving another snapshot")

// transferSlot limits a store to one incoming snapshot, because each takes the store's whole size on the disk.
// That of a higher leaderTerm replaces the current one, unless that is a fast push; see Replica.AttributeToLeader.
// A push also replaces a pull of its own term that has timed out, because the pull's source may be slow.
type transferSlot struct {
	current atomic.Pointer[transfer]
	// pullTimeoutCount counts the pulls that were replaced that way since the last complete transfer. Each doubles the
	// timeout, so that pushes that always fail cannot keep a long pull from finishing.
	pullTimeoutCount atomic.Uint32
}

// transfer is a stream whose reads fail once it has lost its slot.
type transfer struct {
	slot       *transferSlot
	stream     io.Reader
	leaderTerm uint64
	kind       streamKind
	startTime  time.Time
	// windowSize bytes have been read since windowStart.
	windowStart time.Time
	windowSize  int
	fastUntil   atomic.Pointer[time.Time]
}

func (t *transfer) Read(buffer []byte) (int, error) {
	if t.slot.current.Load() != t {
		return 0, errOtherTransfer
	}
	size, err := t.stream.Read(buffer)
	if t.windowSize += size; t.windowSize >= fastTransferSize {
		now := time.Now()
		if now.Sub(t.windowStart) <= fastTransferWindow {
			t.fastUntil.Store(new(now.Add(fastTransferWindow)))
		}
		t.windowStart, t.windowSize = now, 0
	}
	return size, err
}

// isFastPush is false for the checkpoint of a detached log, which no leader would accept as its own.
func (t *transfer) isFastPush() bool {
	fastUntil := t.fastUntil.Load()
	return t.kind == pushSnapshot && t.leaderTerm != 0 && fastUntil != nil && time.Now().Before(*fastUntil)
}

func (s *transferSlot) isBusy() bool { return s.current.Load() != nil }

// runTransfer passes stream to read. It returns errOtherTransfer if it does not get the slot, or fails after losing it.
func (s *transferSlot) runTransfer(kind streamKind, leaderTerm uint64, stream io.Reader, read func(io.Reader) (state.Snapshot, error)) (state.Snapshot, error) {
	t := &transfer{slot: s, stream: stream, leaderTerm: leaderTerm, kind: kind, startTime: time.Now(), windowStart: time.Now()}
	for isAcquired := false; !isAcquired; {
		current := s.current.Load()
		isTimedOut := current != nil && current.leaderTerm == leaderTerm && current.kind == pullSnapshot && kind == pushSnapshot &&
			time.Since(current.startTime) >= minPullTimeout<<s.pullTimeoutCount.Load()
		if current != nil && (current.leaderTerm >= leaderTerm && !isTimedOut || current.isFastPush()) {
			return nil, errOtherTransfer
		}
		if isAcquired = s.current.CompareAndSwap(current, t); isAcquired && isTimedOut {
			s.pullTimeoutCount.Add(1)
		}
	}
	snapshot, err := read(t)
	if err == nil {
		s.pullTimeoutCount.Store(0)
	}
	if !s.current.CompareAndSwap(t, nil) && err != nil {
		return nil, errOtherTransfer
	}
	return snapshot, err
}
