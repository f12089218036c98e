package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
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
		if isComplete && l.leader == l && !s.isOpen {
			s.compareHistories(from, &opening, isCommitted)
		}
	})
}

// matchedOpening is an opening that showed no loss, or an accepted one. Its Tally includes its unresolved commits.
type matchedOpening struct {
	*commit.Opening
	isCommitted []bool
}

// compareHistories changes nothing at the participant, so that the latest disks can still return after a rollback.
// It leaves the opening batch unanswered, so that probes repeat it.
func (s *outgoingStream) compareHistories(from message.Address, opening *commit.Opening, isCommitted []bool) {
	l := s.leader
	for i, id := range opening.Unresolved {
		if isCommitted[i] {
			opening.Tally.Add(id)
		}
	}
	comparison := commit.Comparison{Coordinator: l.tallies[s.group], Participant: opening.Tally}
	if !l.terms.History.ContainsPoint(opening.Point) {
		comparison.MissingIndex = opening.Point.Index
	}
	s.matched = nil
	if comparison.IsAccepted(l.reconciliation.GetConsent(s.group), opening.Consent) {
		comparison, s.matched = commit.Comparison{}, &matchedOpening{opening, isCommitted}
	}
	s.reportComparison(from, comparison)
}

// openStreams waits until the group is known to have all its decisions, because it aborts every attempt without one.
func (l *leader) openStreams(now time.Time) {
	for _, s := range l.streams {
		if s.matched == nil || l.terms.Confirmation.IsPending || l.reconciliation.HasLostCommits() {
			continue
		}
		if point, isApplied := l.terms.History.GetLeadershipPoint(); isApplied {
			s.open(now, point)
		}
	}
}

// open resolves the attempts of earlier terms.
func (s *outgoingStream) open(now time.Time, point replication.HistoryPoint) {
	opening, isCommitted, tally := s.matched.Opening, s.matched.isCommitted, s.leader.tallies[s.group]
	s.markAnswered(now, 0)
	s.addItem(now, point.Append([]byte{byte(commit.HistoryItem)}))
	s.addBarrier(now)
	for i, id := range opening.Unresolved {
		s.addDecision(now, id, isCommitted[i])
	}
	if tally.Count == 0 || opening.Tally.Count == 0 {
		s.addItem(now, []byte{byte(commit.AbortFormat1Item)})
	}
	if opening.Tally != tally {
		s.addItem(now, tally.Append([]byte{byte(commit.TallyItem)}))
	}
	s.isOpen, s.matched = true, nil
}

// reportComparison passes the result of a comparison to the reconciliations of both sides.
func (s *outgoingStream) reportComparison(participant message.Address, comparison commit.Comparison) {
	l := s.leader
	payload := commit.Header{Group: l.group.ID, Term: l.term}.NewPayload(message.StreamTallies, 0)
	l.outbox.Send(participant, comparison.Append(payload))
	if l.reconciliation.Compare(s.group, comparison) {
		l.proposer.Propose(codec.AppendUint([]byte{reconciledCommand}, l.proposer.GetTerm()))
	}
}

// receivePosition answers a participant's new leader, which asks whether it has all that this stream has had answered.
func (s *outgoingStream) receivePosition(now time.Time, from message.Address, position commit.Header, point replication.HistoryPoint) {
	// Another history can have a stream with the same term and position.
	ownPoint, _ := s.leader.terms.History.GetLeadershipPoint()
	isSameStream := position.Term == s.leader.term && (point == ownPoint || position.Number == commit.OpeningNumber+1)
	switch {
	case !s.isOpen:
	case isSameStream && position.Number-s.firstNumber <= uint64(len(s.unanswered)):
		s.lostSince = time.Time{}
		s.reportComparison(from, commit.Comparison{})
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
