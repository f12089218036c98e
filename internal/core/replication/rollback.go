package replication

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A group on rolled-back disks refuses requests, but it still elects leaders and commits their entries. Its log then has
// later terms than the disks with the lost writes, and would overwrite each one that an operator brings back.
//
// So its members store the loss as soon as a peer has proven it. Until that is reconciled, no group on their disks gives
// a target to a member that is not empty and lacks that record.

// lossNoticeTicks separates the reports by which a leader tells its followers of the loss.
const lossNoticeTicks = 4

func (g *raftGroup) tickKnownLoss() {
	switch {
	case !g.isLeader() || !g.replica.hasLostCommits.Load():
		g.setKnownLoss(g.log.state.HasKnownLoss)
	case !g.log.state.HasKnownLoss || g.host.tickCount%lossNoticeTicks == 0:
		g.setKnownLoss(true)
		for member := range g.Members {
			if member != g.self {
				g.sendReport(member, 0)
			}
		}
	}
	g.replica.isHistoryConfirmed.Store(!g.log.state.HasKnownLoss && !g.log.state.IsUnconfirmed())
}

// setKnownLoss stores false if the peers have confirmed the group's history since its last recovery without a leader.
func (g *raftGroup) setKnownLoss(hasKnownLoss bool) {
	state := &g.log.state
	hasKnownLoss = hasKnownLoss && g.confirmation.reconciledTerm <= state.RecoveryTerm
	if hasKnownLoss != state.HasKnownLoss && g.node != nil {
		state.HasKnownLoss = hasKnownLoss
		g.writeRecord(raftlog.Record{})
	}
}

// hasKnownLoss also covers the groups whose peers were rolled back with them, and so cannot prove their loss.
func (s *replicaSet) hasKnownLoss() bool {
	return slices.ContainsFunc(s.groups, func(g *raftGroup) bool { return g.log.state.HasKnownLoss })
}
