package salvage

import (
	"cmp"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Log positions decide which copies of a group are worth reading, and which has the latest patches. Whether two copies have
// different histories is left to their items (conflicts.go): a group that was rolled back elects leaders, and so has log
// entries of its own, even if it never serves.

// selectCopies returns the copies to read: those of order groups first, and of each group the most advanced one first.
func selectCopies(all []*groupCopy) []*groupCopy {
	for _, c := range all {
		c.servedTerm = findServedTerm(all, c)
	}
	replacesTail := func(a, b *groupCopy) bool {
		return overwritesTail(a, b) && (a.isPreferred || !b.isPreferred) && !isTailOfMajority(all, a, b)
	}
	// In this order, so that uncommitted writes give way only to a leader that has served, or to a copy with other writes.
	current := slices.DeleteFunc(slices.Clone(all), func(c *groupCopy) bool { return isSuperseded(all, c) })
	copies := dropRedundant(slices.SortedStableFunc(slices.Values(current), comparePositions), func(a, b *groupCopy) bool {
		return hasServedAfter(a, b) && replacesTail(a, b)
	})
	copies = dropRedundant(dropRedundant(copies, hasAllWrites), replacesTail)
	olderCounts := map[*groupCopy]int{}
	for _, a := range copies {
		a.tailRecords = findTailRecords(all, a)
		for _, b := range copies {
			if a != b && a.overlaps(b) && (isAsRecent(a, b) || seemsAsRecent(a, b)) {
				olderCounts[a]++
			}
		}
	}
	slices.SortStableFunc(copies, func(a, b *groupCopy) int {
		return cmp.Or(cmp.Compare(a.span.Kind, b.span.Kind), sortTrueFirst(a.isPreferred, b.isPreferred), cmp.Compare(b.step, a.step), cmp.Compare(olderCounts[b], olderCounts[a]))
	})
	return copies
}

func sortTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// comparePositions sorts intact dumps first, in the order in which Raft would elect them.
func comparePositions(a, b *groupCopy) int {
	order := cmp.Or(sortTrueFirst(a.replica != nil, b.replica != nil), sortTrueFirst(!a.isDamaged(), !b.isDamaged()))
	if order != 0 || a.replica == nil {
		return order
	}
	return compareEntries(b.replica.History.Last, a.replica.History.Last)
}

func compareEntries(a, b replication.HistoryPoint) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// dropRedundant removes, from the end, each dump's copy that an intact one replaces.
func dropRedundant(copies []*groupCopy, replaces func(a, b *groupCopy) bool) []*groupCopy {
	for i := len(copies) - 1; i >= 0; i-- {
		b := copies[i]
		replacements := slices.DeleteFunc(slices.Clone(copies), func(a *groupCopy) bool {
			return a == b || a.replica == nil || b.replica == nil || a.span != b.span || a.isDamaged() || !replaces(a, b)
		})
		// A lagging replica can be a part of two histories, of which the operator has chosen one.
		if b.isPreferred && !slices.ContainsFunc(replacements, func(a *groupCopy) bool { return a.isPreferred }) {
			for _, a := range replacements {
				a.isPreferred = true
			}
		}
		if len(replacements) > 0 {
			copies = slices.Delete(copies, i, i+1)
		}
	}
	return copies
}

// isTailOfMajority reports whether enough copies have a write of b that a lacks for it to have been acknowledged.
func isTailOfMajority(copies []*groupCopy, a, b *groupCopy) bool {
	return isMajority(copies, func(c *groupCopy) bool {
		return c.span == b.span && (c == b || hasAllWrites(b, c)) && !hasAllWrites(a, c)
	})
}

// isMajority reports whether the dumps of most of a group's members satisfy isHolder. A node can have several dumps.
func isMajority(copies []*groupCopy, isHolder func(*groupCopy) bool) bool {
	nodes := map[string]bool{}
	for _, c := range copies {
		if c.replica != nil && isHolder(c) {
			nodes[c.source.description.Node] = true
		}
	}
	return len(nodes) > layout.ReplicaCount/2
}

// findServedTerm returns the last term in the log of c whose leader is known to have served. A leader that one of its peers
// has never answered is not reconciled, but the other peers have its position.
func findServedTerm(copies []*groupCopy, c *groupCopy) (term uint64) {
	if c.replica == nil {
		return 0
	}
	history := &c.replica.History
	for _, peer := range copies {
		if peer.replica == nil {
			continue
		}
		position := peer.replica.History.PeerPositions[c.replica.ID]
		if position.Index = min(position.Index, history.Last.Index); history.Proves(position) {
			term = max(term, position.Term)
		}
	}
	return max(term, history.ServedTerm)
}

// hasServedAfter, hasAllWrites and overwritesTail take copies from dumps.
func hasServedAfter(a, b *groupCopy) bool { return a.servedTerm > b.replica.History.Last.Term }

func hasAllWrites(a, b *groupCopy) bool {
	write, history := b.replica.LastWrite, &b.replica.History
	if len(history.Chain) > 0 && write.Index < history.Chain[0].Index { // The write's own ID is unknown.
		write = history.Chain[0]
	}
	return b.replica.LastWrite.Index == 0 || a.replica.History.Proves(write) || a.replica.History.Proves(history.Last)
}

// overwritesTail reports whether a leader with the log of a would replace the other entries of b, none of which is known to be committed.
// A leader that has neither served nor written may be from old disks, and then replaces nothing.
func overwritesTail(a, b *groupCopy) bool {
	term, tailTerm := a.replica.History.Last.Term, b.replica.History.Last.Term
	return a.replica.History.Proves(b.replica.History.Committed) && keepsAcknowledgedWrites(term, tailTerm) && (hasServedAfter(a, b) || !hasAllWrites(b, a))
}

// keepsAcknowledgedWrites reports whether a leader of term follows earlierTerm without a recover-quorum, which may give up such writes.
func keepsAcknowledgedWrites(term, earlierTerm uint64) bool {
	return term > earlierTerm && !recovery.HasTermGap(earlierTerm, term)
}

// isAsRecent reports whether the positions show that a has the writes of b.
func isAsRecent(a, b *groupCopy) bool {
	switch {
	case a.source.isAncestor || b.source.isAncestor:
		return b.source.isAncestor
	case a.step != b.step && a.replica == nil: // A new group's log starts anew, but the terms of its attempts continue.
		return a.step > b.step && !recovery.HasTermGap(b.getLastTerm(), a.source.manifest.MaxTerm)
	case a.step != b.step:
		return a.step > b.step && descendsFrom(a, b)
	case a.replica != nil && b.replica != nil:
		return hasAllWrites(a, b) || overwritesTail(a, b)
	case a.replica != nil:
		return a.replica.History.Proves(b.endPoint)
	case b.replica != nil:
		return !isAsRecent(b, a) && mayPrecede(b.replica.LastWrite, a.startPoint) && !recovery.HasTermGap(b.replica.LastWrite.Term, a.startPoint.Term)
	case a.source.path == b.source.path:
		return slices.Contains(a.source.manifest.IncludedIDs, b.source.manifest.ID)
	}
	return a.source.manifest.CreatedAt.After(b.source.manifest.CreatedAt) && compareEntries(a.endPoint, b.endPoint) >= 0 &&
		!recovery.HasTermGap(b.endPoint.Term, a.endPoint.Term)
}

// getLastTerm is the group's own. Other groups of a given-up disk can have joined the terms after a recover-quorum.
func (c *groupCopy) getLastTerm() uint64 {
	if c.replica != nil {
		return c.replica.History.Last.Term
	}
	return c.endPoint.Term
}

// seemsAsRecent only selects the copy whose quantities the records correct. It drops no copy, and decides no patch.
func seemsAsRecent(a, b *groupCopy) bool {
	switch {
	case a.source.isAncestor || b.replica == nil || a.step != b.step:
		return false
	case a.replica != nil:
		return a.replica.History.MayContain(b.replica.LastWrite)
	}
	return !b.replica.History.MayContain(a.endPoint) && mayPrecede(b.replica.LastWrite, a.endPoint)
}

// mayPrecede is for a backup's point. It has no chain, so an earlier term or the same leader is all that can be checked.
func mayPrecede(write, point replication.HistoryPoint) bool {
	return write.Index <= point.Index && (write.Term < point.Term || write.HasSameLeadership(point))
}
