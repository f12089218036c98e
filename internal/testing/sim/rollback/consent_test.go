package rollback

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// acceptLostCheckout returns the copy to which group was rolled back, as soon as the order group has accepted that loss.
func acceptLostCheckout(s *sim.Scenario, group layout.GroupID) sim.GroupCopy {
	s.ExecuteCheckouts("kept", 1)
	old, duplicate := s.CopyGroup(group), s.CopyRunningGroup(group)
	s.ExecuteCheckouts("lost", 1)
	returnToCopies(s, old)
	return duplicate
}

func TestConsentSurvivesFailover(t *testing.T) {
	for _, rolledBack := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
		for _, delayMilliseconds := range []int{0, 5, 10, 20, 40, 60, 80, 120} {
			sim.RunScript(t, func(s *sim.Scenario) {
				acceptLostCheckout(s, rolledBack)
				s.RunFor(time.Duration(delayMilliseconds) * time.Millisecond)
				s.RestartNodes(false, s.GetLeader(sim.OrderGroup))
				s.RunFor(3 * time.Second)
				sim.RequireEqual("the rollback report", describeRollback(s, sim.OrderGroup), "")
				s.ExecuteCheckouts("after", 1)
			})
		}
	}
}

func TestLoggedConsentExcludesLaterRollback(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		sim.RunScript(t, func(s *sim.Scenario) {
			old := acceptLostCheckout(s, sim.PaymentGroup)
			s.RunFor(delay)
			s.RestartNodes(false, s.GetLeader(sim.OrderGroup))
			s.RestoreGroups(old)
			s.RunFor(5 * time.Second)
			requireRollbackReport(s, sim.PaymentGroup)
		})
	}
}

// The leader with the consent can commit nothing. Its successor must refuse, and leave both remedies possible.
func TestFailoverBeforeConsentCommitsKeepsRefusal(t *testing.T) {
	for _, rolledBack := range sim.ScenarioGroups {
		for _, isAcceptedAgain := range []bool{false, true} {
			t.Run(fmt.Sprint("group ", rolledBack, ", accepted again ", isAcceptedAgain), func(t *testing.T) {
				sim.RunScript(t, func(s *sim.Scenario) {
					s.ExecuteCheckouts("kept", 1)
					old := s.CopyGroup(rolledBack)
					s.ExecuteCheckouts("lost", 1)
					latest := s.CopyGroup(rolledBack)
					s.RestoreGroups(old)
					requireRollbackReport(s, rolledBack)
					s.RunFor(2 * time.Second) // The leadership moves to the preferred member.
					leader := s.GetLeader(sim.OrderGroup)
					lastIndex := leader.Process.Logs[sim.OrderGroup].LastIndex
					s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) })
					leader.PostEvent(message.GetGroupPort(sim.OrderGroup), commit.AcceptLoss{})
					s.RunUntil("the consent in the leader's log", func() bool { return leader.Process.Logs[sim.OrderGroup].LastIndex > lastIndex })
					s.RunFor(100 * time.Millisecond)
					sim.RequireEqual("whether the problem has ended before the consent's commit", describeRollback(s, sim.OrderGroup) == "", false)
					leader.StopProcess(false)
					s.Held, s.Network.Intercept = nil, nil
					s.RunFor(time.Second)
					leader.StartProcess()
					requireRefusal(s, s.NewRead(rolledBack))
					requireRollbackReport(s, rolledBack)
					if isAcceptedAgain {
						acceptLoss(s, sim.OrderGroup)
						s.ExecuteCheckouts("after", 1)
						return
					}
					s.RestoreGroups(latest)
					s.RunUntil("the end of the problem", func() bool { return describeRollback(s, sim.OrderGroup) == "" })
					s.ExecuteCheckouts("after", 1)
					s.RequireSold(3)
				})
			})
		}
	}
}

// These are the groups of a cluster with two order groups, each on its own replica set.
const firstOrderGroup, secondOrderGroup, sharedInventoryGroup layout.GroupID = 0, 1, 2

func newCartOfGroup(s *sim.Scenario, group layout.GroupID, sku []byte) *sim.ClientRequest {
	return s.NewCart(s.FindName("buyer", group), sku)
}

