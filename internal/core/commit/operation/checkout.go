package operation

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var checkout = Spec{
	Operation: schema.Checkout, KeyScope: CustomerKey, Purchases: AddsPurchases, IsCancellable: true,
	Plan: func(plan *Plan, request *schema.Request, _ []byte) {
		addPayment(plan, request)
		for _, line := range request.Cart.Lines {
			plan.AddLine(commit.Purchase, line)
		}
	},
	Apply: func(writer Writer, order Commit) {
		writer.AddOrder(order)
		if hold, hasHold := schema.PeekHold(order.Request); hasHold && !hold.IsDetached() {
			writer.WriteHold(order)
		}
	},
}

func addPayment(plan *Plan, request *schema.Request) {
	cart, paymentKind := &request.Cart, commit.Purchase
	if cart.Payment.IsCard() {
		plan.Authorization, paymentKind = cart.Payment.Authorization, commit.CardPurchase
	}
	plan.AddAccountChange(paymentKind, request.Owner, cart.GetTotal())
}

// cancel is the outcome of a key that had no request, or whose request had none yet.
var cancel = Spec{
	Operation: schema.Cancel, KeyScope: CustomerKey,
	Plan: func(plan *Plan, _ *schema.Request, _ []byte) { plan.Decline = schema.Cancelled },
}
