package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *scenario) refundCheckout(checkout *request) {
	record := s.awaitOutcome(checkout, schema.OK)
	refund := schema.Request{Operation: schema.Refund, Owner: checkout.Owner, Key: append([]byte("refund-"), checkout.Key...), Order: record.GetOrderID(), Restock: true}
	s.awaitOutcome(s.send(s.newOwnedRequest(layout.Order, refund)), schema.OK)
}

func TestCommitAfterDisconnectStoresNoLimitDecline(t *testing.T) {
	const limitedGroup, delayedGroup = 1, 2
	for _, isReplyDelayed := range []bool{false, true} {
		runScriptOnGroups(t, 2, [3]int{1, 2, 1}, func(s *scenario) {
			limited := s.createFreeSKU(s.findName("limited", limitedGroup), initialStock, 1)
			delayed := s.createFreeSKU(s.findName("delayed", delayedGroup), initialStock, schema.NoPurchaseLimit)
			s.holdMessages(func(m message.Message) bool {
				return m.To.Port == message.GetGroupPort(delayedGroup) && hasItem(m, commit.PrepareItem) || isReplyDelayed && hasType(m, message.WaitReplies)
			})
			first := s.send(s.newCart(customerName, limited, delayed))
			s.runFor(20 * time.Millisecond)
			second := s.newCart(customerName, limited)
			submission := s.sendCall(second, s.client)
			s.runFor(50 * time.Millisecond)
			submission.IsCancelled.Store(true)
			s.releaseMessages()
			s.runFor(100 * time.Millisecond)
			s.refundCheckout(first)
			s.awaitOutcome(s.send(second), schema.OK)
		})
	}
}

// The first cart is proposed while the client of the second waits, and committed only afterwards.
func TestProposedCommitConfirmsNoLimitDecline(t *testing.T) {
	for _, interval := range []time.Duration{0, 20 * time.Millisecond} {
		for isDisconnected, expectedCode := range map[bool]schema.Code{true: schema.OK, false: schema.PurchaseLimitExceeded} {
			t.Run(fmt.Sprint(interval, "/", expectedCode), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.setPurchaseLimit(1)
					s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) })
					first := s.send(s.newCheckout("first", 1))
					s.runFor(interval)
					second := s.newCheckout("second", 1)
					submission := s.sendCall(second, s.client)
					s.runFor(40 * time.Millisecond)
					requireEqual("whether the first cart has an answer", first.answer != nil, false)
					submission.IsCancelled.Store(isDisconnected)
					s.releaseMessages()
					s.runFor(50 * time.Millisecond)
					s.refundCheckout(first)
					s.awaitOutcome(s.send(second), expectedCode)
				})
			})
		}
	}
}

func TestUnconfirmedDeclineReleasesSuccessorsReservations(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.intercept = func(m message.Message) bool {
			if !hasType(m, message.WaitReplies) {
				return false
			}
			s.queue.push(s.now+600*time.Millisecond, &packet{s.nodes[m.To.Node], m, s.now})
			return true
		}
		s.execute(s.newCart(customerName, []byte("unknown"))) // The leader measures the gateway's round trip.
		declined := s.send(s.newCart(customerName, []byte("unknown")))
		s.runFor(20 * time.Millisecond)
		valid := s.send(s.newCheckout("valid", 1))
		s.runFor(100 * time.Millisecond)
		read := s.send(s.newRead(inventoryGroup))
		s.runFor(50 * time.Millisecond)
		requireEqual("whether the read of the SKU has an answer", read.answer != nil, true)
		s.awaitOutcome(declined, schema.UnknownSKU)
		s.awaitOutcome(valid, schema.OK)
		s.releaseMessages()
		s.requireSold(1)
	})
}