// loseSalesOfTwoOrderGroups rolls the inventory group's disks back to before one of two sales of each order group.
func loseSalesOfTwoOrderGroups(s *sim.Scenario) (sku []byte) {
	sku = s.CreateFreeSKU([]byte("free"), sim.InitialStock, schema.NoPurchaseLimit)
	sellInBothOrderGroups(s, sku)
	s.ClearFaultsAndWaitForRecovery()
	old := []sim.GroupCopy{s.CopyRunningGroup(sharedInventoryGroup)}
	if slices.Contains(s.ListMembers(sharedInventoryGroup), s.GetLeader(firstOrderGroup)) {
		old = append(old, s.CopyRunningGroup(firstOrderGroup))
	}
	sellInBothOrderGroups(s, sku)
	s.ClearFaultsAndWaitForRecovery()
	s.RestoreGroups(old...)
	s.RunFor(3 * time.Second)
	requireInventoryRollback(s, secondOrderGroup, sharedInventoryGroup)
	return sku
}

func sellInBothOrderGroups(s *sim.Scenario, sku []byte) {
	s.AwaitOutcome(s.Send(newCartOfGroup(s, firstOrderGroup, sku)), schema.OK)
	s.AwaitOutcome(s.Send(newCartOfGroup(s, secondOrderGroup, sku)), schema.OK)
}

func requireInventoryRollback(s *sim.Scenario, reporters ...layout.GroupID) {
	for _, group := range reporters {
		sim.RequireEqual(fmt.Sprint("whether group ", group, " reports the rollback"), strings.HasPrefix(describeRollback(s, group), "inventory-0 was rolled back"), true)
	}
}

func postConsent(s *sim.Scenario, group layout.GroupID) {
	s.GetLeader(group).PostEvent(message.GetGroupPort(group), commit.AcceptLoss{})
}

// requireStockAfterConsent sells once more in each order group. Only the sales that the inventory group kept count.
func requireStockAfterConsent(s *sim.Scenario, sku []byte) {
	s.RunFor(3 * time.Second)
	for _, group := range s.Layout.Groups {
		sim.RequireEqual("the rollback report of "+group.Name, describeRollback(s, group.ID), "")
	}
	sellInBothOrderGroups(s, sku)
	read := s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku})
	sim.RequireEqual("the stock", sim.DecodeRowState(s.Execute(read)).Quantity, sim.InitialStock-4)
}

func TestConsentOfInventoryGroupCoversAllOrderGroups(t *testing.T) {
	for _, failing := range []layout.GroupID{secondOrderGroup, sharedInventoryGroup} {
		for _, delayMilliseconds := range []int{0, 20, 60, 120} {
			sim.RunScriptOnGroups(t, 3, [3]int{2, 1, 1}, func(s *sim.Scenario) {
				sku := loseSalesOfTwoOrderGroups(s)
				postConsent(s, sharedInventoryGroup)
				s.RunUntil("the end of the inventory group's wait", func() bool {
					return s.GetLeader(sharedInventoryGroup).Process.Logs[sharedInventoryGroup].IsConfirmed
				})
				s.RunFor(time.Duration(delayMilliseconds) * time.Millisecond)
				s.RestartNodes(false, s.GetLeader(failing))
				requireStockAfterConsent(s, sku)
			})
		}
	}
}

func TestConsentOfOrderGroupCoversNoOtherReplicaSet(t *testing.T) {
	for orderSetCount, relation := range map[int]string{2: "shares", 3: "does not share"} {
		t.Run("the first order group "+relation+" the inventory group's disks", func(t *testing.T) {
			sim.RunScriptOnGroups(t, orderSetCount, [3]int{2, 1, 1}, func(s *sim.Scenario) {
				sku := loseSalesOfTwoOrderGroups(s)
				postConsent(s, firstOrderGroup)
				requireRefusal(s, s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku}))
				requireInventoryRollback(s, secondOrderGroup, sharedInventoryGroup)
				postConsent(s, secondOrderGroup)
				requireStockAfterConsent(s, sku)
			})
		})
	}
}

// The order group opens no stream while its mismatch with the payment group is not accepted.
func TestRollbackAdviceNamesOtherReportingGroups(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := s.CopyGroup(sim.OrderGroup)
		s.AwaitOutcome(s.Send(s.NewCheckout("lost", 1)), schema.OK)
		s.ClearFaultsAndWaitForRecovery()
		s.RestoreGroups(old)
		requireRollbackReport(s, sim.OrderGroup)
		s.RunFor(time.Second)
		postConsent(s, sim.InventoryGroup)
		s.RunFor(3 * time.Second)
		advice := describeRollback(s, sim.InventoryGroup)
		sim.RequireEqual("whether the inventory group's problem remains", advice != "", true)
		sim.RequireEqual("whether its advice names the other groups", strings.Contains(advice, "each other group that still reports rolled_back"), true)
		acceptLoss(s, sim.PaymentGroup)
		s.RunUntil("the end of the inventory group's problem", func() bool { return describeRollback(s, sim.InventoryGroup) == "" })
	})
}
