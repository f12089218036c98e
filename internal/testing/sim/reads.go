package sim

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (w *workload) startRead(onDone func()) {
	customer := w.drawCustomer()
	switch percentile := w.Random.IntN(100); {
	case percentile < 6 && len(w.holds) > 0:
		id := w.drawRecentHold().ID
		id.Attempt.Sequence += DrawElement[uint64](w.Random, 0, 0, 0, 1, 2)
		w.sendOnce(w.NewHoldRead(id), onDone)
	case percentile < 15:
		w.sendOnce(w.NewOwnedRequest(layout.Payment, schema.Request{Operation: schema.GetRow, Owner: customer}), onDone)
	case percentile < 42:
		operation := DrawElement(w.Random, schema.GetRow, schema.GetRow, schema.GetRow, schema.GetAvailability)
		sku := DrawElement(w.Random, w.drawSKU().Name, w.drawSKU().Name, []byte(markerSKU))
		w.sendOnce(w.NewOwnedRequest(layout.Inventory, schema.Request{Operation: operation, Owner: sku}), onDone)
	case percentile < 52 && len(w.keyed) > 0:
		body := schema.Request{Operation: schema.GetOutcome, Owner: customer}
		recent := w.keyed[max(0, len(w.keyed)-1-w.Random.IntN(4))]
		body.Key = recent.Key
		if recent.Operation != schema.Adjustment {
			body.Owner = recent.Owner
		}
		w.sendOnce(w.NewOwnedRequest(layout.Order, body), onDone)
	case percentile < 65 && len(w.orders) > 0:
		w.sendOnce(w.newOrderRead(), onDone)
	case percentile < 90:
		w.RecordListing(w.newListRequest(customer), onDone)
	case w.hasResizes:
		w.continueConsumer(onDone)
	default:
		w.readFeed(w.Layout.FindGroup(layout.Order, layout.HashSlot(customer)), onDone)
	}
}

func (w *workload) startCustomerRead(onDone func()) {
	operation := DrawElement(w.Random, schema.GetRow, schema.ListCharges, schema.ListOrders, schema.ListOrders)
	switch body := (schema.Request{Operation: operation, Owner: w.customers[0], Limit: schema.MaxPageSize}); operation {
	case schema.GetRow:
		w.sendOnce(w.NewOwnedRequest(layout.Payment, body), onDone)
	case schema.ListCharges:
		w.RecordListing(w.NewOwnedRequest(layout.Payment, body), onDone)
	default:
		w.RecordListing(w.NewOwnedRequest(layout.Order, body), onDone)
	}
}

// readRecentWrites reads the latest keys and the busiest rows at one node.
func (w *workload) readRecentWrites(n *Node) {
	gateways := w.History.Gateways
	w.History.Gateways = []*Node{n}
	for _, r := range w.keyed[max(0, len(w.keyed)-3):] {
		if r.Operation != schema.Adjustment {
			w.sendOnce(w.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.GetOutcome, Owner: r.Owner, Key: r.Key}), func() {})
		}
	}
	w.sendOnce(w.NewOwnedRequest(layout.Payment, schema.Request{Operation: schema.GetRow, Owner: w.customers[0]}), func() {})
	w.sendOnce(w.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: w.skus[0].Name}), func() {})
	w.History.Gateways = gateways
}

// newOrderRead reads a recent order or charge, or guesses the ID of one that may be in flight.
func (w *workload) newOrderRead() *ClientRequest {
	id := w.orders[max(0, len(w.orders)-1-w.Random.IntN(2))].id
	id.Attempt.Sequence += DrawElement[uint64](w.Random, 0, 0, 0, 1, 2, 3)
	if w.DrawChance(50) {
		return w.NewRequest(layout.Order, id.Slot, schema.Request{Operation: schema.GetOrder, Order: id})
	}
	return w.NewRequest(layout.Payment, id.Slot, schema.Request{Operation: schema.GetCharge, Order: id})
}

func (w *workload) newListRequest(customer []byte) *ClientRequest {
	body := schema.Request{Owner: DrawElement(w.Random, customer, customer, nil), Limit: DrawElement(w.Random, 2, schema.MaxPageSize, schema.MaxPageSize)}
	kind, slot := layout.Payment, layout.HashSlot(customer)
	switch w.Random.IntN(6) {
	case 0:
		body.Operation, body.Owner = schema.ListRows, nil
	case 1:
		body.Operation, body.Owner, kind, slot = schema.ListRows, nil, layout.Inventory, layout.HashSlot(w.drawSKU().Name)
	case 2, 3:
		body.Operation, kind = schema.ListOrders, layout.Order
	default:
		body.Operation = schema.ListCharges
	}
	return w.NewRequest(kind, slot, body)
}

// readFeed continues a group's consumer. At the end of the feed, all its items together are the state at the last page.
func (w *workload) readFeed(group layout.GroupID, onDone func()) {
	f := &w.feeds[group]
	if f.isBusy {
		onDone()
		return
	}
	f.isBusy = true
	first := w.NewRequest(layout.Order, w.Layout.Groups[group].FirstSlot, schema.Request{Operation: schema.ListEvents, Cursor: f.cursor, Limit: 1 + w.Random.IntN(5)})
	w.readList(first, f.items, func(items [][]byte, last *Call, cursor []byte) {
		*f = feed{items: items, cursor: cursor}
		w.History.listings = append(w.History.listings, &listing{first, items, last.callTime, last.returnTime, true})
		onDone()
	})
}
