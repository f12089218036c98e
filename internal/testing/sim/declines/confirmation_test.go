package declines

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func refundCheckout(s *sim.Scenario, checkout *sim.ClientRequest) {
	record := s.AwaitOutcome(checkout, schema.OK)
	refund := schema.Request{Operation: schema.Refund, Owner: checkout.Owner, Key: append([]byte("refund-"), checkout.Key...), Order: record.GetOrderID(), Restock: true}
	s.AwaitOutcome(s.Send(s.NewOwnedRequest(layout.Order, refund)), schema.OK)
}

func TestCommitAfterDisconnectStoresNoLimitDecline(t *testing.T) {
	const limitedGroup, delayedGroup = 1, 2
	for _, isReplyDelayed := range []bool{false, true} {
		sim.RunScriptOnGroups(t, 2, [3]int{1, 2, 1}, func(s *sim.Scenario) {
			limited := s.CreateFreeSKU(s.FindName("limited", limitedGroup), sim.InitialStock, 1)
			delayed := s.CreateFreeSKU(s.FindName("delayed", delayedGroup), sim.InitialStock, schema.NoPurchaseLimit)
			s.HoldMessages(func(m message.Message) bool {
				return m.To.Port == message.GetGroupPort(delayedGroup) && sim.HasItem(m, commit.PrepareItem) || isReplyDelayed && sim.HasType(m, message.WaitReplies)
			})
			first := s.Send(s.NewCart(sim.CustomerName, limited, delayed))
			s.RunFor(20 * time.Millisecond)
			second := s.NewCart(sim.CustomerName, limited)
			submission := s.SendCall(second, s.Client)
			s.RunFor(50 * time.Millisecond)
			submission.IsCancelled.Store(true)
			s.ReleaseMessages()
			s.RunFor(100 * time.Millisecond)
			refundCheckout(s, first)
			s.AwaitOutcome(s.Send(second), schema.OK)
		})
	}
}

// The first cart is proposed while the client of the second waits, and committed only afterwards.
func TestProposedCommitConfirmsNoLimitDecline(t *testing.T) {
	for _, interval := range []time.Duration{0, 20 * time.Millisecond} {
		for isDisconnected, expectedCode := range map[bool]schema.Code{true: schema.OK, false: schema.PurchaseLimitExceeded} {
			t.Run(fmt.Sprint(interval, "/", expectedCode), func(t *testing.T) {
				sim.RunScenario(t, func(s *sim.Scenario) {
					s.SetPurchaseLimit(1)
					s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) })
					first := s.Send(s.NewCheckout("first", 1))
					s.RunFor(interval)
					second := s.NewCheckout("second", 1)
					submission := s.SendCall(second, s.Client)
					s.RunFor(40 * time.Millisecond)
					sim.RequireEqual("whether the first cart has an answer", first.Answer != nil, false)
					submission.IsCancelled.Store(isDisconnected)
					s.ReleaseMessages()
					s.RunFor(50 * time.Millisecond)
					refundCheckout(s, first)
					s.AwaitOutcome(s.Send(second), expectedCode)
				})
			})
		}
	}
}

func TestUnconfirmedDeclineReleasesSuccessorsReservations(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.Network.Intercept = func(m message.Message) bool {
			if !sim.HasType(m, message.WaitReplies) {
				return false
			}
			s.Queue.Push(s.Now+600*time.Millisecond, s.NewPacket(m))
			return true
		}
		s.Execute(s.NewCart(sim.CustomerName, []byte("unknown"))) // The leader measures the gateway's round trip.
		declined := s.Send(s.NewCart(sim.CustomerName, []byte("unknown")))
		s.RunFor(20 * time.Millisecond)
		valid := s.Send(s.NewCheckout("valid", 1))
		s.RunFor(100 * time.Millisecond)
		read := s.Send(s.NewRead(sim.InventoryGroup))
		s.RunFor(50 * time.Millisecond)
		sim.RequireEqual("whether the read of the SKU has an answer", read.Answer != nil, true)
		s.AwaitOutcome(declined, schema.UnknownSKU)
		s.AwaitOutcome(valid, schema.OK)
		s.ReleaseMessages()
		s.RequireSold(1)
	})
}

