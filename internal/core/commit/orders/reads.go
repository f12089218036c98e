package orders

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// View reads the applied state of one order group. It has no state of its own, so it can run in any goroutine.
// Returned records are copies.
type View struct {
	state.Reader
	index.Hasher
}

// NewView returns a View of what t has written to the store of reader. Any goroutine may call it.
func (t *Table) NewView(reader state.Reader) View { return View{reader, t.Hasher} }

// getRecord returns the encoded decision of an attempt, or nil. It is valid until the next call of the Reader.
func (v View) getRecord(id schema.OrderID) []byte {
	return index.GetRow(v.Reader, state.Outcomes, id.AppendKey(make([]byte, 0, schema.OrderKeySize)))
}

// FindCommittedOperation returns 0 unless a stored commit names exactly this attempt, which this cluster made.
func (v View) FindCommittedOperation(id schema.AttemptID) schema.Operation {
	encoded, isFound := v.Get(state.Outcomes, id.AppendKey(make([]byte, 0, schema.AttemptKeySize)))
	if !isFound || mustDecodeRecord(encoded).Code != schema.OK {
		return 0
	}
	return schema.PeekOperation(mustDecodeRecord(encoded).Request)
}

func isOrder(encoded []byte) bool {
	record := mustDecodeRecord(encoded)
	return record.Code == schema.OK && schema.PeekOperation(record.Request) == schema.Checkout
}

// FindOrder returns the encoded record of an order, or nil.
func (v View) FindOrder(id schema.OrderID) []byte {
	encoded := v.getRecord(id)
	if encoded == nil || !isOrder(encoded) {
		return nil
	}
	if record := mustDecodeRecord(encoded); record.GetOrderID() != id {
		return nil
	}
	return bytes.Clone(encoded)
}

// Read answers a read request.
func (v View) Read(request *schema.Request) schema.Response {
	switch request.Operation {
	case schema.GetOutcome, schema.GetAdjustment:
		return schema.NewResponse(v.FindOutcome(v.HashKey(v.HashName(request.Owner), request.Key), request.Encode()))
	case schema.GetOrder:
		return schema.NewResponse(v.appendOrderView(nil, v.FindOrder(request.Order)))
	case schema.GetHold:
		return schema.NewResponse(v.FindHold(schema.HoldID(request.Order)))
	case schema.ListHolds:
		return v.listHolds(request)
	case schema.ListOrders:
		return v.listOrders(request)
	case schema.ListEvents:
		return v.listEvents(request)
	}
	return schema.Response{Code: schema.InvalidRequest}
}

// appendOrderView returns nil for a nil record, which must not alias the store.
func (v View) appendOrderView(buffer, encoded []byte) []byte {
	if encoded == nil {
		return nil
	}
	record := mustDecodeRecord(encoded)
	return schema.AppendOrderView(buffer, index.GetRefundStatus(v.Reader, record.GetOrderID()), encoded)
}

func (v View) listOrders(request *schema.Request) schema.Response {
	var item []byte
	if len(request.Owner) > 0 {
		return v.ListCustomerPage(v.Reader, request, index.RowSource{Table: state.Outcomes}, func(id schema.OrderID) []byte {
			encoded := v.FindOrder(id)
			if encoded == nil {
				return nil
			}
			if _, customer, _ := schema.PeekKey(mustDecodeRecord(encoded).Request); !bytes.Equal(customer, request.Owner) {
				return nil
			}
			item = v.appendOrderView(item[:0], encoded)
			return item
		})
	}
	var page schema.PageBuilder
	pairs, next := state.ScanPage(v.Reader, state.Outcomes, request.Cursor, request.Limit, func(encoded []byte) bool {
		return request.Filter.ContainsTime(mustDecodeRecord(encoded).CreatedAt) && isOrder(encoded)
	})
	for _, pair := range pairs {
		item = v.appendOrderView(item[:0], pair.Value)
		page.Add(item)
	}
	return schema.Response{Body: page.Finish(next, next != nil)}
}
