package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// generatePart makes a refund partial. A few such parts fit in the order, and they sometimes close or exceed it.
func generatePart(random *rand.Rand, refund *Request, order *Response) {
	amounts := []int64{1, order.Total / 3, order.Total / 2, order.Total}
	refund.IsPartial, refund.Amount = true, max(1, amounts[random.IntN(len(amounts))])
	for _, line := range order.Lines {
		if quantity := random.Int64N(line.Quantity + 1); quantity > 0 {
			refund.Lines = append(refund.Lines, client.Line{SKU: line.SKU, Quantity: quantity})
		}
	}
}

func newRefundLines(lines []client.Line) []client.RefundLine {
	converted := []client.RefundLine{}
	for _, line := range lines {
		converted = append(converted, client.RefundLine{SKU: line.SKU, Quantity: line.Quantity})
	}
	return converted
}

// getRefundID returns "" for a decline, and for the response of an earlier release.
func (o *outcome) getRefundID() string {
	if len(o.Refunds) == 0 {
		return ""
	}
	return o.Refunds[0].RefundID
}

// getRefund returns what a refund returns if it commits. The linearizability search checks the remainder of an order.
func (o *outcome) getRefund() client.Refund {
	refund := client.Refund{RefundID: o.getRefundID(), Restock: o.Request.Restock}
	switch {
	case o.Request.IsPartial:
		refund.Amount, refund.Lines = o.Request.Amount, newRefundLines(o.Request.Lines)
	case refund.RefundID != "" && len(o.order.refunds) > 1:
		refund.Amount, refund.Lines = o.Refunds[0].Amount, o.Refunds[0].Lines
	default:
		refund.Amount, refund.Lines = o.order.Request.getTotal(), newRefundLines(o.order.Request.Lines)
	}
	return refund
}

// getLines returns those of a checkout or a refund.
func (o *outcome) getLines() (lines []client.Line) {
	if o.order == nil {
		return o.Request.Lines
	}
	for _, line := range o.getRefund().Lines {
		lines = append(lines, client.Line{SKU: line.SKU, Quantity: line.Quantity})
	}
	return lines
}

// computeRemainder returns the money that refunds leave of an order, and the least and the most units that they leave of a SKU.
func (o *outcome) computeRemainder(refunds []*outcome) (amount, minQuantity, maxQuantity int64) {
	var refundedLines []client.Line
	amount = o.Request.getTotal()
	for _, refund := range refunds {
		amount, refundedLines = amount-refund.getRefund().Amount, append(refundedLines, refund.getLines()...)
	}
	var quantities []int64
	for _, line := range slices.Concat(o.Request.Lines, refundedLines) {
		quantities = append(quantities, sumQuantity(o.Request.Lines, line.SKU)-sumQuantity(refundedLines, line.SKU))
	}
	return amount, slices.Min(quantities), slices.Max(quantities)
}

func (o *outcome) isClosedBy(refunds []*outcome) bool {
	amount, _, maxQuantity := o.computeRemainder(refunds)
	return amount == 0 && maxQuantity == 0
}

func (item *Item) getRefundState() linearizability.RefundState {
	return linearizability.RefundState{IsRefunded: item.Status == client.StatusRefunded, Amount: item.RefundedAmount}
}

// isRefundEvent takes an item of the feed.
func (item *Item) isRefundEvent() bool {
	return item.IsPartialEvent || item.Status == client.StatusRefunded
}

func (c *checker) linkRefunds() {
	for _, o := range c.outcomes {
		if o.Request.Operation != Refund {
			continue
		}
		if o.order = c.orders[o.Request.OrderID]; o.order == nil {
			c.addViolation(WrongRow, "%v refunds an order that no key has", o)
		} else if o.IsCommitted() {
			o.order.refunds = append(o.order.refunds, o)
		}
	}
	for _, order := range c.orders {
		if amount, minQuantity, _ := order.computeRemainder(order.refunds); amount < 0 || minQuantity < 0 {
			c.addViolation(RepeatedEffect, "the refunds %v exceed their order %v", order.refunds, order)
		}
	}
}

// findEvent returns the write of an item of the feed, or its order if that has no such refund.
func (c *checker) findEvent(page *Call, index int) *outcome {
	item := &page.Response.Items[index]
	order := c.orders[item.OrderID]
	for _, refund := range order.refunds {
		if item.isRefundEvent() && (len(order.refunds) == 1 || refund.getRefundID() == page.Refunds[index].RefundID) {
			return refund
		}
	}
	return order
}

// checkRefundEvent checks the type and the order of an event, given the refunds of that order's events up to this one.
func (c *checker) checkRefundEvent(item *Item, order *outcome, refunds []*outcome) {
	amount, _, _ := order.computeRemainder(refunds)
	isClosed := order.isClosedBy(refunds)
	if isClosed != (item.Status == client.StatusRefunded) || item.IsPartialEvent != (len(refunds) > 1 || !isClosed) ||
		!isClosed && item.RefundedAmount != order.Request.getTotal()-amount {
		c.addViolation(WrongEventFeed, "the event %+v does not follow from the refunds %v", *item, refunds)
	}
}

// checkRefunds checks that each refund's responses and events have what it returns, under one refund_id that no other has.
func (c *checker) checkRefunds() {
	ids, owners := map[*outcome]string{}, map[string]*outcome{}
	for _, call := range c.history.Calls {
		for i, refund := range call.Refunds {
			o, kind := c.byKey[call.Request.getScopedKey()], WrongRow
			if call.Request.Operation == ListEvents {
				o, kind = c.findEvent(call, i), WrongEventFeed
			} else if refund.RefundID == "" && call.IsReplayed { // An earlier release's response has no refund.
				continue
			}
			if o.order == nil {
				continue
			}
			expected := o.getRefund()
			expected.RefundID = cmp.Or(ids[o], refund.RefundID)
			if actual := formatRefund(refund); actual != formatRefund(expected) {
				c.addViolation(kind, "%v has the refund %s, expected %s", call, actual, formatRefund(expected))
			}
			if other, exists := owners[refund.RefundID]; refund.RefundID == "" || exists && other != o {
				c.addViolation(kind, "the refund_id %q of %v is empty, or is also that of %v", refund.RefundID, o, other)
			}
			ids[o], owners[refund.RefundID] = expected.RefundID, o
		}
	}
}

// formatRefund ignores the order of the lines.
func formatRefund(refund client.Refund) string {
	refund.Lines = slices.SortedFunc(slices.Values(refund.Lines), func(a, b client.RefundLine) int {
		return cmp.Or(cmp.Compare(a.SKU, b.SKU), cmp.Compare(a.Quantity, b.Quantity))
	})
	return fmt.Sprintf("%+v", refund)
}
