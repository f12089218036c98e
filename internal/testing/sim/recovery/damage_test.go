package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestIntactLogsOutliveDamagedStores(t *testing.T) {
	for _, group := range sim.ScenarioGroups {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.ExecuteCheckouts("truncated", 20)
			s.ClearFaultsAndWaitForRecovery()
			s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, time.Hour // Only the three logs will have the next checkout.
			s.RestartNodes(false, s.ListMembers(group)...)
			s.ClearFaultsAndWaitForRecovery()
			members := s.CommitOnQuorum(group, "key")
			s.StopAndSaveDisks(members, s.DrawChance(50))
			for _, n := range members[:sim.QuorumSize] {
				n.DamageDisk(sim.Intact, sim.Emptied)
			}
			s.HealFaults()
			s.RequireWaitingFor(group, "checkpoint")
			s.RequireSold(21)
		})
	}
}

// The checks of every applied entry and verified log detect a group that continues without an acknowledged write.
func TestDamagedMajorityAnswersRightOrRefuses(t *testing.T) {
	recoveryCount, refusalCount := 0, 0
	sim.RunScenario(t, func(s *sim.Scenario) {
		const roundCount = 25
		for round := range roundCount {
			group := sim.DrawElement(s.Random, sim.ScenarioGroups...)
			members := s.CommitOnQuorum(group, fmt.Sprint("key", round))
			// After a reboot, a corrupt last frame looks like a torn write.
			isReboot, logDamages := s.DrawChance(50), []sim.DamageType{sim.Intact, sim.Intact, sim.Emptied}
			if !isReboot {
				logDamages = append(logDamages, sim.Corrupted, sim.Corrupted, sim.Corrupted)
			}
			restoreDisks, term := s.StopAndSaveDisks(members, isReboot), s.Groups[group].Term
			for _, n := range members[:sim.QuorumSize+s.Random.IntN(3)] {
				n.DamageDisk(sim.DrawElement(s.Random, logDamages...), sim.DrawElement(s.Random, sim.Intact, sim.Emptied, sim.Corrupted))
			}
			s.HealFaults()
			s.RunFor(2 * time.Second)
			if s.Groups[group].Term > term {
				recoveryCount++
			} else {
				refusalCount++
				// A member without its store evaluates no reports, so only another one can name the cause.
				if slices.ContainsFunc(members, func(n *sim.Node) bool { return !n.IsWaitingFor(group, recovery.Checkpoint) }) {
					s.RequireWaitReason(group, recovery.EmptyDisks, recovery.OldDisks, recovery.DamagedDisks, recovery.DetachedLogs)
				}
				restoreDisks()
			}
			s.RequireSold(int64(round + 1))
		}
	})
	if recoveryCount == 0 || refusalCount == 0 {
		t.Errorf("the groups recovered %d times and refused %d times, expected both", recoveryCount, refusalCount)
	}
}

func TestLatentCorruptionOfAllLogsIsRepaired(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, time.Hour
		s.RestartNodes(false, s.Nodes...)
		s.ExecuteCheckouts("before", 10)
		members := s.ListMembers(sim.PaymentGroup)
		for _, n := range members {
			for range 30 {
				n.Disk.LogFiles.CorruptByte(s.Random)
			}
		}
		s.ExecuteCheckouts("latent", 5)
		for _, n := range members {
			s.RunUntil("the detection", func() bool { return n.Disk.LogVerifier.VerifyNextSegment() != nil })
			n.PostEvent(message.ReplicationPort, replication.RewriteLog{})
		}
		s.ExecuteCheckouts("after", 5)
		s.RestartNodes(true, members...)
		s.RequireSold(20)
	})
}

func TestGroupWithEmptyDisksDoesNotBootstrapAgain(t *testing.T) {
	for _, groups := range [][]layout.GroupID{
		{sim.OrderGroup}, {sim.InventoryGroup}, {sim.PaymentGroup}, {sim.OrderGroup, sim.InventoryGroup}, {sim.PaymentGroup, sim.OrderGroup}, {sim.PaymentGroup, sim.InventoryGroup},
	} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.ExecuteCheckouts("key", 1)
			var emptyNodes []*sim.Node
			for _, group := range groups {
				emptyNodes = append(emptyNodes, s.ListMembers(group)...)
			}
			restoreDisks := s.StopAndSaveDisks(emptyNodes, true)
			s.SplitNetwork(emptyNodes, s.ListOtherNodes(emptyNodes), 2*time.Second)
			for _, n := range emptyNodes {
				n.DamageDisk(sim.Emptied, sim.Emptied)
				n.StartProcess()
			}
			s.RunFor(2 * time.Second)
			s.RequireWaitingFor(groups[0], "no member has data")
			s.RestartNodes(true, s.Nodes...)
			s.RunFor(2 * time.Second)
			s.RequireWaitingFor(groups[0], "no member has data")
			for _, n := range emptyNodes {
				sim.RequireEqual("whether a node with an empty disk waits", n.IsRecovering(), true)
			}
			restoreDisks()
			s.RequireSold(1)
		})
	}
}
