package orders

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxEventEntryCount is the number of log entries whose events are copied out of the store at a time.
const maxEventEntryCount = 16

// maxPageCost bounds the work of a page that skips the events of other partitions, to a few milliseconds. Its unit is one
// skipped event. entryCost is that of a log entry, and recordReadCost that of an event whose slot only its record has.
const maxPageCost, entryCost, recordReadCost = 200_000, 16, 32

// fingerprintBits keeps a cursor short, since it has a position for each order group.
const fingerprintBits = 42

// The first byte of a stored event, which continues with the order's attempt.
const (
	commitEvent byte = iota
	format1RefundEvent
	// A refundEvent also has the refund's attempt.
	refundEvent

	// slotFlag marks an event that ends with the slot, which the key of a restored order needs.
	slotFlag = 4
	// slotHintFlag marks another event that ends with the slot, so that a partition reads only its own records. An earlier
	// release has stored the same log entry without it, possibly on only some replicas.
	slotHintFlag = 8
)

// event is the commit or the refund of an order. refund is unknown for a refund of format 1.
type event struct {
	order                          schema.OrderID
	refund                         schema.AttemptID
	isRefund, hasSlot, hasSlotHint bool
}

func (e event) isSlotKnown() bool { return e.hasSlot || e.hasSlotHint }

func (e event) isFromFormat1() bool {
	if e.isRefund {
		return e.refund.IsFromFormat1()
	}
	return e.order.Attempt.IsFromFormat1()
}

func (e event) append(buffer []byte) []byte {
	kindIndex := len(buffer)
	buffer = e.order.Attempt.Append(append(buffer, commitEvent))
	switch {
	case !e.isRefund:
	case e.isFromFormat1():
		buffer[kindIndex] = format1RefundEvent
	default:
		buffer[kindIndex] = refundEvent
		buffer = e.refund.Append(buffer)
	}
	// A refund's order may be a restored one.
	if e.hasSlot || buffer[kindIndex] == refundEvent {
		buffer[kindIndex] |= slotFlag
	} else if e.hasSlotHint {
		buffer[kindIndex] |= slotHintFlag
	} else {
		return buffer
	}
	return codec.AppendUint(buffer, uint64(e.order.Slot))
}

func readEvent(reader *codec.Reader) event {
	header := reader.ReadUint8()
	kind := header &^ (slotFlag | slotHintFlag)
	e := event{order: schema.OrderID{Attempt: schema.ReadAttemptID(reader)}, isRefund: kind != commitEvent, hasSlot: header&slotFlag != 0}
	e.hasSlotHint = header&slotHintFlag != 0
	if kind == refundEvent {
		e.refund = schema.ReadAttemptID(reader)
	}
	if e.isSlotKnown() {
		e.order.Slot = layout.Slot(reader.ReadUint())
	}
	return e
}

func (v View) getOrderID(e event) schema.OrderID {
	if e.isSlotKnown() {
		return e.order
	}
	record := mustDecodeRecord(v.getRecord(e.order))
	return record.GetOrderID()
}

// findRefundRecord returns a copy of the encoded record of a refund's event, and nil for a commit.
func (v View) findRefundRecord(e event) []byte {
	if !e.isRefund {
		return nil
	}
	return bytes.Clone(v.getRecord(schema.OrderID{Slot: v.getOrderID(e).Slot, Attempt: v.findAttempt(e)}))
}

func (t *Table) addEvent(e event) {
	t.events = e.append(t.events)
	t.countEvent(e.order.Slot)
}

// addCommitEvent is a faster addEvent for an order of this cluster.
func (t *Table) addCommitEvent(slot layout.Slot, attempt schema.AttemptID) {
	t.events = codec.AppendUint(attempt.Append(append(t.events, commitEvent|slotHintFlag)), uint64(slot))
	t.countEvent(slot)
}

func (t *Table) countEvent(slot layout.Slot) {
	t.EventCount++
	t.BucketEventCounts[schema.GetFeedBucket(slot)] = t.EventCount
}

