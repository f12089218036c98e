package salvage

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A dump includes the tail of its log, which it does not know to be committed. A leader may have acknowledged those writes, or a
// successor may have aborted them and sold their stock again. A copy of the successor replaces the whole copy (selection.go).
// Without one, a participant or a backup can still show that a record was aborted.

// findTailRecords returns the log entry of each record of c that neither a commit index nor a majority of the dumps covers.
func findTailRecords(all []*groupCopy, c *groupCopy) map[schema.AttemptID]replication.HistoryPoint {
	if c.replica == nil || c.isPreferred {
		return nil
	}
	entries := map[schema.AttemptID]replication.HistoryPoint{}
	for _, record := range c.replica.UncommittedRecords {
		entry := c.replica.History.FindPoint(record.Index)
		hasEntry := func(other *groupCopy) bool {
			return other.replica != nil && other.span == c.span && other.replica.History.Proves(entry)
		}
		isCommitted := slices.ContainsFunc(all, func(other *groupCopy) bool {
			return hasEntry(other) && other.replica.History.Committed.Index >= entry.Index
		})
		if !isCommitted && !isMajority(all, hasEntry) && record.Attempt.Term > c.replica.RestoredTerm {
			entries[record.Attempt] = entry
		}
	}
	return entries
}

// findTailEntry returns the log entry of a's record, if all order groups' copies that have it have it in their tails.
func (s *slotMerge) findTailEntry(a *attempt) (entry replication.HistoryPoint, holder *groupCopy) {
	for i, c := range s.copiesByKind[layout.Order] {
		if a.recordHolders>>i&1 == 0 {
			continue
		}
		if entry, holder = c.tailRecords[a.id.Attempt], c; entry.Index == 0 {
			return entry, nil
		}
	}
	return entry, holder
}

// voidAbortedRecords must precede compareCopies, because an aborted record is no second history.
func (s *slotMerge) voidAbortedRecords() {
	for _, a := range s.attempts {
		entry, holder := s.findTailEntry(a)
		if holder == nil || a.charge != nil || len(a.transferHolders) > 0 {
			continue
		}
		i := slices.IndexFunc(s.allCopies, func(c *groupCopy) bool {
			isLaterBackup := c.boundary.Compare(a.id.Attempt) > 0 && !recovery.HasTermGap(a.id.Attempt.Term, c.boundary.Term)
			return !c.isDamaged() && !c.source.isAncestor && (lacksCommitsFrom(c, holder, entry) ||
				c.span.ContainsSlot(s.slot) && (isLaterBackup || s.hasAborted(c, a, holder.replica.ID, entry)))
		})
		reason := s.oversoldAttempts[a.id]
		if i >= 0 {
			reason = s.allCopies[i].source.name + " has continued without it"
		}
		if reason != "" {
			a.recordHolders, a.isUndecided = 0, false
			s.voidRecord(a, "no source knows it to be committed, and "+reason)
		} else if a.isCommit(schema.Checkout) {
			s.addUnprovenSale(a, holder, entry)
		}
	}
}

// hasResolved reports whether the participant c has followed a leader of coordinator from after entry, and has no prepare of id.
func hasResolved(c *groupCopy, coordinator layout.GroupID, id schema.AttemptID, entry replication.HistoryPoint) bool {
	return c.replica != nil && keepsAcknowledgedWrites(c.replica.History.PeerPositions[coordinator].Term, entry.Term) &&
		!slices.ContainsFunc(c.replica.Streams, func(stream participant.StreamSummary) bool {
			return stream.Coordinator == coordinator && slices.ContainsFunc(stream.Undecided, func(record schema.Record) bool { return record.Attempt == id })
		})
}

// hasAborted reports whether c is a participant of the commit a that has resolved it. No source has a charge or a transfer for a.
// A hold or a release leaves neither, so its decision stays unknown. It may be acknowledged, and releaseUncoveredHolds prevents an oversale.
func (s *slotMerge) hasAborted(c *groupCopy, a *attempt, coordinator layout.GroupID, entry replication.HistoryPoint) bool {
	if a.operation == schema.Hold || a.operation == schema.ReleaseHold || c.span.Kind != a.getRowKind() || a.record.Code != schema.OK || !hasResolved(c, coordinator, a.id.Attempt, entry) || s.mayBeUnrecordedRefund(a) {
		return false
	}
	return !slices.ContainsFunc(c.replica.Streams, func(stream participant.StreamSummary) bool {
		mayBeUnrecorded := a.isSupplyChange() && a.id.Attempt.Compare(stream.LastUnrecordedTransfer) <= 0
		return stream.Coordinator == coordinator && (mayBeUnrecorded || isLost(stream.Losses, a))
	})
}

// mayBeUnrecordedRefund reports whether a refunds a charge whose refund has no schema.Transfer, as in earlier releases.
func (s *slotMerge) mayBeUnrecordedRefund(a *attempt) bool {
	if a.operation != schema.Refund {
		return false
	}
	request := s.decodeRequest(a)
	if request.Refunded != nil {
		return false
	}
	orderID := request.Order
	order := s.attemptByID[orderID.Attempt]
	return order != nil && len(order.chargeRefunds) > 0 && !slices.ContainsFunc(s.attempts, func(other *attempt) bool {
		return len(other.transferHolders) > 0 && other.isCommit(schema.Refund) && s.decodeRequest(other).Order == orderID
	})
}
