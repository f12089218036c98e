package node

import (
	"context"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/message"
	"heathmoor.example/checkoutdb/internal/pacing"
)

// maxMailboxBytes bounds the payloads that wait for a stalled actor. Their senders retry.
const maxMailboxBytes = 128 << 20

// driver runs one actor in its own goroutine, with an unblocking mailbox.
type driver struct {
	router *router
	actor  message.Actor
	// outgoing collects what the actor sends during one iteration.
	outgoing []message.Message
	wake     chan struct{}
	// pacer, if set, makes a busy actor sleep between iterations, which saves wake-ups and lengthens its batches.
	pacer *pacing.Pacer

	mutex        sync.Mutex
	mailbox      []message.Message
	mailboxBytes int
}

// Send implements message.Sender.
func (d *driver) Send(m message.Message) { d.outgoing = append(d.outgoing, m) }

func (d *driver) enqueue(messages ...message.Message) {
	d.mutex.Lock()
	wasEmpty := len(d.mailbox) == 0
	for _, m := range messages {
		if m.Event != nil || d.mailboxBytes < maxMailboxBytes {
			d.mailbox, d.mailboxBytes = append(d.mailbox, m), d.mailboxBytes+len(m.Payload)
		}
	}
	d.mutex.Unlock()
	if wasEmpty {
		select {
		case d.wake <- struct{}{}:
		default:
		}
	}
}

func (d *driver) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var batch []message.Message
	var timerAt time.Time
	for done := ctx.Done(); ; {
		select {
		case <-d.wake:
		case <-timer.C:
			timerAt = time.Time{}
		case <-done:
			return
		}
		d.mutex.Lock()
		batch, d.mailbox, d.mailboxBytes = d.mailbox, batch[:0], 0
		d.mutex.Unlock()
		for i := range batch {
			d.actor.Receive(time.Now(), batch[i])
		}
		clear(batch)
		wakeAt := d.actor.Flush(time.Now())
		d.router.dispatch(d.outgoing)
		clear(d.outgoing)
		d.outgoing = d.outgoing[:0]
		// An early Flush is harmless, so the timer is reset only to fire sooner.
		if !wakeAt.IsZero() && (timerAt.IsZero() || wakeAt.Before(timerAt)) {
			timerAt = wakeAt
			timer.Reset(time.Until(wakeAt))
		}
		if d.pacer != nil {
			d.pacer.Count(time.Now(), len(batch))
			time.Sleep(d.pacer.GetInterval())
		}
	}
}
