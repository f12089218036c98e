package operation

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var refund = Spec{
	Operation: schema.Refund, KeyScope: CustomerKey, Purchases: RemovesPurchases, IsStoredAtParticipants: true,
	LocksOrder: true, FindSubject: findRefundedOrder, Resolve: resolveRefund, Plan: planRefund, Apply: applyRefund,
}

// findRefundedOrder returns an encoded schema.OrderView.
func findRefundedOrder(view View, request *schema.Request) (subject []byte) {
	return view.Read(&schema.Request{Operation: schema.GetOrder, Order: request.Order}).Body
}

func resolveRefund(request *schema.Request, subject []byte) {
	order, _ := schema.DecodeOrderView(subject) // The read has just encoded it.
	_, request.Owner, _ = schema.PeekKey(order.Record.Request)
}

// planRefund completes the stored request with what it returns, and with the sums that it leaves.
func planRefund(plan *Plan, request *schema.Request, subject []byte) {
	order, _ := schema.DecodeOrderView(subject) // The read has just encoded it.
	cart := mustDecodeRequest(order.Record.Request).Cart
	plan.MinCreatedAt, plan.PurchasedAt = order.Record.CreatedAt, order.Record.GetPurchaseTime()
	if request.Refunded == nil {
		request.Refunded = order.GetRemainder(&cart)
	}
	part := request.Refunded
	part.Progress, plan.Decline = order.ComputeProgress(&cart, part)
	plan.Request = request.Encode()

	paymentKind, lineKind := commit.Return, commit.WriteOff
	if cart.Payment.IsCard() {
		paymentKind = commit.CardReturn
	}
	if request.Restock {
		lineKind = commit.Return
	}
	plan.AddAccountChange(paymentKind, request.Owner, part.Amount)
	for _, line := range part.Lines {
		plan.AddLine(lineKind, line)
	}
}

func applyRefund(writer Writer, refund Commit) {
	request := mustDecodeRequest(refund.Request)
	writer.AddRefund(schema.RefundRow{Order: request.Order, Attempt: refund.Attempt, CreatedAt: refund.CreatedAt, Progress: request.GetRefundProgress()})
}

// mustDecodeRequest decodes bytes that were decoded before they were stored, and that a checksum has covered since.
func mustDecodeRequest(encoded []byte) (request schema.Request) {
	if err := request.Decode(encoded); err != nil {
		panic(fmt.Sprintf("stored request %x: %v", encoded, err))
	}
	return request
}
