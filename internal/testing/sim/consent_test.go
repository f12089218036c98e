package sim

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
)

// acceptLostCheckout returns the copy to which group was rolled back, as soon as the order group has accepted that loss.
func (s *scenario) acceptLostCheckout(group layout.GroupID) groupCopy {
	s.executeCheckouts("kept", 1)
	old, duplicate := s.copyGroup(group), s.copyRunningGroup(group)
	s.executeCheckouts("lost", 1)
	s.returnToCopies(old)
	return duplicate
}

func TestConsentSurvivesFailover(t *testing.T) {
	for _, rolledBack := range []layout.GroupID{orderGroup, paymentGroup} {
		for _, delayMilliseconds := range []int{0, 5, 10, 20, 40, 60, 80, 120} {
			runScript(t, func(s *scenario) {
				s.acceptLostCheckout(rolledBack)
				s.runFor(time.Duration(delayMilliseconds) * time.Millisecond)
				s.restartNodes(false, s.getLeader(orderGroup))
				s.runFor(3 * time.Second)
				requireEqual("the rollback report", s.describeRollback(orderGroup), "")
				s.executeCheckouts("after", 1)
			})
		}
	}
}

func TestLoggedConsentExcludesLaterRollback(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		runScript(t, func(s *scenario) {
			old := s.acceptLostCheckout(paymentGroup)
			s.runFor(delay)
			s.restartNodes(false, s.getLeader(orderGroup))
			s.restoreGroups(old)
			s.runFor(5 * time.Second)
			s.requireRollbackReport(paymentGroup)
		})
	}
}

// The leader with the consent can commit nothing. Its successor must refuse, and leave both remedies possible.
func TestFailoverBeforeConsentCommitsKeepsRefusal(t *testing.T) {
	for _, rolledBack := range scenarioGroups {
		for _, isAcceptedAgain := range []bool{false, true} {
			t.Run(fmt.Sprint("group ", rolledBack, ", accepted again ", isAcceptedAgain), func(t *testing.T) {
				runScript(t, func(s *scenario) {
					s.executeCheckouts("kept", 1)
					old := s.copyGroup(rolledBack)
					s.executeCheckouts("lost", 1)
					latest := s.copyGroup(rolledBack)
					s.restoreGroups(old)
					s.requireRollbackReport(rolledBack)
					s.runFor(2 * time.Second) // The leadership moves to the preferred member.
					leader := s.getLeader(orderGroup)
					lastIndex := leader.process.logs[orderGroup].lastIndex
					s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) })
					leader.postEvent(message.GetGroupPort(orderGroup), commit.AcceptLoss{})
					s.runUntil("the consent in the leader's log", func() bool { return leader.process.logs[orderGroup].lastIndex > lastIndex })
					s.runFor(100 * time.Millisecond)
					requireEqual("whether the problem has ended before the consent's commit", s.describeRollback(orderGroup) == "", false)
					leader.stopProcess(false)
					s.held, s.network.intercept = nil, nil
					s.runFor(time.Second)
					leader.startProcess()
					s.requireRefusal(s.newRead(rolledBack))
					s.requireRollbackReport(rolledBack)
					if isAcceptedAgain {
						s.acceptLoss(orderGroup)
						s.executeCheckouts("after", 1)
						return
					}
					s.restoreGroups(latest)
					s.runUntil("the end of the problem", func() bool { return s.describeRollback(orderGroup) == "" })
					s.executeCheckouts("after", 1)
					s.requireSold(3)
				})
			})
		}
	}
}

// These are the groups of a cluster with two order groups, each on its own replica set.
const firstOrderGroup, secondOrderGroup, sharedInventoryGroup layout.GroupID = 0, 1, 2

func (s *scenario) newCartOfGroup(group layout.GroupID, sku []byte) *request {
	return s.newCart(s.findName("buyer", group), sku)
}

