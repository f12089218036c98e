package recovery

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The full disk never stores the decision, so after the reboot no member knows that the two were given up.
func TestReturnAfterUnstoredDecisionIsForgottenAsExpected(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", 1)
		members := s.ListMembers(sim.OrderGroup)
		oldMembers, namedMembers, fullMember := members[:2], members[2:4], members[4]
		for _, n := range namedMembers {
			n.StopProcess(true)
		}
		fullMember.FillDisk(sim.Forever)
		s.RunRecoverQuorum(3*time.Second, namedMembers...)
		earlierCopy := s.CopyRunningGroup(sim.OrderGroup)
		for _, n := range namedMembers {
			n.StartProcess()
		}
		s.RunFor(time.Second)
		s.RestartNodes(true, members...)
		s.RunFor(10 * time.Second)
		s.ExecuteCheckouts("after", 1)
		for _, n := range members {
			n.StopProcess(true)
		}
		fullMember.Disk.SetFull(false)
		s.RunFor(100 * time.Millisecond)
		latestCopy := s.CopyRunningGroup(sim.OrderGroup)

		s.Groups[sim.OrderGroup] = earlierCopy.History // The simulator would otherwise stop at the early verification.
		for _, n := range oldMembers {
			n.Disk.DiskImage = earlierCopy.Images[n]
			n.StartProcess()
		}
		fullMember.StartProcess()
		s.RunFor(10 * time.Second)
		hasLeader := s.HasLeader(sim.OrderGroup)
		if !hasLeader {
			s.RequireWaitReason(sim.OrderGroup, recovery.MissingReports)
		}
		refused := s.Send(s.NewCheckout("refused", 1))
		s.RunFor(5 * time.Second)
		sim.RequireEqual("whether the old disks have answered a checkout", refused.Answer != nil, false)

		s.RestoreGroups(latestCopy)
		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(s.Send(refused), schema.OK)
		s.RequireSold(3)
		knownissue.ExpectFailure(t, knownissue.Deterministic, hasLeader, "two old disks and a full one elected a leader without the last checkout")
	})
}
