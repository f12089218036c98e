package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/core/replication/placement"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// successorTicks is the time for which a member must have the best score before a working leader transfers to it.
// It doubles with each transfer that fails, because such a transfer stops the group for quorumCheckTicks.
const successorTicks = 20

// plannedSuccessorTicks replaces it while the groups are spread, when the leader's queues grow with every tick.
const plannedSuccessorTicks = 4

// From minCoordinatorsToIgnoreRank order groups on, a better rank alone moves no inventory group. All its checkouts would wait
// while the successor makes a handshake with each coordinator (journal/decisions/performance/leaders-at-zone-failure.md).
const minCoordinatorsToIgnoreRank = 24

// transfer is a leader's state for moving its group to the member with the best score.
type transfer struct {
	// successorID has been the best member for successorAge ticks.
	successorID  uint64
	successorAge int
	// previousCommit is the commit index at the previous tick.
	previousCommit uint64
	// attemptCount counts this term's transfers, the last of which went to transfereeID.
	attemptCount int
	transfereeID uint64
	// isVoluntary is true during a transfer by a working leader.
	isVoluntary bool
	// voluntaryTerm is the term of the last such transfer.
	voluntaryTerm uint64
	// handoverTicks is for how long prepareTransfer has delayed the next transfer, until lastHandoverTick of the set's Clock.
	handoverTicks, lastHandoverTick int
	// announcementTick is the Host's tick of the last TransferPending.
	announcementTick int
}

// selectSuccessor returns the follower with the best score among those that receive appends and satisfy isAllowed.
func (g *raftGroup) selectSuccessor(isAllowed func(member int) bool) (successorID uint64) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := int(id) - 1
		if member == g.self || progress.State != tracker.StateReplicate || !isAllowed(member) {
			return
		}
		if successorID == raft.None || g.getScore(member) < g.getScore(int(successorID)-1) {
			successorID = id
		}
	})
	return successorID
}

func (g *raftGroup) isBetterLeader(member int) bool {
	canSucceed := g.set.CanSucceed(g.getSetMember(member)) || g.getPreference(member) == placement.Planned
	score, ownScore := g.getScore(member), g.getScore(g.self)
	if g.Kind == layout.Inventory && len(g.host.Layout.ListGroups(layout.Order)) >= minCoordinatorsToIgnoreRank {
		score, ownScore = removeRank(score), removeRank(ownScore)
	}
	return canSucceed && score < ownScore
}

func (g *raftGroup) tickTransfer(status raft.BasicStatus) {
	t := &g.transfer
	previousCommit := t.previousCommit
	// A member that failed to take over may have a fault that its score does not show, so another one is tried next.
	// Behind a slow leader's link, the best member may never catch up.
	isSlow := g.getPreference(g.self) == placement.VerySlow
	successorID := g.selectSuccessor(func(member int) bool {
		id := getRaftID(member)
		return id != t.transfereeID && g.isBetterLeader(member) && (!isSlow || g.getMatchIndex(id) >= previousCommit)
	})
	if successorID == raft.None {
		successorID = g.selectSuccessor(g.isBetterLeader)
	}
	if successorID != t.successorID {
		t.successorID, t.successorAge = successorID, 0
	}
	t.successorAge++
	t.isVoluntary = t.isVoluntary && status.LeadTransferee != raft.None
	t.previousCommit = status.GetCommit()
	minAge := successorTicks << min(t.attemptCount, maxBackoffShift)
	if g.set.planner.IsSpread() && t.attemptCount == 0 && !g.isUnplannedLeader(successorID) {
		minAge = plannedSuccessorTicks
		if isSlow { // Its rounds lengthen the ticks, and its slowness took seconds to establish.
			minAge = 1
		}
	}
	g.abortHopelessTransfer()
	switch {
	case g.node.BasicStatus().LeadTransferee != raft.None:
	case g.host.isDraining:
		g.transferToAnyFollower()
	case successorID == raft.None || t.successorAge < minAge:
	case g.getMatchIndex(successorID) >= previousCommit: // The group commits nothing until the successor has the whole log.
		g.startTransfer(successorID)
	}
}

// isUnplannedLeader reports whether a successor would get the group in addition to its own, against the plan. The planned
// member may be about to catch up or to report its lag. A leader that has failed does not wait for that.
func (g *raftGroup) isUnplannedLeader(successorID uint64) bool {
	member := int(successorID) - 1
	return successorID != raft.None && g.getCondition(g.self) < liveness.Degraded &&
		g.getPreference(member) != placement.Planned && g.set.planner.IsLeading(g.getSetMember(member))
}

// abortHopelessTransfer ends a transfer to a member that has started to drain or has exited, as when a whole zone stops.
// The group would commit nothing until the timeout.
func (g *raftGroup) abortHopelessTransfer() {
	if id := g.node.BasicStatus().LeadTransferee; id != raft.None && g.set.IsOutOfService(g.getSetMember(int(id)-1)) {
		g.node.TransferLeader(getRaftID(g.self)) // For raft, that only aborts.
	}
}

// transferToAnyFollower acts only on a leader. If the transfer fails, the next one goes to another follower.
// One that is out of service for another group's sake can succeed, so it gets a term's first transfer, but no repetition.
func (g *raftGroup) transferToAnyFollower() {
	if g.node == nil || !g.isLeader() {
		return
	}
	t := &g.transfer
	successorID := g.selectSuccessor(func(member int) bool {
		return getRaftID(member) != t.transfereeID && (t.attemptCount == 0 || !g.set.IsOutOfService(g.getSetMember(member)))
	})
	if successorID == raft.None {
		t.transfereeID = raft.None
		return
	}
	g.startTransfer(successorID)
}

func (g *raftGroup) startTransfer(successorID uint64) {
	if !g.prepareTransfer() {
		return
	}
	g.logger.Info("transferring leadership", "to", g.host.FormatNodes(g.Members[successorID-1:successorID]),
		"score", g.getScore(g.self), "successor_score", g.getScore(int(successorID)-1))
	t := &g.transfer
	t.transfereeID, t.successorAge = successorID, 0
	t.attemptCount++
	if t.isVoluntary = g.getCondition(g.self) < liveness.Degraded; t.isVoluntary {
		t.voluntaryTerm = g.leaderTerm
	}
	g.node.TransferLeader(successorID)
}

// GetTransferTerm returns the last term in which this node, as a working leader, has started to transfer a group, or 0.
// Only the Host's own goroutine may call it.
func (h *Host) GetTransferTerm(group layout.GroupID) uint64 {
	return h.findGroup(group).transfer.voluntaryTerm
}
