package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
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

// matchedOpening is an opening that showed no loss, or an accepted one. Its Tally includes its unresolved commits.
type matchedOpening struct {
	*commit.Opening
	// commits has the operation of each unresolved attempt that has committed, and otherwise 0.
	commits    []schema.Operation
	from       message.Address
	isReported bool
	// lacksRestore means that the participant has lost the restored writes, which no tally counts.
	lacksRestore bool
}

// compareHistories changes nothing at the participant, so that the latest disks can still return after a rollback.
// It leaves the opening batch unanswered, so that probes repeat it.
func (s *outgoingStream) compareHistories(from message.Address, opening *commit.Opening, commits []schema.Operation) {
	l := s.leader
	for i, id := range opening.Unresolved {
		if commits[i] != 0 {
			opening.Tally.Add(id)
		}
	}
	comparison := l.compareProvenance(s.group, opening.Provenance)
	comparison.Coordinator, comparison.Participant = l.tallies[s.group], opening.Tally
	// Another coordinator's stream may have ended the mismatch before this group logged its loss.
	lacksRestore := l.maintainer.RestoredTerm != 0 && l.getRestoredBackupID() != 0 &&
		(l.getRestoredBackupID() != opening.BackupID || opening.HasAdoptedBackupID && !s.hasRecordedMissingRestore())
	mismatch := acceptedMismatch{comparison, l.terms.Confirmation.RecoveryTerm, opening.OwnLeadership}
	if !comparison.IsMatch() && !l.acceptedMismatches[s.group].coversMismatch(mismatch, opening.IsCurrent) {
		if s.matched = nil; !comparison.IsAccepted(l.reconciliation.GetConsent(s.group), opening.Consent) {
			if comparison.ParticipantLoss == commit.ShortLogs {
				l.terms.ProposeAccusation(l.proposer, s.group, true)
			}
			s.sendComparison(from, comparison)
			s.recordComparison(comparison)
			return
		}
		if s.proposeMismatch(mismatch); !comparison.IsAccepted(commit.Consent{}, opening.Consent) {
			return // Only this leader knows the consent, until a later probe finds it applied.
		}
	}
	if !comparison.IsMatch() {
		s.positions = streamPositions{} // They are from the history whose loss is accepted.
	}
	if l.lacksRestore(opening.Provenance) {
		l.proposer.Propose(codec.AppendUint([]byte{command.RestoredBackup}, opening.BackupID))
	}
	s.matched = &matchedOpening{Opening: opening, commits: commits, from: from, lacksRestore: lacksRestore}
	s.recordComparison(commit.Comparison{})
}

// compareProvenance returns a Comparison without tallies.
func (l *leader) compareProvenance(group layout.GroupID, participant commit.Provenance) (c commit.Comparison) {
	switch {
	case !l.terms.History.ContainsPoint(participant.Leadership):
		c.CoordinatorLoss = commit.MissingLeadership
	case l.lacksRestore(participant):
		c.CoordinatorLoss = commit.MissingRestore
	// A participant that has returned to a copy too stays unconfirmed until this group is reconciled; see openStreams.
	case l.terms.HasShortLogs() && participant.IsCurrent:
		c.CoordinatorLoss = commit.ShortLogs
	}
	switch backupID := l.getRestoredBackupID(); {
	case participant.LacksPosition:
		c.ParticipantLoss = commit.MissingLeadership
	case backupID != 0 && backupID != participant.BackupID: // Every group starts a restore before any finishes it.
		c.ParticipantLoss = commit.MissingRestore
	case participant.HasShortLogs && (l.terms.Confirmation.RecoveryTerm < participant.Leadership.Term || l.terms.DeniesCopy(group)):
		c.ParticipantLoss = commit.ShortLogs
	}
	return c
}

func (l *leader) lacksRestore(participant commit.Provenance) bool {
	return l.maintainer.BackupID == 0 && participant.BackupID != 0 && !participant.IsRestoring
}

// getRestoredBackupID returns 0 unless a restore has finished.
func (l *leader) getRestoredBackupID() uint64 {
	if l.maintainer.Mode == schema.Restoring {
		return 0
	}
	return l.maintainer.BackupID
}

