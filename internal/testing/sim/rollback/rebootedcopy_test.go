package rollback

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// copyInterruptions restart members of the order group before the cluster has confirmed its copy.
var copyInterruptions = map[string]func(s *sim.Scenario, members []*sim.Node, isReboot bool){
	"after the first verification": func(s *sim.Scenario, members []*sim.Node, isReboot bool) {
		s.HoldMessages(func(m message.Message) bool {
			return sim.HasType(m, message.RecoveryReport) && m.From.Node == members[0].ID
		})
		s.RunFor(time.Second)
		sim.RequireEqual("whether the first member waits", members[0].IsRecovering(), false)
		s.RestartNodes(isReboot, members[0])
	},
	"during the first election": func(s *sim.Scenario, members []*sim.Node, isReboot bool) {
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) })
		s.RunUntil("an append of the first leader", func() bool { return len(s.Held) > 0 })
		s.RestartNodes(isReboot, members...)
	},
	"before the inventory group's comparison": func(s *sim.Scenario, members []*sim.Node, isReboot bool) {
		s.HoldMessages(func(m message.Message) bool {
			return sim.HasType(m, message.StreamComparison) && m.To.Port == message.GetGroupPort(sim.InventoryGroup)
		})
		s.RunFor(3 * time.Second)
		sim.RequireEqual("whether a comparison is held", len(s.Held) > 0, true)
		s.RestartNodes(isReboot, members...)
	},
	"while a payment member is late": func(s *sim.Scenario, members []*sim.Node, isReboot bool) {
		s.ListMembers(sim.PaymentGroup)[0].StopProcess(false)
		s.RunFor(3 * time.Second)
		s.RestartNodes(isReboot, members...)
		s.RunFor(3 * time.Second)
	},
}

// The members without a reboot are too few for their high-water marks to refuse the copy.
func TestRebootedCopyServesAfterRestartBeforeConfirmation(t *testing.T) {
	for name, interrupt := range copyInterruptions {
		for markCount := range sim.QuorumSize {
			for _, isReboot := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %d marks, reboot %t", name, markCount, isReboot), func(t *testing.T) {
					sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
						copies, members := s.CopyCluster(), s.ListMembers(sim.OrderGroup)
						s.ExecuteCheckouts("lost", 1)
						s.ClearFaultsAndWaitForRecovery()
						s.StopAndSaveDisks(s.ListOtherNodes(append(slices.Clone(members[layout.ReplicaCount-markCount:]), s.Client)), true)
						restoreWithoutReboot(s, copies...)
						interrupt(s, members, isReboot)
						s.Held, s.Network.Intercept = nil, nil
						s.ClearFaultsAndWaitForRecovery()
						s.ExecuteCheckouts("after", 1)
					})
				})
			}
		}
	}
}

// One payment member stays down with its latest disk, so the copy is never confirmed. The inventory group has lost nothing.
// One latest disk returns first, and the others in one stop.
func TestLatestDisksReturnToUnconfirmedRebootedCopy(t *testing.T) {
	for _, hasElectedLeader := range []bool{false, true} {
		for name, returnFirstDisk := range map[string]func(s *sim.Scenario, first *sim.Node){
			"beside the others": func(s *sim.Scenario, first *sim.Node) { s.RestartNodes(false, first) },
			"at a restart":      func(s *sim.Scenario, _ *sim.Node) { restartWithoutElection(s, false) },
			"at a reboot":       func(s *sim.Scenario, _ *sim.Node) { restartWithoutElection(s, true) },
		} {
			t.Run(fmt.Sprintf("%s, leader %t", name, hasElectedLeader), func(t *testing.T) {
				sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
					copies, members, payments := s.CopyCluster(), s.ListMembers(sim.OrderGroup), s.ListMembers(sim.PaymentGroup)
					s.HasSeveralHistories = true
					read := executeUnsharedWrite(s, sim.OrderGroup)
					s.RunFor(time.Second)
					payments[0].StopProcess(false)
					restored, latest := slices.Concat(members, payments[1:]), map[*sim.Node]sim.DiskImage{}
					for _, n := range restored {
						latest[n] = swapDisk(n, copies[n.Hosted[0].ID].Images[n], true)
					}
					s.RestartNodes(false, restored...)
					first := members[len(members)-1]
					if hasElectedLeader {
						s.RunFor(3 * time.Second)
						first = s.ListFollowers(sim.InventoryGroup)[0]
					}
					swapDisk(first, latest[first], false)
					returnFirstDisk(s, first)
					s.RunFor(3 * time.Second)
					for _, n := range restored {
						if n != first {
							swapDisk(n, latest[n], false)
						}
					}
					s.RestartNodes(false, slices.Concat(members, payments)...)
					s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
					sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
					s.ExecuteCheckouts("after", 1)
				})
			})
		}
	}
}

// restartWithoutElection lets the members of the inventory group exchange their reports before they elect a leader.
func restartWithoutElection(s *sim.Scenario, isReboot bool) {
	s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgPreVote) })
	s.RestartNodes(isReboot, s.ListMembers(sim.InventoryGroup)...)
	s.RunFor(3 * time.Second)
	s.ReleaseMessages()
}
