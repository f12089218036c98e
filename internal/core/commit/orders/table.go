// Package orders stores an order group's outcomes, orders and events, and answers reads from them.
package orders

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Table is the applied state of one order group. Returned records are valid until the next call.
type Table struct {
	*index.Index
	store state.Store
	// events has the events of the entry that is being applied.
	events    []byte
	purchases purchaseCache
	key       []byte
	request   schema.Request
}

// NewTable returns the Table in store.
func NewTable(store state.Store, hashSeed uint64) *Table {
	return &Table{Index: index.New(store, hashSeed), store: store}
}

// mustDecodeRecord decodes bytes that this cluster wrote and that a checksum has covered since.
func mustDecodeRecord(encoded []byte) schema.Record {
	record, err := schema.DecodeRecord(encoded)
	if err != nil {
		panic(fmt.Sprintf("stored record %x: %v", encoded, err))
	}
	return record
}

func (t *Table) mustDecodeRequest(encoded []byte) *schema.Request {
	if err := t.request.Decode(encoded); err != nil {
		panic(fmt.Sprintf("stored request %x: %v", encoded, err))
	}
	return &t.request
}

// AddRecord stores a decision with everything that derives from it.
func (t *Table) AddRecord(encoded []byte) {
	cpucache.PrefetchAhead(encoded)
	record := mustDecodeRecord(encoded)
	operation, owner, key := schema.PeekKey(record.Request)
	if !record.Code.IsOutcome() || !operation.IsKeyed() && operation != schema.CreateAccounts {
		panic(fmt.Sprintf("committed record of attempt %v: unknown outcome %d or operation %d", record.Attempt, record.Code, operation))
	}
	t.key = record.Attempt.AppendKey(t.key[:0])
	t.store.Put(state.Outcomes, t.key, encoded)
	if !operation.IsKeyed() {
		return
	}
	ownerHash := t.HashName(owner)
	t.Add(state.KeyIndex, t.HashKey(ownerHash, key), record.Attempt)
	switch {
	case record.Code != schema.OK:
	case operation == schema.Checkout:
		t.Add(state.CustomerIndex, ownerHash, record.Attempt)
		t.events = event{order: record.Attempt}.append(t.events)
		t.updatePurchases(owner, record.Attempt, +1)
	case operation == schema.Refund:
		orderID := t.mustDecodeRequest(record.Request).Order
		t.MarkRefunded(orderID)
		t.events = event{order: orderID.Attempt, isRefund: true, refund: record.Attempt}.append(t.events)
		t.updatePurchases(owner, orderID.Attempt, -1)
	}
}

// GetRecord returns the encoded decision of an attempt, or nil.
func (t *Table) GetRecord(id schema.AttemptID) []byte {
	t.key = id.AppendKey(t.key[:0])
	if encoded, isFound := t.store.Get(state.Outcomes, t.key); isFound {
		return encoded
	}
	return nil
}

// IsCommitted reports whether a stored commit names exactly this attempt.
func (t *Table) IsCommitted(id schema.AttemptID) bool {
	encoded := t.GetRecord(id)
	return encoded != nil && mustDecodeRecord(encoded).Code == schema.OK
}

func isOrder(encoded []byte) bool {
	record := mustDecodeRecord(encoded)
	return record.Code == schema.OK && schema.PeekOperation(record.Request) == schema.Checkout
}

// FindOrder returns the encoded record of an order, or nil.
func (t *Table) FindOrder(id schema.OrderID) []byte {
	encoded := t.GetRecord(id.Attempt)
	if encoded == nil || !isOrder(encoded) {
		return nil
	}
	if record := mustDecodeRecord(encoded); record.GetOrderID() != id {
		return nil
	}
	return encoded
}
