package rollback

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// extendHistory raises every group's term, and moves the start of its log far ahead.
func extendHistory(s *sim.Scenario) {
	for range 4 {
		s.RestartNodes(false, s.Nodes...)
		s.ClearFaultsAndWaitForRecovery()
		for i := range 30 {
			s.SendCall(s.NewRead(sim.ScenarioGroups[i%len(sim.ScenarioGroups)]), s.Client)
			s.RunFor(50 * time.Millisecond)
		}
	}
}

func requireRefusal(s *sim.Scenario, r *sim.ClientRequest) {
	s.Send(r)
	s.RunFor(6 * time.Second)
	sim.RequireEqual("the answer to "+r.String(), r.Answer, nil)
}

func TestAbandonedDiskWithoutOverlapOverwritesNothing(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		copies, members := s.CopyCluster(), s.ListMembers(sim.OrderGroup)
		extendHistory(s)
		abandoned := s.CopyGroup(sim.OrderGroup)
		s.RestoreGroups(copies...)
		s.ExecuteCheckouts("current", 1)
		expected := s.Execute(s.NewRead(sim.OrderGroup))
		replaceDisk(s, members[0], abandoned.Images[members[0]])
		s.RestartNodes(true, members...)
		awaitErasureRequest(s, members[0])
		sim.RequireEqual("the customer's orders", fmt.Sprint(s.Execute(s.NewRead(sim.OrderGroup))), fmt.Sprint(expected))
	})
}

func TestVolumesThatReturnToNewClusterKeepTheirData(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("key", 2)
		volumes := s.CopyCluster()
		startNewCluster(s)
		extendHistory(s)
		for _, volume := range volumes {
			for _, n := range s.ListMembers(volume.Group) {
				n.StopProcess(true)
				current := n.Disk.DiskImage
				replaceDisk(s, n, volume.Images[n])
				s.RunFor(2 * time.Second)
				replaceDisk(s, n, current) // The simulator can observe only one history's quorum.
				s.RunFor(2 * time.Second)
			}
		}
		s.RestoreGroups(volumes...)
		s.RequireSold(2)
	})
}

func TestUndeliveredCheckoutSurvivesStartFromOldDisks(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		old, members := s.CopyGroup(sim.OrderGroup), s.ListMembers(sim.OrderGroup)
		s.RestartNodes(false, members...)
		s.ClearFaultsAndWaitForRecovery()
		s.GetLeader(sim.OrderGroup).PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{Delivery: true})
		s.ExecuteCheckouts("key", 1)
		latest := sim.GroupCopy{Group: sim.OrderGroup, Images: map[*sim.Node]sim.DiskImage{}, History: s.Groups[sim.OrderGroup]}
		for _, n := range members {
			latest.Images[n] = n.Disk.Clone()
		}
		s.RestoreGroups(old)
		requireRefusal(s, s.NewRead(sim.OrderGroup))
		s.RestoreGroups(latest)
		s.RequireSold(1)
	})
}

func TestOrderGroupThatLostAdjustmentWaitsForInventory(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := s.CopyGroup(sim.OrderGroup)
		s.Execute(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: sim.SKUName, Key: []byte("key"), Amount: 1}))
		s.ClearFaultsAndWaitForRecovery()
		for _, n := range s.ListMembers(sim.InventoryGroup) {
			n.StopProcess(false)
		}
		s.RestoreGroups(old)
		requireRefusal(s, s.NewKeyed(schema.Cancel, "cart"))
	})
}

// The idle group matches all its peers. A write to it would still be lost when the latest disks return for the other one.
func TestIntactGroupRefusesWritesOnDisksOfRolledBackGroup(t *testing.T) {
	sim.RunScriptOnGroups(t, 1, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		copyOrderSet := func() (copies []sim.GroupCopy) {
			s.RunFor(time.Second)
			for _, group := range s.Layout.Groups {
				if group.Kind != layout.Payment {
					copies = append(copies, s.CopyGroup(group.ID))
				}
			}
			return copies
		}
		deposit := s.NewKeyed(schema.Deposit, "key")
		idleCustomer := []byte("idle")
		for s.Layout.FindGroup(layout.Order, layout.HashSlot(idleCustomer)) == deposit.Group {
			idleCustomer = append(idleCustomer, 'x')
		}
		newCancel := func() *sim.ClientRequest {
			return s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Cancel, Owner: idleCustomer, Key: []byte("cart")})
		}
		old := copyOrderSet()
		s.AwaitOutcome(s.Send(deposit), schema.OK)
		latest := copyOrderSet()
		s.RestoreGroups(old...)
		requireRefusal(s, newCancel())
		s.RestoreGroups(latest...)
		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(s.Send(newCancel()), schema.Cancelled)
	})
}

