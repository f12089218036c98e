package reshard

import "heathmoor.example/checkoutdb/internal/model/layout"

// A copy has one page per commit of its source, so it slows down with the cluster. The size of the pages sets its share of
// each machine, against the latency of the checkouts there (journal/decisions/topology/resharding.md).
const (
	// The copies that read from one replica set, or write to one, share setVisitCount items.
	setVisitCount, pageVisitCount = 12288, 4096
	// A transaction adds about two items. Pages grow by twice that, so a target catches up with a busy source too.
	visitsPerTransaction = 4
	maxVisitCount        = 20_000
)

// computeVisitLimit returns the PageBuilder.visitLimit of the next page for target.
func (l *leader) computeVisitLimit(target *layout.Group) int {
	if l.phase != Serving {
		return maxVisitCount
	}
	if l.source.transactionCounts == nil {
		l.source.transactionCounts = map[layout.GroupID]uint64{}
	}
	count := l.Machine.CountTransactions()
	newCount := int(min(count-l.source.transactionCounts[target.ID], maxVisitCount))
	l.source.transactionCounts[target.ID] = count
	return min(min(setVisitCount/countSharingCopies(l.step, l.Group, target), pageVisitCount)+visitsPerTransaction*newCount, maxVisitCount)
}

// countSharingCopies returns how many of the step's copies use the set of source or that of target, whichever has more.
func countSharingCopies(step layout.Step, source, target *layout.Group) int {
	var readerCount, writerCount int
	for _, from := range step.Sources {
		for _, to := range step.Targets {
			if from.SharesSlots(to) && from.FindMember(source.Members[0]) >= 0 {
				readerCount++
			}
			if from.SharesSlots(to) && to.FindMember(target.Members[0]) >= 0 {
				writerCount++
			}
		}
	}
	return max(readerCount, writerCount, 1)
}
