package replication

import (
	"math/bits"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// isRestoredCopy reports whether an operator has restored all disks, which must have the same result with and without a
// reboot. One member may lack the evidence, having rebooted or been down since the copy. That equals four old disks and a
// lagging one, so a witness must show that the other database has returned to a copy too.
func (g *raftGroup) isRestoredCopy(s *reportSummary) bool {
	const minCount = layout.ReplicaCount - 1
	if s.damageCounts[raftlog.Corrupt] > 0 {
		return false
	}
	count := g.recovery.countRestoredDisks()
	return count == layout.ReplicaCount || count == minCount &&
		slices.ContainsFunc(g.bootstrap.witnesses, func(w witness) bool { return bits.OnesCount8(uint8(w.restored)) >= minCount })
}

func (r *recovery) countRestoredDisks() (count int) {
	for _, report := range r.reports {
		if report != nil && report.mayBeRestored {
			count++
		}
	}
	return count
}
