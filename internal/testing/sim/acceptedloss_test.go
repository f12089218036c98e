package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestRepeatedTrustDiskAwaitsReportsOfSlowMembers(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 5 * time.Second} {
		runScenario(t, func(s *scenario) {
			s.executeCheckouts("before", 3)
			s.healAndSettle()
			emptyMembers := s.listMembers(paymentGroup)[:quorumSize]
			for _, n := range emptyMembers {
				n.stopProcess(true)
				n.damageDisk(emptied, emptied)
				n.startProcess()
			}
			s.runFor(3 * time.Second)
			s.holdMessages(func(m message.Message) bool {
				messageType, _ := m.Open()
				return messageType == message.RecoveryReport && !slices.Contains(emptyMembers, s.nodes[m.From.Node])
			})
			// Each member adopts a floor and is trusted again, so that no quorum has one at the same time.
			for _, n := range emptyMembers {
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
				s.runFor(70 * time.Millisecond)
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
			}
			s.runFor(delay)
			s.releaseMessages()
			s.requireSold(3)
		})
	}
}

// returnToCopies accepts the loss of everything after copies. The first is of the order group or the payment group.
func (s *scenario) returnToCopies(copies ...groupCopy) {
	s.healAndSettle()
	s.restoreGroups(copies...)
	s.requireRollbackReport(copies[0].group)
	s.acceptLoss(copies[0].group)
}

func (s *scenario) newRestockingRefund(key string, order schema.Record) *request {
	refund := s.newKeyed(schema.Refund, key)
	refund.Order, refund.Restock = order.GetOrderID(), true
	return refund
}

func TestRefundOfLostChargeCreditsNothing(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			kept := s.awaitOutcome(s.send(s.newCheckout("kept", 2)), schema.OK)
			old := s.copyGroup(paymentGroup)
			lost := s.awaitOutcome(s.send(s.newCheckout("lost", 3)), schema.OK)
			s.returnToCopies(old)
			s.healAndSettle()
			refund := s.send(s.newRestockingRefund("refund of lost", lost))
			if isFailover {
				s.holdMessages(isVote)
				s.awaitPrepared(1)
				s.held, s.network.intercept = nil, nil
				s.restartNodes(false, s.getLeader(paymentGroup))
			}
			s.awaitOutcome(refund, schema.OK)
			s.requireSold(2)
			s.awaitOutcome(s.send(s.newRestockingRefund("refund of kept", kept)), schema.OK)
			s.requireSold(0)
		})
	}
}

func TestRefundThatOnlyOrderGroupLostIsNotRepeated(t *testing.T) {
	runScript(t, func(s *scenario) {
		order := s.awaitOutcome(s.send(s.newCheckout("key", 3)), schema.OK)
		old := s.copyGroup(orderGroup)
		s.awaitOutcome(s.send(s.newRestockingRefund("lost", order)), schema.OK)
		s.returnToCopies(old)
		s.awaitOutcome(s.send(s.newRestockingRefund("repeated", order)), schema.AlreadyRefunded)
		s.requireSold(0)
	})
}

func TestRefundOfUndeliveredChargeIsCredited(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getLeader(orderGroup).postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{Delivery: true})
		order := s.awaitOutcome(s.send(s.newCheckout("key", 3)), schema.OK)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
		s.getLeader(orderGroup).postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{})
		s.requireSold(0)
	})
}

func TestAuthorizationOfLostChargeStaysUsed(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setPurchaseLimit(2)
		old := s.copyGroup(paymentGroup)
		s.awaitOutcome(s.send(s.newCardCheckout("lost", availableLine)), schema.OK)
		s.returnToCopies(old)
		s.awaitOutcome(s.send(s.newCardCheckout("available", availableLine)), schema.AuthorizationUsed)
		s.restartNodes(false, s.listMembers(orderGroup)...)
		s.awaitOutcome(s.send(s.newCardCheckout("unknown", schema.Line{SKU: []byte("unknown"), Quantity: 1})), schema.AuthorizationUsed)
		for _, expected := range []schema.Code{schema.OK, schema.PurchaseLimitExceeded} {
			other := s.newCardCheckout(expected.String(), availableLine)
			other.Cart.Payment.Authorization = other.Key
			s.awaitOutcome(s.send(other), expected)
		}
	})
}