func TestRecoverQuorumAcceptsNoLossOfAnotherGroup(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := s.CopyGroup(sim.PaymentGroup)
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		giveUpMember(s, sim.OrderGroup)
		s.RestoreGroups(old)
		requireRollbackReport(s, sim.PaymentGroup)
		requireRefusal(s, s.NewRead(sim.PaymentGroup))
	})
}

// The other history has the same ID at the disk's last committed index, where its first leader's empty entry is.
func TestDiskWithOneLostEntryIsNotOverwrittenBySnapshot(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunFor(time.Second)
		copies := s.CopyCluster()
		executeUnsharedWrite(s, sim.OrderGroup)
		s.RunFor(2 * time.Second)
		later := s.CopyGroup(sim.OrderGroup)
		s.RestoreGroups(copies...)
		extendHistory(s)
		returning := s.ListFollowers(sim.OrderGroup)[0]
		replaceDisk(s, returning, later.Images[returning])
		awaitErasureRequest(s, returning)
	})
}

// Old disks elect a lagging member, which commits nothing. Its log then has the highest term, but lacks a checkout.
func TestUncommittedLeadershipOfOldDisksGivesNoTarget(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := s.CopyGroup(sim.PaymentGroup)
		members := s.CommitOnQuorum(sim.PaymentGroup, "key")
		s.RunFor(time.Second)
		s.HasSeveralHistories = true
		latest := map[*sim.Node]sim.DiskImage{}
		for _, n := range members[:sim.QuorumSize] {
			latest[n] = swapDisk(n, old.Images[n], true)
		}
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgApp) })
		for _, n := range members[:sim.QuorumSize] {
			n.StartProcess()
		}
		s.SplitNetwork(members, members, 0)
		s.RunUntil("an append of a new leader", func() bool { return len(s.Held) > 0 })
		s.RunFor(20 * time.Millisecond)
		leader := s.Nodes[s.Held[0].From.Node]
		for _, n := range members[:sim.QuorumSize] {
			swapDisk(n, latest[n], true)
		}
		s.RestartNodes(true, members...)
		s.Held, s.Network.Intercept = nil, nil
		s.RunFor(2 * time.Second)
		s.RequireWaitingFor(sim.PaymentGroup, fmt.Sprintf("the latest disks of [%d], or empty ones", leader.ID))
		swapDisk(leader, sim.NewDisk(leader.Hosted).DiskImage, true)
		leader.StartProcess()
		s.RunFor(2 * time.Second)
		sim.RequireEqual("the balance", sim.DecodeRowState(s.Execute(s.NewRead(sim.PaymentGroup))).Quantity, sim.InitialBalance-sim.UnitPrice)
	})
}

// The power fails before any disk has stored the deposit's commit, and no peer can report the rollback.
func TestUnconfirmedLeaderOverwritesNoEntryThatItsRecoveryMissed(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, time.Hour
		members := s.ListMembers(sim.OrderGroup)
		s.RestartNodes(false, members...)
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(2 * time.Second)
		old := s.CopyGroup(sim.OrderGroup)
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Deposit, "key")), schema.OK)
		s.RunFor(10 * time.Millisecond)
		s.HasSeveralHistories = true
		latest := map[*sim.Node]sim.DiskImage{}
		for _, n := range members {
			latest[n] = swapDisk(n, old.Images[n], true)
		}
		s.SplitNetwork(members, s.ListOtherNodes(members), sim.Forever)
		s.RestartNodes(false, members...)
		s.RunFor(time.Second)
		s.RestartNodes(true, members...) // The evidence must outlive another recovery.
		for _, n := range members {
			s.RunFor(2 * time.Second)
			swapDisk(n, latest[n], true)
			n.StartProcess()
		}
		s.HealFaults()
		s.RunFor(2 * time.Second)
		sim.RequireEqual("the code of the deposit's outcome", s.Execute(s.NewKeyed(schema.GetOutcome, "key")).Code, schema.OK)
	})
}
