package recovery

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The other two members have every entry. The control corrupts two logs.
func TestThreeCorruptLogsStopGroupAsExpected(t *testing.T) {
	for _, corruptCount := range []int{2, 3} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, time.Hour
			s.RestartNodes(false, s.Nodes...)
			s.ExecuteCheckouts("key", 10)
			s.ClearFaultsAndWaitForRecovery()
			members := s.ListMembers(sim.PaymentGroup)
			restoreDisks := s.StopAndSaveDisks(members, false)
			for _, n := range members[:corruptCount] {
				for range 10 {
					n.DamageDisk(sim.Corrupted, sim.Intact)
				}
			}
			s.HealFaults()
			s.RunFor(10 * time.Second)
			isStopped := !s.HasLeader(sim.PaymentGroup)
			if corruptCount < sim.QuorumSize {
				sim.RequireEqual("whether the group lacks a leader", isStopped, false)
			} else {
				knownissue.ExpectFailure(t, knownissue.Deterministic, isStopped, "the payment group has no leader")
			}
			if isStopped {
				s.RequireWaitReason(sim.PaymentGroup, recovery.DamagedDisks)
				restoreDisks()
			}
			s.RequireSold(10)
		})
	}
}
