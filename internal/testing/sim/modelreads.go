package sim

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// This file translates reads into operations of the sequential specification.

func DecodeRowState(response schema.Response) linearizability.Row {
	if response.Code == schema.NotFound {
		return linearizability.Row{}
	}
	return newRowState(MustDecode(schema.DecodeRow(response.Body)))
}

func (c *checker) addPointRead(call *Call) {
	isFound, body := call.Response.Code == schema.OK, call.Response.Body
	switch call.Operation {
	case schema.GetRow:
		c.addRowRead(call.ClientRequest, call.Owner, DecodeRowState(call.Response), call.callTime, call.returnTime)
	case schema.GetAvailability:
		var a schema.Availability
		if isFound {
			a = MustDecode(schema.DecodeAvailability(body))
		}
		c.getObject(layout.Inventory, call.Owner).AddOperation(call.callTime, call.returnTime, func(s *linearizability.State) bool {
			return s.Exists == isFound && s.Price == a.Row.Price && s.OnSale == a.Row.OnSale && s.Sale == newSaleState(a.Row.Sale) && a.MinStock <= s.Quantity && s.Quantity <= a.MaxStock &&
				a.MinStock >= 0 && a.MaxStock <= schema.MaxAmount
		}, call.ClientRequest, a)
	case schema.GetOutcome:
		o := c.byKey[getScopedKey(&call.Request)]
		if isFound && (o == nil || !bytes.Equal(body, o.encoded)) {
			Failf("changed outcome: %v returned %x, and its key has %v", call.ClientRequest, body, o)
		}
		if isFound {
			o.observeAt(call.returnTime)
		}
		if o != nil {
			c.getObject(layout.Payment, call.Owner).AddOperation(call.callTime, call.returnTime,
				linearizability.NewOutcomeRead(&o.write, isFound), call.ClientRequest, isFound)
		}
	case schema.GetHold:
		if !isFound {
			body = nil
		}
		c.addHoldRead(call.ClientRequest, call.Order, body, call.callTime, call.returnTime)
	case schema.GetOrder, schema.GetCharge:
		order, seen := c.orders[call.Order], orderItem{}
		if isFound {
			seen = c.observeItem(call.ClientRequest, body, call.returnTime)
			if seen.order != order {
				Failf("wrong answer: %v returned %v", call.ClientRequest, seen.order)
			}
		}
		if order != nil {
			c.getObject(layout.Payment, order.request.Owner).AddOperation(call.callTime, call.returnTime,
				linearizability.NewOrderRead(&order.write, isFound, seen.getRefundState()), call.ClientRequest, isFound, seen.status)
		}
	}
}

func (c *checker) addRowRead(r *ClientRequest, name []byte, row linearizability.Row, callTime, returnTime int64) {
	c.getObject(c.Layout.Groups[r.Group].Kind, name).AddOperation(callTime, returnTime, func(s *linearizability.State) bool { return s.Row == row }, r, row)
	if string(name) == markerSKU && row.Exists {
		soldBits := c.findSoldMarkerBits(row.Quantity, returnTime)
		for _, o := range c.outcomes {
			if o.Code == schema.OK && o.order == nil && !o.write.HasHoldID && o.sumQuantity(name)&soldBits != 0 {
				o.observeAt(returnTime)
			}
		}
	}
}

// findSoldMarkerBits returns the bits that a read of stock proves to be sold. Each earlier refund of a part of a marker line can
// have moved the stock by one unit, whose carry changes the bits of other checkouts.
func (c *checker) findSoldMarkerBits(stock, returnTime int64) int64 {
	soldBits, offset := ^stock, int64(0)
	for _, o := range c.outcomes {
		if o.Code != schema.OK || o.order == nil || o.callTime > returnTime {
			continue
		}
		if quantity := o.sumQuantity([]byte(markerSKU)); 0 < quantity && quantity < o.order.sumQuantity([]byte(markerSKU)) {
			offset++
			soldBits &^= (stock - offset) | (stock + offset)
		}
	}
	return soldBits
}

// observeItem checks that an item belongs to a committed order, and records that a client has seen it.
func (c *checker) observeItem(r *ClientRequest, encoded []byte, returnTime int64) orderItem {
	var item orderItem
	if r.Operation == schema.GetCharge || r.Operation == schema.ListCharges {
		charge := MustDecode(schema.DecodeCharge(encoded))
		item = orderItem{c.orders[charge.GetOrderID()], charge.RefundStatus}
		if o := item.order; o == nil || charge.Amount != o.request.Cart.GetTotal() || charge.CreatedAt != o.CreatedAt || !bytes.Equal(charge.Customer, o.request.Owner) ||
			!bytes.Equal(charge.Authorization, o.request.Cart.Payment.Authorization) {
			Failf("charge without an order: %v returned %+v, and the order is %v", r, charge, o)
		}
	} else {
		view := c.decodeOrderView(r, encoded)
		item = orderItem{c.orders[view.Record.GetOrderID()], view.RefundStatus}
		if item.order == nil || !bytes.Equal(view.Record.Append(nil), item.order.encoded) {
			Failf("lost outcome: %v returned the order %v, which is not stored", r, view.Record.Attempt)
		}
	}
	item.order.observeAt(returnTime)
	item.observeRefunds(r, returnTime)
	return item
}

