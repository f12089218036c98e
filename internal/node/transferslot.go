package node

import (
	"errors"
	"io"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
)

var errOtherTransfer = errors.New("the replica is receiving another snapshot")

// transferSlot limits a store to one incoming snapshot, because each takes the store's whole size on the disk.
// That of a higher leaderTerm replaces the current one: raft ignores the snapshot of a deposed leader.
type transferSlot struct{ current atomic.Pointer[transfer] }

// transfer is a stream whose reads fail once it has lost its slot.
type transfer struct {
	slot       *transferSlot
	stream     io.Reader
	leaderTerm uint64
}

func (t *transfer) Read(buffer []byte) (int, error) {
	if t.slot.current.Load() != t {
		return 0, errOtherTransfer
	}
	return t.stream.Read(buffer)
}

func (s *transferSlot) isBusy() bool { return s.current.Load() != nil }

// runTransfer passes stream to read. It returns errOtherTransfer if it does not get the slot, or fails after losing it.
func (s *transferSlot) runTransfer(leaderTerm uint64, stream io.Reader, read func(io.Reader) (state.Snapshot, error)) (state.Snapshot, error) {
	t := &transfer{s, stream, leaderTerm}
	for isAcquired := false; !isAcquired; {
		current := s.current.Load()
		if current != nil && current.leaderTerm >= leaderTerm {
			return nil, errOtherTransfer
		}
		isAcquired = s.current.CompareAndSwap(current, t)
	}
	snapshot, err := read(t)
	if !s.current.CompareAndSwap(t, nil) && err != nil {
		return nil, errOtherTransfer
	}
	return snapshot, err
}
