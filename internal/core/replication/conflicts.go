package replication

import (
	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Two members are in conflict if neither's committed history continues the other's. The one that has committed more can
// always tell, and reports it. So is a given-up disk whose log is longer than the one that the group has continued.
// They exchange nothing but reports, so neither changes the other's files. A member that is
// in conflict with a quorum or a leader stays out. Any other conflict keeps a group without a leader from recovering.

// getCommittedPoint returns the last entry that this replica knows to be committed.
func (g *raftGroup) getCommittedPoint() HistoryPoint {
	if state := &g.log.state; g.state == recovery.Detached && state.HistoryID != 0 {
		return HistoryPoint{Index: state.Commit, ID: state.HistoryID}
	}
	committed := g.log.getEnds().committed
	id, _ := g.findHistoryID(committed.Index) // The ID is known from the checkpoint on.
	return HistoryPoint{committed.Index, id, committed.Term}
}

// contradicts reports whether this replica can tell that point is of another history.
func (g *raftGroup) contradicts(point HistoryPoint) bool {
	own, isInLog := g.log.getEnds().committed, g.log.contains(raftlog.Position{Term: point.Term, Index: point.Index})
	switch {
	case g.detached.chain.contradicts(point, g.log.state.Commit):
		return true
	case point.Index < g.log.base.Index:
		return point.Term > g.log.base.Term || g.replica.getChain().contradicts(point, g.log.base.Index)
	case point.Term != 0 && !isInLog:
		return point.Index <= own.Index || point.Term < own.Term
	}
	id, isKnown := g.findHistoryID(point.Index)
	return isKnown && id != point.ID && (point.Index <= own.Index || isInLog)
}

// lacksEntry is false if that cannot be told. Unlike a contradiction, it may only mean that this replica lags.
func (g *raftGroup) lacksEntry(point HistoryPoint) bool {
	if point.Index < g.log.base.Index {
		return g.replica.getChain().contradicts(point, g.log.base.Index)
	}
	return point.Term != 0 && !g.log.contains(raftlog.Position{Term: point.Term, Index: point.Index})
}

// hasMissedTail reports whether a recovering member has entries that the group's unconfirmed recovery did not see. They
// may be acknowledged, although no disk has stored their commit, so they must not be overwritten until the peers have matched.
func (g *raftGroup) hasMissedTail(member int) bool {
	state, last := &g.log.state, g.peers[member].disk.last
	isTargetTerm := last.Term == state.RecoveryTerm || last.Term == state.FirstRecoveryTerm
	return state.IsUnconfirmed() && isTargetTerm && g.log.getLast().Term > last.Term && g.lacksEntry(last)
}

func (g *raftGroup) hasConflict(member int) bool {
	return g.peers[member].disk.reportsConflict || g.detectsConflict(member)
}

func (g *raftGroup) detectsConflict(member int) bool {
	disk := &g.peers[member].disk
	return disk.hasGivenUpTail || g.contradicts(disk.committed)
}

// listConflicts returns the conflicts that this replica can tell itself, and all that it knows.
func (g *raftGroup) listConflicts() (detected, known layout.MemberSet) {
	for member := range g.peers {
		if g.detectsConflict(member) {
			detected |= 1 << member
		}
		if g.hasConflict(member) {
			known |= 1 << member
		}
	}
	return detected, known
}

// observeConflict takes a member's report, and ends the verification of a replica whose group has another history.
func (g *raftGroup) observeConflict(member int, report *recovery.Report) {
	g.peers[member].disk.reportsConflict = report.Conflicts.Contains(g.self)
	_, known := g.listConflicts()
	isCurrentLeader := report.IsLeader && report.Term >= g.log.state.Term
	if g.node != nil && known.Contains(member) && (isCurrentLeader || known.IsQuorum()) {
		g.logger.Error("this replica waits for "+recovery.DivergenceMessage, "commit_index", g.log.state.Commit)
		g.startRecovery()
	}
}

// tickConflicts finds out whether a conflict has ended, or this replica is the one that must stay out.
func (g *raftGroup) tickConflicts() {
	_, known := g.listConflicts()
	g.replica.isContested.Store(known != 0 && g.leaderID == raft.None)
	if known != 0 && g.node != nil && g.host.tickCount%recoveryRequestTicks == 0 {
		g.requestReports(0)
	}
}
