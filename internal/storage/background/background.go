// Package background paces a node's checkpoints, merges and verification.
//
// A task works in short steps at a rate that its owner derives from the rate of writes. It sleeps only while it is
// ahead of that rate, so pacing cannot make it fall behind.
package background

import (
	"context"
	"runtime"
	"time"
)

// minSleep bounds a task's timer wake-ups.
const minSleep = 4 * time.Millisecond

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
	dueAt time.Time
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
		runtime.Gosched()
		return t.ctx.Err()
	})
}

// Sleep waits for delay, or until ctx ends.
func Sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err()
}
