package sim

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

const (
	// maxShortHoldCount bounds the expiries, each of which is concurrent with all operations until a read has seen it.
	maxShortHoldCount   = 5
	maxShortHoldSeconds = 2
	// pendingExpiryHorizon covers a short hold of a group whose time is ahead after jumps of its leader's clock.
	pendingExpiryHorizon = 5 * time.Minute
)

// drawHoldRequest makes body a hold, or the checkout or release of a recent one.
func (w *workload) drawHoldRequest(body *schema.Request) {
	if len(w.holds) == 0 || w.DrawChance(45) {
		body.Operation, body.Cart.Lines, body.Amount = schema.Hold, w.drawCart(body.Owner).Lines, schema.MaxHoldSeconds
		if w.shortHoldCount < maxShortHoldCount && w.DrawChance(40) {
			w.shortHoldCount++
			body.Amount = 1 + w.Random.Int64N(maxShortHoldSeconds)
		}
		return
	}
	w.drawHoldEnd(body, w.drawRecentHold())
}

func (w *workload) drawRecentHold() *schema.HoldView {
	return &w.holds[max(0, len(w.holds)-1-w.Random.IntN(3))]
}

func (w *workload) drawHoldEnd(body *schema.Request, hold *schema.HoldView) {
	if w.DrawChance(35) {
		*body = hold.NewRelease()
		return
	}
	body.Operation, body.Cart = schema.Checkout, schema.Cart{Lines: slices.Clone(hold.Lines), Hold: &schema.HoldReference{Text: []byte(hold.ID.String())}}
	slices.Reverse(body.Cart.Lines)
	switch w.Random.IntN(25) {
	case 0: // The customer is a random one.
		return
	case 1:
		body.Cart.Hold.Text = []byte("missing")
	case 2:
		body.Cart.Lines = append(body.Cart.Lines, schema.Line{SKU: w.drawSKU().Name, Quantity: 1})[1:]
	}
	body.Owner = hold.Customer
	w.drawPayment(body)
}

// observeHold aims a request and a read at the expiry of a short hold.
func (w *workload) observeHold(record *schema.Record, request *schema.Request) {
	hold := schema.NewHoldView(record, request)
	w.holds = append(w.holds, hold)
	if request.Amount > maxShortHoldSeconds {
		return
	}
	lifetime := time.Duration(request.Amount) * time.Second
	w.Schedule(lifetime-w.DrawDuration(4*w.GetCommitTime()), func() {
		if !w.History.areClientsStopped && w.DrawChance(60) {
			body := w.newKeyedBody()
			w.drawHoldEnd(&body, &hold)
			w.sendWrite(w.addKeyedRequest(body), func() {})
		}
	})
	w.Schedule(lifetime+w.DrawDuration(4*w.GetCommitTime()), func() {
		if !w.History.areClientsStopped {
			w.sendOnce(w.NewHoldRead(hold.ID), func() {})
		}
	})
}

// NewHoldRead adds a GetHold to the history.
func (s *Simulation) NewHoldRead(id schema.HoldID) *ClientRequest {
	return s.NewRequest(layout.Order, id.Slot, schema.Request{Operation: schema.GetHold, Order: schema.OrderID(id)})
}

// awaitExpiries waits until no hold can expire during the final checks. That also shows that none is forgotten.
func (s *Simulation) awaitExpiries() {
	for _, group := range s.Layout.ListGroups(layout.Order) {
		if s.hasPendingExpiry(group) && s.hasResizes {
			s.RunFor(time.Duration(max(slices.Max(s.getGroupClock(0).readings)-s.ReadMajorityTime(group.ID), 0)) * time.Millisecond)
		} else if s.hasPendingExpiry(group) {
			s.RunFor(s.getGroupClock(group.ID).maxJump) // The group's time stands still until the majority reaches it.
		}
	}
	s.RunUntil("the expiry of the short holds", func() bool {
		return !slices.ContainsFunc(s.Layout.ListGroups(layout.Order), s.hasPendingExpiry)
	})
}

func (s *Simulation) hasPendingExpiry(group *layout.Group) bool {
	leader := s.GetLeader(group.ID).Process
	if leader == nil {
		return true
	}
	view, endTime := orders.View{Reader: leader.Stores[group.ID].MemoryStore}, s.ReadMajorityTime(group.ID)+pendingExpiryHorizon.Milliseconds()
	pairs, _ := state.ScanPage(view, state.Holds, nil, schema.MaxPageSize, holds.IsActive)
	return slices.ContainsFunc(pairs, func(pair state.Pair) bool { return holds.ParseKey(pair.Key).ExpiresAt <= endTime })
}

// linkHoldEnd takes a checkout or a release that names a hold.
func (c *checker) linkHoldEnd(o *outcome) {
	hold := c.holds[o.request.Order]
	if hold == nil || !bytes.Equal(hold.request.Owner, o.request.Owner) {
		return
	}
	o.hold, o.write.Hold = hold, &hold.write
	if o.Code != schema.OK {
		return
	}
	if hold.holdEnd != nil {
		Failf("repeated effect: %v is ended by %v and by %v", hold, hold.holdEnd, o)
	}
	hold.holdEnd = o
	c.Counters[o.getHoldStatus().String()+" holds"]++
	for _, sku := range o.request.Names {
		if c.Counters["write-offs of held units"]++; !c.hasExtremeSupply(sku) {
			Failf("not conserved: %v has written off its units of %s, whose stock was never near the maximum", o, sku)
		}
	}
}

