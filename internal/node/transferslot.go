package node

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const minPullTimeout = 5 * time.Second

var errOtherTransfer = errors.New("the replica is receiving another snapshot")

// transferSlot limits a store to one incoming snapshot, because each takes the store's whole size on the disk.
// That of a higher leaderTerm replaces the current one: raft ignores the snapshot of a deposed leader.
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
}

func (t *transfer) Read(buffer []byte) (int, error) {
	if t.slot.current.Load() != t {
		return 0, errOtherTransfer
	}
	return t.stream.Read(buffer)
}

func (s *transferSlot) isBusy() bool { return s.current.Load() != nil }

// runTransfer passes stream to read. It returns errOtherTransfer if it does not get the slot, or fails after losing it.
func (s *transferSlot) runTransfer(kind streamKind, leaderTerm uint64, stream io.Reader, read func(io.Reader) (state.Snapshot, error)) (state.Snapshot, error) {
	t := &transfer{s, stream, leaderTerm, kind, time.Now()}
	for isAcquired := false; !isAcquired; {
		current := s.current.Load()
		isTimedOut := current != nil && current.leaderTerm == leaderTerm && current.kind == pullSnapshot && kind == pushSnapshot &&
			time.Since(current.startTime) >= minPullTimeout<<s.pullTimeoutCount.Load()
		if current != nil && current.leaderTerm >= leaderTerm && !isTimedOut {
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
