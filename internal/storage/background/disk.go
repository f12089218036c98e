package background

import (
	"slices"
	"sync"
	"time"
)

// A write of the log waits behind every transfer that the disk has accepted. So a node's tasks make one transfer at a
// time, and a shorter one on a slower disk (journal/decisions/storage/slow-disk.md).
const (
	minTransferSize = 128 << 10
	// MaxTransferSize is in bytes.
	MaxTransferSize = 512 << 10
	// A write that lasts longer than targetTransferTime halves the size, and one that takes under half of it doubles it.
	targetTransferTime = 4 * time.Millisecond
	// While the size is at its minimum, a Deferrable transfer is followed by none for deferralFactor times its duration.
	// That leaves the disk to the checkpoints of other nodes that share it.
	deferralFactor = 16
	// priorityCheckInterval is how soon a waiting transfer notices a new priority or the end of its task.
	priorityCheckInterval = 50 * time.Millisecond
	// stuckTransferTime keeps a transfer that hangs on a bad sector from blocking the others.
	stuckTransferTime = time.Second
)

// Priority orders the transfers of a node's tasks.
type Priority uint8

const (
	// Deferrable work gets the time that Normal work leaves, and little of a slow disk. It does not make up for its waits.
	Deferrable Priority = iota
	// Normal work takes turns.
	Normal
	// Urgent work waits for nothing.
	Urgent
)

// diskQueue admits one transfer at a time.
type diskQueue struct {
	mutex sync.Mutex
	// startedAt is that of the running transfer, or zero.
	startedAt time.Time
	// waiters are in their order of arrival.
	waiters       []*diskWaiter
	transferSize  int
	deferredUntil time.Time
}

type diskWaiter struct {
	priority Priority
	// admitted is closed when the waiter has its turn.
	admitted chan struct{}
}

// admitNext requires the mutex.
func (q *diskQueue) admitNext() {
	if !q.startedAt.IsZero() || len(q.waiters) == 0 {
		return
	}
	now := time.Now()
	index := slices.IndexFunc(q.waiters, func(w *diskWaiter) bool { return w.priority > Deferrable })
	if index < 0 && now.Before(q.deferredUntil) {
		return
	}
	index = max(index, 0)
	close(q.waiters[index].admitted)
	q.startedAt, q.waiters = now, slices.Delete(q.waiters, index, index+1)
}

// waitForTurn returns false if the transfer must run out of turn. Otherwise the caller must call endTurn.
func (q *diskQueue) waitForTurn(t *Task) (priority Priority, hasTurn bool) {
	w := &diskWaiter{admitted: make(chan struct{})}
	for isQueued := false; ; isQueued = true {
		priority = t.pace.GetPriority()
		q.mutex.Lock()
		index := slices.Index(q.waiters, w)
		if isQueued && index < 0 {
			q.mutex.Unlock()
			return priority, true
		}
		if priority == Urgent || t.ctx.Err() != nil || !q.startedAt.IsZero() && time.Since(q.startedAt) > stuckTransferTime {
			q.waiters = slices.DeleteFunc(q.waiters, func(other *diskWaiter) bool { return other == w })
			q.mutex.Unlock()
			return priority, false
		}
		if w.priority = priority; !isQueued {
			q.waiters = append(q.waiters, w)
		}
		q.admitNext()
		q.mutex.Unlock()
		select {
		case <-w.admitted:
			return priority, true
		case <-time.After(priorityCheckInterval):
		}
	}
}

// endTurn takes the bytes that the transfer has written.
func (q *diskQueue) endTurn(priority Priority, writtenSize int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	duration := time.Since(q.startedAt)
	switch {
	case duration > targetTransferTime:
		q.transferSize = max(q.transferSize/2, minTransferSize)
	case duration < targetTransferTime/2 && writtenSize >= q.transferSize:
		q.transferSize = min(q.transferSize*2, MaxTransferSize)
	}
	if priority == Deferrable && q.transferSize == minTransferSize && duration > targetTransferTime {
		q.deferredUntil = time.Now().Add(min(deferralFactor*duration, stuckTransferTime))
	}
	q.startedAt = time.Time{}
	q.admitNext()
}

func (q *diskQueue) getTransferSize() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.transferSize
}

// RunRead is RunBlocking for one read of at most MaxTransferSize, which waits for its turn at the disk.
func (t *Task) RunRead(read func() error) error {
	if t == nil {
		return read()
	}
	return t.RunBlocking(func() error {
		return t.runTransfer(func(int) (int, error) { return 0, read() })
	})
}

// RunWrites calls write with consecutive parts of data, each in its turn at the disk. All but the last are multiples of 4 KiB.
func (t *Task) RunWrites(data []byte, write func(part []byte) error) error {
	if t == nil {
		return write(data)
	}
	return t.RunBlocking(func() (err error) {
		for len(data) > 0 && err == nil {
			err = t.runTransfer(func(maxSize int) (size int, err error) {
				part := data[:min(maxSize, len(data))]
				data = data[len(part):]
				return len(part), write(part)
			})
		}
		return err
	})
}

func (t *Task) runTransfer(transfer func(maxSize int) (writtenSize int, err error)) error {
	q, queuedAt := &t.budget.disk, time.Now()
	priority, hasTurn := q.waitForTurn(t)
	if priority == Deferrable {
		t.dueAt = t.dueAt.Add(time.Since(queuedAt))
	}
	if !hasTurn {
		_, err := transfer(MaxTransferSize)
		return err
	}
	writtenSize, err := transfer(q.getTransferSize())
	q.endTurn(priority, writtenSize)
	return err
}
