package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// recordLoss logs the difference of s.matched from this group's tally for audit, and reports whether that is applied.
// The stream must wait for it, because its opening removes the difference.
func (s *outgoingStream) recordLoss() (isRecorded bool) {
	l, opening := s.leader, s.matched.Opening
	for _, loss := range opening.Losses { // A rollback of this group removes its own record.
		if loss.To.Term > l.maintainer.RestoredTerm && !slices.Contains(l.losses, loss) {
			s.proposeLoss(loss)
			return false
		}
	}
	loss := schema.AcceptedLoss{
		Coordinator: schema.NewGroupSpan(l.group), Participant: schema.NewGroupSpan(&l.layout.Groups[s.group]),
		CoordinatorCount: l.tallies[s.group].Count, ParticipantCount: opening.Tally.Count,
		From: schema.AttemptID{Term: opening.LastAttempt.Term, Sequence: opening.LastAttempt.Sequence + 1}, To: schema.AttemptID{Term: l.term},
	}
	switch {
	case s.matched.lacksRestore:
		loss.From = schema.AttemptID{}
	case opening.LastAttempt.Term <= l.maintainer.RestoredTerm: // The participant has the restored attempts, whose IDs can be higher.
		loss.From = schema.AttemptID{Term: l.maintainer.RestoredTerm + 1}
	case opening.LastAttempt.Sequence == commit.UnknownSequence:
		loss.From = schema.AttemptID{Term: opening.LastAttempt.Term + 1}
	}
	losses := s.listLosses()
	// No attempt shows whether a participant has the rows of a restore, so only disks with those rows may supersede its loss.
	if (opening.HasAdoptedBackupID || containsMissingRestore(opening.Losses)) && containsMissingRestore(losses) &&
		!containsMissingRestore(schema.SelectCurrentLosses(append(losses, loss))) {
		loss.From = schema.AttemptID{}
	}
	var last schema.AcceptedLoss
	if len(losses) > 0 {
		last = losses[len(losses)-1]
	}
	// Other disks than those of the last record can have an equal tally, since each opening replaces it.
	hasOtherDisks := len(losses) > 0 && loss.From != last.From &&
		opening.LastAttempt.Compare(last.To) < 0 && opening.LastAttempt.Sequence != commit.UnknownSequence
	if opening.Tally == l.tallies[s.group] && !s.matched.lacksRestore && !hasOtherDisks {
		return true
	}
	last.To = loss.To // An earlier leader may have recorded it.
	isRecorded = last == loss
	if !isRecorded {
		s.proposeLoss(loss)
	}
	return isRecorded
}

// recordReturnedRestore removes the restored attempts from a current loss if s.matched has them, and reports whether that is applied.
// The shortened record supersedes the later ones, so they are repeated after it.
func (s *outgoingStream) recordReturnedRestore() (isRecorded bool) {
	l, opening := s.leader, s.matched.Opening
	hasRestore := l.maintainer.RestoredTerm != 0 && opening.BackupID == l.maintainer.BackupID &&
		!opening.IsRestoring && !opening.HasAdoptedBackupID && !containsMissingRestore(opening.Losses)
	current := schema.SelectCurrentLosses(s.listLosses())
	if !hasRestore || !containsMissingRestore(current) {
		return true
	}
	shortened := current[0] // A record that starts at zero supersedes all earlier ones.
	shortened.From = schema.AttemptID{Term: l.maintainer.RestoredTerm + 1}
	// The participant's later records show which other attempts of that range it has.
	superseded := slices.DeleteFunc(slices.Clone(opening.Losses), func(loss schema.AcceptedLoss) bool {
		return loss.To.Compare(shortened.To) <= 0 || slices.Contains(current, loss)
	})
	s.proposeLoss(shortened, append(superseded, current[1:]...)...)
	return false
}

func (s *outgoingStream) proposeLoss(loss schema.AcceptedLoss, later ...schema.AcceptedLoss) {
	if s.proposedLoss != loss {
		s.proposedLoss = loss
		s.leader.proposer.Propose(schema.AppendAcceptedLosses([]byte{command.AcceptedLoss}, append([]schema.AcceptedLoss{loss}, later...)...))
	}
}

// addLossItem gives the participant the current losses that its opening lacks.
func (s *outgoingStream) addLossItem(now time.Time, opening *commit.Opening) {
	isKnown := func(loss schema.AcceptedLoss) bool { return slices.Contains(opening.Losses, loss) }
	if losses := slices.DeleteFunc(schema.SelectCurrentLosses(s.listLosses()), isKnown); len(losses) > 0 {
		s.AddItem(now, schema.AppendAcceptedLosses([]byte{byte(commit.LossItem)}, losses...))
	}
}

// listLosses returns the recorded losses of this stream. Those that a backup carried belong to another cluster.
func (s *outgoingStream) listLosses() []schema.AcceptedLoss {
	l := s.leader
	return slices.DeleteFunc(slices.Clone(l.losses), func(loss schema.AcceptedLoss) bool {
		return loss.To.Term <= l.maintainer.RestoredTerm || loss.Participant != schema.NewGroupSpan(&l.layout.Groups[s.group])
	})
}

func (s *outgoingStream) hasRecordedMissingRestore() bool {
	return containsMissingRestore(s.listLosses())
}

func containsMissingRestore(losses []schema.AcceptedLoss) bool {
	return slices.ContainsFunc(losses, func(loss schema.AcceptedLoss) bool { return loss.From == schema.AttemptID{} })
}

// isSaleLost reports whether an inventory group has lost the line of order that change returns. The stream is open, so its
// losses are recorded.
func (l *leader) isSaleLost(order schema.OrderID, change commit.Change) bool {
	return slices.ContainsFunc(schema.SelectCurrentLosses(l.losses), func(loss schema.AcceptedLoss) bool {
		return loss.Participant.Kind == layout.Inventory && loss.ContainsAttempt(order.Attempt) &&
			loss.Coordinator.ContainsSlot(order.Slot) && loss.Participant.ContainsSlot(layout.HashSlot(change.Name))
	})
}

// dropCreditOfLostCharge makes a refund retry without its credit if the payment group's vote is that it has no charge.
func (l *leader) dropCreditOfLostCharge(vote *commit.Vote) {
	if vote.Code != schema.NotFound {
		return
	}
	if a := l.attempts.FindVoting(vote.Sequence); a != nil {
		a.Plan.Changes[0].Amount = 0
	}
	vote.Verdict, vote.Code = commit.Contended, schema.OK
}
