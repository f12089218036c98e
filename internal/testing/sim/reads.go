package sim

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (w *workload) startRead(onDone func()) {
	customer := w.drawCustomer()
	switch percentile := w.random.IntN(100); {
	case percentile < 15:
		w.sendOnce(w.newOwnedRequest(layout.Payment, schema.Request{Operation: schema.GetRow, Owner: customer}), onDone)
	case percentile < 42:
		operation := drawElement(w.random, schema.GetRow, schema.GetRow, schema.GetRow, schema.GetAvailability)
		sku := drawElement(w.random, w.drawSKU().Name, w.drawSKU().Name, []byte(markerSKU))
		w.sendOnce(w.newOwnedRequest(layout.Inventory, schema.Request{Operation: operation, Owner: sku}), onDone)
	case percentile < 52 && len(w.keyed) > 0:
		body := schema.Request{Operation: schema.GetOutcome, Owner: customer}
		recent := w.keyed[max(0, len(w.keyed)-1-w.random.IntN(4))]
		body.Key = recent.Key
		if recent.Operation != schema.Adjustment {
			body.Owner = recent.Owner
		}
		w.sendOnce(w.newOwnedRequest(layout.Order, body), onDone)
	case percentile < 65 && len(w.orders) > 0:
		w.sendOnce(w.newOrderRead(), onDone)
	case percentile < 90:
		w.recordListing(w.newListRequest(customer), onDone)
	default:
		w.readFeed(w.layout.FindGroup(layout.Order, layout.HashSlot(customer)), onDone)
	}
}

func (w *workload) startCustomerRead(onDone func()) {
	operation := drawElement(w.random, schema.GetRow, schema.ListCharges, schema.ListOrders, schema.ListOrders)
	switch body := (schema.Request{Operation: operation, Owner: w.customers[0], Limit: schema.MaxPageSize}); operation {
	case schema.GetRow:
		w.sendOnce(w.newOwnedRequest(layout.Payment, body), onDone)
	case schema.ListCharges:
		w.recordListing(w.newOwnedRequest(layout.Payment, body), onDone)
	default:
		w.recordListing(w.newOwnedRequest(layout.Order, body), onDone)
	}
}

// readRecentWrites reads the latest keys and the busiest rows at one node.
func (w *workload) readRecentWrites(n *node) {
	gateways := w.history.gateways
	w.history.gateways = []*node{n}
	for _, r := range w.keyed[max(0, len(w.keyed)-3):] {
		if r.Operation != schema.Adjustment {
			w.sendOnce(w.newOwnedRequest(layout.Order, schema.Request{Operation: schema.GetOutcome, Owner: r.Owner, Key: r.Key}), func() {})
		}
	}
	w.sendOnce(w.newOwnedRequest(layout.Payment, schema.Request{Operation: schema.GetRow, Owner: w.customers[0]}), func() {})
	w.sendOnce(w.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: w.skus[0].Name}), func() {})
	w.history.gateways = gateways
}

// newOrderRead reads a recent order or charge, or guesses the ID of one that may be in flight.
func (w *workload) newOrderRead() *request {
	id := w.orders[max(0, len(w.orders)-1-w.random.IntN(2))].id
	id.Attempt.Sequence += drawElement[uint64](w.random, 0, 0, 0, 1, 2, 3)
	if w.drawChance(50) {
		return w.newRequest(layout.Order, id.Slot, schema.Request{Operation: schema.GetOrder, Order: id})
	}
	return w.newRequest(layout.Payment, id.Slot, schema.Request{Operation: schema.GetCharge, Order: id})
}

func (w *workload) newListRequest(customer []byte) *request {
	body := schema.Request{Owner: drawElement(w.random, customer, customer, nil), Limit: drawElement(w.random, 2, schema.MaxPageSize, schema.MaxPageSize)}
	kind, slot := layout.Payment, layout.HashSlot(customer)
	switch w.random.IntN(6) {
	case 0:
		body.Operation, body.Owner = schema.ListRows, nil
	case 1:
		body.Operation, body.Owner, kind, slot = schema.ListRows, nil, layout.Inventory, layout.HashSlot(w.drawSKU().Name)
	case 2, 3:
		body.Operation, kind = schema.ListOrders, layout.Order
	default:
		body.Operation = schema.ListCharges
	}
	return w.newRequest(kind, slot, body)
}

// readFeed continues a group's consumer. At the end of the feed, all its items together are the state at the last page.
func (w *workload) readFeed(group layout.GroupID, onDone func()) {
	f := &w.feeds[group]
	if f.isBusy {
		onDone()
		return
	}
	f.isBusy = true
	first := w.newRequest(layout.Order, w.layout.Groups[group].FirstSlot, schema.Request{Operation: schema.ListEvents, Cursor: f.cursor, Limit: 1 + w.random.IntN(5)})
	w.readList(first, f.items, func(items [][]byte, last *call, cursor []byte) {
		*f = feed{items: items, cursor: cursor}
		w.history.listings = append(w.history.listings, &listing{first, items, last.callTime, last.returnTime, true})
		onDone()
	})
}
