// Package coordinator is the state machine of order groups. Its leader runs two-phase commit for the group's customers.
//
// A request becomes a transaction, which makes attempts until one has an outcome. An attempt sends prepares, collects
// votes, and proposes its decision. The decision, the idempotency record and the order are one log command.
//
// This package receives requests, proposes and applies commands, and connects these parts, none of which imports it:
//
//   - operation says what each kind of write changes, checks and stores.
//   - twophase has the attempts, their votes and decisions, and the streams to the participants.
//   - scheduler decides when a transaction makes an attempt, and in which order that prepares.
//   - purchaselimit counts a customer's purchases.
//   - liveness confirms that the client of a decline still waits.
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

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Coordinator implements replication.StateMachine.
type Coordinator struct {
	layout     *layout.Layout
	group      *layout.Group
	store      state.Store
	table      *orders.Table
	reads      *commit.ReadServer
	maintainer *commit.Maintainer
	outbox     message.Outbox
	responder  *rpc.Responder
	duplicates rpc.DuplicateFilter
	tracker    *leaders.Tracker
	random     *rand.Rand
	clock      *grouptime.MajorityClock
	failpoint  DecisionFailpoint
	// now is the time of the last input, for the callbacks of reads.
	now time.Time
	metadata
	state     reconcile.State
	gate      reconcile.Gate
	resharder *reshard.Resharder
	// expiredHoldCount and lateExpiryCount cover all leaderships of this process.
	expiredHoldCount, lateExpiryCount uint64
	// proposer is nil on a follower. leader is also nil while a command.TermOffset is proposed, and in a phase without peers.
	proposer *replication.Proposer
	leader   *leader
}

// New returns the state machine of an order group.
func New(l *layout.Layout, group *layout.Group, store state.Store, outbox message.Outbox, random *rand.Rand) *Coordinator {
	tracker := leaders.NewTracker(l, outbox)
	tracker.IsFirstHintChange = true
	responder := rpc.NewResponder(outbox)
	reads := commit.NewReadServer(store, responder)
	table := orders.NewTable(store.Put, l.HashSeed)
	table.Holds.Store = store
	c := &Coordinator{
		group: group, store: store, table: table, outbox: outbox,
		responder: responder, reads: reads, maintainer: commit.NewMaintainer(group, reads), tracker: tracker, random: random,
		clock: grouptime.NewMajorityClock(group, outbox),
		gate:  reconcile.Gate{Responder: responder},
	}
	c.resharder = reshard.New(reshard.Options{
		Layout: l, Group: group, Outbox: outbox, Random: random, Machine: reshardMachine{c}, Reads: reads, Gate: &c.gate, History: &c.state.History,
	})
	c.maintainer.Resharder = c.resharder
	c.setLayout(c.resharder.GetLayout())
	return c
}

// Apply implements replication.StateMachine.
func (c *Coordinator) Apply(now time.Time, encoded []byte) {
	reader := codec.NewReader(encoded[1:])
	switch encoded[0] {
	case command.Commit:
		c.applyRecord(now, c.countCommit(reader))
	case command.Record:
		c.addUnsharedWrite(reader.PeekRest())
		c.applyRecord(now, reader.PeekRest())
	case command.Abort:
		if c.leader != nil {
			c.leader.finishAttempt(now, nil)
		}
	case command.GroupTime:
		c.loggedTime = max(c.loggedTime, reader.ReadInt())
	case command.TimeSetBack:
		c.applyTimeSetBack(reader.ReadInt())
	case command.HoldsEnded:
		c.holdsActiveFrom = max(c.holdsActiveFrom, reader.ReadInt())
	case command.TermOffset:
		c.termOffset = max(c.termOffset, reader.ReadUint())
		c.startTerm(now)
	case command.Reshard:
		c.resharder.Apply(now, reader.PeekRest())
	case command.Maintenance:
		c.applyMaintenance(now, reader.PeekRest())
	case command.CoordinatorReconciled:
		c.applyReconciled(&reader)
	case command.PeerPoint:
		c.state.History.SetPeerPosition(layout.GroupID(reader.ReadUint()), replication.ReadHistoryPoint(&reader))
	case command.Heartbeat:
		c.applyHeartbeat(now, &reader)
	case command.SalesVerified:
		c.areSalesVerified = true
	case command.SalvageRequired:
		c.state.NeedsSalvage = true
	case command.AcceptedLoss:
		c.addLosses(schema.ReadAcceptedLosses(&reader))
	case command.DataLossAcknowledgement, command.RollbackReport:
	case command.RestoredBackup:
		c.maintainer.BackupID = reader.ReadUint()
	default:
		panic(fmt.Sprintf("group %s: committed command of type %d: unknown command type", c.group.Name, encoded[0]))
	}
}

