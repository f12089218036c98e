package index

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A payment group sees the same attempt ID from different order groups.
func TestRefundIndexSeparatesOrdersWithOneAttemptID(t *testing.T) {
	x := New(state.NewMemoryStore(), 1)
	refunded := schema.OrderID{Slot: 7, Attempt: schema.AttemptID{Term: 1, Sequence: 2}}
	x.MarkRefunded(refunded)
	for _, id := range []schema.OrderID{refunded, {Slot: 8, Attempt: refunded.Attempt}, {Slot: 7, Attempt: schema.AttemptID{Term: 1, Sequence: 1}}} {
		if actual := x.IsRefunded(id); actual != (id == refunded) {
			t.Errorf("IsRefunded(%v) is %t after the refund of %v", id, actual, refunded)
		}
	}
}

func TestCustomerPagesSkipCollisionsAndResume(t *testing.T) {
	const collidingSequence = 3
	x := New(state.NewMemoryStore(), 1)
	request := schema.Request{Owner: []byte("ann"), Limit: 2}
	for _, sequence := range []uint64{5, 1, 4, 2, 3} {
		x.Add(state.CustomerIndex, x.HashName(request.Owner), schema.AttemptID{Term: 1, Sequence: sequence})
	}
	x.Add(state.CustomerIndex, x.HashName([]byte("bob")), schema.AttemptID{Term: 1, Sequence: 6})
	readItem := func(id schema.AttemptID) []byte {
		// As in production, this lookup overwrites the result of List.
		if x.IsRefunded(schema.OrderID{Attempt: id}) || id.Sequence == collidingSequence {
			return nil
		}
		return fmt.Append(nil, id.Sequence)
	}
	for _, expected := range []string{"[1 2] true", "[4] true", "[5] false"} {
		page, err := schema.DecodePage(x.ListCustomerPage(&request, readItem))
		if actual := fmt.Sprintf("%s %t", page.Items, page.HasMore); err != nil || actual != expected {
			t.Fatalf("expected the page %s, got %s and error %v", expected, actual, err)
		}
		request.Cursor = page.Cursor
	}
	if request.Cursor = []byte("short"); x.ListCustomerPage(&request, readItem) != nil {
		t.Errorf("expected no page for the cursor %q", request.Cursor)
	}
}
