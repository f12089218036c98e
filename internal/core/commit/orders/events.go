package orders

import (
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxEventEntryCount is the number of log entries whose events are copied out of the store at a time.
const maxEventEntryCount = 16

// addEvent appends to the events of the current entry. An event is whether it is a refund, and the order's attempt.
func (t *Table) addEvent(isRefund bool, order schema.AttemptID) {
	t.events = order.Append(codec.AppendBool(t.events, isRefund))
}

// FinishEntry stores the events of the records that were added since the last call.
func (t *Table) FinishEntry(logIndex uint64) {
	if len(t.events) > 0 {
		t.key = binary.BigEndian.AppendUint64(t.key[:0], logIndex)
		t.store.Put(state.Events, t.key, t.events)
		t.events = t.events[:0]
	}
}

// listEvents uses the cursor (log index, number of that entry's events already returned).
func (t *Table) listEvents(request *schema.Request) []byte {
	var logIndex, returnedCount uint64
	if reader := codec.NewReader(request.Cursor); reader.HasMore() {
		if logIndex, returnedCount = reader.ReadUint(), reader.ReadUint(); reader.Err() != nil {
			return nil
		}
	}
	page := schema.PageBuilder{Limit: request.Limit}
	finishPage := func(hasMore bool) []byte {
		return page.Finish(codec.AppendUint(codec.AppendUint(nil, logIndex), returnedCount), hasMore)
	}
	var item []byte
	for start := binary.BigEndian.AppendUint64(nil, logIndex); start != nil; {
		var entries []state.Pair
		entries, start = state.ScanPage(t.store, state.Events, start, maxEventEntryCount, nil)
		for _, entry := range entries {
			if entryIndex := binary.BigEndian.Uint64(entry.Key); entryIndex != logIndex {
				logIndex, returnedCount = entryIndex, 0
			}
			reader := codec.NewReader(entry.Value)
			for eventIndex := uint64(0); reader.HasMore(); eventIndex++ {
				isRefund, id := reader.ReadBool(), schema.ReadAttemptID(&reader)
				if eventIndex < returnedCount {
					continue
				}
				if page.IsFull() {
					return finishPage(true)
				}
				item = schema.AppendOrderView(item[:0], isRefund, t.GetRecord(id))
				page.Add(item)
				returnedCount++
			}
		}
	}
	return finishPage(false)
}
