package loadsim

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// maxStepDuration is the time after which an actor with a backlog lets the rest of its thread run.
const maxStepDuration = 2 * time.Millisecond

// driver runs one actor in a loop, and charges for its work.
type driver struct {
	process           *process
	port              message.Port
	loop              *loop
	actor             message.Actor
	batcher           message.Batcher // actor or nil
	mailbox, outgoing []message.Message
	wakeAt            time.Duration
}

func (d *driver) start(actor message.Actor, l *loop) {
	d.actor, d.loop = actor, l
	d.batcher, _ = actor.(message.Batcher)
	if d.port != message.LogPort { // The log is written at the end of each iteration.
		l.drivers = append(l.drivers, d)
	}
	l.wake()
}

// Send implements message.Sender.
func (d *driver) Send(m message.Message) {
	if messageType, _ := m.Open(); messageType == message.StreamBatch {
		d.process.charge(scaleByKiB(d.process.costs.CoordinationKiB, len(m.Payload)))
	}
	d.outgoing = append(d.outgoing, m)
}

func (d *driver) runActor() {
	p, t := d.process, d.loop.thread
	if len(d.mailbox) == 0 && t.now < d.wakeAt {
		return
	}
	count := 0
	for end := t.now + maxStepDuration; count < len(d.mailbox) && t.now < end; count++ {
		d.actor.Receive(p.convertTime(t.now), d.mailbox[count])
		p.charge(p.costs.getReceiveCost(&d.mailbox[count]))
	}
	d.mailbox = slices.Delete(d.mailbox, 0, count)
	d.loop.isPending = d.loop.isPending || len(d.mailbox) > 0
	d.wakeAt = never
	if wakeAt := d.actor.Flush(p.convertTime(t.now)); !wakeAt.IsZero() {
		d.wakeAt = wakeAt.Sub(p.clockEpoch)
	}
}

// dispatchOutput passes on what the actor has sent. Other threads see it only when this one has reached that time.
func (d *driver) dispatchOutput() {
	p, t := d.process, d.loop.thread
	var later []message.Message
	for _, m := range d.outgoing {
		target := p.primary
		if receiver := p.drivers[m.To.Port]; m.To.Node == p.ID && receiver != nil {
			target = receiver.loop
		}
		if target.thread == t && d.loop.postedCount == 0 {
			p.route(m)
		} else {
			later = append(later, m)
		}
	}
	d.outgoing = d.outgoing[:0]
	if len(later) > 0 {
		d.loop.post(func() {
			for _, m := range later {
				p.route(m)
			}
		})
	}
}

func (p *process) route(m message.Message) {
	if m.To.Node == p.ID {
		p.deliver(m)
	} else {
		p.queueForPeer(m)
	}
}

func (c *Costs) getReceiveCost(m *message.Message) time.Duration {
	cost := c.Message
	switch event := m.Event.(type) {
	case replication.EntriesCommitted:
		for _, entry := range event.Entries {
			cost += scaleByKiB(c.ApplyKiB, len(entry.Data))
		}
	case []*gateway.Submission:
		for _, submission := range event {
			cost += c.RPC * time.Duration(len(submission.Calls))
		}
	}
	switch messageType, reader := m.Open(); messageType {
	case message.StreamBatch:
		cost += scaleByKiB(c.VoteKiB, len(m.Payload))
	case message.Requests:
		for range rpc.ReadRequests(m.From.Node, &reader) {
			cost += c.RPC
		}
	case message.Responses:
		rpc.ReadResponseHeader(&reader)
		for range rpc.ReadResponses(&reader) {
			cost += c.RPC
		}
	}
	return cost
}
