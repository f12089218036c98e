package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The seed is the only one of the first 3,000 that fails. A change of any message can move the bug to another seed.
func TestRareFailoverIsSlowAsExpected(t *testing.T) {
	const seed = 1714
	f := newFailover(seed, newDefaultPlacement(t))
	switch err := f.runProtected(f.run).Err; {
	case err == nil:
		t.Logf("the bug did not show with seed %d; search with TestFailoverKeepsLatency -failover-seed-count 3000", seed)
	case strings.Contains(err.Error(), "slow answer") && strings.Contains(err.Error(), "(cut-input"):
		t.Logf("expected failure: %v", err)
	default:
		t.Errorf("seed %d failed %v, expected a slow answer after a cut input", seed, err)
	}
}

func logKnownIssue(t *testing.T, isShown bool, symptom string) {
	t.Helper()
	if isShown {
		t.Logf("expected failure: %s", symptom)
	} else {
		t.Log("the bug did not show; remove the test if it is fixed")
	}
}

// The sale's prepare waits behind its customer's staged cart. The copy has a later prepare, after which the range of the loss starts.
func TestRefundOfLostDeferredSaleAddsStockAsExpected(t *testing.T) {
	const quantity = 3
	runScript(t, func(s *scenario) {
		s.createSoldOutSKU()
		s.adjustStock(scarceLine.SKU, "restock", 1)
		s.holdMessages(isPaymentVote)
		reserving, queued := s.newCart([]byte("other customer"), scarceLine.SKU), s.newCart([]byte("third customer"), scarceLine.SKU)
		for _, checkout := range []*request{reserving, queued} { // These make the SKU contended, so that a cart prepares its payment first.
			checkout.Cart.Payment.Authorization = []byte("card")
			s.send(checkout)
			s.runFor(10 * time.Millisecond)
		}
		s.send(s.newCart(customerName, scarceLine.SKU))
		s.runFor(10 * time.Millisecond)
		deferred := s.send(s.newCheckout("deferred", quantity))
		s.runFor(10 * time.Millisecond)
		s.adjustStock(skuName, "later", 1)
		old := s.copyRunningGroup(inventoryGroup)
		s.releaseMessages()
		order := s.awaitOutcome(deferred, schema.OK)
		s.returnToCopies(old)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
		const suppliedQuantity = initialStock + 1
		stock := s.readStock(skuName)
		if stock != suppliedQuantity {
			requireEqual("the stock", stock, suppliedQuantity+quantity)
		}
		logKnownIssue(t, stock != suppliedQuantity, fmt.Sprintf("the stock is %d of %d supplied units", stock, suppliedQuantity))
	})
}

// tolerateWaitForTrustDisk requires that a checkout commits, by itself or after trust-disk ends the order group's expectedWait.
func (s *scenario) tolerateWaitForTrustDisk(t *testing.T, expectedWait string) {
	t.Helper()
	s.healFaults()
	s.runFor(40 * time.Second) // Longer than every timeout of a recovery.
	checkout := s.send(s.newCheckout("after", 1))
	s.runFor(time.Second)
	isWaiting := checkout.answer == nil
	if isWaiting {
		s.requireWaitingFor(orderGroup, expectedWait)
		for _, n := range s.listMembers(orderGroup) {
			for _, group := range n.hosted {
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: group.ID})
			}
		}
		s.runFor(5 * time.Second)
		checkout = s.send(s.newCheckout("after", 1))
	}
	s.awaitOutcome(checkout, schema.OK)
	logKnownIssue(t, isWaiting, "the checkout committed only after trust-disk")
}

func TestConsistentCopyNeedsTrustDiskAsExpected(t *testing.T) {
	for _, markCount := range []int{3, 4} {
		t.Run(fmt.Sprint(markCount, " marks"), func(t *testing.T) {
			runScriptOnSets(t, 1, func(s *scenario) {
				copies := s.copyCluster()
				s.executeCheckouts("lost", 1)
				s.healAndSettle()
				for _, n := range s.listOtherNodes(append(s.listMembers(orderGroup)[:markCount], s.client)) {
					n.stopProcess(true)
				}
				s.restoreWithoutReboot(copies...)
				s.tolerateWaitForTrustDisk(t, fmt.Sprintf("trust-disk: %d of 5 disks are damaged", markCount))
			})
		})
	}
}

