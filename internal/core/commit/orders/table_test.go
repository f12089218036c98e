package orders

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

type testTable struct {
	*Table
	view     View
	sequence uint64
}

func newTestTable() *testTable {
	store := state.NewMemoryStore()
	table := NewTable(store.Put, 1)
	return &testTable{Table: table, view: table.NewView(store)}
}

func (t *testTable) addDecision(code schema.Code, request *schema.Request) schema.OrderID {
	t.sequence++
	record := schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: t.sequence}, Code: code, Request: request.Append(nil)}
	t.AddRecord(record.Append(nil))
	return record.GetOrderID()
}

func newRequest(operation schema.Operation, key string, skus ...string) *schema.Request {
	request := &schema.Request{Operation: operation, Owner: []byte("ann"), Key: []byte(key)}
	for _, sku := range skus {
		request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: []byte(sku), Quantity: 2, UnitPrice: 5})
	}
	return request
}

func newRefund(id schema.OrderID) *schema.Request {
	request := newRequest(schema.Refund, "refund-"+id.String())
	request.Order = id
	return request
}

func TestReplayRefusesOnlyDifferentRequests(t *testing.T) {
	checkout, cancel, deposit := newRequest(schema.Checkout, "k", "a", "b"), newRequest(schema.Cancel, "k"), newRequest(schema.Deposit, "k")
	for name, test := range map[string]struct {
		original, retry *schema.Request
		expected        schema.Code
	}{
		"same cart":             {checkout, checkout, schema.OK},
		"other line order":      {checkout, newRequest(schema.Checkout, "k", "b", "a"), schema.OK},
		"other cart":            {checkout, newRequest(schema.Checkout, "k", "a", "c"), schema.KeyReused},
		"other operation":       {checkout, deposit, schema.KeyReused},
		"cancel after checkout": {checkout, cancel, schema.OK},
		"checkout after cancel": {cancel, checkout, schema.OK},
		"deposit after cancel":  {cancel, deposit, schema.KeyReused},
	} {
		record := (&schema.Record{Request: test.original.Append(nil)}).Append(nil)
		response := Replay(test.retry.Append(nil), record)
		if isReplay := response.IsReplayed && slices.Equal(response.Body, record); response.Code != test.expected || isReplay != (test.expected == schema.OK) {
			t.Errorf("%s: expected %v, got %+v", name, test.expected, response)
		}
	}
}

func TestCustomerAndSKUWithOneNameHaveSeparateKeys(t *testing.T) {
	table := newTestTable()
	requests := []*schema.Request{newRequest(schema.Deposit, "k"), newRequest(schema.Adjustment, "k")}
	keyHash := table.HashKey(table.HashName(requests[0].Owner), requests[0].Key)
	for _, request := range requests {
		if stored := table.view.FindOutcome(keyHash, request.Append(nil)); stored != nil {
			t.Fatalf("operation %d: expected no outcome, got %x", request.Operation, stored)
		}
		expected := table.addDecision(schema.OK, request).Attempt
		if actual := mustDecodeRecord(table.view.FindOutcome(keyHash, request.Append(nil))).Attempt; actual != expected {
			t.Errorf("operation %d: expected attempt %v, got %v", request.Operation, expected, actual)
		}
	}
}

func TestFindOrderNeedsCommittedCheckoutInItsSlot(t *testing.T) {
	table := newTestTable()
	order := table.addDecision(schema.OK, newRequest(schema.Checkout, "committed", "a"))
	for _, id := range []schema.OrderID{
		order, {Slot: order.Slot + 1, Attempt: order.Attempt}, {Slot: order.Slot},
		table.addDecision(schema.OutOfStock, newRequest(schema.Checkout, "declined", "a")),
		table.addDecision(schema.OK, newRequest(schema.Deposit, "deposit")),
	} {
		if isFound := table.view.FindOrder(id) != nil; isFound != (id == order) {
			t.Errorf("FindOrder(%v) has found=%t; the only order is %v", id, isFound, order)
		}
	}
}

func TestReadOrderShowsItsRefund(t *testing.T) {
	table := newTestTable()
	request := schema.Request{Operation: schema.GetOrder, Order: table.addDecision(schema.OK, newRequest(schema.Checkout, "k", "a"))}
	for _, isRefunded := range []bool{false, true} {
		if isRefunded {
			table.addDecision(schema.OK, newRefund(request.Order))
		}
		view, err := schema.DecodeOrderView(table.view.Read(&request).Body)
		if err != nil || view.IsRefunded != isRefunded || view.Record.GetOrderID() != request.Order {
			t.Errorf("expected order %v with refunded=%t, got %+v and error %v", request.Order, isRefunded, view, err)
		}
	}
	request.Order.Slot++
	if table.view.Read(&request).Code != schema.NotFound {
		t.Errorf("expected NotFound for order %v", request.Order)
	}
}

func countPurchases(view View, sku string, limit int64) (purchases Purchases, cost int) {
	queries := []PurchaseQuery{{SKU: []byte(sku), Interval: schema.AllTime, Limit: limit}}
	cost = view.CountPurchases([]byte("ann"), queries, new(atomic.Bool))
	return queries[0].Purchases, cost
}

