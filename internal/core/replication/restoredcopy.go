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
	count := s.damageCounts[raftlog.RolledBack]
	return count == layout.ReplicaCount || count == minCount && s.damageCounts[raftlog.Corrupt] == 0 &&
		slices.ContainsFunc(g.bootstrap.witnesses, func(w witness) bool { return bits.OnesCount8(uint8(w.restored)) >= minCount })
}

func (r *recovery) countRolledBackDisks() (count int) {
	for _, report := range r.reports {
		if report != nil && report.damage == raftlog.RolledBack {
			count++
		}
	}
	return count
}
