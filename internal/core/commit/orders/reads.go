package orders

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Read answers an encoded read request from the applied state. The Body is valid until the next call.
func (t *Table) Read(encoded []byte) schema.Response {
	var request schema.Request
	if request.Decode(encoded) != nil {
		return schema.Response{Code: schema.InvalidRequest}
	}
	switch request.Operation {
	case schema.GetOutcome:
		return newResponse(t.FindOutcome(t.HashKey(t.HashName(request.Owner), request.Key), encoded), schema.NotFound)
	case schema.GetOrder:
		return newResponse(t.getOrderView(request.Order), schema.NotFound)
	case schema.ListOrders:
		return newResponse(t.listOrders(&request), schema.InvalidRequest)
	case schema.ListEvents:
		return t.listEvents(&request)
	}
	return schema.Response{Code: schema.InvalidRequest}
}

func newResponse(body []byte, codeIfNil schema.Code) schema.Response {
	if body == nil {
		return schema.Response{Code: codeIfNil}
	}
	return schema.Response{Body: body}
}

func (t *Table) getOrderView(id schema.OrderID) []byte {
	if encoded := t.FindOrder(id); encoded != nil {
		return t.encodeOrderView(encoded)
	}
	return nil
}

func (t *Table) encodeOrderView(encoded []byte) []byte {
	record := mustDecodeRecord(encoded)
	id := record.GetOrderID()
	// IsRefunded invalidates encoded, so copy it first.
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
