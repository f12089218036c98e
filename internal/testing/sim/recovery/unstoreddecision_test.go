package recovery

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// rebootDuringUnstoredReturn gives up two members, and reboots the group while they return. The last member's disk is full
// and never stores the decision, so only the other logs show it. earlierCopy precedes the return.
func rebootDuringUnstoredReturn(s *sim.Scenario) (members []*sim.Node, earlierCopy sim.GroupCopy) {
	s.ExecuteCheckouts("before", 1)
	members = s.ListMembers(sim.OrderGroup)
	namedMembers := members[2:4]
	for _, n := range namedMembers {
		n.StopProcess(true)
	}
	members[4].FillDisk(sim.Forever)
	s.RunRecoverQuorum(3*time.Second, namedMembers...)
	earlierCopy = s.CopyRunningGroup(sim.OrderGroup)
	for _, n := range namedMembers {
		n.StartProcess()
	}
	s.RunFor(time.Second)
	s.RestartNodes(true, members...)
	s.RunFor(10 * time.Second)
	return members, earlierCopy
}

func TestFullDiskBlocksReturnOfNamedMembersAsExpected(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		rebootDuringUnstoredReturn(s)
		delayed := s.Send(s.NewCheckout("delayed", 1))
		s.RunFor(40 * time.Second) // Longer than every timeout of a recovery.
		isWaiting := !s.HasLeader(sim.OrderGroup)
		if isWaiting {
			s.RequireWaitReason(sim.OrderGroup, recovery.UnstoredEpoch)
		}
		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(s.Send(delayed), schema.OK)
		knownissue.ExpectFailure(t, knownissue.Deterministic, isWaiting, "four members with free space elected no leader")
	})
}

func TestReturnAfterUnstoredDecisionIsNotForgotten(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members, earlierCopy := rebootDuringUnstoredReturn(s)
		oldMembers, fullMember := members[:2], members[4]
		delayed := s.Send(s.NewCheckout("delayed", 1))
		s.RunFor(5 * time.Second)
		sim.RequireEqual("whether a checkout was answered before a third log had the return", delayed.Answer != nil, false)
		s.RequireWaitReason(sim.OrderGroup, recovery.UnstoredEpoch)

		fullMember.Disk.SetFull(false)
		s.RunFor(10 * time.Second)
		s.AwaitOutcome(s.Send(delayed), schema.OK)
		for _, n := range members {
			n.StopProcess(true)
		}
		s.RunFor(100 * time.Millisecond)

		for _, n := range oldMembers {
			n.Disk.DiskImage = earlierCopy.Images[n]
			n.StartProcess()
		}
		fullMember.StartProcess()
		s.RunFor(10 * time.Second)
		sim.RequireEqual("whether the old disks have elected a leader", s.HasLeader(sim.OrderGroup), false)
		s.RequireWaitReason(sim.OrderGroup, recovery.MissingReports)
		refused := s.Send(s.NewCheckout("refused", 1))
		s.RunFor(5 * time.Second)
		sim.RequireEqual("whether the old disks have answered a checkout", refused.Answer != nil, false)

		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(s.Send(refused), schema.OK)
		s.RequireSold(3)
	})
}

// A return that stayed stored would make every later recovery of those members wait for a full disk.
func TestFinishedReturnNeedsNoLogOfFullDisk(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		namedMembers, fullMembers := members[:2], members[3:]
		for _, n := range namedMembers {
			n.StopProcess(true)
		}
		s.RunRecoverQuorum(time.Second, namedMembers...)
		s.ExecuteCheckouts("before", 1)
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(time.Second)
		for _, n := range fullMembers {
			n.FillDisk(sim.Forever)
		}
		s.RestartNodes(false, fullMembers...)
		s.RestartNodes(true, namedMembers...)
		s.RunFor(5 * time.Second)
		s.AwaitOutcome(s.Send(s.NewCheckout("after", 1)), schema.OK)
	})
}
