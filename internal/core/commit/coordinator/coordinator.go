// Package coordinator is the state machine of order groups. Its leader runs two-phase commit for the group's customers.
//
// A request becomes a transaction, which makes attempts until one has an outcome. An attempt sends prepares, collects
// votes, and proposes its decision. The decision, the idempotency record and the order are one log command.
//
// Ordering obligations:
//
//   - Only the log settles an attempt whose decision is proposed, and only under the attempt's own term.
//   - Clients and participants learn a decision only after it is applied.
//   - A customer's commit is proposed only after all of that customer's earlier attempts are proposed.
//   - An attempt of an earlier term without a stored commit is aborted: the new term's first entry fences it.
package coordinator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// The first byte of a log command. A recordCommand continues with a schema.Record. An abortCommand continues with the
// attempt's sequence, and stores no outcome, so the key stays usable.
const (
	recordCommand byte = iota + 1
	abortCommand
)

// Hold is the fault-injection event that stops decisions before they are proposed, or before they are delivered.
type Hold struct{ Decisions, Delivery bool }

func (h Hold) isActive() bool { return h.Decisions || h.Delivery }

// Coordinator implements replication.StateMachine.
type Coordinator struct {
	layout    *layout.Layout
	group     *layout.Group
	table     *orders.Table
	outbox    message.Outbox
	responder *rpc.Responder
	tracker   *leaders.Tracker
	random    *rand.Rand
	hold      Hold
	rate      rateMeter
	leader    *leader // nil on a follower
}

// New returns the state machine of an order group.
func New(l *layout.Layout, group *layout.Group, store state.Store, outbox message.Outbox, random *rand.Rand) *Coordinator {
	tracker := leaders.NewTracker(l, outbox)
	tracker.IsFirstHintChange = true
	return &Coordinator{
		layout: l, group: group, table: orders.NewTable(store, l.HashSeed), outbox: outbox,
		responder: rpc.NewResponder(outbox), tracker: tracker, random: random,
	}
}

// Apply implements replication.StateMachine.
func (c *Coordinator) Apply(now time.Time, command []byte) {
	if c.rate.countDecision(now) {
		c.announceTraffic(now, false)
	}
	switch command[0] {
	case recordCommand:
		c.table.AddRecord(command[1:])
	case abortCommand:
	default:
		panic(fmt.Sprintf("group %s: committed command of type %d: unknown command type", c.group.Name, command[0]))
	}
	if c.leader != nil {
		c.leader.finishAttempt(now, command)
	}
}

// FinishEntry implements replication.StateMachine.
func (c *Coordinator) FinishEntry(index uint64) { c.table.FinishEntry(index) }

// EncodeMetadata implements replication.StateMachine. All replicated state is in the store.
func (*Coordinator) EncodeMetadata() []byte { return nil }

// Restore implements replication.StateMachine.
func (c *Coordinator) Restore([]byte) error {
	c.table.ClearCache()
	return nil
}

// StartLeading implements replication.StateMachine.
func (c *Coordinator) StartLeading(now time.Time, proposer *replication.Proposer) {
	c.leader = newLeader(now, c, proposer)
}

func (c *Coordinator) announceTraffic(now time.Time, isFailover bool) {
	c.outbox.Post(message.GatewayPort, message.TrafficExpected{Group: c.group.ID, CallsPerSecond: c.rate.getRecentRate(now), IsFailover: isFailover})
}

// StopLeading implements replication.StateMachine.
func (c *Coordinator) StopLeading() {
	c.leader.refuseWaiters()
	c.leader = nil
	c.table.ClearCache()
}

// CountInDoubt implements replication.StateMachine.
func (c *Coordinator) CountInDoubt() (int, time.Time) {
	if c.leader == nil || len(c.leader.attempts) == 0 {
		return 0, time.Time{}
	}
	return c.leader.attemptCount, c.leader.attempts[0].startedAt
}

// Receive implements message.Actor.
func (c *Coordinator) Receive(now time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case Hold:
		if c.hold = event; c.leader != nil {
			c.leader.releaseHeld(now)
		}
	case replication.LeaderChanged:
		c.announceTraffic(now, true)
	}
	switch messageType, reader := m.Open(); {
	case messageType == message.Requests && c.leader != nil:
		c.leader.receiveRequests(now, m.From.Node, &reader)
	case messageType == message.Requests:
		for request := range rpc.ReadRequests(m.From.Node, &reader) {
			c.responder.RespondCode(request.Caller, schema.NotLeader)
		}
	case messageType == message.LeaderHint:
		if group, isChanged := c.tracker.ReceiveHint(&reader); isChanged && c.leader != nil && c.leader.streamsByGroup[group] != nil {
			c.leader.streamsByGroup[group].resendBatches(now, 0)
		}
	case messageType == message.StreamReply && c.leader != nil:
		c.leader.receiveReply(now, &reader)
	}
}

// Flush implements message.Actor.
func (c *Coordinator) Flush(now time.Time) (wakeAt time.Time) {
	if c.leader != nil {
		wakeAt = c.leader.flush(now)
	}
	c.responder.Flush(now)
	return wakeAt
}