// runForDeclineCauses starts script in a state that declines a checkout with code.
func runForDeclineCauses(t *testing.T, script func(s *scenario, code schema.Code, addCause, removeCause func())) {
	for _, name := range []string{"stock", "sale", "refund", "limit"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				newKey := func() string { return fmt.Sprint(len(s.history.requests)) }
				setLimit := func(limit int64) {
					s.execute(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: schema.Patch{HasPurchaseLimit: true, PurchaseLimit: limit}}))
				}
				var order *request
				placeOrder := func() {
					order = s.send(s.newCheckout(newKey(), 1))
					s.awaitOutcome(order, schema.OK)
				}
				code, addCause, removeCause := schema.PurchaseLimitExceeded, placeOrder, func() { s.refundCheckout(order) }
				switch name {
				case "stock":
					code, addCause = schema.OutOfStock, func() { s.adjustStock(skuName, newKey(), -initialStock) }
					removeCause = func() { s.adjustStock(skuName, newKey(), initialStock) }
				case "sale":
					code, addCause, removeCause = schema.NotOnSale, func() { s.setOnSale(false) }, func() { s.setOnSale(true) }
				case "refund":
					setLimit(1)
				case "limit":
					placeOrder()
					addCause, removeCause = func() { setLimit(1) }, func() { setLimit(2) }
				}
				addCause()
				script(s, code, addCause, removeCause)
			})
		})
	}
}

// sendAndDisconnect ends a request before its votes reach the coordinator.
func (s *scenario) sendAndDisconnect(r *request) {
	s.holdMessages(isVote)
	submission := s.sendCall(r, s.client)
	s.runFor(30 * time.Millisecond)
	submission.IsCancelled.Store(true)
	s.releaseMessages()
	s.runFor(50 * time.Millisecond)
}

func TestRequestsShorterThanVotesStoreDecline(t *testing.T) {
	runForDeclineCauses(t, func(s *scenario, code schema.Code, _, removeCause func()) {
		checkout := s.newCheckout("key", 1)
		for range 3 {
			s.sendAndDisconnect(checkout)
		}
		removeCause()
		s.awaitOutcome(s.send(checkout), code)
	})
}

// The coordinator cannot distinguish these delayed votes from votes that were cast between the requests.
func TestInterruptedCauseStoresNoDeclineForShortRequests(t *testing.T) {
	runForDeclineCauses(t, func(s *scenario, _ schema.Code, addCause, removeCause func()) {
		checkout := s.newCheckout("key", 1)
		for range 4 {
			s.sendAndDisconnect(checkout)
			removeCause()
			addCause()
		}
		removeCause()
		s.awaitOutcome(s.send(checkout), schema.OK)
	})
}

// The vote on a third withdrawal declines the contended one, whose confirmation outlasts a deposit.
func TestSharedShortageIsNotStoredAfterDeposit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(func(m message.Message) bool { return hasType(m, message.WaitQueries) && m.To.Node == s.client.id })
		holdQuery := s.network.intercept
		s.network.intercept = func(m message.Message) bool {
			if !isVote(m) {
				return holdQuery(m)
			}
			s.queue.push(s.now+60*time.Millisecond, &packet{s.nodes[m.To.Node], m, s.now})
			return true
		}
		sendTransfer := func(operation schema.Operation, key string, from *node, pause time.Duration) *request {
			r := s.newKeyed(operation, key)
			r.Amount = initialBalance
			s.sendCall(r, from)
			s.runFor(pause)
			return r
		}
		leader := s.getLeader(orderGroup)
		sendTransfer(schema.Withdrawal, "first", leader, 50*time.Millisecond)
		contended := sendTransfer(schema.Withdrawal, "contended", s.client, 45*time.Millisecond)
		sendTransfer(schema.Withdrawal, "voter", leader, time.Millisecond)
		s.awaitOutcome(sendTransfer(schema.Deposit, "deposit", leader, 0), schema.OK)
		requireEqual("whether a query is held", len(s.held) > 0, true)
		s.releaseMessages()
		s.awaitOutcome(contended, schema.OK)
	})
}

// The restock comes from another order group, so the adjustment's coordinator does not observe it.
func TestAdjustmentKeyReadWaitsForEarlierVotes(t *testing.T) {
	const adjustmentGroup, refundGroup = 0, 1
	isWaitQuery := func(m message.Message) bool { return hasType(m, message.WaitQueries) }
	for name, isDelayed := range map[string]func(message.Message) bool{"vote": isVote, "confirmation": isWaitQuery} {
		t.Run(name, func(t *testing.T) {
			runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *scenario) {
				sku := s.createFreeSKU(s.findName("sku", adjustmentGroup), 1, schema.NoPurchaseLimit)
				checkout := s.send(s.newCart(s.findName("customer", refundGroup), sku))
				s.awaitOutcome(checkout, schema.OK)
				s.holdMessages(func(m message.Message) bool { return isDelayed(m) && m.To.Port != message.GetGroupPort(refundGroup) })
				key := []byte("removal")
				removal := s.send(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: sku, Key: key, Amount: -1}))
				s.runFor(20 * time.Millisecond)
				s.refundCheckout(checkout)
				read := s.submitAt(s.client, adjustmentGroup, schema.Request{Operation: schema.GetAdjustment, Owner: sku, Key: key})
				s.runFor(20 * time.Millisecond)
				s.releaseMessages()
				s.awaitOutcome(removal, schema.OutOfStock)
				requireEqual("the code of the key's read", read().Code, schema.OK)
			})
		})
	}
}