// runForDeclineCauses starts script in a state that declines a checkout with code.
func runForDeclineCauses(t *testing.T, script func(s *sim.Scenario, code schema.Code, addCause, removeCause func())) {
	for _, name := range []string{"stock", "sale", "refund", "limit"} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				newKey := func() string { return fmt.Sprint(len(s.History.Requests)) }
				setLimit := func(limit int64) {
					s.Execute(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: schema.Patch{HasPurchaseLimit: true, PurchaseLimit: limit}}))
				}
				var order *sim.ClientRequest
				placeOrder := func() {
					order = s.Send(s.NewCheckout(newKey(), 1))
					s.AwaitOutcome(order, schema.OK)
				}
				code, addCause, removeCause := schema.PurchaseLimitExceeded, placeOrder, func() { refundCheckout(s, order) }
				switch name {
				case "stock":
					code, addCause = schema.OutOfStock, func() { s.AdjustStock(sim.SKUName, newKey(), -sim.InitialStock) }
					removeCause = func() { s.AdjustStock(sim.SKUName, newKey(), sim.InitialStock) }
				case "sale":
					code, addCause, removeCause = schema.NotOnSale, func() { setOnSale(s, false) }, func() { setOnSale(s, true) }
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

func TestRequestsShorterThanVotesStoreDecline(t *testing.T) {
	runForDeclineCauses(t, func(s *sim.Scenario, code schema.Code, _, removeCause func()) {
		checkout := s.NewCheckout("key", 1)
		for range 3 {
			s.SendAndDisconnect(checkout)
		}
		removeCause()
		s.AwaitOutcome(s.Send(checkout), code)
	})
}

// The coordinator cannot distinguish these delayed votes from votes that were cast between the requests.
func TestInterruptedCauseStoresNoDeclineForShortRequests(t *testing.T) {
	runForDeclineCauses(t, func(s *sim.Scenario, _ schema.Code, addCause, removeCause func()) {
		checkout := s.NewCheckout("key", 1)
		for range 4 {
			s.SendAndDisconnect(checkout)
			removeCause()
			addCause()
		}
		removeCause()
		s.AwaitOutcome(s.Send(checkout), schema.OK)
	})
}

// The vote on a third withdrawal declines the contended one, whose confirmation outlasts a deposit.
func TestSharedShortageIsNotStoredAfterDeposit(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.HoldMessages(func(m message.Message) bool { return sim.HasType(m, message.WaitQueries) && m.To.Node == s.Client.ID })
		holdQuery := s.Network.Intercept
		s.Network.Intercept = func(m message.Message) bool {
			if !sim.IsVote(m) {
				return holdQuery(m)
			}
			s.Queue.Push(s.Now+60*time.Millisecond, s.NewPacket(m))
			return true
		}
		sendTransfer := func(operation schema.Operation, key string, from *sim.Node, pause time.Duration) *sim.ClientRequest {
			r := s.NewKeyed(operation, key)
			r.Amount = sim.InitialBalance
			s.SendCall(r, from)
			s.RunFor(pause)
			return r
		}
		leader := s.GetLeader(sim.OrderGroup)
		sendTransfer(schema.Withdrawal, "first", leader, 50*time.Millisecond)
		contended := sendTransfer(schema.Withdrawal, "contended", s.Client, 45*time.Millisecond)
		sendTransfer(schema.Withdrawal, "voter", leader, time.Millisecond)
		s.AwaitOutcome(sendTransfer(schema.Deposit, "deposit", leader, 0), schema.OK)
		sim.RequireEqual("whether a query is held", len(s.Held) > 0, true)
		s.ReleaseMessages()
		s.AwaitOutcome(contended, schema.OK)
	})
}

