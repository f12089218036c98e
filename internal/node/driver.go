package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/core/pacing"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// maxMailboxBytes bounds the payloads that wait for a stalled actor. Their senders retry.
const maxMailboxBytes = 128 << 20

const maxQueuedDispatchCount = 64

// panicExitCode is that of the Go runtime.
const panicExitCode = 2

// driver runs one actor. Whoever sets isScheduled owns the actor, until it clears the flag or signals wake.
//
// Waking a thread costs more than most iterations, so an idle actor that never blocks runs one iteration in the
// goroutine that gave it a message. Every other iteration runs in the driver's own goroutine.
type driver struct {
	router   *router
	actor    message.Actor
	isInline bool
	// logger, if set, reports stalls.
	logger *slog.Logger
	// pacer, if set, makes a busy actor sleep between iterations, which saves wake-ups and lengthens its batches.
	pacer *pacing.Pacer
	wake  chan struct{}
	// dispatches, if set, passes the outgoing messages to a goroutine of their own.
	dispatches      chan []message.Message
	busyNanoseconds atomic.Int64
	// isStopped ends an iteration early, as a crash would. A replica's mailbox can hold many seconds of work.
	isStopped atomic.Bool

	// The owner uses these fields.
	batch, outgoing, local []message.Message
	timer                  *time.Timer
	timerAt                time.Time

	mutex        sync.Mutex
	mailbox      []message.Message
	mailboxBytes int
	isScheduled  bool
	isTimerDue   bool
}

// newDriver returns a driver that queues its messages until run starts.
func newDriver(r *router) *driver {
	d := &driver{router: r, wake: make(chan struct{}, 1), isScheduled: true}
	d.wake <- struct{}{}
	return d
}

// Send implements message.Sender.
func (d *driver) Send(m message.Message) { d.outgoing = append(d.outgoing, m) }

func (d *driver) enqueue(messages ...message.Message) {
	d.mutex.Lock()
	for _, m := range messages {
		if m.Event != nil || d.mailboxBytes < maxMailboxBytes {
			d.mailbox, d.mailboxBytes = append(d.mailbox, m), d.mailboxBytes+len(m.Payload)
		}
	}
	d.scheduleAndUnlock()
}

func (d *driver) handleTimer() {
	d.mutex.Lock()
	d.isTimerDue = true
	d.scheduleAndUnlock()
}

func (d *driver) scheduleAndUnlock() {
	wasScheduled := d.isScheduled
	d.isScheduled = true
	d.mutex.Unlock()
	if wasScheduled {
		return
	}
	if d.isInline && d.getPause() == 0 {
		if d.iterateInline(); d.tryRelease() {
			return
		}
	}
	d.wake <- struct{}{}
}

// iterateInline ends the process if the actor panics. An HTTP handler would recover, and leave the actor owned forever.
func (d *driver) iterateInline() {
	defer func() {
		if value := recover(); value != nil {
			fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", value, debug.Stack())
			os.Exit(panicExitCode)
		}
	}()
	d.iterate()
}

func (d *driver) getPause() time.Duration {
	if d.pacer == nil {
		return 0
	}
	return d.pacer.GetInterval()
}

// tryRelease gives up the ownership if there is nothing to do.
func (d *driver) tryRelease() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isScheduled = len(d.mailbox) > 0 || d.isTimerDue
	return !d.isScheduled
}

func (d *driver) iterate() {
	d.mutex.Lock()
	d.batch, d.mailbox, d.mailboxBytes = d.mailbox, d.batch[:0], 0
	if d.isTimerDue {
		d.isTimerDue, d.timerAt = false, time.Time{}
	}
	d.mutex.Unlock()
	start := time.Now()
	now := start
	for i := range d.batch {
		if d.isStopped.Load() {
			return
		}
		d.actor.Receive(now, d.batch[i])
		now = start.Add(time.Since(start)) // This reads one clock, where time.Now reads two.
	}
	wakeAt := d.actor.Flush(now)
	if d.pacer != nil {
		d.pacer.Count(now, len(d.batch))
	}
	clear(d.batch)
	// An early Flush is harmless, so the timer is reset only to fire sooner.
	if !wakeAt.IsZero() && (d.timerAt.IsZero() || wakeAt.Before(d.timerAt)) {
		d.timerAt = wakeAt
		d.timer.Reset(time.Until(wakeAt))
	}
	if d.dispatches == nil {
		d.local, d.outgoing = d.router.dispatch(d.outgoing, d.local), d.outgoing[:0]
	} else if len(d.outgoing) > 0 {
		d.dispatches <- d.outgoing
		d.outgoing = make([]message.Message, 0, len(d.outgoing))
	}
	elapsed := time.Since(start)
	if d.busyNanoseconds.Add(int64(elapsed)); elapsed >= message.MinStallDuration && d.logger != nil {
		d.logger.Warn("an actor stalled", "duration", elapsed)
	}
}

func (d *driver) run(ctx context.Context) {
	d.timer = time.AfterFunc(0, d.handleTimer)
	defer d.timer.Stop()
	context.AfterFunc(ctx, func() { d.isStopped.Store(true) })
	if d.dispatches != nil {
		var dispatcher sync.WaitGroup
		dispatcher.Go(func() {
			for messages := range d.dispatches {
				d.local = d.router.dispatch(messages, d.local)
			}
		})
		defer dispatcher.Wait()
		defer close(d.dispatches)
	}
	for done := ctx.Done(); ; {
		select {
		case <-d.wake:
		case <-done:
			return
		}
		for isReleased := false; !isReleased && ctx.Err() == nil; isReleased = d.tryRelease() {
			d.iterate()
			time.Sleep(d.getPause())
		}
	}
}
