package index

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A payment group sees the same attempt ID from different order groups.
func TestRefundIndexSeparatesOrdersWithOneAttemptID(t *testing.T) {
	store := state.NewMemoryStore()
	x := NewWriter(store.Put, 1)
	refunded := schema.OrderID{Slot: 7, Attempt: schema.AttemptID{Term: 1, Sequence: 2}}
	x.AddRefund(schema.RefundRow{Order: refunded})
	for _, id := range []schema.OrderID{refunded, {Slot: 8, Attempt: refunded.Attempt}, {Slot: 7, Attempt: schema.AttemptID{Term: 1, Sequence: 1}}} {
		if actual := GetRefundStatus(store, id).IsRefunded; actual != (id == refunded) {
			t.Errorf("IsRefunded(%v) is %t after the refund of %v", id, actual, refunded)
		}
	}
}

func TestCustomerPagesSkipCollisionsAndResume(t *testing.T) {
	const collidingSequence = 3
	store := state.NewMemoryStore()
	x := NewWriter(store.Put, 1)
	request := schema.Request{Owner: []byte("ann"), Limit: 2}
	for _, sequence := range []uint64{5, 1, 4, 2, 3} {
		x.Add(state.CustomerIndex, x.HashName(request.Owner), schema.AttemptID{Term: 1, Sequence: sequence})
	}
	x.Add(state.CustomerIndex, x.HashName([]byte("bob")), schema.AttemptID{Term: 1, Sequence: 6})
	readItem := func(id schema.OrderID) []byte {
		if id.Attempt.Sequence == collidingSequence {
			return nil
		}
		return fmt.Append(nil, id.Attempt.Sequence)
	}
	for _, expected := range []string{"[1 2] true", "[4] true", "[5] false"} {
		page, err := schema.DecodePage(x.ListCustomerPage(store, &request, RowSource{Table: state.Outcomes}, readItem).Body)
		if actual := fmt.Sprintf("%s %t", page.Items, page.HasMore); err != nil || actual != expected {
			t.Fatalf("expected the page %s, got %s and error %v", expected, actual, err)
		}
		request.Cursor = page.Cursor
	}
	if request.Cursor = []byte("short"); x.ListCustomerPage(store, &request, RowSource{Table: state.Outcomes}, readItem).Code != schema.InvalidRequest {
		t.Errorf("expected no page for the cursor %q", request.Cursor)
	}
}
