package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// extendHistory raises every group's term, and moves the start of its log far ahead.
func (s *scenario) extendHistory() {
	for range 4 {
		s.restartNodes(false, s.nodes...)
		s.healAndSettle()
		for i := range 30 {
			s.sendCall(s.newRead(scenarioGroups[i%len(scenarioGroups)]), s.client)
			s.runFor(50 * time.Millisecond)
		}
	}
}

func (s *scenario) requireRefusal(r *request) {
	s.send(r)
	s.runFor(6 * time.Second)
	requireEqual("the answer to "+r.String(), r.answer, nil)
}

func TestAbandonedDiskWithoutOverlapOverwritesNothing(t *testing.T) {
	runScript(t, func(s *scenario) {
		copies, members := s.copyCluster(), s.listMembers(orderGroup)
		s.extendHistory()
		abandoned := s.copyGroup(orderGroup)
		s.restoreGroups(copies...)
		s.executeCheckouts("current", 1)
		expected := s.execute(s.newRead(orderGroup))
		s.replaceDisk(members[0], abandoned.images[members[0]])
		s.restartNodes(true, members...)
		s.awaitErasureRequest(members[0])
		requireEqual("the customer's orders", fmt.Sprint(s.execute(s.newRead(orderGroup))), fmt.Sprint(expected))
	})
}

func TestVolumesThatReturnToNewClusterKeepTheirData(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.executeCheckouts("key", 2)
		volumes := s.copyCluster()
		s.restoreGroups(s.copyEmptyDisks()...)
		s.extendHistory()
		for _, volume := range volumes {
			for _, n := range s.listMembers(volume.group) {
				n.stopProcess(true)
				current := n.disk.diskImage
				s.replaceDisk(n, volume.images[n])
				s.runFor(2 * time.Second)
				s.replaceDisk(n, current) // The simulator can observe only one history's quorum.
				s.runFor(2 * time.Second)
			}
		}
		s.restoreGroups(volumes...)
		s.requireSold(2)
	})
}

func TestUndeliveredCheckoutSurvivesStartFromOldDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		old, members := s.copyGroup(orderGroup), s.listMembers(orderGroup)
		s.restartNodes(false, members...)
		s.healAndSettle()
		s.getLeader(orderGroup).postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{Delivery: true})
		s.executeCheckouts("key", 1)
		latest := groupCopy{orderGroup, map[*node]diskImage{}, s.groups[orderGroup]}
		for _, n := range members {
			latest.images[n] = n.disk.clone()
		}
		s.restoreGroups(old)
		s.requireRefusal(s.newRead(orderGroup))
		s.restoreGroups(latest)
		s.requireSold(1)
	})
}

func TestOrderGroupThatLostAdjustmentWaitsForInventory(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.copyGroup(orderGroup)
		s.execute(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: skuName, Key: []byte("key"), Amount: 1}))
		s.healAndSettle()
		for _, n := range s.listMembers(inventoryGroup) {
			n.stopProcess(false)
		}
		s.restoreGroups(old)
		s.requireRefusal(s.newKeyed(schema.Cancel, "cart"))
	})
}

// The idle group matches all its peers. A write to it would still be lost when the latest disks return for the other one.
func TestIntactGroupRefusesWritesOnDisksOfRolledBackGroup(t *testing.T) {
	runScriptOnGroups(t, 1, [3]int{2, 1, 1}, func(s *scenario) {
		copyOrderSet := func() (copies []groupCopy) {
			s.runFor(time.Second)
			for _, group := range s.layout.Groups {
				if group.Kind != layout.Payment {
					copies = append(copies, s.copyGroup(group.ID))
				}
			}
			return copies
		}
		deposit := s.newKeyed(schema.Deposit, "key")
		idleCustomer := []byte("idle")
		for s.layout.FindGroup(layout.Order, layout.HashSlot(idleCustomer)) == deposit.group {
			idleCustomer = append(idleCustomer, 'x')
		}
		newCancel := func() *request {
			return s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Cancel, Owner: idleCustomer, Key: []byte("cart")})
		}
		old := copyOrderSet()
		s.awaitOutcome(s.send(deposit), schema.OK)
		latest := copyOrderSet()
		s.restoreGroups(old...)
		s.requireRefusal(newCancel())
		s.restoreGroups(latest...)
		s.healAndSettle()
		s.awaitOutcome(s.send(newCancel()), schema.Cancelled)
	})
}

