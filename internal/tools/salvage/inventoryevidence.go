package salvage

import (
	"bytes"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// An inventory group stores nothing by attempt, but its number of commits or its stock can prove that a tail was aborted.

// findStream returns the zero value if the participant c has had no batch from coordinator.
func (c *groupCopy) findStream(coordinator layout.GroupID) participant.StreamSummary {
	for _, stream := range c.replica.Streams {
		if stream.Coordinator == coordinator {
			return stream
		}
	}
	return participant.StreamSummary{}
}

// lacksCommitsFrom reports whether c is an inventory group that has resolved the term of entry with too few commits for
// holder's tail to reach that entry. A log loses only its end.
func lacksCommitsFrom(c, holder *groupCopy, entry replication.HistoryPoint) bool {
	if c.span.Kind != layout.Inventory || c.replica == nil || !keepsAcknowledgedWrites(c.replica.History.PeerPositions[holder.id].Term, holder.replica.History.Last.Term) {
		return false
	}
	stream := c.findStream(holder.id)
	commitCount, maxCommitCount := stream.CommitCount, holder.replica.CommitCounts[c.id]
	for _, record := range stream.Undecided {
		if record.Attempt.Term <= holder.replica.History.Last.Term {
			commitCount++
		}
	}
	for _, record := range holder.replica.UncommittedRecords {
		if record.Index >= entry.Index {
			commitCount++ // Counting the records without a change at c too errs toward keeping the entry.
		}
	}
	return commitCount <= maxCommitCount
}

// unprovenSale is a checkout that only the tail of holder has, at entry.
type unprovenSale struct {
	id     schema.OrderID
	lines  []schema.Line
	holder *groupCopy
	entry  replication.HistoryPoint
}

func (s *slotMerge) addUnprovenSale(a *attempt, holder *groupCopy, entry replication.HistoryPoint) {
	if _, hasHold := schema.PeekHold(a.record.Request); hasHold { // It takes no stock.
		return
	}
	var request schema.Request
	_ = request.Decode(bytes.Clone(a.record.Request)) // addRecord has decoded it.
	s.unprovenSales = append(s.unprovenSales, unprovenSale{a.id, request.Cart.Lines, holder, entry})
}

// hasCommitsOfOthers reports whether the inventory group c has every commit in the order groups' copies, except those of excluded.
// Otherwise a restock that c lacks could have supplied them.
func (m *merger) hasCommitsOfOthers(c, excluded *groupCopy) bool {
	for i, other := range m.copies {
		switch {
		case other.span.Kind != layout.Order || other.isRejected || other.id == excluded.id && other.replica != nil:
		case other.replica == nil: // A backup has no counts, but a dump that precedes it here is more advanced.
			if !slices.ContainsFunc(m.copies[:i], func(earlier *groupCopy) bool { return earlier.replica != nil && earlier.span == other.span }) {
				return false
			}
		case other.replica.CommitCounts[c.id] > c.findStream(other.id).CommitCount:
			return false
		}
	}
	return true
}

// isOversoldBy reports whether the orders of a SKU exceed its stock, and only the abort of sale can explain that.
func (m *merger) isOversoldBy(sale unprovenSale, name []byte) bool {
	sku := m.skus[string(name)]
	if sku == nil || sku.base == nil || sku.computeQuantity() >= 0 || !hasResolved(sku.base, sale.holder.id, sale.id.Attempt, sale.entry) {
		return false
	}
	return m.hasCommitsOfOthers(sku.base, sale.holder) && !slices.ContainsFunc(m.unprovenSales, func(other unprovenSale) bool {
		return other.holder.id != sale.holder.id && slices.ContainsFunc(other.lines, func(line schema.Line) bool { return bytes.Equal(line.SKU, name) })
	})
}

// findOversoldAttempts adds to oversoldAttempts the unproven sales whose units were sold again, latest first. It must follow
// releaseUncoveredHolds, because a lost release can explain a shortage too.
func (m *merger) findOversoldAttempts() (isFound bool) {
	slices.SortFunc(m.unprovenSales, func(a, b unprovenSale) int { return b.id.Attempt.Compare(a.id.Attempt) })
	for _, sale := range m.unprovenSales {
		i := slices.IndexFunc(sale.lines, func(line schema.Line) bool { return m.isOversoldBy(sale, line.SKU) })
		if i < 0 {
			continue
		}
		m.oversoldAttempts[sale.id], isFound = fmt.Sprintf("its units of %q were sold again under a later leader", sale.lines[i].SKU), true
		for _, line := range sale.lines {
			getLedger(m.skus, layout.Inventory, line.SKU).outflow -= line.Quantity
		}
	}
	return isFound
}
