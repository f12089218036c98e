package metadata

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// A process divides its threads and memory among the groups that it has at its start. So it restarts when a resize adds or
// deletes one, and the members of a replica set take turns.

// turnTimeoutTicks ends the turn of a member that does not restart, such as one with a full disk or a replica that it must keep.
const turnTimeoutTicks = 15

// setLayout tells the node's actors of each change of the groups.
func (a *Agent) setLayout(next *layout.Layout) {
	if next == a.Layout {
		return
	}
	a.Layout = next
	event := message.LayoutChanged{Layout: next}
	a.Outbox.Post(message.GatewayPort, event)
	if len(a.runningGroups) > 0 {
		a.Outbox.Post(message.ReplicationPort, event)
	}
	for _, id := range a.runningGroups {
		a.Outbox.Post(message.GetGroupPort(id), event)
	}
}

// postSettings runs at each tick, and posts only a change.
func (a *Agent) postSettings() {
	if a.postedSettings == a.Topology.Settings {
		return
	}
	a.postedSettings = a.Topology.Settings
	for _, id := range a.runningGroups {
		a.Outbox.Post(message.GetGroupPort(id), message.SettingsChanged{Settings: a.postedSettings})
	}
}

func (a *Agent) listHostedIDs() (ids []layout.GroupID) {
	for _, group := range a.Layout.ListHostedGroups(a.getSelf()) {
		ids = append(ids, group.ID)
	}
	return ids
}

func (a *Agent) needsRestart() bool { return !slices.Equal(a.runningGroups, a.listHostedIDs()) }

// mayRestart takes the recent reports of the other members. A node that runs no active group, or lacks one, need not wait.
func (a *Agent) mayRestart(others []Report) bool {
	isActive := func(id layout.GroupID) bool { return a.Layout.Groups[id].State == layout.ActiveGroup }
	isLacking := func(id layout.GroupID) bool { return isActive(id) && !slices.Contains(a.runningGroups, id) }
	if !slices.ContainsFunc(a.runningGroups, isActive) || slices.ContainsFunc(a.listHostedIDs(), isLacking) {
		return true
	}
	votingCount := 0
	for i := range others {
		if others[i].canVote() {
			votingCount++
		}
	}
	if votingCount < quorumSize {
		return false
	}
	for _, report := range others {
		// A member with another topology may be about to need a restart too.
		if report.Node < a.getSelf() && (report.NeedsRestart || report.Stamp != a.stamp) {
			m := &a.members[a.findMember(report.Node)]
			if m.turnTicks++; m.turnTicks <= turnTimeoutTicks {
				return false
			}
		}
	}
	return true
}

// publishCutover sends the topology to every node at once, because the step's slots have no owner until they have it.
// The reports repair a loss.
func (a *Agent) publishCutover(finished *layout.Layout) {
	a.hasUnsharedCutover = true
	a.setCorroborated(true)
	if a.mergeTopology(a.Topology.AdoptCutovers(finished)); a.Layout.StepCount < finished.StepCount {
		return
	}
	for _, assignment := range a.Topology.ListAssignments() {
		if assignment.State != layout.RetiredMachine && assignment.Node != a.getSelf() {
			a.send(assignment.Node, a.copyPayload)
		}
	}
}
