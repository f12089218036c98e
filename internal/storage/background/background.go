// Package background paces a node's checkpoints, merges and verification.
//
// A task works in short steps at a rate that its owner derives from the rate of writes. It sleeps only while it is
// ahead of that rate, and yields its core only while it is on time, so neither can make it fall behind.
package background

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minSleep bounds a task's timer wake-ups.
	minSleep = 4 * time.Millisecond
	// yieldInterval is how long an event loop waits for the core of a task that is late by at most maxLag.
	yieldInterval = 100 * time.Microsecond
	maxLag        = 200 * time.Millisecond
)

// Budget limits the number of tasks that use a processor at the same time.
type Budget struct{ slots chan struct{} }

// NewBudget returns a Budget of slotCount processors.
func NewBudget(slotCount int) *Budget { return &Budget{make(chan struct{}, slotCount)} }

// Task is one goroutine's share of a Budget. A nil Task is unlimited.
type Task struct {
	ctx     context.Context
	budget  *Budget
	getRate func() float64
	// dueAt is when the finished steps were due.
	dueAt     time.Time
	yieldedAt time.Time
}

// RunTask calls work with a slot of the budget. getRate returns the task's current rate, in units per second.
func (b *Budget) RunTask(ctx context.Context, getRate func() float64, work func(*Task) error) error {
	b.slots <- struct{}{}
	defer func() { <-b.slots }()
	return work(&Task{ctx: ctx, budget: b, getRate: getRate, dueAt: time.Now()})
}

// RunBlocking lends the task's slot to other tasks while operation waits for a disk, a peer or a timer.
func (t *Task) RunBlocking(operation func() error) error {
	if t != nil {
		<-t.budget.slots
		defer func() { t.budget.slots <- struct{}{} }()
	}
	return operation()
}

// FinishStep accounts for unitCount units of work, and returns when the next step is due or the task is cancelled.
func (t *Task) FinishStep(unitCount int) error {
	if t == nil {
		return nil
	}
	t.dueAt = t.dueAt.Add(time.Duration(float64(unitCount) / t.getRate() * float64(time.Second)))
	return t.RunBlocking(func() error {
		if delay := time.Until(t.dueAt); delay >= minSleep {
			return Sleep(t.ctx, delay)
		}
		return t.ctx.Err()
	})
}

// YieldCore lets the threads that wait for this core run first. It is cheap enough for a call every few microseconds.
// The kernel would otherwise give a task half of a core that it shares with an event loop, in slices of milliseconds.
func (t *Task) YieldCore() {
	if t == nil || time.Since(t.yieldedAt) < yieldInterval || time.Since(t.dueAt) > maxLag {
		return
	}
	// The runtime would take the processor of an ordinary system call that lasts, and then poll every 20 µs.
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	t.yieldedAt = time.Now()
}

// Sleep waits for delay, or until ctx ends.
func Sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err()
}