// countCommit adds a command.Commit to its participants' digests, and returns its record.
func (c *Coordinator) countCommit(encoded codec.Reader) (record []byte) {
	count := encoded.ReadCount()
	participants := encoded
	for range count {
		encoded.ReadUint()
	}
	record = encoded.PeekRest()
	id := schema.ReadAttemptID(&encoded)
	hasPaymentBranch := false
	for range count {
		participant := layout.GroupID(participants.ReadUint())
		c.digests.GetDigest(participant).AddAttempt(id)
		hasPaymentBranch = hasPaymentBranch || c.layout.Groups[participant].Kind == layout.Payment
	}
	if !hasPaymentBranch { // An inventory group's digest can be on this group's disks.
		c.addUnsharedWrite(record)
	}
	return record
}

func (c *Coordinator) applyRecord(now time.Time, record []byte) {
	c.table.AddRecord(record)
	if c.leader != nil {
		c.leader.finishAttempt(now, record)
	}
}

// FinishEntry implements replication.StateMachine.
func (c *Coordinator) FinishEntry(index uint64) {
	c.table.FinishEntry(index)
	c.gate.FinishEntry(index)
}

// StartLeading implements replication.StateMachine.
func (c *Coordinator) StartLeading(now time.Time, proposer *replication.Proposer) {
	c.proposer, c.table.Holds.IsLeader = proposer, true
	c.startTerm(now)
	c.resharder.StartLeading(proposer)
}

// StopLeading implements replication.StateMachine.
func (c *Coordinator) StopLeading() {
	if c.leader != nil {
		c.endTerm()
	}
	c.proposer, c.table.Holds.IsLeader = nil, false
	c.resharder.StopLeading()
}

func (c *Coordinator) endTerm() {
	c.leader.refuseWaiters()
	c.gate.StopLeading()
	c.leader = nil
	c.reads.EndTerm()
}

// ListProblems implements replication.ProblemReporter.
func (c *Coordinator) ListProblems() []control.Problem {
	if c.leader == nil {
		return c.resharder.ListProblems()
	}
	problems := c.state.AppendProblems(c.maintainer.AppendProblems(c.leader.reconciliation.ListProblems()), c.group.Name)
	return c.leader.appendTimeProblems(c.leader.appendVerificationProblem(problems))
}

// GetReconciliationState implements replication.Reconciler.
func (c *Coordinator) GetReconciliationState() replication.ReconciliationState {
	return replication.ReconciliationState{
		ReconciledTerm: c.state.ReconciledTerm,
		HasLostCommits: c.leader != nil && c.leader.reconciliation.HasLostCommits() || c.resharder.GetPhase() == reshard.Lost,
		IsStandby:      c.resharder.IsStandby(),
	}
}

// SetHistory implements replication.Reconciler.
func (c *Coordinator) SetHistory(history replication.History) { c.state.History = history }

// getRefusal returns the answer to every request, or schema.OK if this replica serves.
func (c *Coordinator) getRefusal() schema.Code {
	if c.leader == nil || !c.clock.IsKnown() {
		return schema.NotLeader
	}
	return c.leader.reconciliation.GetRefusal()
}

// CountInDoubt implements replication.StateMachine.
func (c *Coordinator) CountInDoubt() (int, time.Time) {
	if c.leader == nil {
		return 0, time.Time{}
	}
	return c.leader.attempts.CountUnapplied()
}

// Receive implements message.Actor.
func (c *Coordinator) Receive(now time.Time, m message.Message) {
	c.now = now
	switch event := m.Event.(type) {
	case DecisionFailpoint:
		c.failpoint = event
		if c.leader != nil {
			c.leader.observeFailpoint(now)
		}
	case replication.TransferPending:
		reshardMachine{c}.PrepareChange(now)
	case replication.Confirmation:
		c.state.Confirmation = event
	}
	c.resharder.Receive(now, m)
	switch messageType, reader := m.Open(); {
	case !c.duplicates.Admit(now, m):
	case messageType == message.Requests && c.getRefusal() == schema.OK:
		c.leader.server.Receive(now, m.From.Node, &reader)
	case messageType == message.Requests:
		for request := range rpc.ReadRequests(m.From.Node, &reader) {
			c.refuseRequest(&request)
		}
	case messageType == message.ClockReading:
		if c.clock.ReceiveReading(now, m.From.Node, &reader); c.leader != nil {
			c.leader.setTimeBack(now)
		}
	case messageType == message.WaitReplies && c.leader != nil:
		c.leader.liveness.ReceiveReplies(now, &reader)
	case messageType == message.LeaderHint:
		if group, isChanged := c.tracker.ReceiveHint(&reader); isChanged && c.leader != nil {
			c.leader.observeLeaderChange(now, group)
		}
	case messageType == message.StreamReply && c.leader != nil:
		c.leader.receiveReply(now, m.From, &reader)
	}
}

// Flush implements message.Actor.
func (c *Coordinator) Flush(now time.Time) (wakeAt time.Time) {
	c.now = now
	if c.leader != nil {
		wakeAt = c.leader.flush(now)
	}
	wakeAt = message.GetEarlier(wakeAt, c.clock.Flush(now))
	wakeAt = message.GetEarlier(wakeAt, c.resharder.Flush(now))
	c.responder.Flush(now)
	return wakeAt
}
