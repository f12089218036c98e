package orders

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ExportEvents returns a page of the schema.FeedEntry values whose attempts are from first to before end. The cursor is a
// key of state.Events. Attempts on both sides of a barrier interleave in the log, so the last page ends with the table.
func (v View) ExportEvents(request *schema.Request, first, end schema.AttemptID) schema.Response {
	const maxScannedCount = 20 * schema.MaxPageSize
	page, scannedCount := schema.PageBuilder{Limit: request.Limit}, 0
	var item []byte
	next := v.visitEvents(request.Cursor, func() bool { return page.IsFull() || scannedCount >= maxScannedCount }, func(e event) {
		scannedCount++
		if attempt := v.findAttempt(e); first.Compare(attempt) <= 0 && attempt.Compare(end) < 0 {
			item = v.newFeedEntry(e).Append(item[:0])
			page.Add(item)
		}
	})
	return schema.Response{Body: page.Finish(next, next != nil)}
}

// VisitFeed is visitEvents with each event as an encoded schema.FeedEntry, which is valid until visit returns.
func (v View) VisitFeed(start []byte, isFull func() bool, visit func(item []byte)) (next []byte) {
	var item []byte
	return v.visitEvents(start, isFull, func(e event) {
		item = v.newFeedEntry(e).Append(item[:0])
		visit(item)
	})
}

// visitEvents visits whole log entries from the key start on, until isFull. next is nil at the end of the table.
func (v View) visitEvents(start []byte, isFull func() bool, visit func(event)) (next []byte) {
	for next = start; ; {
		var entries []state.Pair
		entries, next = state.ScanPage(v.Reader, state.Events, next, maxEventEntryCount, nil)
		for _, entry := range entries {
			if isFull() {
				return entry.Key
			}
			for reader := codec.NewReader(entry.Value); reader.HasMore(); {
				visit(readEvent(&reader))
			}
		}
		if next == nil {
			return nil
		}
	}
}

func (v View) newFeedEntry(e event) schema.FeedEntry {
	entry := schema.FeedEntry{Order: v.getOrderID(e)}
	if e.isRefund {
		entry.Refund = v.findAttempt(e)
	}
	return entry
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
func (t *Table) ImportRecord(encoded []byte) { t.addRecord(encoded, importedRecord) }

// ImportEvent appends an encoded schema.FeedEntry of another cluster to the feed.
func (t *Table) ImportEvent(encoded []byte) {
	entry, _ := schema.DecodeFeedEntry(encoded) // The leader decoded it before it was logged.
	t.addEvent(event{order: entry.Order, refund: entry.Refund, isRefund: entry.IsRefund(), hasSlot: true})
}
