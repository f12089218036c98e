package metadata

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// A change of the groups cannot be undone, and a copy of the topology can be from a history that the cluster has given up by
// its return to older disks. So a node takes such a change only from a member whose topology a quorum has corroborated: that
// of its replica set, or that of a group which it leads. Spares, gateways and a minority of later disks never are.

const (
	// firstTopologyTicks is the time after which a node without a topology takes any. No set may have a quorum that has one.
	firstTopologyTicks = 5
	// discardTicks exceeds the time in which the metadata leader learns of a cutover.
	discardTicks = 4
)

func encodeCopy(topology *layout.Topology, isCorroborated bool) []byte {
	return append([]byte{byte(message.TopologyCopy)}, topology.EncodeCopy(isCorroborated)...)
}

// setCorroborated also covers the later topologies of the process, which all pass receiveCopy.
func (a *Agent) setCorroborated(isCorroborated bool) {
	if a.isCorroborated != isCorroborated {
		a.isCorroborated, a.copyPayload = isCorroborated, encodeCopy(a.Topology, isCorroborated)
		if a.SetCorroborated != nil {
			a.SetCorroborated(isCorroborated)
		}
	}
}

// countRecentMembers includes this node.
func (a *Agent) countRecentMembers(condition func(*Report) bool) int {
	count := 1
	for _, m := range a.members {
		if a.isRecent(m) && condition(m.report) {
			count++
		}
	}
	return count
}

// compareWithSet follows each change of a stamp in the replica set.
func (a *Agent) compareWithSet() {
	if a.countRecentMembers(func(r *Report) bool { return r.Stamp == a.stamp }) >= quorumSize {
		a.hasUnsharedCutover = false
		a.setCorroborated(true)
	}
}

// endCorroboration makes the process earn it again, as after a restart. The others may have returned to older disks without it.
// A restart would also end its leaderships, so that another node would publish their results.
func (a *Agent) endCorroboration() {
	if !a.isLeader && !a.hasUnsharedCutover {
		a.setCorroborated(false)
	}
}

// detectIsolation runs at each tick.
func (a *Agent) detectIsolation() {
	if a.countRecentMembers(func(*Report) bool { return true }) < quorumSize {
		a.endCorroboration()
	}
}

// detectReturn precedes the answer to a heartbeat. If its epoch has fallen, the reports of the others may be outdated too.
func (a *Agent) detectReturn(from layout.NodeID, stamp layout.Stamp) {
	if index := a.findMember(from); index >= 0 && a.members[index].report != nil && stamp.Epoch < a.members[index].report.Stamp.Epoch {
		for i := range a.members {
			a.members[i].report = nil
		}
		a.endCorroboration()
	}
}

func (a *Agent) receiveCopy(from layout.NodeID, encoded []byte) {
	topology, isCorroborated, err := layout.DecodeCopy(encoded)
	if err != nil {
		a.Logger.Warn("ignored an invalid topology", "from", from, "error", err)
		return
	}
	merged := a.computeMerge(topology)
	isCredible := isCorroborated && len(a.Layout.ListHostedGroups(from)) > 0
	if !isCredible && !merged.HasSameGroups(a.Topology) && (a.stamp.Epoch > 0 || a.tickCount <= firstTopologyTicks) {
		a.hasRefusedCopy = true
		if !isCorroborated && a.isCorroborated && a.copiedBytes < maxCopyBytesPerTick {
			a.sendCopy(from) // With its higher epoch, the sender would get none.
		}
		return
	}
	a.adoptTopology(merged)
	if isCredible && from == a.leader && a.unansweredCount <= 1 {
		a.compareWithLeader(topology)
	}
}

// compareWithLeader makes a spare or a gateway start again without its topology, if the metadata leader keeps lacking its groups.
// A node with replicas keeps its disk as it is.
func (a *Agent) compareWithLeader(leaderTopology *layout.Topology) {
	switch {
	case len(a.runningGroups) > 0 || a.Topology.HasSameGroups(leaderTopology):
		a.contradictionTick = 0
	case a.contradictionTick == 0:
		a.contradictionTick = a.tickCount
	case a.tickCount-a.contradictionTick >= discardTicks:
		a.Logger.Warn("discarding a topology with groups that the cluster lacks; it has returned to earlier disks", "epoch", a.stamp.Epoch)
		a.Discard()
	}
}