// loseDeferredWrite returns the payment group to a copy that has a later attempt's prepare, but not that of deferred.
func (s *scenario) loseDeferredWrite(deferred *request) schema.Record {
	s.createSoldOutSKU()
	sendSoldOutCart := func(key string) *request {
		checkout := s.newCheckout(key, 1)
		checkout.Cart.Lines[0] = scarceLine
		return s.send(checkout)
	}
	s.awaitOutcome(sendSoldOutCart("hint"), schema.OutOfStock)
	s.holdMessages(func(m message.Message) bool { return isVote(m) && !isPaymentVote(m) })
	sendSoldOutCart("predecessor")
	s.runFor(10 * time.Millisecond)
	s.send(deferred)
	s.runFor(10 * time.Millisecond)
	deposit := s.newKeyed(schema.Deposit, "later")
	deposit.Owner = []byte("other customer")
	s.awaitOutcome(s.send(deposit), schema.OK)
	old := s.copyRunningGroup(paymentGroup)
	s.releaseMessages()
	record := s.awaitOutcome(deferred, schema.OK)
	s.returnToCopies(old)
	return record
}

func TestAuthorizationOfLostDeferredPrepareStaysUsed(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.loseDeferredWrite(s.newCardCheckout("deferred", availableLine))
		s.awaitOutcome(s.send(s.newCardCheckout("repeated", availableLine)), schema.AuthorizationUsed)
	})
}

// audit names only the deposits in the range of a loss.
func TestLossRangeOmitsDeferredDepositAsExpected(t *testing.T) {
	runScript(t, func(s *scenario) {
		lost := s.loseDeferredWrite(s.newKeyed(schema.Deposit, "deferred"))
		s.healAndSettle()
		losses := s.maintain(orderGroup, schema.Maintenance{Action: schema.GetState}).Losses
		requireEqual("the number of losses", len(losses), 1)
		if lost.Attempt.Compare(losses[0].From) < 0 {
			t.Logf("expected failure: the lost attempt %v precedes the range from %v", lost.Attempt, losses[0].From)
		} else {
			t.Log("the bug did not show; remove the test if it is fixed")
		}
	})
}

func TestCancellationDuringSearchOfLostChargesIsAnswered(t *testing.T) {
	for authorization, expected := range map[string]schema.Code{"card": schema.AuthorizationUsed, "other": schema.Cancelled} {
		runScript(t, func(s *scenario) {
			old := s.copyGroup(paymentGroup)
			s.awaitOutcome(s.send(s.newCardCheckout("lost", availableLine)), schema.OK)
			s.returnToCopies(old)
			s.healAndSettle()
			checkout := s.newCardCheckout("key", availableLine)
			checkout.Cart.Payment.Authorization = []byte(authorization)
			finishRead := s.stallNextRead(1)
			s.send(checkout)
			s.runFor(30 * time.Millisecond)
			s.send(s.newKeyed(schema.Cancel, "key"))
			s.runFor(20 * time.Millisecond)
			finishRead()
			s.awaitOutcome(checkout, expected)
		})
	}
}

func TestCancellationDuringPurchaseCountAfterLossIsAnswered(t *testing.T) {
	for _, isCountAborted := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			old := s.copyGroup(paymentGroup)
			s.awaitOutcome(s.send(s.newCardCheckout("lost", availableLine)), schema.OK)
			s.returnToCopies(old)
			s.healAndSettle()
			s.setPurchaseLimit(3)
			finishRead := s.stallNextRead(1)
			store, readCount := s.getLeader(orderGroup).process.stores[orderGroup], 0
			store.ShouldDefer = func() bool { // The search of the lost charges precedes the count.
				readCount += s.countInDoubt(orderGroup)
				return readCount == 2
			}
			checkout := s.newCardCheckout("key", availableLine)
			checkout.Cart.Payment.Authorization = []byte("other")
			s.send(checkout)
			s.runUntil("the count", func() bool { return readCount >= 2 })
			leader := s.getLeader(orderGroup)
			if isCountAborted { // The hold keeps the aborted attempt from being proposed, as a backup's pause does.
				leader.postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{Decisions: true})
				s.runFor(200 * time.Millisecond)
			}
			cancel := s.send(s.newKeyed(schema.Cancel, "key"))
			s.runFor(20 * time.Millisecond)
			leader.postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{})
			finishRead()
			s.awaitOutcome(cancel, schema.Cancelled)
		})
	}
}

func TestTrustDiskAtStartAwaitsFirstConnections(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeCheckouts("before", 3)
		s.healAndSettle()
		members := s.listMembers(paymentGroup)
		s.splitNetwork(members[:quorumSize], members[quorumSize:], time.Second)
		for _, n := range members[:quorumSize] {
			n.stopProcess(true)
			n.damageDisk(emptied, emptied)
		}
		s.runFor(100 * time.Millisecond)
		for _, n := range members[:quorumSize] {
			n.startProcess()
			n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
		}
		s.runFor(time.Second)
		s.requireSold(3)
	})
}