// The restock comes from another order group, so the adjustment's coordinator does not observe it.
func TestAdjustmentKeyReadWaitsForEarlierVotes(t *testing.T) {
	const adjustmentGroup, refundGroup = 0, 1
	isWaitQuery := func(m message.Message) bool { return sim.HasType(m, message.WaitQueries) }
	for name, isDelayed := range map[string]func(message.Message) bool{"vote": sim.IsVote, "confirmation": isWaitQuery} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *sim.Scenario) {
				sku := s.CreateFreeSKU(s.FindName("sku", adjustmentGroup), 1, schema.NoPurchaseLimit)
				checkout := s.Send(s.NewCart(s.FindName("customer", refundGroup), sku))
				s.AwaitOutcome(checkout, schema.OK)
				s.HoldMessages(func(m message.Message) bool { return isDelayed(m) && m.To.Port != message.GetGroupPort(refundGroup) })
				key := []byte("removal")
				removal := s.Send(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: sku, Key: key, Amount: -1}))
				s.RunFor(20 * time.Millisecond)
				refundCheckout(s, checkout)
				read := s.SubmitAt(s.Client, adjustmentGroup, schema.Request{Operation: schema.GetAdjustment, Owner: sku, Key: key})
				s.RunFor(20 * time.Millisecond)
				s.ReleaseMessages()
				s.AwaitOutcome(removal, schema.OutOfStock)
				sim.RequireEqual("the code of the key's read", read().Code, schema.OK)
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
				sim.RunScenario(t, func(s *sim.Scenario) {
					newTransfer := func(operation schema.Operation, amount int64) *sim.ClientRequest {
						r := s.NewKeyed(operation, fmt.Sprint(len(s.History.Requests)))
						r.Amount = amount
						return r
					}
					executeTransfer := func(operation schema.Operation, amount int64) {
						s.AwaitOutcome(s.Send(newTransfer(operation, amount)), schema.OK)
					}
					executeTransfer(schema.Deposit, shortfall)
					operation, inverse, maxAmount := schema.Withdrawal, schema.Deposit, int64(sim.InitialBalance+shortfall)
					if code == schema.LimitExceeded {
						operation, inverse, maxAmount = inverse, operation, schema.MaxAmount-maxAmount
					}
					excessive := newTransfer(operation, maxAmount+shortfall)
					for range 4 {
						s.SendAndDisconnect(excessive)
						executeTransfer(inverse, transferAmount)
						executeTransfer(operation, transferAmount)
					}
					executeTransfer(inverse, shortfall)
					s.AwaitOutcome(s.Send(excessive), expectedCode)
				})
			})
		}
	}
}

// The limit ends before the first cart commits, so the second never exceeds it.
func TestLimitClearedBeforeCommitDeclinesNoCart(t *testing.T) {
	for name, isDelayed := range map[string]func(message.Message) bool{
		"votes":  sim.IsPaymentVote,
		"commit": func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				s.SetPurchaseLimit(1)
				s.HoldMessages(isDelayed)
				first := s.Send(s.NewCheckout("first", 1))
				s.RunFor(20 * time.Millisecond)
				second := s.Send(s.NewCheckout("second", 1))
				s.RunFor(20 * time.Millisecond)
				patch := schema.Patch{HasPurchaseLimit: true, PurchaseLimit: schema.NoPurchaseLimit}
				s.Send(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: patch}))
				s.RunFor(20 * time.Millisecond)
				sim.RequireEqual("whether the first cart has an answer", first.Answer != nil, false)
				s.ReleaseMessages()
				s.AwaitOutcome(first, schema.OK)
				s.AwaitOutcome(second, schema.OK)
			})
		})
	}
}

// The last cart's payment vote is Contended, so its decline follows a search for its authorization.
func TestLimitClearedBeforeCommitDeclinesNoCartWithContendedAuthorization(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.SetPurchaseLimit(1)
		s.HoldMessages(sim.IsPaymentVote)
		carts := []*sim.ClientRequest{
			s.NewCheckout("first", 1),
			s.NewCardCheckout("old price", schema.Line{SKU: sim.SKUName, Quantity: 1, UnitPrice: sim.UnitPrice + 1}),
			s.NewCardCheckout("last", sim.AvailableLine),
		}
		for _, cart := range carts {
			s.Send(cart)
			s.RunFor(15 * time.Millisecond)
		}
		patch := schema.Patch{HasPurchaseLimit: true, PurchaseLimit: schema.NoPurchaseLimit}
		s.Send(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: patch}))
		s.RunFor(20 * time.Millisecond)
		sim.RequireEqual("whether the first cart has an answer", carts[0].Answer != nil, false)
		s.ReleaseMessages()
		for i, expected := range []schema.Code{schema.OK, schema.PriceChanged, schema.OK} {
			s.AwaitOutcome(carts[i], expected)
		}
	})
}