// FinishEntry stores the events of the records that were added since the last call.
func (t *Table) FinishEntry(logIndex uint64) {
	if len(t.events) > 0 {
		t.key = binary.BigEndian.AppendUint64(t.key[:0], logIndex)
		t.put(state.Events, t.key, t.events)
		t.events = t.events[:0]
	}
}

// eventCursor is a position in the events of one log entry. It counts those of all partitions.
type eventCursor struct {
	logIndex, returnedCount uint64
	// fingerprint identifies the entry's history: attempts have random sequences, so no other history has the same events.
	fingerprint uint64
}

// computeFingerprint returns 0 exactly for events of format 1, whose cursors have no fingerprint.
func computeFingerprint(events []byte) uint64 {
	reader := codec.NewReader(events)
	if first := readEvent(&reader); first.isFromFormat1() && !first.hasSlot {
		return 0
	}
	withoutHints := make([]byte, 0, len(events))
	for reader = codec.NewReader(events); reader.HasMore(); {
		e := readEvent(&reader)
		e.hasSlotHint = false
		withoutHints = e.append(withoutHints)
	}
	return xxh3.Hash(withoutHints)>>(64-fingerprintBits) | 1
}

// startFingerprint is even, unlike that of any events. Its cursor precedes the entry at logIndex, which may have none.
const startFingerprint = 2

// EncodeFeedStart returns the cursor before the events from the log entry at logIndex on.
func EncodeFeedStart(logIndex uint64) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, logIndex), 0), startFingerprint)
}

func (v View) parseEventCursor(encoded []byte) (cursor eventCursor, code schema.Code) {
	reader := codec.NewReader(encoded)
	if reader.HasMore() {
		cursor.logIndex, cursor.returnedCount = reader.ReadUint(), reader.ReadUint()
	}
	if reader.HasMore() {
		cursor.fingerprint = reader.ReadUint()
	}
	if reader.Err() != nil {
		return cursor, schema.InvalidRequest
	}
	if cursor.logIndex == 0 || cursor.returnedCount == 0 && cursor.fingerprint == startFingerprint {
		return cursor, schema.OK
	}
	events, isFound := v.Get(state.Events, binary.BigEndian.AppendUint64(nil, cursor.logIndex))
	if !isFound || computeFingerprint(events) != cursor.fingerprint {
		return cursor, schema.CursorInvalidated
	}
	return cursor, schema.OK
}

func (v View) listEvents(request *schema.Request) schema.Response {
	cursor, code := v.parseEventCursor(request.Cursor)
	if code != schema.OK {
		return schema.Response{Code: code}
	}
	page := schema.PageBuilder{Limit: request.Limit}
	var lastEvents []byte
	finishPage := func(hasMore bool) schema.Response {
		if lastEvents != nil {
			cursor.fingerprint = computeFingerprint(lastEvents)
		}
		encoded := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, cursor.logIndex), cursor.returnedCount), cursor.fingerprint)
		return schema.Response{Body: page.Finish(encoded, hasMore)}
	}
	var item []byte
	cost := 0
	for start := binary.BigEndian.AppendUint64(nil, cursor.logIndex); start != nil; {
		var entries []state.Pair
		entries, start = state.ScanPage(v.Reader, state.Events, start, maxEventEntryCount, nil)
		for _, entry := range entries {
			cost += entryCost
			if entryIndex := binary.BigEndian.Uint64(entry.Key); entryIndex != cursor.logIndex || cursor.fingerprint == startFingerprint {
				cursor, lastEvents = eventCursor{logIndex: entryIndex}, entry.Value
			}
			reader := codec.NewReader(entry.Value)
			for eventIndex := uint64(0); reader.HasMore(); eventIndex++ {
				e := readEvent(&reader)
				if eventIndex < cursor.returnedCount {
					continue
				}
				if page.IsFull() || cost >= maxPageCost {
					return finishPage(true)
				}
				if cursor.returnedCount++; !e.isSlotKnown() {
					cost += recordReadCost
				}
				if cost++; request.Filter != nil && !request.Filter.Slots.Contains(v.getOrderID(e).Slot) {
					continue
				}
				refund := v.findRefundRecord(e)
				item = schema.AppendEvent(item[:0], v.getRecord(e.order), refund)
				page.Add(item)
			}
		}
	}
	return finishPage(false)
}
