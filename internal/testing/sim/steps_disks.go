package sim

import (
	"maps"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var ScenarioGroups = []layout.GroupID{OrderGroup, InventoryGroup, PaymentGroup}

// CommitOnQuorum commits a checkout on exactly three members of group, and returns all members with those three first.
func (s *Scenario) CommitOnQuorum(group layout.GroupID, key string) []*Node {
	members := s.ListMembers(group)
	s.SplitNetwork(members[:QuorumSize], members[QuorumSize:], Forever)
	checkout := s.NewCheckout(key, 1)
	s.RunUntil("an answer", func() bool { // A coordinator sheds requests just after a participant's outage.
		s.Send(checkout)
		s.RunFor(2 * s.GetCommitTime())
		return checkout.Answer != nil
	})
	s.AwaitOutcome(checkout, schema.OK)
	return members
}

// StopAndSaveDisks returns a function that restarts nodes with the disks that they have now.
func (s *Scenario) StopAndSaveDisks(nodes []*Node, isReboot bool) (restoreDisks func()) {
	var images []DiskImage
	for _, n := range nodes {
		n.StopProcess(isReboot)
		images = append(images, n.Disk.Clone())
	}
	return func() {
		for i, n := range nodes {
			n.StopProcess(true)
			n.Disk.DiskImage = images[i]
		}
		s.ClearFaultsAndWaitForRecovery()
	}
}

// StallNextRead keeps the order leader's next read of its store, with attemptCount running attempts, from finishing
// until the result is called.
func (s *Scenario) StallNextRead(attemptCount int) (finish func()) {
	s.CheckpointLogBytes, s.CheckpointInterval = 1<<30, time.Hour // A checkpoint would finish the read.
	s.RestartNodes(false, s.ListMembers(OrderGroup)...)
	s.RunFor(10 * time.Second) // The leadership moves to the preferred member.
	leader, hasStalled := s.GetLeader(OrderGroup), false
	leader.Process.Stores[OrderGroup].ShouldDefer = func() bool {
		mustStall := !hasStalled && s.CountInDoubt(OrderGroup) == attemptCount
		hasStalled = hasStalled || mustStall
		return mustStall
	}
	return func() { leader.PostEvent(message.GetGroupPort(OrderGroup), replication.StoreProgressed{}) }
}

// GroupCopy is a copy of all five disks of a group, with the history that the simulator had observed by then.
type GroupCopy struct {
	Group   layout.GroupID
	Images  map[*Node]DiskImage
	History groupHistory
}

func (s *Scenario) CopyGroup(group layout.GroupID) GroupCopy {
	s.ClearFaultsAndWaitForRecovery()
	return s.CopyRunningGroup(group)
}

func (s *Scenario) CopyRunningGroup(group layout.GroupID) GroupCopy {
	c := GroupCopy{Group: group, Images: map[*Node]DiskImage{}, History: s.Groups[group]}
	c.History.Committed, c.History.StateHashes = slices.Clone(c.History.Committed), slices.Clone(c.History.StateHashes)
	c.History.Leaders = maps.Clone(c.History.Leaders)
	for _, n := range s.ListMembers(group) {
		c.Images[n] = n.Disk.Clone()
	}
	return c
}

func (s *Scenario) CopyCluster() (copies []GroupCopy) {
	s.ClearFaultsAndWaitForRecovery()
	for group := range layout.GroupID(len(s.Groups)) {
		copies = append(copies, s.CopyRunningGroup(group))
	}
	return copies
}

// RestoreGroups reboots the members of each group from a copy.
func (s *Scenario) RestoreGroups(copies ...GroupCopy) { s.RestoreDisks(true, copies) }

func (s *Scenario) RestoreDisks(isReboot bool, copies []GroupCopy) {
	var members []*Node
	for _, c := range copies {
		for _, n := range s.ListMembers(c.Group) {
			n.StopProcess(isReboot)
			n.Disk.DiskImage, n.HasOtherHistory, members = c.Images[n], false, append(members, n)
		}
	}
	s.RunFor(100 * time.Millisecond)
	for _, c := range copies {
		s.Groups[c.Group] = c.History
		delete(s.ownership.groups, c.Group)
	}
	for _, n := range members {
		n.StartProcess()
	}
}
