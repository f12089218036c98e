package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The witnesses of an order group are its payment groups, whose disks are never its own. Every batch carries its applied
// index, and every reply says which one the participant has stored. An inventory group can share this group's disks, so its
// position is witnessed once the entry in which this group has logged it is.

// heartbeatInterval bounds the age of a copy of the disks that looks current: an idle log would otherwise have the same
// position for any length of time (journal/decisions/recovery/witnessed-writes.md).
const heartbeatInterval = 500 * time.Millisecond

// eagerWitnessAttemptCount is the concurrency from which a position does not wait for the next round. The payment group then
// syncs continuously anyway (journal/decisions/performance/sell-out-latency.md).
const eagerWitnessAttemptCount = 128

// heartbeat is a leader's state for its periodic log entry.
type heartbeat struct {
	dueAt time.Time
	// isProposed keeps a leader without a quorum from filling its log.
	isProposed bool
	// index is that of the last applied one, which each participant is sent even if no other batch is due.
	index uint64
}

// streamPositions is what one stream has exchanged of the two groups' log positions.
type streamPositions struct {
	// sentIndex is this group's highest index in the stream.
	sentIndex uint64
	// latest is the participant's highest position in any reply, and logged the highest that is proposed or applied.
	latest, logged replication.HistoryPoint
	// requestedIndex is the highest reconcile.Positions.RequiredIndex whose commit.WitnessedItem is pending or sent.
	requestedIndex uint64
	// sentServiceTime is the Last of the stream's latest commit.ServiceTimeItem, or 0.
	sentServiceTime int64
}

// isUnshared reports whether no payment group has evidence of a record's outcome. The abort of a declined attempt is no
// evidence, because it equals that of a retried one.
func isUnshared(record *schema.Record) bool {
	return record.Code != schema.OK || isInventoryOnly(schema.PeekOperation(record.Request))
}

func isInventoryOnly(committed schema.Operation) bool {
	spec := operation.FindSpec(committed)
	return spec != nil && spec.IsInventoryOnly
}

// getGateSubject grows with each attempt, so the writes that exceed the memory of the gate delay no earlier record.
// A sequence has 48 bits. A term beyond 16 bits wraps around, which can only delay more records.
func getGateSubject(id schema.AttemptID) uint64 { return id.Term<<48 | id.Sequence }

// addUnsharedWrite takes the encoded schema.Record of the entry being applied. The only list with unshared writes is that of holds.
func (c *Coordinator) addUnsharedWrite(encoded []byte) {
	record, _ := schema.DecodeRecord(encoded) // Table.AddRecord checks it.
	if subject := getGateSubject(record.Attempt); record.Code != schema.OK || schema.PeekOperation(record.Request) == schema.Adjustment {
		c.gate.AddUnlistedWrite(subject)
	} else {
		c.gate.AddWrite(subject)
	}
}

// findUnwitnessedIndex returns the index that must be witnessed before an encoded schema.Record is revealed, or 0.
func (c *Coordinator) findUnwitnessedIndex(encoded []byte) uint64 {
	if c.gate.GetRequiredIndex() == 0 {
		return 0
	}
	if record, _ := schema.DecodeRecord(encoded); isUnshared(&record) { // It was decoded before it was stored.
		return c.gate.FindWrite(getGateSubject(record.Attempt))
	}
	return 0
}

// respondWithOutcome sends a response that reveals an encoded schema.Record, once that is witnessed.
func (l *leader) respondWithOutcome(caller rpc.Caller, record []byte, response schema.Response) {
	l.gate.Respond(l.now, l.findUnwitnessedIndex(record), caller, response, schema.NotLeader)
}

// deliverWhenWitnessed delays the commit of an attempt without a payment branch. Until it is witnessed, its reservations keep
// reads and declines from revealing it.
func (l *leader) deliverWhenWitnessed(now time.Time, id schema.AttemptID, deliver func(now time.Time)) {
	l.gate.RunWhenWitnessed(now, l.gate.FindWrite(getGateSubject(id)), deliver)
}