// openStreams waits until the group is known to have all its decisions, because it aborts every attempt without one.
// Until its other participants have matched too, it may have been rolled back with this one, and so confirms nothing.
func (l *leader) openStreams(now time.Time) {
	isPending := l.terms.Confirmation.IsPending
	for _, s := range l.streams {
		if s.matched == nil || isPending && l.terms.Reconciled != l.proposer.GetTerm() || l.reconciliation.HasLostCommits() {
			continue
		}
		if !s.matched.isReported {
			s.matched.isReported = true
			s.sendComparison(s.matched.from, commit.Comparison{})
		}
		if position, isApplied := l.terms.History.GetAppliedPoint(); isApplied && !isPending && s.recordLoss() && s.recordReturnedRestore() {
			s.open(now, position)
		}
	}
}

// open resolves the attempts of earlier terms.
func (s *outgoingStream) open(now time.Time, position replication.HistoryPoint) {
	opening, commits, tally := s.matched.Opening, s.matched.commits, s.leader.tallies[s.group]
	s.markAnswered(now, commit.OpeningNumber)
	s.AddItem(now, commit.StreamStart{Leadership: position, BackupID: s.leader.getRestoredBackupID()}.Append([]byte{byte(commit.HistoryItem)}))
	s.addBarrier(now)
	for i, id := range opening.Unresolved {
		// The AbortFormat1Item and the TallyItem must follow the decisions that they cover.
		if isInventoryOnly(commits[i]) && !id.IsFromFormat1() && opening.Tally == tally {
			s.leader.deliverWhenWitnessed(now, id.Sequence, func(now time.Time) { s.AddDecision(now, id, true) })
		} else {
			s.AddDecision(now, id, commits[i] != 0 || failpoint.Active == failpoint.RecoverByKey && s.leader.isKeyCommitted(id))
		}
	}
	if tally.Count == 0 || opening.Tally.Count == 0 { // A participant with a counted commit has had this item.
		s.AddItem(now, []byte{byte(commit.AbortFormat1Item)})
	}
	s.addLossItem(now, opening)
	if opening.Tally != tally {
		s.AddItem(now, tally.Append([]byte{byte(commit.TallyItem)}))
	}
	s.MarkOpen()
	s.matched = nil
}

// endMismatch follows the answer to the second batch, which only a confirmed participant sends.
func (s *outgoingStream) endMismatch() {
	s.leader.terms.ProposeAccusation(s.leader.proposer, s.group, false)
	s.proposeMismatch(acceptedMismatch{})
}

func (s *outgoingStream) sendComparison(participant message.Address, comparison commit.Comparison) {
	l := s.leader
	payload := commit.Header{Group: l.group.ID, Term: l.term}.NewPayload(message.StreamTallies, 0)
	l.outbox.Send(participant, s.positions.latest.Append(comparison.Append(payload)))
}

func (s *outgoingStream) recordComparison(comparison commit.Comparison) {
	l := s.leader
	if l.reconciliation.Compare(s.group, comparison) {
		l.proposer.Propose(codec.AppendUint([]byte{command.CoordinatorReconciled}, l.proposer.GetTerm()))
	}
}

// receivePosition answers a participant's new leader, which asks whether it has all that this stream has had answered.
func (s *outgoingStream) receivePosition(now time.Time, from message.Address, position commit.Header, provenance commit.Provenance) {
	// Another history can have a stream with the same term and position.
	leadership, _ := s.leader.terms.History.GetLeadership()
	isSameStream := position.Term == s.leader.term && (provenance.Leadership.HasSameLeadership(leadership) || position.Number == commit.OpeningNumber+1)
	switch {
	case !s.IsOpen():
	case isSameStream && s.GetFirstNumber() <= position.Number && position.Number <= s.GetNextNumber() && s.leader.compareProvenance(s.group, provenance).ParticipantLoss == 0:
		s.lostSince = time.Time{}
		s.sendComparison(from, commit.Comparison{})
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
	l.proposer.Propose(codec.AppendUint([]byte{command.TermOffset}, nextTerm-l.proposer.GetTerm()))
	l.endTerm()
}
