package orders

import (
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func (w *commitWriter) WriteHold(commit operation.Commit) {
	_ = w.request.Decode(commit.Request) // It was decoded before it was logged.
	hold := schema.NewHoldView(&schema.Record{Attempt: commit.Attempt, CreatedAt: commit.CreatedAt, Request: commit.Request}, &w.request)
	if w.source == ownRecord {
		w.Holds.Write(&hold, commit.OwnerHash)
	} else {
		w.Holds.Restore(&hold)
	}
}

// FindHold returns an encoded schema.HoldView, or nil.
func (v View) FindHold(id schema.HoldID) []byte { return v.findHold(id, false) }

// FindHoldToEnd is FindHold with holds.ProbeCustomer, whose row saves the read of an active hold's state.
func (v View) FindHoldToEnd(id schema.HoldID) []byte { return v.findHold(id, true) }

func (v View) findHold(id schema.HoldID, probesCustomer bool) []byte {
	encoded := v.getRecord(schema.OrderID(id))
	if encoded == nil {
		return nil
	}
	record := mustDecodeRecord(encoded)
	if record.Code != schema.OK || schema.PeekOperation(record.Request) != schema.Hold || record.GetOrderID() != schema.OrderID(id) {
		return nil
	}
	view := newActiveHoldView(encoded)
	record.Request = view[len(view)-len(record.Request):] // The next read invalidates encoded.
	if _, customer, _ := schema.PeekKey(record.Request); probesCustomer && holds.IsListedActive(v.Reader, customer, id.Attempt) {
		return view
	}
	if state := holds.GetState(v.Reader, holds.Position{ExpiresAt: record.GetHoldExpiry(), ID: id}); state.Status != schema.HoldActive {
		return append(state.Append(nil), view[len(view)-len(encoded):]...)
	}
	return view
}

func newActiveHoldView(record []byte) []byte {
	return append(schema.HoldState{}.Append(make([]byte, 0, 1+len(record))), record...)
}

// GetHoldRecord returns the encoded schema.Record of a stored hold, which the next read invalidates.
func (v View) GetHoldRecord(id schema.HoldID) []byte { return v.getRecord(schema.OrderID(id)) }

func (v View) listHolds(request *schema.Request) schema.Response {
	page := schema.PageBuilder{Limit: request.Limit}
	pairs, next := state.ScanPage(v.Reader, state.Holds, request.Cursor, request.Limit, nil)
	for _, pair := range pairs {
		if page.IsFull() {
			return schema.Response{Body: page.Finish(pair.Key, true)}
		}
		page.Add(append(pair.Value, v.getRecord(schema.OrderID(holds.ParseKey(pair.Key).ID))...))
	}
	return schema.Response{Body: page.Finish(next, next != nil)}
}