// loseSalesOfTwoOrderGroups rolls the inventory group's disks back to before one of two sales of each order group.
func (s *scenario) loseSalesOfTwoOrderGroups() (sku []byte) {
	sku = s.createFreeSKU([]byte("free"), initialStock, schema.NoPurchaseLimit)
	s.sellInBothOrderGroups(sku)
	s.healAndSettle()
	old := []groupCopy{s.copyRunningGroup(sharedInventoryGroup)}
	if slices.Contains(s.listMembers(sharedInventoryGroup), s.getLeader(firstOrderGroup)) {
		old = append(old, s.copyRunningGroup(firstOrderGroup))
	}
	s.sellInBothOrderGroups(sku)
	s.healAndSettle()
	s.restoreGroups(old...)
	s.runFor(3 * time.Second)
	s.requireInventoryRollback(secondOrderGroup, sharedInventoryGroup)
	return sku
}

func (s *scenario) sellInBothOrderGroups(sku []byte) {
	s.awaitOutcome(s.send(s.newCartOfGroup(firstOrderGroup, sku)), schema.OK)
	s.awaitOutcome(s.send(s.newCartOfGroup(secondOrderGroup, sku)), schema.OK)
}

func (s *scenario) requireInventoryRollback(reporters ...layout.GroupID) {
	for _, group := range reporters {
		requireEqual(fmt.Sprint("whether group ", group, " reports the rollback"), strings.HasPrefix(s.describeRollback(group), "inventory-0 was rolled back"), true)
	}
}

func (s *scenario) postConsent(group layout.GroupID) {
	s.getLeader(group).postEvent(message.GetGroupPort(group), commit.AcceptLoss{})
}

// requireStockAfterConsent sells once more in each order group. Only the sales that the inventory group kept count.
func (s *scenario) requireStockAfterConsent(sku []byte) {
	s.runFor(3 * time.Second)
	for _, group := range s.layout.Groups {
		requireEqual("the rollback report of "+group.Name, s.describeRollback(group.ID), "")
	}
	s.sellInBothOrderGroups(sku)
	read := s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku})
	requireEqual("the stock", decodeRowState(s.execute(read)).Quantity, initialStock-4)
}

func TestConsentOfInventoryGroupCoversAllOrderGroups(t *testing.T) {
	for _, failing := range []layout.GroupID{secondOrderGroup, sharedInventoryGroup} {
		for _, delayMilliseconds := range []int{0, 20, 60, 120} {
			runScriptOnGroups(t, 3, [3]int{2, 1, 1}, func(s *scenario) {
				sku := s.loseSalesOfTwoOrderGroups()
				s.postConsent(sharedInventoryGroup)
				s.runUntil("the end of the inventory group's wait", func() bool {
					return s.getLeader(sharedInventoryGroup).process.logs[sharedInventoryGroup].isConfirmed
				})
				s.runFor(time.Duration(delayMilliseconds) * time.Millisecond)
				s.restartNodes(false, s.getLeader(failing))
				s.requireStockAfterConsent(sku)
			})
		}
	}
}

func TestConsentOfOrderGroupCoversNoOtherReplicaSet(t *testing.T) {
	for orderSetCount, relation := range map[int]string{2: "shares", 3: "does not share"} {
		t.Run("the first order group "+relation+" the inventory group's disks", func(t *testing.T) {
			runScriptOnGroups(t, orderSetCount, [3]int{2, 1, 1}, func(s *scenario) {
				sku := s.loseSalesOfTwoOrderGroups()
				s.postConsent(firstOrderGroup)
				s.requireRefusal(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku}))
				s.requireInventoryRollback(secondOrderGroup, sharedInventoryGroup)
				s.postConsent(secondOrderGroup)
				s.requireStockAfterConsent(sku)
			})
		})
	}
}

// The order group opens no stream while its mismatch with the payment group is not accepted.
func TestRollbackAdviceNamesOtherReportingGroups(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.copyGroup(orderGroup)
		s.awaitOutcome(s.send(s.newCheckout("lost", 1)), schema.OK)
		s.healAndSettle()
		s.restoreGroups(old)
		s.requireRollbackReport(orderGroup)
		s.runFor(time.Second)
		s.postConsent(inventoryGroup)
		s.runFor(3 * time.Second)
		advice := s.describeRollback(inventoryGroup)
		requireEqual("whether the inventory group's problem remains", advice != "", true)
		requireEqual("whether its advice names the other groups", strings.Contains(advice, "each other group that still reports rolled_back"), true)
		s.acceptLoss(paymentGroup)
		s.runUntil("the end of the inventory group's problem", func() bool { return s.describeRollback(inventoryGroup) == "" })
	})
}