// hasExtremeSupply reports whether the clients have sent enough units of sku to fill its stock.
func (c *checker) hasExtremeSupply(sku []byte) bool {
	var supply float64
	for _, r := range c.History.Requests {
		if r.Operation == schema.Adjustment && bytes.Equal(r.Owner, sku) {
			supply += float64(max(r.Amount, 0))
		}
		for _, row := range r.Rows {
			if bytes.Equal(row.Name, sku) {
				supply += float64(row.Quantity)
			}
		}
	}
	return supply > schema.MaxAmount/2
}

// getHoldStatus takes the end of a hold.
func (o *outcome) getHoldStatus() schema.HoldStatus {
	switch {
	case o.request.Operation == schema.Checkout:
		return schema.HoldUsed
	case o.CreatedAt < o.hold.write.ExpiresAt:
		return schema.HoldReleased
	}
	return schema.HoldExpired
}

// addExpiryCalls lets a release take effect without a client, once a majority of the clocks has reached its hold's expiry.
func (c *checker) addExpiryCalls() {
	for _, o := range c.outcomes {
		if o.request.Operation != schema.ReleaseHold || o.hold == nil {
			continue
		}
		if dueTime, isReached := c.findLogicalTime(o.request.Group, o.hold.write.ExpiresAt); isReached && o.CreatedAt >= o.hold.write.ExpiresAt {
			o.callTime = min(o.callTime, max(o.hold.callTime, dueTime))
		}
		if o.callTime == never {
			Failf("early expiry: no client has requested %v, and its hold is not due", o)
		}
	}
}

// addHoldRead takes an encoded schema.HoldView, or nil for an absent hold.
func (c *checker) addHoldRead(r *ClientRequest, id schema.OrderID, encoded []byte, callTime, returnTime int64) {
	hold, reader := c.holds[id], codec.NewReader(encoded)
	var end *linearizability.Write
	if encoded != nil {
		seen := schema.ReadHoldState(&reader)
		if hold == nil || !bytes.Equal(reader.PeekRest(), hold.encoded) {
			Failf("lost outcome: %v returned the hold %x, which is not stored", r, encoded)
		}
		if hold.observeAt(returnTime); seen.Status != schema.HoldActive {
			if hold.holdEnd == nil || seen != (schema.HoldState{Status: hold.holdEnd.getHoldStatus(), EndedBy: hold.holdEnd.Attempt}) {
				Failf("changed outcome: %v returned %+v for a hold whose end is %v", r, seen, hold.holdEnd)
			}
			hold.holdEnd.observeAt(returnTime)
			end = &hold.holdEnd.write
		}
	}
	if hold != nil {
		c.getObject(layout.Payment, hold.request.Owner).AddOperation(callTime, returnTime, linearizability.NewHoldRead(&hold.write, encoded != nil, end), r, encoded != nil, end != nil)
	}
}

// addHoldListing treats a hold that no page has as absent at some moment during the listing.
func (c *checker) addHoldListing(l *listing) {
	items := map[schema.OrderID][]byte{}
	for _, encoded := range l.items {
		id := schema.OrderID(MustDecode(schema.DecodeHoldView(encoded)).ID)
		if items[id] != nil || c.holds[id] == nil {
			Failf("wrong answer: %v returned the hold %v, which is repeated or not stored", l.ClientRequest, id)
		}
		items[id] = encoded
	}
	for _, o := range c.outcomes {
		if id := o.GetOrderID(); c.holds[id] == o && o.request.Group == l.Group {
			c.addHoldRead(l.ClientRequest, id, items[id], l.callTime, l.returnTime)
		}
	}
}

// sumHeldQuantity returns the units of a SKU in the holds that have no end.
func (c *checker) sumHeldQuantity(sku []byte) (quantity int64) {
	for _, hold := range c.holds {
		if hold.holdEnd == nil {
			quantity += hold.sumQuantity(sku)
		}
	}
	return quantity
}

// listActiveHolds takes the records of a backup, in which each end must have its hold.
func listActiveHolds(records [][]byte) map[schema.OrderID]*schema.Request {
	active := map[schema.OrderID]*schema.Request{}
	var ended []schema.OrderID
	for _, encoded := range records {
		record, request := MustDecode(schema.DecodeRecord(encoded)), new(schema.Request)
		switch MustDecode(request, request.Decode(record.Request)); {
		case record.Code != schema.OK:
		case request.Operation == schema.Hold:
			active[record.GetOrderID()] = request
		case request.Cart.Hold != nil:
			ended = append(ended, request.Order)
		}
	}
	for _, id := range ended {
		if active[id] == nil {
			Failf("inconsistent backup: it lacks the hold %v, or has two ends of it", id)
		}
		delete(active, id)
	}
	return active
}
