package sim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// driver stands for the goroutine of one actor. Each iteration starts after its own random delay.
type driver struct {
	process           *process
	port              message.Port
	actor             message.Actor
	replica           *replication.Replica // set if it is the actor
	mailbox, outgoing []message.Message
	// isScheduled means that an iteration is in the event queue, or waits for blockedUntil.
	isScheduled, isWaiting bool
	blockedUntil, timerAt  time.Duration
}

// Send implements message.Sender.
func (d *driver) Send(m message.Message) { d.outgoing = append(d.outgoing, m) }

func (d *driver) scheduleRun() {
	if d.isScheduled {
		return
	}
	s := d.process.Simulation
	delay := s.ActorDelay
	if d.port == message.LogPort {
		delay = s.SyncDelay
	}
	d.isScheduled = true
	s.Queue.Push(s.Now+s.DrawDuration(delay), d)
}

func (d *driver) blockUntil(end time.Duration) {
	s := d.process.Simulation
	d.blockedUntil = end
	s.Schedule(end-s.Now, func() {
		if d.isWaiting {
			d.isWaiting = false
			d.Execute()
		}
	})
}

func (d *driver) Execute() {
	p := d.process
	d.isWaiting = p.Now < d.blockedUntil
	if d.isWaiting || !p.isRunning() {
		return
	}
	d.isScheduled = false
	if delay, isSet := d.runActor(); isSet && (d.timerAt == 0 || p.Now+delay < d.timerAt) {
		d.timerAt = p.Now + delay
		p.Queue.Push(d.timerAt, (*driverTimer)(d))
	}
	for _, m := range d.outgoing {
		p.sendMessage(m)
	}
	d.outgoing = d.outgoing[:0]
}

// runActor returns the delay after which the actor must run again, if any.
func (d *driver) runActor() (delay time.Duration, isSet bool) {
	now := d.process.readClock()
	for i := 0; i < len(d.mailbox); i++ { // A store can append to the mailbox meanwhile.
		if d.replica != nil && d.mailbox[i].Event != nil {
			d.process.deliverToReplica(now, d.replica, d.mailbox[i])
		} else {
			d.actor.Receive(now, d.mailbox[i])
		}
	}
	d.mailbox = d.mailbox[:0]
	wakeAt := d.actor.Flush(now)
	if batcher, isBatcher := d.actor.(message.Batcher); isBatcher {
		if !now.Before(batcher.GetRoundDeadline()) && batcher.StartRound(now) {
			wakeAt = d.actor.Flush(now)
		}
		if deadline := batcher.GetRoundDeadline(); now.Before(deadline) {
			wakeAt = message.GetEarlier(wakeAt, deadline)
		}
	}
	return max(wakeAt.Sub(now), 1), !wakeAt.IsZero()
}

type driverTimer driver

func (t *driverTimer) Execute() {
	if t.timerAt == t.process.Now {
		t.timerAt = 0
		(*driver)(t).scheduleRun()
	}
}
