package schema

import "heathmoor.example/checkoutdb/internal/model/layout"

// Positions in an order group's feed that no page of an active group has as its Cursor.
var (
	// FeedEnd is the Cursor of a retired group's last page. The feed continues at FeedAfterImport in each of its successors.
	FeedEnd = []byte{0, 1}
	// FeedAfterImport follows the events that a group has copied from its predecessors.
	FeedAfterImport = []byte{0, 2}
)

// ListSlots returns the slots of the rows that a client's request names. It is empty if r concerns a whole group.
func (r *Request) ListSlots() (slots []layout.Slot) {
	switch r.Operation {
	case Refund, GetOrder, GetCharge, ReleaseHold, GetHold:
		return []layout.Slot{r.Order.Slot}
	}
	if len(r.Owner) > 0 {
		slots = append(slots, layout.HashSlot(r.Owner))
	}
	for i := range r.Rows {
		slots = append(slots, layout.HashSlot(r.Rows[i].Name))
	}
	for _, name := range r.Names {
		slots = append(slots, layout.HashSlot(name))
	}
	return slots
}
