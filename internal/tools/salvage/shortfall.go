package salvage

import (
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A shortfall is the sum of a row's records less its total. It is the same whether the row lacks a deposit or the records
// lack a withdrawal of that amount. So it selects transfers to apply only if nothing suggests that the records lack any.

// findOpening returns a row's initial quantity according to its oldest backup, which may precede a loss that l.base has.
func (s *slotMerge) findOpening(l *ledger) (amount int64, isKnown bool) {
	amount = l.oldestSupplied
	for _, a := range l.transfers {
		switch s.findEvidence(l.oldestBackup, a) {
		case unverified:
			return 0, false
		case inferred, stored:
			amount -= s.getSupplyChange(a)
		}
	}
	return max(amount, 0), l.oldestBackup != nil && amount >= 0
}

// explainShortfall finds the transfers that a participant has lost without a record. A rollback loses consecutive ones.
func (s *slotMerge) explainShortfall(l *ledger, assumed []*attempt, shortfall int64) (isExplained bool) {
	endsBySum, sum := map[int64]int{}, int64(0)
	for start, a := range slices.Backward(assumed) {
		if s.canEndLoss(l.base, a, assumed[start+1:]) {
			endsBySum[sum] = start + 1
		}
		sum += s.getSupplyChange(a)
		if end, isFound := endsBySum[sum-shortfall]; isFound {
			s.hasExplainedShortfall = true
			for _, lost := range assumed[start:end] {
				l.supplyChange += s.getSupplyChange(lost)
				s.addAssumption(TransferApplied, s.newCorrection(lost), "the row lacked %s, judging by its total, which is %+d from its records", s.describeRecord(lost), -shortfall)
			}
			return true
		}
	}
	s.addAssumption(UnidentifiedSupply, l.newCorrection(-shortfall),
		"%s includes %+d that no record explains, and keeps it; if that is a write which an order group has lost, its retry applies it again", l.describe(), -shortfall)
	return false
}

// canEndLoss reports whether a can be the last transfer of its row that c has lost. No leader continues after a loss.
func (s *slotMerge) canEndLoss(c *groupCopy, a *attempt, later []*attempt) bool {
	key := newChargeRangeKey(c, a.id.Attempt)
	charges := s.knownChargeRanges[key]
	if len(later) > 0 && key == newChargeRangeKey(c, later[0].id.Attempt) || a.id.Attempt.Sequence < charges.lastKept {
		return false
	}
	return charges.firstLost != 0 || s.hasAllRecordsOf(c)
}

// hasAcceptedLoss reports whether the participant's copy c has the record of a loss in this slot.
func (s *slotMerge) hasAcceptedLoss(c *groupCopy) bool {
	losses := c.source.losses
	if stream := s.findStream(c, earlierReleaseTerm); stream != nil {
		losses = slices.Concat(stream.Losses, s.restoredLosses)
	}
	return slices.ContainsFunc(losses, func(loss schema.AcceptedLoss) bool {
		return loss.Participant.Kind == c.span.Kind && loss.ContainsSlot(s.slot)
	})
}

// hasAllRecordsOf reports whether the slot's records have every commit of the participant's copy c, as far as any source shows.
func (s *slotMerge) hasAllRecordsOf(c *groupCopy) bool {
	if s.isOrderKnownLost || s.hasAcceptedLoss(c) {
		return false
	}
	stream := s.findStream(c, math.MaxUint64)
	return slices.ContainsFunc(s.copiesByKind[layout.Order], func(orders *groupCopy) bool {
		switch {
		case orders.isRejected || orders.lacksItemsOf(schema.RecordSection):
			return false
		case orders.replica == nil || stream == nil:
			return c.replica == nil && orders.source == c.source
		}
		return orders.id == stream.Coordinator && orders.replica.CommitCounts[c.replica.ID] >= max(stream.CommitCount, 1) // The first release counted none.
	})
}
