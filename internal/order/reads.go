package order

import (
	"bytes"
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/state"
)

// Read answers an encoded read request from the applied state. The Body is valid until the next call.
func (t *Table) Read(encoded []byte) schema.Response {
	var request schema.Request
	if request.Decode(encoded) != nil {
		return schema.Response{Code: schema.InvalidRequest}
	}
	var body []byte
	codeIfAbsent := schema.InvalidRequest
	switch request.Operation {
	case schema.GetOutcome:
		body, codeIfAbsent = t.FindOutcome(t.HashKey(t.HashName(request.Owner), request.Key), encoded), schema.NotFound
	case schema.GetOrder:
		if codeIfAbsent = schema.NotFound; t.FindOrder(request.Order) != nil {
			body = t.encodeOrderView(t.GetRecord(request.Order.Attempt))
		}
	case schema.ListOrders:
		body = t.listOrders(&request)
	case schema.ListEvents:
		body = t.listEvents(&request)
	}
	if body == nil {
		return schema.Response{Code: codeIfAbsent}
	}
	return schema.Response{Body: body}
}

func (t *Table) encodeOrderView(encoded []byte) []byte {
	record := mustDecodeRecord(encoded)
	id := record.GetOrderID()
	// The lookup invalidates encoded, so copy it first.
	view := schema.AppendOrderView(make([]byte, 0, 1+len(encoded)), false, encoded)
	if t.IsRefunded(id) {
		return schema.AppendOrderView(nil, true, view[1:])
	}
	return view
}

func (t *Table) listOrders(request *schema.Request) []byte {
	if len(request.Owner) > 0 {
		return t.ListCustomerPage(request, func(id schema.AttemptID) []byte {
			encoded := t.GetRecord(id)
			if _, customer, _ := schema.PeekKey(mustDecodeRecord(encoded).Request); !bytes.Equal(customer, request.Owner) {
				return nil
			}
			return t.encodeOrderView(encoded)
		})
	}
	var page schema.PageBuilder
	pairs, next := state.ScanPage(t.store, state.Outcomes, request.Cursor, request.Limit, isOrder)
	for _, pair := range pairs {
		page.Add(t.encodeOrderView(pair.Value))
	}
	return page.Finish(next, next != nil)
}

// maxEventEntryCount is the number of log entries whose events are copied out of the store at a time.
const maxEventEntryCount = 16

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
