package rollback

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// requireOldDisksReport requires that group has no leader, and that all its members report its rollback and a remedy.
func requireOldDisksReport(s *sim.Scenario, group layout.GroupID) {
	sim.RequireEqual("whether the group has a leader", s.HasLeader(group), false)
	for _, n := range s.ListMembers(group) {
		problems := n.GetStatus(group).Problems
		isReported := len(problems) == 1 && problems[0].Kind == control.RolledBackProblem && strings.Contains(problems[0].Detail, "the latest disks of")
		sim.RequireEqual(fmt.Sprintf("whether the problems %v of %v report the rollback", problems, n), isReported, true)
	}
}

// No other group has learned of the lost write, so only the high-water marks show it.
func TestOldDisksStayRefusedWhateverRebootsNext(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup} {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
			sim.RunScript(t, func(s *sim.Scenario) {
				s.RunUntilBetweenHeartbeats()
				old, members := s.CopyRunningGroup(group), s.ListMembers(group)
				peers := s.ListOtherNodes(append(slices.Clone(members), s.Client))
				s.StopAndSaveDisks(peers, true)
				read := applyUnwitnessedWrite(s, group)
				s.RunFor(100 * time.Millisecond)
				latest := s.CopyRunningGroup(group)
				restoreWithoutReboot(s, old)
				s.RunFor(delay)
				for _, rebooted := range [][]*sim.Node{peers, members, s.Nodes} {
					s.RestartNodes(true, rebooted...)
					requireRefusal(s, read)
					requireOldDisksReport(s, group)
				}
				restoreWithoutReboot(s, latest)
				s.ClearFaultsAndWaitForRecovery()
				sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
			})
		}
	}
}

func TestConsistentCopyIsRefusedIfThreeMarksShowItsAge(t *testing.T) {
	for markCount := range layout.ReplicaCount + 1 {
		t.Run(fmt.Sprint(markCount, " marks"), func(t *testing.T) {
			sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
				copies := s.CopyCluster()
				s.ExecuteCheckouts("lost", 1)
				s.ClearFaultsAndWaitForRecovery()
				for _, n := range s.ListOtherNodes(append(s.ListMembers(sim.OrderGroup)[:markCount], s.Client)) {
					n.StopProcess(true)
				}
				restoreWithoutReboot(s, copies...)
				if markCount < sim.QuorumSize {
					s.ExecuteCheckouts("after", 1)
					return
				}
				for _, group := range sim.ScenarioGroups {
					requireRefusal(s, s.NewRead(group))
				}
				requireOldDisksReport(s, sim.OrderGroup)
			})
		})
	}
}

func TestRecoverQuorumDoesNotOverrideFiveOldDisks(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		copies, members := s.CopyCluster(), s.ListMembers(sim.OrderGroup)
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		for _, n := range s.ListMembers(sim.PaymentGroup) {
			n.StopProcess(true)
		}
		restoreWithoutReboot(s, copies...)
		for _, lost := range [][]*sim.Node{members[1:], members[:1]} {
			s.RunRecoverQuorum(3*time.Second, lost...)
			requireOldDisksReport(s, sim.OrderGroup)
		}
		s.RequireWaitingFor(sim.OrderGroup, "dump and salvage")
	})
}

// A mark shows only what its own disk lacks, so the four marks are the same whether the fifth disk is the latest or old.
func TestPeersJudgeUnmarkedDiskBesideFourGivenUpOldOnes(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			old, members := s.CopyGroup(sim.PaymentGroup), s.ListMembers(sim.PaymentGroup)
			s.ExecuteCheckouts("key", 1)
			s.ClearFaultsAndWaitForRecovery()
			s.HasSeveralHistories = isOld
			for _, n := range members[1:] {
				swapDisk(n, old.Images[n], false)
			}
			if members[0].StopProcess(true); isOld {
				swapDisk(members[0], old.Images[members[0]], true)
			}
			s.HealFaults()
			s.RunFor(2 * time.Second)
			s.RequireWaitReason(sim.PaymentGroup, recovery.OldDisks)
			s.RunRecoverQuorum(2*time.Second, members[1:]...)
			if isOld {
				requireRollbackReport(s, sim.PaymentGroup)
				requireRefusal(s, s.NewRead(sim.PaymentGroup))
			} else {
				s.RequireSold(1)
			}
		})
	}
}