// Between the requests, transfers move the balance toward the amount that would end the cause, and back.
func TestShortRequestsStoreDeclineUnlessTransfersCoverShortfall(t *testing.T) {
	const shortfall = 64
	for _, code := range []schema.Code{schema.InsufficientFunds, schema.LimitExceeded} {
		for transferAmount, expectedCode := range map[int64]schema.Code{1: code, shortfall: schema.OK} {
			t.Run(fmt.Sprint(code, "/", transferAmount), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					newTransfer := func(operation schema.Operation, amount int64) *request {
						r := s.newKeyed(operation, fmt.Sprint(len(s.history.requests)))
						r.Amount = amount
						return r
					}
					executeTransfer := func(operation schema.Operation, amount int64) {
						s.awaitOutcome(s.send(newTransfer(operation, amount)), schema.OK)
					}
					executeTransfer(schema.Deposit, shortfall)
					operation, inverse, maxAmount := schema.Withdrawal, schema.Deposit, int64(initialBalance+shortfall)
					if code == schema.LimitExceeded {
						operation, inverse, maxAmount = inverse, operation, schema.MaxAmount-maxAmount
					}
					excessive := newTransfer(operation, maxAmount+shortfall)
					for range 4 {
						s.sendAndDisconnect(excessive)
						executeTransfer(inverse, transferAmount)
						executeTransfer(operation, transferAmount)
					}
					executeTransfer(inverse, shortfall)
					s.awaitOutcome(s.send(excessive), expectedCode)
				})
			})
		}
	}
}

// The limit ends before the first cart commits, so the second never exceeds it.
func TestLimitClearedBeforeCommitDeclinesNoCart(t *testing.T) {
	for name, isDelayed := range map[string]func(message.Message) bool{
		"votes":  isPaymentVote,
		"commit": func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.setPurchaseLimit(1)
				s.holdMessages(isDelayed)
				first := s.send(s.newCheckout("first", 1))
				s.runFor(20 * time.Millisecond)
				second := s.send(s.newCheckout("second", 1))
				s.runFor(20 * time.Millisecond)
				patch := schema.Patch{HasPurchaseLimit: true, PurchaseLimit: schema.NoPurchaseLimit}
				s.send(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: patch}))
				s.runFor(20 * time.Millisecond)
				requireEqual("whether the first cart has an answer", first.answer != nil, false)
				s.releaseMessages()
				s.awaitOutcome(first, schema.OK)
				s.awaitOutcome(second, schema.OK)
			})
		})
	}
}

// The last cart's payment vote is Contended, so its decline follows a search for its authorization.
func TestLimitClearedBeforeCommitDeclinesNoCartWithContendedAuthorization(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setPurchaseLimit(1)
		s.holdMessages(isPaymentVote)
		carts := []*request{
			s.newCheckout("first", 1),
			s.newCardCheckout("old price", schema.Line{SKU: skuName, Quantity: 1, UnitPrice: unitPrice + 1}),
			s.newCardCheckout("last", availableLine),
		}
		for _, cart := range carts {
			s.send(cart)
			s.runFor(15 * time.Millisecond)
		}
		patch := schema.Patch{HasPurchaseLimit: true, PurchaseLimit: schema.NoPurchaseLimit}
		s.send(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: patch}))
		s.runFor(20 * time.Millisecond)
		requireEqual("whether the first cart has an answer", carts[0].answer != nil, false)
		s.releaseMessages()
		for i, expected := range []schema.Code{schema.OK, schema.PriceChanged, schema.OK} {
			s.awaitOutcome(carts[i], expected)
		}
	})
}