// No commit is applied before all are proposed, so a decline that waited for its cause would stop the later carts.
func TestLimitDeclinesDelayNoLaterCart(t *testing.T) {
	const skuCount = 20
	sim.RunScenario(t, func(s *sim.Scenario) {
		var carts []*sim.ClientRequest
		for i := range skuCount {
			sku := s.CreateFreeSKU(fmt.Append(nil, "limited", i), sim.InitialStock, 1)
			carts = append(carts, s.NewCart(sim.CustomerName, sku), s.NewCart(sim.CustomerName, sku))
		}
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) })
		for _, cart := range carts {
			s.Send(cart)
			s.RunFor(time.Millisecond)
		}
		s.RunFor(20 * time.Millisecond)
		s.ReleaseMessages()
		s.RunUntil("the first cart has an answer", func() bool { return carts[0].Answer != nil })
		s.RunFor(10 * time.Millisecond)
		sim.RequireEqual("whether the last valid cart has an answer", carts[len(carts)-2].Answer != nil, true)
		for i := 0; i < len(carts); i += 2 {
			s.AwaitOutcome(carts[i], schema.OK)
			s.AwaitOutcome(carts[i+1], schema.PurchaseLimitExceeded)
		}
	})
}

func TestContinuousCheckoutsStarveNoLimitDecline(t *testing.T) {
	const limit, cartCount = 1000, 200
	sim.RunScenario(t, func(s *sim.Scenario) {
		sku := s.CreateFreeSKU([]byte("limited"), 2*limit, limit)
		excessive := s.NewCart(sim.CustomerName, sku)
		excessive.Cart.Lines[0].Quantity = limit
		for i := range cartCount {
			if s.Send(s.NewCart(sim.CustomerName, sku)); i == 10 {
				s.Send(excessive)
			}
			s.RunFor(time.Millisecond)
		}
		sim.RequireEqual("whether the excessive cart has an answer", excessive.Answer != nil, true)
		s.AwaitOutcome(excessive, schema.PurchaseLimitExceeded)
	})
}

func TestContinuousCheckoutsStarveNoLimitDeclineWithContendedAuthorization(t *testing.T) {
	const excessiveCount, cartCount = 24, 300
	sim.RunScenario(t, func(s *sim.Scenario) {
		other := s.CreateFreeSKU([]byte("other"), cartCount, schema.NoPurchaseLimit)
		s.SetPurchaseLimit(1)
		s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.OK)
		var excessive []*sim.ClientRequest
		for i := range cartCount {
			s.Send(s.NewCart(sim.CustomerName, other))
			for i == 10 && len(excessive) < excessiveCount {
				excessive = append(excessive, s.Send(s.NewCardCheckout(fmt.Sprint("excessive", len(excessive)), sim.AvailableLine)))
			}
			s.RunFor(time.Millisecond)
		}
		for _, cart := range excessive {
			sim.RequireEqual("whether the excessive cart has an answer", cart.Answer != nil, true)
			s.AwaitOutcome(cart, schema.PurchaseLimitExceeded)
		}
	})
}

// sendExcessiveCartDuringRefunds reports whether the cart is declined while its customer keeps buying and refunding a SKU.
func sendExcessiveCartDuringRefunds(s *sim.Scenario, isSameSKU bool) (isAnswered bool) {
	const orderCount, limit = 200, 1000
	limited := s.CreateFreeSKU([]byte("limited"), 2*limit, limit)
	refunded := limited
	if !isSameSKU {
		refunded = s.CreateFreeSKU([]byte("other"), 2*orderCount, schema.NoPurchaseLimit)
	}
	s.AwaitOutcome(s.Send(s.NewCart(sim.CustomerName, limited)), schema.OK)
	var orders []schema.OrderID
	for range orderCount {
		record := s.AwaitOutcome(s.Send(s.NewCart(sim.CustomerName, refunded)), schema.OK)
		orders = append(orders, record.GetOrderID())
	}
	excessive := s.NewCart(sim.CustomerName, limited)
	excessive.Cart.Lines[0].Quantity = limit
	for i, order := range orders {
		s.Send(s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Refund, Owner: sim.CustomerName, Key: fmt.Append(nil, "refund", i), Order: order}))
		if s.Send(s.NewCart(sim.CustomerName, refunded)); i == 10 {
			s.Send(excessive)
		}
		s.RunFor(time.Millisecond)
	}
	isAnswered = excessive.Answer != nil
	s.AwaitOutcome(excessive, schema.PurchaseLimitExceeded)
	return isAnswered
}

func TestRefundsOfOtherSKUStarveNoLimitDecline(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		sim.RequireEqual("whether the excessive cart has an answer", sendExcessiveCartDuringRefunds(s, false), true)
	})
}

func TestRefundsOfLimitedSKUStarveNoLimitDecline(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		sim.RequireEqual("whether the excessive cart has an answer", sendExcessiveCartDuringRefunds(s, true), true)
	})
}
