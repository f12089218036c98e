package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// lostBatchTimeout is how long a participant may ask for an answered batch before it is presumed to have lost it.
// A delayed reply or a deposed leader asks only briefly.
const lostBatchTimeout = 2 * time.Second

// receiveOpening looks up the decisions of a participant's unresolved attempts.
func (s *outgoingStream) receiveOpening(from message.Address, reply *codec.Reader) {
	l, opening := s.leader, commit.ReadOpening(reply)
	if s.IsOpen() || s.isResolving || reply.Err() != nil {
		return
	}
	s.isResolving = true
	commits := make([]schema.Operation, len(opening.Unresolved))
	l.StartRead(func(reader state.Reader) {
		for i, id := range opening.Unresolved {
			// The attempt's key may have committed in a later attempt, so a lookup by key would charge it twice.
			commits[i] = l.table.NewView(reader).FindCommittedOperation(id)
		}
	}, func(isComplete bool) {
		s.isResolving = false
		if isComplete && !s.IsOpen() {
			s.compareHistories(from, &opening, commits)
		}
	})
}

// matchedOpening is an opening that showed no loss.
type matchedOpening struct {
	unresolved []schema.AttemptID
	// commits has the operation of each unresolved attempt that has committed, and otherwise 0.
	commits    []schema.Operation
	from       message.Address
	isReported bool
}

// compareHistories changes nothing at the participant, so that the latest disks can still return after a rollback.
// It leaves the opening batch unanswered, so that probes repeat it.
func (s *outgoingStream) compareHistories(from message.Address, opening *commit.Opening, commits []schema.Operation) {
	for i, id := range opening.Unresolved {
		if commits[i] != 0 {
			opening.Digest.AddAttempt(id)
		}
	}
	comparison := s.compareEvidence(opening.Evidence)
	if comparison.IsMatch() {
		s.matched = &matchedOpening{unresolved: opening.Unresolved, commits: commits, from: from}
	} else {
		s.matched = nil
		s.sendComparison(from, comparison)
	}
	l := s.leader
	if l.reconciliation.AddComparison(s.group, comparison) {
		l.proposeReconciled(l.now)
	}
	if l.reconciliation.IsBehind(s.group) {
		l.state.History.ProposeMissingPoint(s.group, opening.PeerPosition)
	}
}

func (s *outgoingStream) compareEvidence(participant reconcile.Evidence) reconcile.Comparison {
	l := s.leader
	compared := l.state.History.SelectComparedPoint(s.group, participant.PeerPosition)
	own := reconcile.NewEvidence(l.state.History, &l.maintainer.MaintenanceState, *l.digests.GetDigest(s.group), s.positions.latest, compared, l.omitFutureTime(l.serviceTime))
	participant.ServiceTime = l.omitFutureTime(participant.ServiceTime)
	return reconcile.Compare(own, participant)
}

// openStreams waits until the group is known to have all its decisions, because it aborts every attempt without one.
// Until its other participants have matched too, it may have been rolled back with this one, and so confirms nothing.
func (l *leader) openStreams(now time.Time) {
	isPending := l.state.Confirmation.IsPending
	for _, s := range l.streams {
		if s.matched == nil || isPending && l.state.ReconciledTerm != l.proposer.GetTerm() || l.reconciliation.HasLostCommits() {
			continue
		}
		if !s.matched.isReported {
			s.matched.isReported = true
			s.sendComparison(s.matched.from, reconcile.Comparison{})
		}
		if position, isApplied := l.state.History.GetAppliedPoint(); isApplied && !isPending {
			s.open(now, position)
		}
	}
}

// open resolves the attempts of earlier terms.
func (s *outgoingStream) open(now time.Time, position replication.HistoryPoint) {
	l, commits := s.leader, s.matched.commits
	s.markAnswered(now, commit.OpeningNumber)
	s.AddItem(now, commit.StreamStart{Position: position}.Append([]byte{byte(commit.HistoryItem)}))
	s.addBarrier(now)
	for i, id := range s.matched.unresolved {
		if isInventoryOnly(commits[i]) && !id.IsFromFormat1() { // The AbortFormat1Item must follow the decisions that it covers.
			l.deliverWhenWitnessed(now, id, func(now time.Time) { s.AddDecision(now, id, true) })
		} else {
			s.AddDecision(now, id, commits[i] != 0 || failpoint.Active == failpoint.RecoverByKey && l.isKeyCommitted(id))
		}
	}
	if l.digests.GetDigest(s.group).Count == 0 { // A participant with a counted commit has had this item.
		s.AddItem(now, []byte{byte(commit.AbortFormat1Item)})
	}
	s.MarkOpen()
	s.matched = nil
}

func (s *outgoingStream) sendComparison(participant message.Address, comparison reconcile.Comparison) {
	l := s.leader
	payload := commit.Header{Group: l.group.ID, Term: l.term}.NewPayload(message.StreamComparison, 0)
	l.outbox.Send(participant, s.positions.latest.Append(comparison.Append(payload)))
}

// receiveComparisonRequest answers a participant's new leader, which asks whether it has all that this stream has had answered.
func (s *outgoingStream) receiveComparisonRequest(now time.Time, from message.Address, expected commit.Header, evidence reconcile.Evidence) {
	// Another history can have a stream with the same term and batch number.
	leadership, _ := s.leader.state.History.GetLeadership()
	isSameStream := expected.Term == s.leader.term && (evidence.PeerPosition.HasSameLeadership(leadership) || expected.Number == commit.OpeningNumber+1)
	switch {
	case !s.IsOpen():
	case isSameStream && s.GetFirstNumber() <= expected.Number && expected.Number <= s.GetNextNumber() && s.compareEvidence(evidence).ParticipantLoss == 0:
		s.lostSince = time.Time{}
		s.sendComparison(from, reconcile.Comparison{})
	default:
		s.observeLostBatch(now)
	}
}

// observeLostBatch handles a participant that was rolled back. Only the stream of a new term can compare the digests.
func (s *outgoingStream) observeLostBatch(now time.Time) {
	if s.lostSince.IsZero() {
		s.lostSince = now
	} else if now.Sub(s.lostSince) >= lostBatchTimeout {
		s.leader.advanceTerm(s.leader.term + 1)
	}
}

// advanceTerm ends this term without an election. The next one starts when its command is applied.
func (l *leader) advanceTerm(nextTerm uint64) {
	l.proposer.Propose(codec.AppendUint([]byte{command.TermOffset}, nextTerm-l.proposer.GetTerm()))
	l.endTerm()
}
