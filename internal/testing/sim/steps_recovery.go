package sim

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// PostGiveUpDisks sends one request of recover-quorum to the running members of the set that the lost nodes share.
func (s *Scenario) PostGiveUpDisks(lost ...*Node) {
	var request replication.GiveUpDisks
	for _, n := range lost {
		request.Nodes = append(request.Nodes, n.ID)
	}
	for _, n := range s.ListMembers(lost[0].Hosted[0].ID) {
		n.PostEvent(message.ReplicationPort, request)
	}
}

// RunRecoverQuorum repeats the request for a duration, as the command does.
func (s *Scenario) RunRecoverQuorum(duration time.Duration, lost ...*Node) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		s.PostGiveUpDisks(lost...)
		s.RunFor(interval)
	}
}

// RequireWaitReason requires that some member of group waits for one of reasons.
func (s *Scenario) RequireWaitReason(group layout.GroupID, reasons ...recovery.WaitReason) {
	if !slices.ContainsFunc(s.ListMembers(group), func(n *Node) bool { return n.IsWaitingFor(group, reasons...) }) {
		Failf("no member of group %d has a wait reason of %q\n%s", group, reasons, s.describeCluster())
	}
}

func (n *Node) IsWaitingFor(group layout.GroupID, reasons ...recovery.WaitReason) bool {
	return slices.Contains(reasons, recovery.WaitReason(n.GetStatus(group).WaitReason))
}

// HasLeader reports whether a running member leads group.
func (s *Scenario) HasLeader(group layout.GroupID) bool {
	return slices.ContainsFunc(s.ListMembers(group), func(n *Node) bool { return n.GetStatus(group).State == "leader" })
}

// RestartOnEmptyDisks replaces the machines of nodes.
func (s *Scenario) RestartOnEmptyDisks(nodes ...*Node) {
	for _, n := range nodes {
		n.StopProcess(true)
		n.DamageDisk(Emptied, Emptied)
		n.StartProcess()
	}
}