// decodeOrderView also checks the refund of an event.
func (c *checker) decodeOrderView(r *ClientRequest, encoded []byte) schema.OrderView {
	if r.Operation != schema.ListEvents {
		return MustDecode(schema.DecodeOrderView(encoded))
	}
	event := MustDecode(schema.DecodeEvent(encoded))
	if o := c.orders[event.Order.GetOrderID()]; event.Refund != nil &&
		(o == nil || !slices.ContainsFunc(o.refunds, func(refund *outcome) bool { return bytes.Equal(event.Refund.Append(nil), refund.encoded) })) {
		Failf("wrong answer: %v returned the refund %v, which is not that of %v", r, event.Refund.Attempt, o)
	}
	return schema.OrderView{RefundStatus: event.GetStatus(), Record: event.Order}
}

// isInScope reports whether a list covers a customer or a SKU.
func (c *checker) isInScope(l *listing, name []byte) bool {
	return c.Layout.Groups[l.Group].ContainsSlot(layout.HashSlot(name)) && (len(l.Owner) == 0 || bytes.Equal(l.Owner, name))
}

func (c *checker) decodeItems(l *listing) (items []orderItem) {
	for _, encoded := range l.items {
		items = append(items, c.observeItem(l.ClientRequest, encoded, l.returnTime))
	}
	return items
}

// addListing adds a list as one read of each object that it covers.
func (c *checker) addListing(l *listing) {
	if l.Operation == schema.ListRows {
		c.addRowListing(l)
		return
	}
	if l.Operation == schema.ListHolds {
		c.addHoldListing(l)
		return
	}
	items := c.decodeItems(l)
	for _, customer := range c.objects {
		if !l.isAtomic || customer.kind != layout.Payment || !c.isInScope(l, []byte(customer.name)) {
			continue
		}
		var listed linearizability.OrderList
		var attempts []any
		for _, item := range items {
			if string(item.order.request.Owner) != customer.name {
				continue
			}
			listed.AddOrder(&item.order.write, item.getRefundState())
			attempts = append(attempts, item.order.Attempt, item.status)
		}
		customer.AddOperation(l.callTime, l.returnTime, listed.IsCurrent, l.ClientRequest, attempts)
	}
}

// addRowListing treats a row that no page has as absent at some moment during the listing.
func (c *checker) addRowListing(l *listing) {
	var names []string
	for _, encoded := range l.items {
		row := MustDecode(schema.DecodeRow(encoded))
		if slices.Contains(names, string(row.Name)) || !c.isInScope(l, row.Name) {
			Failf("wrong answer: %v returned the repeated or foreign row %s", l.ClientRequest, row.Name)
		}
		names = append(names, string(row.Name))
		c.addRowRead(l.ClientRequest, row.Name, newRowState(row), l.callTime, l.returnTime)
	}
	for _, o := range c.objects {
		if name := []byte(o.name); o.kind == c.Layout.Groups[l.Group].Kind && c.isInScope(l, name) && !slices.Contains(names, o.name) {
			c.addRowRead(l.ClientRequest, name, linearizability.Row{}, l.callTime, l.returnTime)
		}
	}
}

// checkListingIsComplete checks that the pages have, exactly once, each order and refund that preceded the first one.
func (c *checker) checkListingIsComplete(l *listing) {
	if l.Operation == schema.ListRows || l.Operation == schema.ListHolds {
		return
	}
	isListed := map[*outcome]bool{}
	for _, item := range c.decodeItems(l) {
		writes := append([]*outcome{item.order}, item.listRefunds()...)
		for i, o := range writes {
			if isEarlierEvent := l.Operation == schema.ListEvents && i < len(writes)-1; isListed[o] != isEarlierEvent || !c.isInScope(l, item.order.request.Owner) {
				Failf("wrong answer: %v returned %v twice, out of order or out of its scope", l.ClientRequest, item.order)
			}
			isListed[o] = true
		}
	}
	for _, o := range c.outcomes {
		isItem := o.Code == schema.OK && (o.request.Operation == schema.Checkout || o.request.Operation == schema.Refund)
		if isItem && o.returnTime < l.callTime && c.isInScope(l, o.request.Owner) && !isListed[o] {
			Failf("missing effect: %v, called at %d, lacks %v, which was seen at %d", l.ClientRequest, l.callTime, o, o.returnTime)
		}
	}
}
