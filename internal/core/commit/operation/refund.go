package operation

import (
	"fmt"
	"iter"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

var refund = Spec{
	Operation: schema.Refund, KeyScope: CustomerKey, Purchases: RemovesPurchases, IsStoredAtParticipants: true,
	FindSubject: findRefundedOrder, Resolve: resolveRefund, Plan: planRefund, Check: checkSingleRefund, Apply: applyRefund,
	// The order's earlier refund may be what leaves no room for this credit.
	RecheckedDecline: schema.LimitExceeded,
}

// findRefundedOrder returns an encoded schema.OrderView.
func findRefundedOrder(view View, request *schema.Request) (subject []byte) {
	return view.Read(&schema.Request{Operation: schema.GetOrder, Order: request.Order}).Body
}

func resolveRefund(request *schema.Request, subject []byte) {
	order, _ := schema.DecodeOrderView(subject) // The read has just encoded it.
	_ = request.ResolveRefund(&order.Record)    // Its request was decoded before it was stored.
}

func planRefund(plan *Plan, request *schema.Request, subject []byte) {
	order, _ := schema.DecodeOrderView(subject) // The read has just encoded it.
	cart := mustDecodeRequest(order.Record.Request).Cart
	plan.Order, plan.MinCreatedAt = request.Order, order.Record.CreatedAt
	paymentKind, lineKind := commit.Return, commit.WriteOff
	if cart.Payment.IsCard() {
		paymentKind = commit.CardReturn
	}
	if request.Restock {
		lineKind = commit.Return
	}
	plan.AddAccountChange(paymentKind, request.Owner, cart.GetTotal())
	for _, line := range cart.Lines {
		plan.AddLine(lineKind, line)
	}
	if order.IsRefunded {
		plan.Decline = schema.AlreadyRefunded
	}
}

func checkSingleRefund(plan *Plan, proposed iter.Seq[*Plan]) (schema.Code, StoredCheck) {
	order := plan.Order
	for earlier := range proposed {
		if earlier.Spec == plan.Spec && earlier.Order == order {
			return schema.AlreadyRefunded, nil
		}
	}
	return schema.OK, func(reader state.Reader) schema.Code {
		if index.GetRefundStatus(reader, order).IsRefunded {
			return schema.AlreadyRefunded
		}
		return schema.OK
	}
}

func applyRefund(writer Writer, refund Commit) {
	writer.AddRefund(schema.RefundRow{Order: mustDecodeRequest(refund.Request).Order, Attempt: refund.Attempt, CreatedAt: refund.CreatedAt})
}

// mustDecodeRequest decodes bytes that were decoded before they were stored, and that a checksum has covered since.
func mustDecodeRequest(encoded []byte) (request schema.Request) {
	if err := request.Decode(encoded); err != nil {
		panic(fmt.Sprintf("stored request %x: %v", encoded, err))
	}
	return request
}