// No commit is applied before all are proposed, so a decline that waited for its cause would stop the later carts.
func TestLimitDeclinesDelayNoLaterCart(t *testing.T) {
	const skuCount = 20
	runScenario(t, func(s *scenario) {
		var carts []*request
		for i := range skuCount {
			sku := s.createFreeSKU(fmt.Append(nil, "limited", i), initialStock, 1)
			carts = append(carts, s.newCart(customerName, sku), s.newCart(customerName, sku))
		}
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) })
		for _, cart := range carts {
			s.send(cart)
			s.runFor(time.Millisecond)
		}
		s.runFor(20 * time.Millisecond)
		s.releaseMessages()
		s.runUntil("the first cart has an answer", func() bool { return carts[0].answer != nil })
		s.runFor(10 * time.Millisecond)
		requireEqual("whether the last valid cart has an answer", carts[len(carts)-2].answer != nil, true)
		for i := 0; i < len(carts); i += 2 {
			s.awaitOutcome(carts[i], schema.OK)
			s.awaitOutcome(carts[i+1], schema.PurchaseLimitExceeded)
		}
	})
}

func TestContinuousCheckoutsStarveNoLimitDecline(t *testing.T) {
	const limit, cartCount = 1000, 200
	runScenario(t, func(s *scenario) {
		sku := s.createFreeSKU([]byte("limited"), 2*limit, limit)
		excessive := s.newCart(customerName, sku)
		excessive.Cart.Lines[0].Quantity = limit
		for i := range cartCount {
			if s.send(s.newCart(customerName, sku)); i == 10 {
				s.send(excessive)
			}
			s.runFor(time.Millisecond)
		}
		requireEqual("whether the excessive cart has an answer", excessive.answer != nil, true)
		s.awaitOutcome(excessive, schema.PurchaseLimitExceeded)
	})
}

func TestContinuousCheckoutsStarveNoLimitDeclineWithContendedAuthorization(t *testing.T) {
	const excessiveCount, cartCount = 24, 300
	runScenario(t, func(s *scenario) {
		other := s.createFreeSKU([]byte("other"), cartCount, schema.NoPurchaseLimit)
		s.setPurchaseLimit(1)
		s.awaitOutcome(s.send(s.newCheckout("first", 1)), schema.OK)
		var excessive []*request
		for i := range cartCount {
			s.send(s.newCart(customerName, other))
			for i == 10 && len(excessive) < excessiveCount {
				excessive = append(excessive, s.send(s.newCardCheckout(fmt.Sprint("excessive", len(excessive)), availableLine)))
			}
			s.runFor(time.Millisecond)
		}
		for _, cart := range excessive {
			requireEqual("whether the excessive cart has an answer", cart.answer != nil, true)
			s.awaitOutcome(cart, schema.PurchaseLimitExceeded)
		}
	})
}

// sendExcessiveCartDuringRefunds reports whether the cart is declined while its customer keeps buying and refunding a SKU.
func (s *scenario) sendExcessiveCartDuringRefunds(isSameSKU bool) (isAnswered bool) {
	const orderCount, limit = 200, 1000
	limited := s.createFreeSKU([]byte("limited"), 2*limit, limit)
	refunded := limited
	if !isSameSKU {
		refunded = s.createFreeSKU([]byte("other"), 2*orderCount, schema.NoPurchaseLimit)
	}
	s.awaitOutcome(s.send(s.newCart(customerName, limited)), schema.OK)
	var orders []schema.OrderID
	for range orderCount {
		record := s.awaitOutcome(s.send(s.newCart(customerName, refunded)), schema.OK)
		orders = append(orders, record.GetOrderID())
	}
	excessive := s.newCart(customerName, limited)
	excessive.Cart.Lines[0].Quantity = limit
	for i, order := range orders {
		s.send(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Refund, Owner: customerName, Key: fmt.Append(nil, "refund", i), Order: order}))
		if s.send(s.newCart(customerName, refunded)); i == 10 {
			s.send(excessive)
		}
		s.runFor(time.Millisecond)
	}
	isAnswered = excessive.answer != nil
	s.awaitOutcome(excessive, schema.PurchaseLimitExceeded)
	return isAnswered
}

func TestRefundsOfOtherSKUStarveNoLimitDecline(t *testing.T) {
	runScenario(t, func(s *scenario) {
		requireEqual("whether the excessive cart has an answer", s.sendExcessiveCartDuringRefunds(false), true)
	})
}

func TestRefundsOfLimitedSKUStarveNoLimitDecline(t *testing.T) {
	runScenario(t, func(s *scenario) {
		requireEqual("whether the excessive cart has an answer", s.sendExcessiveCartDuringRefunds(true), true)
	})
}