func TestTrustDiskAcceptsNoLossOfAnotherGroup(t *testing.T) {
	runScript(t, func(s *scenario) {
		old, members := s.copyGroup(paymentGroup), s.listMembers(orderGroup)
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		s.trustWithoutMember(members, orderGroup)
		s.restoreGroups(old)
		s.requireRollbackReport(paymentGroup)
		s.requireRefusal(s.newRead(paymentGroup))
	})
}

// The other history has the same ID at the disk's last committed index, where its first leader's empty entry is.
func TestDiskWithOneLostEntryIsNotOverwrittenBySnapshot(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.runFor(time.Second)
		copies := s.copyCluster()
		s.executeUnsharedWrite(orderGroup)
		s.runFor(2 * time.Second)
		later := s.copyGroup(orderGroup)
		s.restoreGroups(copies...)
		s.extendHistory()
		returning := s.listFollowers(orderGroup)[0]
		s.replaceDisk(returning, later.images[returning])
		s.awaitErasureRequest(returning)
	})
}

// Old disks elect a lagging member, which commits nothing. Its log then has the highest term, but lacks a checkout.
func TestUncommittedLeadershipOfOldDisksGivesNoFloor(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.copyGroup(paymentGroup)
		members := s.commitOnQuorum(paymentGroup, "key")
		s.runFor(time.Second)
		s.hasSeveralHistories = true
		latest := map[*node]diskImage{}
		for _, n := range members[:quorumSize] {
			latest[n] = n.swapDisk(old.images[n], true)
		}
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, paymentGroup, pb.MsgApp) })
		for _, n := range members[:quorumSize] {
			n.startProcess()
		}
		s.splitNetwork(members, members, 0)
		s.runUntil("an append of a new leader", func() bool { return len(s.held) > 0 })
		s.runFor(20 * time.Millisecond)
		leader := s.nodes[s.held[0].From.Node]
		for _, n := range members[:quorumSize] {
			n.swapDisk(latest[n], true)
		}
		s.restartNodes(true, members...)
		s.held, s.network.intercept = nil, nil
		s.runFor(2 * time.Second)
		s.requireWaitingFor(paymentGroup, fmt.Sprintf("the latest disks of [%d], or empty ones", leader.id))
		leader.swapDisk(newDisk(leader.hosted).diskImage, true)
		leader.startProcess()
		s.runFor(2 * time.Second)
		requireEqual("the balance", decodeRowState(s.execute(s.newRead(paymentGroup))).Quantity, initialBalance-unitPrice)
	})
}

// The power fails before any disk has stored the deposit's commit, and no peer can report the rollback.
func TestUnconfirmedLeaderOverwritesNoEntryThatItsRecoveryMissed(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.checkpointLogBytes, s.checkpointInterval = 1<<20, time.Hour
		members := s.listMembers(orderGroup)
		s.restartNodes(false, members...)
		s.healAndSettle()
		s.runFor(2 * time.Second)
		old := s.copyGroup(orderGroup)
		s.awaitOutcome(s.send(s.newKeyed(schema.Deposit, "key")), schema.OK)
		s.runFor(10 * time.Millisecond)
		s.hasSeveralHistories = true
		latest := map[*node]diskImage{}
		for _, n := range members {
			latest[n] = n.swapDisk(old.images[n], true)
		}
		s.splitNetwork(members, s.listOtherNodes(members), forever)
		s.restartNodes(false, members...)
		s.runFor(time.Second)
		s.restartNodes(true, members...) // The evidence must outlive another recovery.
		for _, n := range members {
			s.runFor(2 * time.Second)
			n.swapDisk(latest[n], true)
			n.startProcess()
		}
		s.healFaults()
		s.runFor(2 * time.Second)
		requireEqual("the code of the deposit's outcome", s.execute(s.newKeyed(schema.GetOutcome, "key")).Code, schema.OK)
	})
}
