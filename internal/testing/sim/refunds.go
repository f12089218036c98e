package sim

import (
	"bytes"
	"math/rand/v2"
	"reflect"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// drawRefundedPart returns a part of which a few fit in the order with cart, and that sometimes closes or exceeds it.
func drawRefundedPart(random *rand.Rand, cart *schema.Cart) *schema.RefundedPart {
	total := cart.GetTotal()
	part := &schema.RefundedPart{IsRequested: true, Amount: DrawElement(random, 0, 1, total/3, total/2, total-total/2, total)}
	for _, line := range cart.Lines {
		if quantity := DrawElement(random, 0, 0, 1, line.Quantity); quantity > 0 {
			part.Lines = append(part.Lines, schema.Line{SKU: line.SKU, Quantity: quantity})
		}
	}
	if random.IntN(30) == 0 {
		part.Lines = append(part.Lines, schema.Line{SKU: []byte("not-ordered"), Quantity: 1})
	}
	if len(part.Lines) == 0 {
		part.Amount = max(part.Amount, 1)
	}
	return part
}

func (o *outcome) getRefundedPart() *schema.RefundedPart {
	return o.request.GetRefundedPart(&o.order.request.Cart)
}

// linkRefund takes the refunds in the order of their attempts, and checks the sums that each has stored.
func (c *checker) linkRefund(o *outcome) {
	order := c.orders[o.request.Order]
	if order == nil {
		Failf("repeated effect: %v refunds an absent order", o)
	}
	o.order, o.write.Order = order, &order.write
	part := o.getRefundedPart()
	o.write.Amount, o.write.IsPartial = part.Amount, part.IsRequested
	for _, line := range part.Lines {
		o.write.Lines = append(o.write.Lines, client.Line{SKU: string(line.SKU), Quantity: line.Quantity})
	}
	if o.Code != schema.OK {
		return
	}
	progress, cart := part.Progress, &order.request.Cart
	if int(progress.Index) != len(order.refunds) || len(order.refunds) > 0 && order.getRefundStatus(len(order.refunds)).IsRefunded {
		Failf("repeated effect: %v has index %d, or refunds a closed order, after %v", o, progress.Index, order.refunds)
	}
	order.refunds = append(order.refunds, o)
	status, amount := order.getRefundStatus(len(order.refunds)), order.getRemainingAmount()
	isRight, isOpen := amount == cart.GetTotal()-status.GetRefundedAmount(cart.GetTotal()), amount > 0
	for _, sku := range order.listSKUs() {
		quantity := order.getRemainingQuantity(sku)
		isOpen = isOpen || quantity > 0
		for i, line := range cart.Lines {
			if bytes.Equal(line.SKU, sku) {
				quantity -= line.Quantity - status.GetRefundedQuantity(i, line.Quantity)
			}
		}
		isRight = isRight && quantity == 0
	}
	if !isRight || isOpen != progress.IsOpen {
		Failf("not conserved: %v has the sums %+v after %v", o, progress, order.refunds)
	}
	if !progress.IsWhole() {
		c.Counters["partial refunds"]++
	}
}

// getRefundStatus returns the status of an order after its first refundCount refunds.
func (o *outcome) getRefundStatus(refundCount int) schema.RefundStatus {
	if refundCount == 0 {
		return schema.RefundStatus{}
	}
	refund := o.refunds[refundCount-1]
	return schema.NewRefundStatus(refund.request.GetRefundProgress(), refund.CreatedAt)
}

func (o *outcome) getRemainingAmount() int64 {
	amount := o.request.Cart.GetTotal()
	for _, refund := range o.refunds {
		amount -= refund.write.Amount
	}
	return amount
}

func (o *outcome) getRemainingQuantity(sku []byte) int64 {
	quantity := o.sumQuantity(sku)
	for _, refund := range o.refunds {
		quantity -= refund.sumQuantity(sku)
	}
	return quantity
}

// orderItem is an order, a charge or an event.
type orderItem struct {
	order  *outcome
	status schema.RefundStatus
}

// listRefunds returns those that the item shows. An event is that of the last one, or else of the order.
func (i orderItem) listRefunds() []*outcome { return i.order.refunds[:i.status.CountRefunds()] }

func (i orderItem) getLatestWrite() *outcome {
	if refunds := i.listRefunds(); len(refunds) > 0 {
		return refunds[len(refunds)-1]
	}
	return i.order
}

func (i orderItem) getRefundState() linearizability.RefundState {
	return linearizability.RefundState{IsRefunded: i.status.IsRefunded, Amount: i.status.Progress.Amount}
}

// observeRefunds checks the item's status, and records that a client has seen its refunds.
func (i orderItem) observeRefunds(r *ClientRequest, returnTime int64) {
	if count := int(i.status.CountRefunds()); count > len(i.order.refunds) || !reflect.DeepEqual(i.status, i.order.getRefundStatus(count)) {
		Failf("wrong answer: %v shows %v with the status %+v, and it has no such refund", r, i.order, i.status)
	}
	for _, refund := range i.listRefunds() {
		refund.observeAt(returnTime)
	}
}

// sumCredits returns what the refunds of checkout have returned to an account, or have returned or written off for a SKU.
func sumCredits(kind layout.Kind, name []byte, checkout *schema.Request, refunds []*schema.Request) (sum int64) {
	for _, refund := range refunds {
		part := refund.GetRefundedPart(&checkout.Cart)
		sum += sumDebits(kind, name, &schema.Request{Owner: checkout.Owner, Cart: schema.Cart{Lines: part.Lines, Tax: part.Amount, Payment: checkout.Cart.Payment}})
	}
	return sum
}
