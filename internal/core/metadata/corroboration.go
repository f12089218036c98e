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

// markCorroborated lasts for the process, whose later topologies all pass receiveCopy.
func (a *Agent) markCorroborated() {
	if !a.isCorroborated {
		a.isCorroborated, a.copyPayload = true, encodeCopy(a.Topology, true)
		if a.OnCorroborated != nil {
			a.OnCorroborated()
		}
	}
}

// compareWithSet follows each change of a stamp in the replica set.
func (a *Agent) compareWithSet() {
	count := 1
	for _, m := range a.members {
		if m.report != nil && m.report.Stamp == a.stamp {
			count++
		}
	}
	if count >= quorumSize {
		a.markCorroborated()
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
