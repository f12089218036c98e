package orders

import (
	"encoding/binary"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func readFeedPage(t *testing.T, view View, slots schema.SlotRange, cursor []byte, limit int) schema.Page {
	t.Helper()
	request := schema.Request{Operation: schema.ListEvents, Cursor: cursor, Limit: limit, Filter: schema.NewListFilter()}
	request.Filter.Slots = slots
	response := view.Read(&request)
	page, err := schema.DecodePage(response.Body)
	if err != nil {
		t.Fatalf("the page has the code %v and the error %v", response.Code, err)
	}
	return page
}

func newFeedTable(customers ...string) *testTable {
	table := newTestTable()
	table.sequence = schema.MinSequence
	for _, customer := range customers {
		request := newRequest(schema.Checkout, "key", "a")
		request.Owner = []byte(customer)
		table.addDecision(schema.OK, request)
	}
	return table
}

func getSlotRange(customer string) schema.SlotRange {
	slot := layout.HashSlot([]byte(customer))
	return schema.SlotRange{First: slot, End: slot + 1}
}

// A replica that applied an entry under an earlier release has stored it without the slots.
func TestCursorWorksWithAndWithoutSlotHints(t *testing.T) {
	current, earlier := newFeedTable("ann", "bob", "ann"), newFeedTable("ann", "bob", "ann")
	earlier.events = nil
	for i := range uint64(3) {
		earlier.events = event{order: schema.OrderID{Attempt: schema.AttemptID{Term: 1, Sequence: schema.MinSequence + 1 + i}}}.append(earlier.events)
	}
	current.FinishEntry(7)
	earlier.FinishEntry(7)
	for _, views := range [][2]View{{earlier.view, current.view}, {current.view, earlier.view}} {
		first := readFeedPage(t, views[0], getSlotRange("ann"), nil, 1)
		second := readFeedPage(t, views[1], getSlotRange("ann"), first.Cursor, 10)
		if len(first.Items) != 1 || len(second.Items) != 1 || slices.Equal(first.Items[0], second.Items[0]) || second.HasMore {
			t.Errorf("the pages are %+v and %+v, expected one of the two orders in each", first, second)
		}
	}
}

func TestPageOfPartitionSkipsBoundedNumberOfEvents(t *testing.T) {
	const entrySize, entryCount = 1000, 450
	table := newFeedTable("ann")
	var foreignEvents []byte
	for i := range uint64(entrySize) { // They have no records, which a page of another partition must not need.
		foreignEvents = event{order: schema.NewOrderID([]byte("bob"), schema.AttemptID{Term: 2, Sequence: schema.MinSequence + i}), hasSlotHint: true}.append(foreignEvents)
	}
	for logIndex := range uint64(entryCount) {
		table.put(state.Events, binary.BigEndian.AppendUint64(nil, 1+logIndex), foreignEvents)
	}
	table.FinishEntry(1 + entryCount)
	var itemCounts []int
	for page := (schema.Page{HasMore: true}); page.HasMore; {
		page = readFeedPage(t, table.view, getSlotRange("ann"), page.Cursor, 10)
		itemCounts = append(itemCounts, len(page.Items))
	}
	if expected := []int{0, 0, 1}; !slices.Equal(itemCounts, expected) {
		t.Errorf("the pages have %v items, expected %v", itemCounts, expected)
	}
}
