package history

import (
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// listItems returns the orders or charges in a response.
func (c *Call) listItems() []Item {
	operation := c.Request.Operation
	if (c.StatusCode == http.StatusOK && (operation == GetOrder || operation == GetCharge)) || (c.IsCommitted() && operation == Checkout) {
		return []Item{c.Response.Item}
	}
	return c.Response.Items
}

// isCompleteList reports whether the call returned all of a customer's orders or charges.
func (c *Call) isCompleteList() bool {
	return (c.Request.Operation == ListOrders || c.Request.Operation == ListCharges) && c.Response.NextCursor == ""
}

// hasPayment reports whether the item, from a response to operation, repeats a checkout's total and payment.
func (item *Item) hasPayment(operation Operation, checkout *Request) bool {
	if operation == GetCharge || operation == ListCharges {
		return item.Amount == checkout.getTotal() && item.Total == 0 && item.Authorization == checkout.Payment.Authorization
	}
	return item.Total == checkout.getTotal() && item.Amount == 0 && item.Payment == checkout.Payment
}

// hasRefundTime reports whether the item's refunded_at agrees with its status and with one of the order's refunds.
func (item *Item) hasRefundTime(order *outcome) bool {
	if item.Status != client.StatusRefunded || len(order.refunds) == 0 {
		return item.RefundedAt.IsZero()
	}
	// A history can begin on the first release, which had neither refunded_at nor card payments.
	return slices.ContainsFunc(order.refunds, func(refund *outcome) bool { return item.RefundedAt.Equal(refund.Response.CreatedAt) }) ||
		item.RefundedAt.IsZero() && !order.Request.isCardPayment()
}

// checkRows checks that each order and charge in a response belongs to a committed key, and records that it was seen.
func (c *checker) checkRows() {
	for _, call := range c.history.Calls {
		for _, item := range call.listItems() {
			o, request := c.orders[item.OrderID], &call.Request
			switch {
			case o == nil:
				c.addViolation(RepeatedEffect, "%v: no key has %+v as its outcome", call, item)
				continue
			case item.CustomerID != o.Request.Owner || !item.CreatedAt.Equal(o.Response.CreatedAt),
				request.Owner != "" && request.Owner != item.CustomerID, request.OrderID != "" && request.OrderID != item.OrderID,
				!item.hasPayment(request.Operation, &o.Request), !item.hasRefundTime(o):
				c.addViolation(WrongRow, "%v: %+v differs from %v", call, item, o.Call)
			case item.Status == client.StatusRefunded && item.RefundedAmount != o.Request.getTotal() && (item.RefundedAmount != 0 || len(o.refunds) > 1):
				c.addViolation(WrongRow, "%v: %v is refunded, and has the refunded_amount %d", call, o, item.RefundedAmount)
			case item.Status == client.StatusRefunded && o.isClosedBy(o.refunds):
				for _, refund := range o.refunds {
					refund.observeAt(call.End)
				}
			case item.Status != client.StatusCommitted:
				c.addViolation(WrongRow, "%v: %v has status %q, and no refunds that close it", call, o, item.Status)
			}
			o.observeAt(call.End)
		}
	}
}

// checkVisibility checks that each read of orders or charges has the effects that any client saw before it started.
func (c *checker) checkVisibility() {
	for _, call := range c.history.Calls {
		var expected []*outcome
		switch operation := call.Request.Operation; {
		case call.isCompleteList():
			expected = c.getObject(call.Request.Owner).outcomes
		case (operation == GetOrder || operation == GetCharge) && c.orders[call.Request.OrderID] != nil:
			expected = []*outcome{c.orders[call.Request.OrderID]}
		default:
			continue
		}
		isListed, refundStates := map[*outcome]bool{}, map[*outcome]linearizability.RefundState{}
		var lastStart time.Duration
		for _, item := range call.listItems() {
			o := c.orders[item.OrderID]
			if isListed[o] || o.latest < lastStart {
				c.addViolation(WrongRow, "%v: %v is repeated, or follows a newer order", call, o)
			}
			isListed[o], lastStart = true, max(lastStart, o.earliest)
			refundStates[o] = item.getRefundState()
		}
		for _, order := range expected {
			if !order.isOrder() || order.latest >= call.Start || refundStates[order].IsRefunded {
				continue
			}
			seenRefunds := slices.DeleteFunc(slices.Clone(order.refunds), func(refund *outcome) bool { return refund.latest >= call.Start })
			if amount, _, _ := order.computeRemainder(seenRefunds); !isListed[order] || order.isClosedBy(seenRefunds) || refundStates[order].Amount < order.Request.getTotal()-amount {
				c.addViolation(MissingEffect, "%v without %v, which was seen at %v, or without one of its earlier refunds %v", call, order, order.latest, seenRefunds)
			}
		}
	}
}

// checkEventFeed checks that the feed has each order and refund once, in order per customer, and that an empty page
// follows every event that was visible at its start.
func (c *checker) checkEventFeed() {
	deliveryTimes, lastStarts := map[*outcome]time.Duration{}, map[string]time.Duration{}
	deliveredRefunds := map[*outcome][]*outcome{}
	var emptyPageStarts []time.Duration
	for _, call := range c.history.Calls {
		if call.Request.Operation != ListEvents {
			continue
		}
		if call.IsEmptyPage {
			emptyPageStarts = append(emptyPageStarts, call.Start)
		}
		for i, item := range call.Response.Items {
			o := c.findEvent(call, i)
			if o.order != nil {
				deliveredRefunds[o.order] = append(deliveredRefunds[o.order], o)
				c.checkRefundEvent(&item, o.order, deliveredRefunds[o.order])
			}
			_, isRepeated := deliveryTimes[o]
			if _, hasOrder := deliveryTimes[o.order]; isRepeated || o.latest < lastStarts[item.CustomerID] || (o.order != nil && !hasOrder) {
				c.addViolation(WrongEventFeed, "the event of %v is repeated or out of order", o)
			}
			deliveryTimes[o], lastStarts[item.CustomerID] = call.Start, max(lastStarts[item.CustomerID], o.earliest)
		}
	}
	for _, o := range c.outcomes {
		if !o.isOrder() && (o.order == nil || !o.IsCommitted()) {
			continue
		}
		deliveryTime, isDelivered := deliveryTimes[o]
		index, _ := slices.BinarySearch(emptyPageStarts, o.latest+1)
		if !isDelivered {
			c.addViolation(WrongEventFeed, "the feed has no event for %v", o)
		} else if index < len(emptyPageStarts) && emptyPageStarts[index] < deliveryTime {
			c.addViolation(WrongEventFeed, "the page requested at %v was empty, but %v was seen at %v", emptyPageStarts[index], o, o.latest)
		}
	}
}
