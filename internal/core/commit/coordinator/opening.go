package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// lostBatchTimeout is how long a participant may ask for an answered batch before it is presumed to have lost it.
// A delayed reply or a deposed leader asks only briefly.
const lostBatchTimeout = 2 * time.Second

// receiveOpening looks up the decisions of a participant's unresolved attempts.
func (s *outgoingStream) receiveOpening(from message.Address, reply *codec.Reader) {
	l, opening := s.leader, commit.ReadOpening(reply)
	if s.isOpen || s.isResolving || reply.Err() != nil {
		return
	}
	s.isResolving = true
	isCommitted := make([]bool, len(opening.Unresolved))
	l.store.StartRead(func(reader state.Reader) {
		for i, id := range opening.Unresolved {
			// The attempt's key may have committed in a later attempt, so a lookup by key would charge it twice.
			isCommitted[i] = l.table.NewView(reader).IsCommitted(id)
		}
	}, func(isComplete bool) {
		s.isResolving = false
		if isComplete && l.leader == l {
			s.open(l.now, from, &opening, isCommitted)
		}
	})
}

// open compares the tallies and resolves the attempts of earlier terms. After a rollback it resolves nothing, so that
// the latest disks can still return, and leaves the opening batch unanswered, so that probes repeat it.
func (s *outgoingStream) open(now time.Time, from message.Address, opening *commit.Opening, isCommitted []bool) {
	l := s.leader
	for i, id := range opening.Unresolved {
		if isCommitted[i] {
			opening.Tally.Add(id)
		}
	}
	tally := l.tallies[s.group]
	if opening.Tally != tally && !opening.IsLossAccepted && !l.reconciliation.IsLossAccepted() {
		s.reportTallies(from, tally, opening.Tally)
		return
	}
	s.markAnswered(now, 0)
	s.addBarrier(now)
	for i, id := range opening.Unresolved {
		s.addDecision(now, id, isCommitted[i])
	}
	if tally.Count == 0 {
		s.addItem(now, []byte{byte(commit.AbortFormat1Item)})
	}
	if opening.Tally != tally {
		s.addItem(now, tally.Append([]byte{byte(commit.TallyItem)}))
	}
	s.isOpen = true
	s.reportTallies(from, tally, tally)
}

// reportTallies passes the result of a comparison to the reconciliations of both sides.
func (s *outgoingStream) reportTallies(participant message.Address, tally, participantTally commit.Tally) {
	l := s.leader
	payload := commit.Header{Group: l.group.ID, Term: l.term}.NewPayload(message.StreamTallies, 0)
	l.outbox.Send(participant, participantTally.Append(tally.Append(payload)))
	if l.reconciliation.Compare(s.group, tally, participantTally) {
		l.proposer.Propose(codec.AppendUint([]byte{reconciledCommand}, l.proposer.GetTerm()))
	}
}

// receivePosition answers a participant's new leader, which asks whether it has all that this stream has had answered.
func (s *outgoingStream) receivePosition(now time.Time, from message.Address, position commit.Header) {
	switch {
	case !s.isOpen:
	case position.Term == s.leader.term && position.Number-s.firstNumber <= uint64(len(s.unanswered)):
		s.lostSince = time.Time{}
		s.reportTallies(from, commit.Tally{}, commit.Tally{})
	default:
		s.observeLostBatch(now)
	}
}

// observeLostBatch handles a participant that was rolled back. Only the stream of a new term can compare the tallies.
func (s *outgoingStream) observeLostBatch(now time.Time) {
	if s.lostSince.IsZero() {
		s.lostSince = now
	} else if now.Sub(s.lostSince) >= lostBatchTimeout {
		s.leader.advanceTerm(s.leader.term + 1)
	}
}

// advanceTerm ends this term without an election. The next one starts when its command is applied.
func (l *leader) advanceTerm(nextTerm uint64) {
	l.proposer.Propose(codec.AppendUint([]byte{termCommand}, nextTerm-l.proposer.GetTerm()))
	l.endTerm()
}