// Only the leader has stored the commit of its log's base, and only it has the first entry of its next term.
func TestDetachedLogOfNewTermNeedsTrustDiskAsExpected(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.commitWithoutInformingFollowers()
		leader := members[0]
		baseIndex := leader.process.logs[orderGroup].lastIndex
		s.healFaults()
		s.holdMessages(func(m message.Message) bool {
			if m.From.Node != leader.id {
				return isRaftMessage(m, orderGroup, pb.MsgPreVote) || isRaftMessage(m, orderGroup, pb.MsgVote)
			}
			return isRaftMessage(m, orderGroup, pb.MsgApp) || isRaftMessage(m, orderGroup, pb.MsgHeartbeat)
		})
		s.runUntil("the first entry of the next term", func() bool { return leader.process.logs[orderGroup].lastIndex > baseIndex })
		s.detachLogOfLeader(members)
		s.tolerateWaitForTrustDisk(t, "no other log has the last entries")
	})
}

func TestEarlyTakeoverReservesRefusedPreparesAsExpected(t *testing.T) {
	runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(base *scenario) {
		s := newSale(base)
		sku := s.restockAfterLostCoordinator(500*time.Millisecond, true)
		checkout := s.send(s.newCart(s.findName("buyer", 0), sku))
		s.runFor(10 * time.Second)
		logKnownIssue(t, checkout.answer == nil, "the restocked units were not for sale while another order group was down")
		s.healAndSettle()
		s.awaitOutcome(s.send(s.newCart(s.findName("buyer", 0), sku)), schema.OK)
	})
}

// The workers send one write at a time for three customers. Small credits keep the accounts and the SKUs nearly empty.
func TestCheckoutsOfBusyCustomersStarveAsExpected(t *testing.T) {
	const workerCount, customerCount, skuCount, duration = 600, 3, 4, 5 * time.Second
	runScript(t, func(base *scenario) {
		s := newSale(base)
		getName := func(index int) []byte { return fmt.Append(nil, "busy-", index) }
		for i := range skuCount {
			s.execute(s.newSKUCreation(schema.Row{Name: getName(i), Quantity: 3, Price: 100, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
		}
		for i := range customerCount {
			s.execute(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: getName(i), Quantity: 500}}}))
		}
		s.linkDelay = 20 * time.Millisecond
		endAt, pendingCount := s.now+duration, 0
		var sendWrite func()
		sendWrite = func() {
			write := schema.Request{Operation: schema.Checkout, Owner: getName(s.random.IntN(customerCount)), Key: fmt.Append(nil, len(s.history.requests))}
			switch s.random.IntN(5) {
			case 0:
				write.Operation, write.Amount = schema.Deposit, 1+s.random.Int64N(500)
			case 1:
				write.Operation, write.Owner, write.Amount = schema.Adjustment, getName(s.random.IntN(skuCount)), 1+s.random.Int64N(5)
			default:
				for _, index := range s.random.Perm(skuCount)[:1+s.random.IntN(3)] {
					write.Cart.Lines = append(write.Cart.Lines, schema.Line{SKU: getName(index), Quantity: 1 + s.random.Int64N(2), UnitPrice: 100})
				}
				if s.drawChance(30) {
					write.Cart.Payment = schema.Payment{Authorization: write.Key, Amount: 1000}
				}
			}
			pendingCount++
			s.send(s.newOwnedRequest(layout.Order, write)).onAnswer = func(*call) {
				if pendingCount--; s.now < endAt {
					s.schedule(s.drawDuration(30*time.Millisecond), sendWrite)
				}
			}
		}
		for range workerCount {
			sendWrite()
		}
		s.runFor(duration + gateway.DefaultTimeout)
		logKnownIssue(t, pendingCount > 0, fmt.Sprint(pendingCount, " writes got no outcome without a fault"))
	})
}
