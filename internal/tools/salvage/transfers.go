package salvage

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A row's Supplied is its initial quantity plus its deposits, withdrawals and adjustments, and no record has the initial
// quantity. So it is not derived, but corrected by the transfers that its copy lacks. For a copy that stores its transfers
// that is exact. For the transfers of earlier releases it is inferred from the copy's position.

// evidence says whether a copy's row includes a transfer.
type evidence uint8

const (
	absent evidence = iota
	// unverified is a transfer near the end of what the copy is known to have.
	unverified
	// inferred is wrong only after a loss that was accepted without a record.
	inferred
	stored
)

// stream is what a participant's dump says about the order group with span.
type stream struct {
	participant.StreamSummary
	span schema.GroupSpan
	// termOffset is below the term of each attempt of a group that a resize has added.
	termOffset  uint64
	isUndecided map[schema.AttemptID]bool
}

func (m *merger) indexStreams() {
	m.streams = map[*groupCopy][]*stream{}
	for _, c := range m.copies {
		if c.replica == nil {
			continue
		}
		for _, loss := range schema.SelectCurrentLosses(c.replica.Losses) {
			if loss.To.Term <= c.replica.RestoredTerm {
				m.restoredLosses = append(m.restoredLosses, loss)
			}
		}
		for _, summary := range c.replica.Streams {
			coordinator := &c.source.description.Layout[summary.Coordinator]
			s := &stream{summary, coordinator.Span, coordinator.Cutover.TermOffset, map[schema.AttemptID]bool{}}
			s.Losses = schema.SelectCurrentLosses(s.Losses)
			for _, record := range s.Undecided {
				s.isUndecided[record.Attempt] = true
			}
			m.streams[c] = append(m.streams[c], s)
		}
	}
}

func hasUnrecordedTransfers(c *groupCopy) bool {
	return c.replica != nil && slices.ContainsFunc(c.replica.Streams, func(s participant.StreamSummary) bool { return s.LastUnrecordedTransfer != schema.AttemptID{} })
}

// isSupplyChange reports whether a is a committed deposit, withdrawal or adjustment.
func (a *attempt) isSupplyChange() bool {
	return a.isCommit(schema.Deposit) || a.isCommit(schema.Withdrawal) || a.isCommit(schema.Adjustment)
}

func (a *attempt) getRowKind() layout.Kind {
	if a.operation == schema.Adjustment {
		return layout.Inventory
	}
	return layout.Payment
}

func (s *slotMerge) getSupplyChange(a *attempt) int64 {
	if a.operation == schema.Withdrawal {
		return -s.decodeRequest(a).Amount
	}
	return s.decodeRequest(a).Amount
}

// postTransfer also takes a voided transfer, which its row may include.
func (s *slotMerge) postTransfer(a *attempt) {
	l := s.getSlotLedger(a.getRowKind(), a.owner)
	l.transfers = append(l.transfers, a)
	if a.isKept {
		l.isReferenced = true
		s.emitTransfer(a.getRowKind(), a.owner, &a.record)
	}
}

func isLost(losses []schema.AcceptedLoss, a *attempt) bool {
	return slices.ContainsFunc(losses, func(loss schema.AcceptedLoss) bool {
		return loss.Participant.Kind == a.getRowKind() && loss.ContainsSlot(a.id.Slot) && loss.ContainsAttempt(a.id.Attempt)
	})
}

func (s *slotMerge) isInAnyBackup(a *attempt) bool {
	return slices.ContainsFunc(s.copiesByKind[a.getRowKind()], func(c *groupCopy) bool { return c.replica == nil && s.findEvidence(c, a) >= inferred })
}

// findEvidence takes a nil c for a row that no source has.
func (s *slotMerge) findEvidence(c *groupCopy, a *attempt) evidence {
	found := s.findEvidenceInCopy(c, a)
	if (found == inferred || found == unverified) && c.span.Kind == layout.Payment {
		s.hasInferredPayment = true
		return s.findEvidenceInCharges(c, a, found)
	}
	return found
}

func (s *slotMerge) findEvidenceInCopy(c *groupCopy, a *attempt) evidence {
	switch {
	case c == nil:
		return absent
	case slices.Contains(a.transferHolders, c):
		return stored
	case c.replica == nil:
		return s.findEvidenceInBackup(c.source, a)
	case a.id.Attempt.Term > s.restoredTerm:
		return s.findEvidenceInStream(c, a)
	case c.replica.RestoredTerm == 0 || isLost(s.restoredLosses, a):
		return absent
	}
	return inferred
}

