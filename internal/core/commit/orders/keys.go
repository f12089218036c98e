package orders

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// HaveSameKey reports whether two encoded requests use the same key of the same customer or SKU.
func HaveSameKey(a, b []byte) bool {
	operationA, ownerA, keyA := schema.PeekKey(a)
	operationB, ownerB, keyB := schema.PeekKey(b)
	return hasSKUKey(operationA) == hasSKUKey(operationB) && bytes.Equal(keyA, keyB) && bytes.Equal(ownerA, ownerB)
}

func hasSKUKey(requested schema.Operation) bool {
	spec := operation.FindSpec(requested)
	return requested == schema.GetAdjustment || spec != nil && spec.KeyScope == operation.SKUKey
}

// FindOutcome returns the encoded record for the key of an encoded request, or nil.
func (v View) FindOutcome(keyHash uint64, request []byte) []byte {
	_, owner, _ := schema.PeekKey(request)
	for _, id := range (index.Query{Table: state.KeyIndex, Hash: keyHash}).List(v.Reader) {
		if encoded := v.getRecord(schema.NewOrderID(owner, id)); encoded != nil && HaveSameKey(mustDecodeRecord(encoded).Request, request) {
			return bytes.Clone(encoded)
		}
	}
	return nil
}

// Replay answers an encoded keyed request from the encoded record that its key already has.
func Replay(request, encoded []byte) schema.Response {
	original := mustDecodeRecord(encoded).Request
	requested := schema.PeekOperation(request)
	isCancelled := schema.PeekOperation(original) == schema.Cancel && operation.FindSpec(requested).IsCancellable
	if requested == schema.Cancel || isCancelled || IsSameRequest(request, original) {
		return schema.Response{IsReplayed: true, Body: encoded}
	}
	return schema.Response{Code: schema.KeyReused}
}

// IsSameRequest ignores the order of lines, and what the coordinator adds to a refund or to the end of a hold.
func IsSameRequest(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	_, hasHold := schema.PeekHold(a)
	return (len(a) == len(b) || hasHold || schema.PeekOperation(a) == schema.Refund) && bytes.Equal(NormalizeRequest(a), NormalizeRequest(b))
}

// NormalizeRequest returns one encoding for all requests for which IsSameRequest is true.
func NormalizeRequest(encoded []byte) []byte {
	var request schema.Request
	if request.Decode(encoded) != nil {
		return encoded
	}
	lines := request.Cart.Lines
	if part := request.Refunded; part != nil && part.IsRequested {
		lines, part.Progress = part.Lines, schema.RefundProgress{}
	} else {
		request.Refunded = nil
	}
	if hold := request.Cart.Hold; hold != nil {
		*hold, request.Names = schema.HoldReference{Text: hold.Text}, nil
	}
	slices.SortFunc(lines, schema.Line.Compare)
	return request.Append(nil)
}
