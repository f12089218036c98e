package recovery

import (
	"strconv"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// If the returning members served, only the two disks that later are old would show their return.
func TestReturnOfGivenUpMembersBesideFullDiskIsNotForgotten(t *testing.T) {
	t.Run("both return", func(t *testing.T) { runReturnBesideFullDisk(t, 2) })
	t.Run("one returns", func(t *testing.T) { runReturnBesideFullDisk(t, 1) })
}

func runReturnBesideFullDisk(t *testing.T, returningCount int) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		oldMembers, namedMembers, fullMember := members[:2], members[2:4], members[4]
		for _, n := range namedMembers {
			n.StopProcess(true)
		}
		s.RunRecoverQuorum(time.Second, namedMembers...)
		s.ExecuteCheckouts("before", 1)
		s.RunUntilBetweenHeartbeats()
		earlierCopy := s.CopyRunningGroup(sim.OrderGroup)
		fullMember.FillDisk(sim.Forever)
		for _, n := range namedMembers[:returningCount] {
			n.StartProcess()
		}
		s.RunFor(10 * time.Second)
		s.RestartNodes(false, fullMember) // The next process reads the epochs that it has saved outside its log.
		s.RestartNodes(false, members[:2+returningCount]...)
		s.RunFor(10 * time.Second)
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
		refused := s.Send(s.NewCheckout("refused", 1))
		s.RunFor(15 * time.Second)
		sim.RequireEqual("whether the old disks have elected a leader", s.HasLeader(sim.OrderGroup), false)
		sim.RequireEqual("whether the old disks have answered a checkout", refused.Answer != nil, false)
		s.RequireWaitReason(sim.OrderGroup, recovery.MissingReports)

		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(s.Send(refused), schema.OK)
		s.RequireSold(3)
	})
}

func TestGivenUpMajorityReturnsTogetherOnEmptyDisks(t *testing.T) {
	for _, deadCount := range []int{3, 4} {
		t.Run(strconv.Itoa(deadCount), func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				dead, _ := rebootWithoutMembers(s, sim.PaymentGroup, deadCount)
				s.RunRecoverQuorum(3*time.Second, dead...)
				s.RestartOnEmptyDisks(dead...)
				s.RunRecoverQuorum(3*time.Second, dead...)
				s.ExecuteCheckouts("after", 1)
				s.RequireSold(earlierSaleCount + 1)
			})
		})
	}
}