// findEvidenceInBackup relies on the rows of a backup being from the same moment as its records.
func (s *slotMerge) findEvidenceInBackup(backup *source, a *attempt) evidence {
	for i, c := range s.copiesByKind[layout.Order] {
		switch {
		case c.source != backup || isLost(backup.losses, a):
		case a.recordHolders>>i&1 == 1:
			return inferred
		case c.lacksItemsOf(schema.RecordSection) && a.record.CreatedAt < backup.manifest.CreatedAt.UnixMilli():
			return unverified
		}
	}
	return absent
}

// earlierReleaseTerm selects the stream of a group of the cluster file, since no earlier release had others.
const earlierReleaseTerm = 0

// findStream returns that of the order group that had the slot in term, or nil.
func (s *slotMerge) findStream(c *groupCopy, term uint64) *stream {
	for _, candidate := range slices.Backward(s.streams[c]) {
		if candidate.span.ContainsSlot(s.slot) && (candidate.termOffset == 0 || candidate.termOffset < term) {
			return candidate
		}
	}
	return nil
}

func (s *slotMerge) findEvidenceInStream(c *groupCopy, a *attempt) evidence {
	stream, id := s.findStream(c, a.id.Attempt.Term), a.id.Attempt
	if stream == nil {
		return absent
	}
	// The stream's term bounds nothing, because a rolled-back participant raises it without serving.
	last, isRecording := stream.LastUnrecordedTransfer, stream.LastRecordedTransfer != schema.AttemptID{}
	if c.lacksItemsOf(schema.TransferSection) && stream.LastRecordedTransfer.Compare(last) > 0 {
		last = stream.LastRecordedTransfer
	}
	switch {
	case stream.isUndecided[id] || isLost(stream.Losses, a):
		return absent
	case id.IsFromFormat1() && last == schema.AttemptID{Sequence: commit.UnknownSequence}:
		return unverified
	case id.Compare(last) > 0:
		return absent
	case last.Sequence == commit.UnknownSequence && !isRecording && (id.Term == last.Term || s.lacksCommits(c, stream)):
		return unverified
	}
	return inferred
}

// lacksCommits reports whether an order group has counted commits that the participant's copy c has neither applied nor prepared.
func (s *slotMerge) lacksCommits(c *groupCopy, stream *stream) bool {
	return slices.ContainsFunc(s.copiesByKind[layout.Order], func(orders *groupCopy) bool {
		return orders.replica != nil && orders.id == stream.Coordinator && orders.replica.CommitCounts[c.replica.ID] > stream.CommitCount+uint64(len(stream.Undecided))
	})
}

// settleTransfers sets l.supplyChange.
func (s *slotMerge) settleTransfers(l *ledger) {
	var assumed, doubtful []*attempt
	var keptSum int64
	for _, a := range l.transfers {
		amount, found := s.getSupplyChange(a), s.findEvidence(l.base, a)
		if !a.isKept {
			if found >= inferred && (found == stored || l.base.replica == nil) { // A position says nothing about another history.
				l.supplyChange -= amount
			}
			continue
		}
		keptSum += amount
		switch found {
		case absent:
			s.applyTransfer(l, a)
		case unverified:
			assumed, doubtful = append(assumed, a), append(doubtful, a)
		case inferred:
			assumed = append(assumed, a)
		}
	}
	if l.base == nil {
		return
	}
	opening, isOpeningKnown := s.findOpening(l)
	// An initial quantity is at least 0, so a shortfall shows lost transfers even if it is unknown.
	shortfall := opening + keptSum - (l.row.GetUnwrappedSupplied() + l.supplyChange)
	isLegacy := len(assumed) > 0 || hasUnrecordedTransfers(l.base)
	isSettled := isOpeningKnown
	if isLegacy && (shortfall > 0 || shortfall < 0 && isOpeningKnown) {
		isSettled = s.explainShortfall(l, assumed, shortfall)
	}
	if !isSettled {
		for _, a := range doubtful {
			s.addAssumption(UnverifiedTransfer, s.newCorrection(a), "%s counts as applied, but %s does not show whether it is", s.describeRecord(a), l.base.source.name)
		}
	}
}

func (s *slotMerge) applyTransfer(l *ledger, a *attempt) {
	l.supplyChange += s.getSupplyChange(a)
	s.corrections.add(TransferApplied, s.newCorrection(a), "the row lacked %s", s.describeRecord(a))
}
