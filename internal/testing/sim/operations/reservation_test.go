package operations

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// A reservation takes stock for a customer, who may have maxReservationCount of them. Unlike every operation of the product,
// it has a customer's key and no payment. It borrows the encoding of an operation that order groups do not serve, and a table.
const (
	reserve             = schema.CreateSKUs
	reservationTable    = state.Refunds
	maxReservationCount = 3
)

func init() {
	operation.Register(&operation.Spec{
		Operation: reserve, KeyScope: operation.CustomerKey, Purchases: operation.AddsPurchases, IsCancellable: true, IsInventoryOnly: true,
		Plan: func(plan *operation.Plan, request *schema.Request, _ []byte) {
			for _, row := range request.Rows {
				plan.AddLine(commit.Purchase, schema.Line{SKU: row.Name, Quantity: row.Quantity, UnitPrice: row.Price})
			}
		},
		Check: checkReservationCount,
		Apply: func(writer operation.Writer, reservation operation.Commit) {
			writer.Put(reservationTable, reservation.Attempt.AppendKey(binary.BigEndian.AppendUint64(nil, reservation.OwnerHash)), []byte{1})
		},
	})
}

func checkReservationCount(plan *operation.Plan, proposed iter.Seq[*operation.Plan]) (schema.Code, operation.StoredCheck) {
	prefix, proposedCount := binary.BigEndian.AppendUint64(nil, plan.OwnerHash), 0
	for earlier := range proposed {
		if earlier.Spec == plan.Spec {
			proposedCount++
		}
	}
	return schema.OK, func(reader state.Reader) schema.Code {
		count := proposedCount
		reader.Scan(reservationTable, prefix, func(key, _ []byte) bool {
			if bytes.HasPrefix(key, prefix) {
				count++
			}
			return bytes.HasPrefix(key, prefix)
		})
		if count >= maxReservationCount {
			return schema.LimitExceeded
		}
		return schema.OK
	}
}

// submitReservation reserves one unit of each SKU. The result waits for the response.
func submitReservation(s *sim.Scenario, customer, key string, skus ...[]byte) func() schema.Response {
	request := schema.Request{Operation: reserve, Owner: []byte(customer), Key: []byte(key)}
	for _, sku := range skus {
		request.Rows = append(request.Rows, schema.Row{Name: sku, Quantity: 1})
	}
	return s.SubmitAt(s.Client, s.Layout.FindGroup(layout.Order, layout.HashSlot(request.Owner)), request)
}

func getOutcome(response schema.Response) schema.Code {
	sim.RequireEqual("the code of the response", response.Code, schema.OK)
	return sim.MustDecode(schema.DecodeRecord(response.Body)).Code
}

func countOutcomes(submitted []func() schema.Response) map[schema.Code]int {
	counts := map[schema.Code]int{}
	for _, waitForResponse := range submitted {
		counts[getOutcome(waitForResponse())]++
	}
	return counts
}

func requireStock(s *sim.Scenario, sku []byte, expected int64) {
	read := s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku})
	sim.RequireEqual("the stock of "+string(sku), sim.DecodeRowState(s.Execute(read)).Quantity, expected)
}

func TestRegisteredOperationIsIdempotentAcrossRestart(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		sku := s.CreateFreeSKU([]byte("tent"), 10, schema.NoPurchaseLimit)
		first := submitReservation(s, "ann", "key", sku)()
		sim.RequireEqual("the outcome", getOutcome(first), schema.OK)
		s.RestartNodes(true, s.ListMembers(sim.OrderGroup)...)
		s.ClearFaultsAndWaitForRecovery() // A gateway gives no count of schema.CreateSKUs from a process that is younger than the call.
		retry := submitReservation(s, "ann", "key", sku)()
		sim.RequireEqual("whether the retry is a replay", retry.IsReplayed && bytes.Equal(retry.Body, first.Body), true)
		sim.RequireEqual("the code of another request with the key", submitReservation(s, "ann", "key", sku, sku)().Code, schema.KeyReused)
		requireStock(s, sku, 9)
	})
}

func TestRegisteredCheckSeesProposedAndStoredCommits(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		sku := s.CreateFreeSKU([]byte("tent"), 100, schema.NoPurchaseLimit)
		sim.RequireEqual("the first outcome", getOutcome(submitReservation(s, "ann", "stored", sku)()), schema.OK)
		var submitted []func() schema.Response
		for i := range 10 {
			submitted = append(submitted, submitReservation(s, "ann", fmt.Sprint(i), sku))
		}
		counts := countOutcomes(submitted)
		sim.RequireEqual("the commits and the declines", [2]int{counts[schema.OK], counts[schema.LimitExceeded]}, [2]int{2, 8})
		requireStock(s, sku, 100-maxReservationCount)
	})
}

// Each request needs two inventory groups, so the last units are sold through stages, queues and retries.
func TestRegisteredOperationCompetesWithCheckoutsForLastUnits(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 2, 1}, func(s *sim.Scenario) {
		const stock, requestCount = 15, 40
		var skus [][]byte
		for _, group := range s.Layout.ListGroups(layout.Inventory) {
			skus = append(skus, s.CreateFreeSKU(s.FindName("scarce", group.ID), stock, schema.NoPurchaseLimit))
		}
		var submitted []func() schema.Response
		for i := range requestCount / 2 {
			customer := fmt.Sprint("customer-", i)
			cart := schema.Cart{Lines: []schema.Line{{SKU: skus[0], Quantity: 1}, {SKU: skus[1], Quantity: 1}}, Payment: schema.Payment{Authorization: []byte("card")}}
			checkout := schema.Request{Operation: schema.Checkout, Owner: []byte(customer), Key: []byte("checkout"), Cart: cart}
			submitted = append(submitted, submitReservation(s, customer, "reservation", skus...),
				s.SubmitAt(s.Client, s.Layout.FindGroup(layout.Order, layout.HashSlot(checkout.Owner)), checkout))
		}
		counts := countOutcomes(submitted)
		sim.RequireEqual("the commits and the declines", [2]int{counts[schema.OK], counts[schema.OutOfStock]}, [2]int{stock, requestCount - stock})
		for _, sku := range skus {
			requireStock(s, sku, 0)
		}
	})
}

func TestRegisteredOperationIsCancelledWhileVoting(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		sku := s.CreateFreeSKU([]byte("tent"), 10, schema.NoPurchaseLimit)
		s.HoldMessages(sim.IsVote)
		waitForReservation := submitReservation(s, "ann", "key", sku)
		s.RunUntil("the prepare", func() bool { return s.CountInDoubt(sim.InventoryGroup) == 1 })
		waitForCancellation := s.SubmitAt(s.Client, sim.OrderGroup, schema.Request{Operation: schema.Cancel, Owner: []byte("ann"), Key: []byte("key")})
		s.RunFor(50 * time.Millisecond)
		s.ReleaseMessages()
		sim.RequireEqual("the outcomes", [2]schema.Code{getOutcome(waitForCancellation()), getOutcome(waitForReservation())}, [2]schema.Code{schema.Cancelled, schema.Cancelled})
		requireStock(s, sku, 10)
	})
}

func TestRegisteredOperationObeysPurchaseLimit(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		sku := s.CreateFreeSKU([]byte("tent"), 10, 1)
		s.AwaitOutcome(s.Send(s.NewCart(sim.CustomerName, sku)), schema.OK)
		sim.RequireEqual("the outcome", getOutcome(submitReservation(s, string(sim.CustomerName), "key", sku)()), schema.PurchaseLimitExceeded)
		requireStock(s, sku, 9)
	})
}