// An operator returns to a consistent copy one database at a time. It serves once no disk and no mark shows a later write.
// A disk that has been shown the loss is such evidence, until it returns to the copy again.
func TestProvenLossEndsOnlyWithLastEvidenceOfLostWrites(t *testing.T) {
	for _, first := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
		for _, isReboot := range []bool{false, true} {
			sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
				copies := s.CopyCluster()
				firstSet, secondSet := []sim.GroupCopy{copies[sim.OrderGroup], copies[sim.InventoryGroup]}, []sim.GroupCopy{copies[sim.PaymentGroup]}
				if first == sim.PaymentGroup {
					firstSet, secondSet = secondSet, firstSet
				}
				repeatedCopies := s.CopyCluster()
				lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", 1)), schema.OK)
				s.ClearFaultsAndWaitForRecovery()
				s.RestoreGroups(firstSet...)
				requireRollbackReport(s, first)
				s.RunFor(time.Second)
				s.RestoreDisks(isReboot, secondSet)
				for _, group := range sim.ScenarioGroups {
					requireRefusal(s, s.NewRead(group))
				}
				if !isReboot {
					return
				}
				s.RestartNodes(true, s.ListOtherNodes([]*sim.Node{s.Client})...)
				requireRefusal(s, s.NewRead(first))
				requireRollbackReport(s, first)
				s.RestoreGroups(repeatedCopies...)
				order := s.AwaitOutcome(s.Send(s.NewCheckout("after", 1)), schema.OK)
				sim.RequireEqual("whether the order has the lost order's ID", order.GetOrderID() == lost.GetOrderID(), false)
				s.RequireSold(1)
			})
		}
	}
}

// The peer's abandoned disks know entries that the latest ones lack, but they lack later entries of their own group too.
func TestAbandonedPeerLeavesNoEvidenceOnLatestDisks(t *testing.T) {
	for _, groups := range [][]layout.GroupID{{sim.OrderGroup, sim.InventoryGroup}, {sim.PaymentGroup}} {
		sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
			copyGroups := func() (copies []sim.GroupCopy) {
				all := s.CopyCluster()
				for _, group := range groups {
					copies = append(copies, all[group])
				}
				return copies
			}
			common := s.CopyCluster()
			s.ExecuteCheckouts("abandoned", 3)
			s.RunFor(2 * time.Second)
			abandoned := copyGroups()
			s.RestoreGroups(common...)
			s.ExecuteCheckouts("current", 1)
			latest := copyGroups()
			s.RestoreGroups(abandoned...)
			s.RunUntil("a mismatch", func() bool { return describeRollback(s, sim.OrderGroup) != "" })
			requireRefusal(s, s.NewRead(sim.OrderGroup))
			s.RestoreGroups(latest...)
			s.RequireSold(1)
		})
	}
}

// The inventory group has lost nothing, so its log on the old disks equals that on the latest ones.
func TestLatestDisksReturnToRefusedCopyInAnyOrder(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
			copies := s.CopyCluster()
			s.HasSeveralHistories = true
			read := executeUnsharedWrite(s, sim.OrderGroup)
			s.RunFor(time.Second)
			var nodes []*sim.Node
			latest := map[*sim.Node]sim.DiskImage{}
			for _, group := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
				for _, n := range s.ListMembers(group) {
					nodes, latest[n] = append(nodes, n), swapDisk(n, copies[group].Images[n], false)
				}
			}
			s.RestartNodes(false, nodes...)
			s.RunFor(3 * time.Second)
			s.RequireWaitReason(sim.InventoryGroup, recovery.OldDisks)
			for _, index := range s.Random.Perm(len(nodes)) {
				swapDisk(nodes[index], latest[nodes[index]], isReboot)
				nodes[index].StartProcess()
				s.RunFor(s.DrawDuration(2 * time.Second))
			}
			s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
			sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
			s.ExecuteCheckouts("after", 1)
		})
	}
}
