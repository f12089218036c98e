package orders

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ExportEvents returns a page of the schema.FeedEntry values whose attempts are from first to before end. The cursor is a
// key of state.Events, and a page has whole log entries. Attempts on both sides of a barrier interleave in the log, so
// the last page ends with the table.
func (v View) ExportEvents(request *schema.Request, first, end schema.AttemptID) schema.Response {
	const maxScannedCount = 20 * schema.MaxPageSize
	page, next, scannedCount := schema.PageBuilder{Limit: request.Limit}, request.Cursor, 0
	var item []byte
	for {
		var entries []state.Pair
		entries, next = state.ScanPage(v.Reader, state.Events, next, maxEventEntryCount, nil)
		for _, entry := range entries {
			if page.IsFull() || scannedCount >= maxScannedCount {
				return schema.Response{Body: page.Finish(entry.Key, true)}
			}
			for reader := codec.NewReader(entry.Value); reader.HasMore(); scannedCount++ {
				e := readEvent(&reader)
				if attempt := v.findAttempt(e); first.Compare(attempt) <= 0 && attempt.Compare(end) < 0 {
					exported := schema.FeedEntry{Order: v.getOrderID(e)}
					if e.isRefund {
						exported.Refund = attempt
					}
					item = exported.Append(item[:0])
					page.Add(item)
				}
			}
		}
		if next == nil {
			return schema.Response{Body: page.Finish(nil, false)}
		}
	}
}

// findAttempt returns that of the record that made e.
func (v View) findAttempt(e event) schema.AttemptID {
	switch {
	case !e.isRefund:
		return e.order.Attempt
	case e.isFromFormat1():
		refund, _ := index.FindRefund(v.Reader, v.getOrderID(e), 0)
		return refund.Attempt
	}
	return e.refund
}

// ImportRecord stores a record of another cluster without its event, whose position ImportEvent gives.
func (t *Table) ImportRecord(encoded []byte) (createdAt int64) {
	return t.addRecord(encoded, importedRecord)
}

// ImportEvent appends an encoded schema.FeedEntry of another cluster to the feed.
func (t *Table) ImportEvent(encoded []byte) {
	entry, _ := schema.DecodeFeedEntry(encoded) // The leader decoded it before it was logged.
	t.addEvent(event{order: entry.Order, refund: entry.Refund, isRefund: entry.IsRefund(), hasSlot: true})
}