func TestPurchasesCountUnrefundedOrdersUpToTheLimit(t *testing.T) {
	const orderCount = 10
	table := newTestTable()
	for i := range orderCount {
		table.addDecision(schema.OK, newRequest(schema.Checkout, fmt.Sprint("kept", i), "a", "b", "a"))
		table.addDecision(schema.OutOfStock, newRequest(schema.Checkout, fmt.Sprint("declined", i), "a"))
		table.addDecision(schema.OK, newRefund(table.addDecision(schema.OK, newRequest(schema.Checkout, fmt.Sprint("refunded", i), "a"))))
	}
	for limit, expected := range map[int64]Purchases{
		4 * orderCount: {Count: Count{}.Add(4 * orderCount)},
		5:              {Count: Count{}.Add(8), IsLowerBound: true},
	} {
		if actual, _ := countPurchases(table.view, "a", limit); actual != expected {
			t.Errorf("with the limit %d: expected %+v, got %+v", limit, expected, actual)
		}
	}
}

func TestPurchaseCountSkipsMostOrdersOfOtherSKUs(t *testing.T) {
	const orderCount = 2000
	table := newTestTable()
	for i := range orderCount {
		table.addDecision(schema.OK, newRequest(schema.Checkout, fmt.Sprint(i), fmt.Sprint("sku", i)))
	}
	purchases, cost := countPurchases(table.view, "sku7", schema.MaxAmount)
	candidateCount := cost - orderCount/entriesPerRead
	if purchases.Count != (Count{}).Add(2) || candidateCount < 1 || candidateCount > orderCount/20 {
		t.Errorf("expected 2 units in 1 to %d candidates, got %+v in %d", orderCount/20, purchases, candidateCount)
	}
}

func TestCountDoesNotOverflow(t *testing.T) {
	const additionCount = 2048 // The sum is about 2^64.
	count := Count{}.Add(3)
	for range additionCount {
		count = count.Add(schema.MaxAmount)
	}
	if !count.Exceeds(schema.MaxAmount) {
		t.Errorf("expected %v to exceed MaxAmount", count)
	}
	for range additionCount {
		count = count.Add(-schema.MaxAmount)
	}
	if !count.Exceeds(2) || count.Exceeds(3) {
		t.Errorf("expected 3, got %v", count)
	}
}

func TestEventCursorResumesWithinAndAfterAnEntry(t *testing.T) {
	table := newTestTable()
	request := schema.Request{Operation: schema.ListEvents, Limit: 2}
	expectPage := func(expected ...string) {
		t.Helper()
		page, err := schema.DecodePage(table.view.Read(&request).Body)
		var actual []string
		for _, item := range page.Items {
			event, _ := schema.DecodeEvent(item)
			actual = append(actual, fmt.Sprintf("%d refunded=%t", event.Order.Attempt.Sequence, event.Refund != nil))
		}
		if err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("expected the events %q, got %q and error %v", expected, actual, err)
		}
		request.Cursor = page.Cursor
	}
	first := table.addDecision(schema.OK, newRequest(schema.Checkout, "1", "a"))
	table.addDecision(schema.OutOfStock, newRequest(schema.Checkout, "2", "a"))
	table.addDecision(schema.OK, newRequest(schema.Checkout, "3", "a"))
	table.addDecision(schema.OK, newRequest(schema.Checkout, "4", "a"))
	table.FinishEntry(10)
	expectPage("1 refunded=false", "3 refunded=false")
	expectPage("4 refunded=false")
	expectPage()
	table.addDecision(schema.OK, newRefund(first))
	table.FinishEntry(12)
	expectPage("1 refunded=true")
}

func TestFormat1EventCursorIsValidOnlyAtFormat1Entries(t *testing.T) {
	table := newTestTable()
	table.addDecision(schema.OK, newRequest(schema.Checkout, "old", "a"))
	table.FinishEntry(10)
	table.sequence = schema.MinSequence
	table.addDecision(schema.OK, newRequest(schema.Checkout, "new", "a"))
	table.FinishEntry(12)
	for logIndex, expected := range map[byte]schema.Code{10: schema.OK, 11: schema.CursorInvalidated, 12: schema.CursorInvalidated} {
		request := schema.Request{Operation: schema.ListEvents, Cursor: []byte{logIndex, 1}, Limit: 1}
		if actual := table.view.Read(&request).Code; actual != expected {
			t.Errorf("the cursor at index %d returned %v, expected %v", logIndex, actual, expected)
		}
	}
}

func TestRefundStoredByEarlierReleaseIsReplayed(t *testing.T) {
	refund := schema.Request{Operation: schema.Refund, Owner: []byte("ann"), Key: []byte("k"), Restock: true}
	stored := (&schema.Record{Request: refund.Append(nil)}).Append(nil)
	refund.Refunded = &schema.RefundedPart{Amount: 5, Lines: []schema.Line{{SKU: []byte("a"), Quantity: 1}}}
	if response := Replay(refund.Append(nil), stored); !response.IsReplayed {
		t.Errorf("the retry got the code %v, expected a replay", response.Code)
	}
	refund.Restock = false
	if response := Replay(refund.Append(nil), stored); response.Code != schema.KeyReused {
		t.Errorf("a refund with another restock got the code %v, expected %v", response.Code, schema.KeyReused)
	}
}