// flushPositions starts the batches that only carry this group's position. Its result is as for Flush.
func (l *leader) flushPositions(now time.Time) (wakeAt time.Time) {
	l.proposeMissingServiceTime(now)
	for _, s := range l.streams {
		s.sendServiceTime(now)
		isAwaited := s.IsPayment() && s.positions.sentIndex < l.gate.GetRequiredIndex()
		if (isAwaited || s.positions.sentIndex < l.heartbeat.index) && s.IsReachable(now) {
			s.AddItem(now, s.appendPosition(nil))
			if attemptCount, _ := l.attempts.CountUnapplied(); isAwaited && attemptCount >= eagerWitnessAttemptCount {
				s.SendBatch(now)
			}
		}
	}
	if h := &l.heartbeat; !now.Before(h.dueAt) {
		// The groups of a node share one sync if their heartbeats coincide.
		h.dueAt = now.Add(heartbeatInterval - time.Duration(now.UnixNano())%heartbeatInterval)
		if !h.isProposed && l.getRefusal() == schema.OK {
			l.proposeHeartbeat()
			l.renewServiceTime(now)
		}
	}
	return l.heartbeat.dueAt
}

func (l *leader) proposeHeartbeat() {
	l.heartbeat.isProposed = true
	for _, s := range l.streams {
		s.logPeerPosition()
	}
	l.proposer.Propose(codec.AppendUint([]byte{command.Heartbeat}, l.gate.GetWitnessedIndex()))
}

// applyHeartbeat executes the rest of a command.Heartbeat.
func (c *Coordinator) applyHeartbeat(now time.Time, reader *codec.Reader) {
	c.gate.ApplyWitnessed(now, reader.ReadUint())
	if c.leader != nil {
		c.leader.heartbeat.isProposed, c.leader.heartbeat.index = false, c.state.History.GetPosition().Index+1
	}
}

// appendPosition appends this group's applied index to the items of a batch. Only an open stream has named its leadership.
func (s *outgoingStream) appendPosition(items []byte) []byte {
	if index := s.leader.state.History.GetPosition().Index; s.IsOpen() && s.positions.sentIndex < index {
		position := commit.Position{Index: index, HasSuccessor: s.IsPayment() && s.leader.attempts.IsMostlyDeclining()}
		s.positions.sentIndex, items = index, codec.AppendUint(append(items, byte(commit.PositionItem)), position.Pack())
	}
	return items
}

// receivePositions must precede the votes of the same reply: a decline can reveal a catalog write, so it has to follow that
// write's position in this log. Only a confirmed participant sends positions. Those of old disks would make its latest disks
// look rolled back.
func (s *outgoingStream) receivePositions(now time.Time, received reconcile.Positions) {
	l, p := s.leader, &s.positions
	if s.IsPayment() {
		l.gate.ObserveWitnessed(now, received.CoordinatorIndex)
	}
	if p.latest.Index < received.Participant.Index {
		p.latest = received.Participant
	}
	isRequested := p.requestedIndex < received.RequiredIndex
	if isRequested || !p.logged.HasSameLeadership(p.latest) {
		s.logPeerPosition()
	}
	if isRequested {
		p.requestedIndex = received.RequiredIndex
		s.acknowledgePosition(p.logged)
	}
}

func (s *outgoingStream) logPeerPosition() {
	if p := &s.positions; p.logged.Index < p.latest.Index {
		p.logged = p.latest
		s.leader.proposer.Propose(p.logged.Append(codec.AppendUint([]byte{command.PeerPoint}, uint64(s.group))))
	}
}

// acknowledgePosition sends a commit.WitnessedItem once the proposal of position is applied and witnessed.
func (s *outgoingStream) acknowledgePosition(position replication.HistoryPoint) {
	l := s.leader
	l.proposer.ConfirmRead(func(now time.Time, isConfirmed bool) {
		if !isConfirmed || l.leader != l {
			s.positions.requestedIndex = 0 // The participant repeats its request.
			return
		}
		l.gate.RunWhenWitnessed(now, l.state.History.GetPosition().Index, func(now time.Time) {
			s.AddItem(now, position.Append([]byte{byte(commit.WitnessedItem)}))
		})
	})
}

func newStreamPositions(history replication.History, participant layout.GroupID) streamPositions {
	known := history.GetPeerPosition(participant)
	return streamPositions{latest: known, logged: known}
}
