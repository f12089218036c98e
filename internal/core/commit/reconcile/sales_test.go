package reconcile

import (
	"fmt"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const endTerm = 3

// testStores has the store of each order and payment group.
type testStores struct {
	layout  *layout.Layout
	byGroup map[layout.GroupID]*state.MemoryStore
	// sequence is that of the last attempt.
	sequence uint64
	// isRestored selects the keys of restored records.
	isRestored bool
}

func newTestStores() *testStores {
	s := &testStores{layout: newTestLayout(), byGroup: map[layout.GroupID]*state.MemoryStore{}}
	for _, group := range s.layout.Groups {
		s.byGroup[group.ID] = state.NewMemoryStore()
	}
	return s
}

// sides says which groups store a write.
type sides struct{ hasOrder, hasPayment bool }

var bothSides = sides{true, true}

func (s *testStores) addWrite(term uint64, request schema.Request, code schema.Code, stored sides) schema.OrderID {
	s.sequence++
	id := schema.NewOrderID(request.Owner, schema.AttemptID{Term: term, Sequence: s.sequence})
	coordinator, payments := s.layout.FindGroup(layout.Order, id.Slot), s.byGroup[s.layout.FindGroup(layout.Payment, id.Slot)]
	if record := (schema.Record{Attempt: id.Attempt, Code: code, Request: request.Append(nil)}); stored.hasOrder {
		s.byGroup[coordinator].Put(state.Outcomes, index.AppendRowKey(nil, request.Owner, id.Attempt, s.isRestored), record.Append(nil))
		if request.Operation == schema.Refund {
			index.NewWriter(s.byGroup[coordinator].Put, 1).AddRefund(schema.RefundRow{Order: request.Order, Attempt: id.Attempt})
		}
	}
	if charge := (schema.Charge{Attempt: id.Attempt, Customer: request.Owner}); stored.hasPayment && request.Operation == schema.Checkout {
		payments.Put(state.Charges, id.Attempt.AppendKey(index.AppendCoordinatorPrefix(nil, coordinator)), charge.Append(nil))
	} else if stored.hasPayment {
		index.NewWriter(payments.Put, 1).AddRefund(schema.RefundRow{Order: request.Order, Attempt: id.Attempt})
	}
	return id
}

func (s *testStores) addCheckout(term uint64, customer string, stored sides) schema.OrderID {
	return s.addWrite(term, schema.Request{Operation: schema.Checkout, Owner: []byte(customer)}, schema.OK, stored)
}

func (s *testStores) addRefundedCheckout(refundTerm uint64, customer string, refundSides sides) {
	order := s.addCheckout(1, customer, bothSides)
	s.addWrite(refundTerm, schema.Request{Operation: schema.Refund, Owner: []byte(customer), Order: order}, schema.OK, refundSides)
}

// finishScan fails every second read of scan.
func finishScan(store *state.MemoryStore, createScan func(StartReadFunc) *SalesScan) *PeerDigests {
	isComplete := true
	scan := createScan(func(read func(state.Reader), done func(bool)) {
		read(store)
		isComplete = !isComplete
		done(isComplete)
	})
	for !scan.IsFinished() {
		scan.Resume()
	}
	return &scan.Digests
}

func (s *testStores) countMismatches() (count int) {
	for _, coordinator := range []layout.GroupID{firstOrder, secondOrder} {
		orders := finishScan(s.byGroup[coordinator], func(start StartReadFunc) *SalesScan { return NewOrderScan(s.layout, endTerm, start) })
		for _, payment := range []layout.GroupID{firstPayment, secondPayment} {
			charges := finishScan(s.byGroup[payment], func(start StartReadFunc) *SalesScan { return NewChargeScan(s.layout, coordinator, endTerm, start) })
			if *orders.GetDigest(payment) != *charges.GetDigest(payment) {
				count++
			}
		}
	}
	return count
}

func TestPaymentScansDifferExactlyIfOneSideLacksPaymentOfEarlierTerm(t *testing.T) {
	for name, test := range map[string]struct {
		addWrite      func(*testStores)
		expectedCount int
	}{
		"decline": {func(s *testStores) {
			s.addWrite(1, schema.Request{Operation: schema.Checkout}, schema.OutOfStock, sides{hasOrder: true})
		}, 0},
		"deposit": {func(s *testStores) {
			s.addWrite(1, schema.Request{Operation: schema.Deposit}, schema.OK, sides{hasOrder: true})
		}, 0},
		"undelivered checkout":         {func(s *testStores) { s.addCheckout(endTerm, "a", sides{hasOrder: true}) }, 0},
		"later charge":                 {func(s *testStores) { s.addCheckout(endTerm, "a", sides{hasPayment: true}) }, 0},
		"later refund":                 {func(s *testStores) { s.addRefundedCheckout(endTerm, "a", sides{hasPayment: true}) }, 0},
		"lost charge":                  {func(s *testStores) { s.addCheckout(endTerm-1, "a", sides{hasOrder: true}) }, 1},
		"lost order":                   {func(s *testStores) { s.addCheckout(endTerm-1, "a", sides{hasPayment: true}) }, 1},
		"refund lost by payment group": {func(s *testStores) { s.addRefundedCheckout(1, "a", sides{hasOrder: true}) }, 1},
		"refund lost by order group":   {func(s *testStores) { s.addRefundedCheckout(1, "a", sides{hasPayment: true}) }, 1},
		"lost charge and lost order": {func(s *testStores) {
			s.addCheckout(1, "a", sides{hasOrder: true})
			s.addCheckout(1, "a", sides{hasPayment: true})
		}, 1},
	} {
		s := newTestStores()
		for i := range 40 {
			s.addRefundedCheckout(2, fmt.Sprint("customer", i), bothSides)
		}
		if test.addWrite(s); s.countMismatches() != test.expectedCount {
			t.Errorf("%s: %d pairs of groups differ, expected %d", name, s.countMismatches(), test.expectedCount)
		}
	}
}

func TestPaymentScanCountsEachRowOfSeveralPagesOnce(t *testing.T) {
	const orderCount = 2*scanPageSize + 1
	s := newTestStores()
	var slot layout.Slot
	for range orderCount {
		slot = s.addCheckout(1, "a", sides{hasOrder: true}).Slot
	}
	digests := finishScan(s.byGroup[s.layout.FindGroup(layout.Order, slot)], func(start StartReadFunc) *SalesScan { return NewOrderScan(s.layout, endTerm, start) })
	if count := digests.GetDigest(s.layout.FindGroup(layout.Payment, slot)).Count; count != orderCount {
		t.Errorf("the scan has counted %d orders, expected %d", count, orderCount)
	}
}

func TestStockIsConservedExactlyIfItMatchesUnrefundedOrdersOfAllGroups(t *testing.T) {
	s := newTestStores()
	cart := schema.Cart{Lines: []schema.Line{{SKU: []byte("tent"), Quantity: 2}, {SKU: []byte("stove"), Quantity: 1}, {SKU: []byte("tent"), Quantity: 1}}}
	for i := range 16 { // Eight orders remain, four are restocked, and four are written off.
		customer := []byte(fmt.Sprint("customer-", i))
		s.isRestored = i%2 == 0
		s.addWrite(1, schema.Request{Operation: schema.Checkout, Owner: customer, Cart: cart}, schema.OutOfStock, sides{hasOrder: true})
		if order := s.addWrite(1, schema.Request{Operation: schema.Checkout, Owner: customer, Cart: cart}, schema.OK, bothSides); i < 8 {
			s.addWrite(2, schema.Request{Operation: schema.Refund, Owner: customer, Order: order, Restock: i < 4}, schema.OK, bothSides)
		}
	}
	var orderDigests []CommitDigest
	for _, coordinator := range []layout.GroupID{firstOrder, secondOrder} {
		digests := finishScan(s.byGroup[coordinator], func(start StartReadFunc) *SalesScan { return NewOrderScan(s.layout, endTerm, start) })
		orderDigests = append(orderDigests, *digests.GetDigest(inventory))
	}
	decodeValue := func(row *schema.Row, value []byte) { *row, _ = schema.DecodeRow(value) }
	for name, test := range map[string]struct {
		tents, stoves schema.Row
		isConserved   bool
	}{
		"no loss":                     {schema.Row{Supplied: 100, WrittenOff: 12, Quantity: 64}, schema.Row{Supplied: 20, WrittenOff: 4, Quantity: 8}, true},
		"wrapped supply":              {schema.Row{Supplied: 35, WrittenOff: 12, Quantity: schema.MaxAmount}, schema.Row{Supplied: 20, WrittenOff: 4, Quantity: 8}, true},
		"lost sale":                   {schema.Row{Supplied: 100, WrittenOff: 12, Quantity: 67}, schema.Row{Supplied: 20, WrittenOff: 4, Quantity: 9}, false},
		"lost write-off":              {schema.Row{Supplied: 100, WrittenOff: 9, Quantity: 64}, schema.Row{Supplied: 20, WrittenOff: 3, Quantity: 8}, false},
		"opposite errors in two SKUs": {schema.Row{Supplied: 100, WrittenOff: 12, Quantity: 65}, schema.Row{Supplied: 20, WrittenOff: 4, Quantity: 7}, false},
	} {
		store := state.NewMemoryStore()
		store.Put(state.Rows, []byte("tent"), test.tents.Append(nil))
		store.Put(state.Rows, []byte("stove"), test.stoves.Append(nil))
		stock := finishScan(store, func(start StartReadFunc) *SalesScan { return NewStockScan(s.layout, decodeValue, start) })
		if actual := IsStockConserved(*stock.GetDigest(inventory), slices.Values(orderDigests)); actual != test.isConserved {
			t.Errorf("%s: IsStockConserved returned %t, expected %t", name, actual, test.isConserved)
		}
	}
}
