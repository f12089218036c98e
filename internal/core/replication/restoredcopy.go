package replication

import (
	"math/bits"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// isRestoredCopy reports whether an operator has restored all disks, which must have the same result with and without a
// reboot. One member may lack the evidence, having rebooted or been down since the copy. That equals four old disks and a
// lagging one, so a peerGroup must show that the other database has returned to a copy too.
func (g *raftGroup) isRestoredCopy(s *reportSummary) bool {
	const minCount = layout.ReplicaCount - 1
	if s.damageCounts[raftlog.Corrupt] > 0 {
		return false
	}
	count := g.recovery.countRestoredDisks()
	return count == layout.ReplicaCount || count == minCount &&
		slices.ContainsFunc(g.peerGroups, func(peer peerGroup) bool { return bits.OnesCount8(uint8(peer.restored)) >= minCount })
}

// continuesRestoredCopy reports whether the floor's log already records every known return to a copy. A higher
// RestoredTerm would void that log's reconciliation, by which its peers may have been confirmed.
func (r *recovery) continuesRestoredCopy(s *reportSummary) bool {
	return !slices.ContainsFunc(r.reports[:], func(report *recoveryReport) bool {
		return report != nil && (report.damage == raftlog.RolledBack || report.restoredTerm > s.restoredTerm)
	})
}

func (r *recovery) countRestoredDisks() (count int) {
	for _, report := range r.reports {
		if report != nil && report.mayBeRestored {
			count++
		}
	}
	return count
}

// getPendingRestoredTerm returns 0 unless the sender's log continues a restored copy that no peer has confirmed.
func (t *trailer) getPendingRestoredTerm() uint64 {
	if t.confirmedTerm > t.restoredTerm {
		return 0
	}
	return t.restoredTerm
}

// mayBeLaterThanCopy reports whether this disk had no part in the recovery of pendingRestoredTerm, and so may be its member's
// latest. It must not follow that log yet: it would inherit the RestoredTerm, and count as rolled back although it lost nothing.
func (g *raftGroup) mayBeLaterThanCopy(pendingRestoredTerm uint64) bool {
	state := &g.log.hardState
	return state.RestoredTerm < pendingRestoredTerm && state.Damage != raftlog.Empty && !state.MayBeRestored()
}
