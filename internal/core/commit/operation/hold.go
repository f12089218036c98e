package operation

import (
	"bytes"
	"iter"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// To inventory, a hold is a purchase and its release a return. The checkout of a hold therefore involves only the payment
// group. Both ends lock the hold and then read its state, so only one of them commits.

var hold = Spec{
	Operation: schema.Hold, KeyScope: CustomerKey, Purchases: AddsPurchases, ActiveHolds: +1, IsCancellable: true, IsInventoryOnly: true,
	Plan: func(plan *Plan, request *schema.Request, _ []byte) {
		plan.HoldExpiry = 1000 * request.Amount
		for _, line := range request.Cart.Lines {
			plan.AddLine(commit.Purchase, line)
		}
	},
	Check: checkActiveHoldCount, Apply: Writer.WriteHold,
}

var holdRelease = Spec{
	Operation: schema.ReleaseHold, KeyScope: CustomerKey, Purchases: RemovesPurchases, ActiveHolds: -1, IsInventoryOnly: true,
	LocksOrder: true, FindSubject: findHold, Resolve: resolveRelease, Plan: planRelease, Apply: Writer.WriteHold,
}

// holdCheckout changes no count of purchases, because its order takes over the units of its hold.
var holdCheckout = Spec{
	Operation: schema.Checkout, KeyScope: CustomerKey, ActiveHolds: -1, IsCancellable: true,
	LocksOrder: true, FindSubject: findHold, Plan: planHoldCheckout,
}

// foreignHoldCheckout is for a hold_id that cannot be the customer's, and so needs no lock.
var foreignHoldCheckout = Spec{Operation: schema.Checkout, KeyScope: CustomerKey, IsCancellable: true, Plan: planHoldCheckout}

// Refine returns the Spec that runs a decoded request with the operation of s.
func (s *Spec) Refine(request *schema.Request) *Spec {
	switch {
	case request.Cart.Hold == nil || s != &checkout:
		return s
	case request.Order == schema.OrderID{} || request.Order.Slot != layout.HashSlot(request.Owner):
		return &foreignHoldCheckout
	}
	return &holdCheckout
}

func checkActiveHoldCount(plan *Plan, proposed iter.Seq[*Plan]) (schema.Code, StoredCheck) {
	customer, proposedCount := plan.Owner, 0
	for earlier := range proposed {
		if bytes.Equal(earlier.Owner, customer) {
			proposedCount += int(earlier.Spec.ActiveHolds)
		}
	}
	return schema.OK, func(reader state.Reader) schema.Code {
		switch storedCount := holds.CountActive(reader, customer); {
		case storedCount+proposedCount < schema.MaxActiveHoldCount:
			return schema.OK
		case storedCount < schema.MaxActiveHoldCount: // The proposed holds may commit only after the request has ended.
			return schema.Unavailable
		}
		return schema.LimitExceeded
	}
}

// findHold returns an encoded schema.HoldView.
func findHold(view View, request *schema.Request) (subject []byte) {
	return view.FindHoldToEnd(schema.HoldID(request.Order))
}

func resolveRelease(request *schema.Request, subject []byte) {
	hold, _ := schema.DecodeHoldView(subject) // The read has just encoded it.
	*request = hold.NewRelease()
}

// planRelease gets a hold that is active or used, since an earlier release would have been replayed.
func planRelease(plan *Plan, request *schema.Request, subject []byte) {
	reader := codec.NewReader(subject)
	if state := schema.ReadHoldState(&reader); state.Status != schema.HoldActive {
		request.Cart.Hold.UsedBy = state.EndedBy
		plan.Decline, plan.Request = schema.HoldNotActive, request.Encode()
	}
	plan.MinCreatedAt, plan.PurchasedAt = request.Cart.Hold.CreatedAt, request.Cart.Hold.CreatedAt
	for _, line := range request.Cart.Lines {
		kind := commit.Return
		if request.WritesOff(line.SKU) {
			kind = commit.WriteOff
		}
		plan.AddLine(kind, schema.Line{SKU: line.SKU, Quantity: line.Quantity})
	}
}

// planHoldCheckout takes a nil subject for a hold that does not exist.
func planHoldCheckout(plan *Plan, request *schema.Request, subject []byte) {
	addPayment(plan, request)
	reader := codec.NewReader(subject)
	state := schema.ReadHoldState(&reader)
	hold, err := schema.DecodeRecord(reader.PeekRest())
	switch _, customer, _ := schema.PeekKey(hold.Request); {
	case err != nil || !bytes.Equal(customer, request.Owner) || !hasLines(hold.Request, request.Cart.Lines):
		plan.Decline = schema.HoldMismatch
	case state.Status != schema.HoldActive:
		plan.Decline = schema.HoldNotActive
	default:
		plan.MinCreatedAt, plan.HoldExpiry = hold.CreatedAt, hold.GetHoldExpiry()
		request.Cart.Hold.CreatedAt, request.Cart.Hold.ExpiresAt = plan.MinCreatedAt, plan.HoldExpiry
		plan.Request = request.Encode()
	}
}

// hasLines reports whether an encoded request has exactly lines, in any order.
func hasLines(encoded []byte, lines []schema.Line) bool {
	const typicalLineCount = 4
	stored := make([]schema.Line, 0, typicalLineCount)
	for line := range schema.PeekLines(encoded) {
		stored = append(stored, line)
	}
	isEqual := func(a, b schema.Line) bool { return a.Compare(b) == 0 }
	if slices.EqualFunc(stored, lines, isEqual) {
		return true
	}
	slices.SortFunc(stored, schema.Line.Compare)
	return slices.EqualFunc(stored, slices.SortedFunc(slices.Values(lines), schema.Line.Compare), isEqual)
}
