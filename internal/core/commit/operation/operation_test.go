package operation

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// In testLayout the SKUs "a" and "b" have the groups 2 and 1.
var testLayout = layout.New([]layout.Group{
	{ID: 0, Kind: layout.Order, EndSlot: layout.SlotCount},
	{ID: 1, Kind: layout.Inventory, EndSlot: layout.HashSlot([]byte("a"))},
	{ID: 2, Kind: layout.Inventory, FirstSlot: layout.HashSlot([]byte("a")), EndSlot: layout.SlotCount},
	{ID: 3, Kind: layout.Payment, EndSlot: layout.SlotCount},
}, 1)

func buildPlan(request schema.Request, subject []byte) *Plan {
	spec := FindSpec(request.Operation)
	if subject != nil {
		spec.Resolve(&request, subject)
	}
	plan := &Plan{Spec: spec, Request: request.Append(nil), Owner: request.Owner}
	plan.Build(testLayout, &request, subject)
	return plan
}

func newChange(group layout.GroupID, kind commit.ChangeKind, name string, amount, price int64) Change {
	return Change{commit.Change{Kind: kind, Name: []byte(name), Amount: amount, Price: price}, group}
}

func newLine(sku string, quantity, price int64) schema.Line {
	return schema.Line{SKU: []byte(sku), Quantity: quantity, UnitPrice: price}
}

func newCheckout(authorization string, lines ...schema.Line) schema.Request {
	cart := schema.Cart{Lines: lines, Tax: 1, Payment: schema.Payment{Authorization: []byte(authorization)}}
	return schema.Request{Operation: schema.Checkout, Owner: []byte("ann"), Cart: cart}
}

func encodeOrder(checkout schema.Request, status schema.RefundStatus) []byte {
	return schema.AppendOrderView(nil, status, (&schema.Record{CreatedAt: 77, Request: checkout.Append(nil)}).Append(nil))
}

func TestPlanOfEachOperation(t *testing.T) {
	ann := []byte("ann")
	for name, test := range map[string]struct {
		request  schema.Request
		subject  []byte
		expected []Change
		decline  schema.Code
	}{
		"checkout sorts and sums its lines": {
			request:  newCheckout("", newLine("a", 1, 5), newLine("b", 1, 7), newLine("a", 2, 5)),
			expected: []Change{newChange(3, commit.Purchase, "ann", 23, 0), newChange(1, commit.Purchase, "b", 1, 7), newChange(2, commit.Purchase, "a", 3, 5)},
		},
		"card checkout with two prices of a SKU": {
			request:  newCheckout("card", newLine("a", 1, 5), newLine("a", 1, 6)),
			expected: []Change{newChange(3, commit.CardPurchase, "ann", 12, 0), newChange(2, commit.Purchase, "a", 2, conflictingPrices)},
		},
		"refund with restock": {
			request: schema.Request{Operation: schema.Refund, Restock: true}, subject: encodeOrder(newCheckout("", newLine("a", 2, 5)), schema.RefundStatus{}),
			expected: []Change{newChange(3, commit.Return, "ann", 11, 0), newChange(2, commit.Return, "a", 2, 0)},
		},
		"second refund of a card order": {
			request: schema.Request{Operation: schema.Refund}, subject: encodeOrder(newCheckout("card", newLine("a", 2, 5)), schema.RefundStatus{IsRefunded: true}),
			expected: []Change{newChange(3, commit.CardReturn, "ann", 0, 0)}, decline: schema.AlreadyRefunded,
		},
		"remainder of a card order": {
			request: schema.Request{Operation: schema.Refund},
			subject: encodeOrder(newCheckout("card", newLine("a", 2, 5), newLine("b", 1, 5)),
				schema.RefundStatus{Progress: schema.RefundProgress{IsOpen: true, Amount: 6, Quantities: []int64{1, 1}}}),
			expected: []Change{newChange(3, commit.CardReturn, "ann", 10, 0), newChange(2, commit.WriteOff, "a", 1, 0)},
		},
		"refund of more money than the order has": {
			request:  schema.Request{Operation: schema.Refund, Refunded: &schema.RefundedPart{IsRequested: true, Amount: 12}},
			subject:  encodeOrder(newCheckout("", newLine("a", 2, 5)), schema.RefundStatus{}),
			expected: []Change{newChange(3, commit.Return, "ann", 12, 0)}, decline: schema.RefundExceedsOrder,
		},
		"cancellation": {request: schema.Request{Operation: schema.Cancel, Owner: ann}, decline: schema.Cancelled},
		"deposit":      {request: schema.Request{Operation: schema.Deposit, Owner: ann, Amount: 4}, expected: []Change{newChange(3, commit.Supply, "ann", 4, 0)}},
		"withdrawal":   {request: schema.Request{Operation: schema.Withdrawal, Owner: ann, Amount: 4}, expected: []Change{newChange(3, commit.Withdraw, "ann", 4, 0)}},
		"restock":      {request: schema.Request{Operation: schema.Adjustment, Owner: []byte("b"), Amount: 4}, expected: []Change{newChange(1, commit.Supply, "b", 4, 0)}},
		"removal":      {request: schema.Request{Operation: schema.Adjustment, Owner: []byte("b"), Amount: -4}, expected: []Change{newChange(1, commit.Withdraw, "b", 4, 0)}},
		"creation": {
			request:  schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: []byte("bob"), Quantity: 2}, {Name: ann}}},
			expected: []Change{newChange(3, commit.Create, "bob", 2, 0), newChange(3, commit.Create, "ann", 0, 0)},
		},
	} {
		if plan := buildPlan(test.request, test.subject); fmt.Sprint(plan.Changes) != fmt.Sprint(test.expected) || plan.Decline != test.decline {
			t.Errorf("%s: the plan has %v and the decline %v, expected %v and %v", name, plan.Changes, plan.Decline, test.expected, test.decline)
		}
	}
}

func TestRefundIsNotCreatedBeforeItsOrder(t *testing.T) {
	plan := buildPlan(schema.Request{Operation: schema.Refund}, encodeOrder(newCheckout("", newLine("a", 1, 1)), schema.RefundStatus{}))
	if plan.MinCreatedAt != 77 {
		t.Errorf("MinCreatedAt is %d, expected the order's 77", plan.MinCreatedAt)
	}
}

// The API, admission and participants ask the schema, which cannot import this package.
func TestSpecsAgreeWithSchema(t *testing.T) {
	for value := range len(registry) {
		operation := schema.Operation(value)
		spec := FindSpec(operation)
		if IsKeyed(operation) != operation.IsKeyed() || (spec != nil && spec.IsStoredAtParticipants) != operation.IsTransfer() {
			t.Errorf("operation %d has the Spec %+v, and IsKeyed %t and IsTransfer %t in the schema", value, spec, operation.IsKeyed(), operation.IsTransfer())
		}
	}
}

func TestPlanOfTypicalCheckoutDoesNotAllocate(t *testing.T) {
	request, plan := newCheckout("", newLine("a", 1, 5), newLine("b", 1, 7)), new(Plan)
	if count := testing.AllocsPerRun(10, func() {
		*plan = Plan{Spec: &checkout}
		plan.Build(testLayout, &request, nil)
	}); count != 0 {
		t.Errorf("Build made %v allocations", count)
	}
}
