// Package orders stores an order group's outcomes, orders and events, and answers reads from them.
package orders

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Table writes the applied state of one order group.
type Table struct {
	*index.Writer
	put state.PutFunc
	// events has the events of the entry that is being applied.
	events []byte
	key    []byte
}

// NewTable returns a Table that writes through put.
func NewTable(put state.PutFunc, hashSeed uint64) *Table {
	return &Table{Writer: index.NewWriter(put, hashSeed), put: put}
}

// mustDecodeRecord decodes bytes that this cluster wrote and that a checksum has covered since.
func mustDecodeRecord(encoded []byte) schema.Record {
	record, err := schema.DecodeRecord(encoded)
	if err != nil {
		panic(fmt.Sprintf("stored record %x: %v", encoded, err))
	}
	return record
}

func mustDecodeRequest(encoded []byte) (request schema.Request) {
	if err := request.Decode(encoded); err != nil {
		panic(fmt.Sprintf("stored request %x: %v", encoded, err))
	}
	return request
}

// AddRecord stores a decision with everything that derives from it.
func (t *Table) AddRecord(encoded []byte) { t.addRecord(encoded, false) }

// RestoreRecord is AddRecord for a record of another cluster.
func (t *Table) RestoreRecord(encoded []byte) (createdAt int64) {
	t.addRecord(encoded, true)
	return mustDecodeRecord(encoded).CreatedAt
}

func (t *Table) addRecord(encoded []byte, isRestored bool) {
	cpucache.PrefetchAhead(encoded)
	record := mustDecodeRecord(encoded)
	operation, owner, key := schema.PeekKey(record.Request)
	if !record.Code.IsOutcome() || !operation.IsKeyed() && operation != schema.CreateAccounts {
		panic(fmt.Sprintf("committed record of attempt %v: unknown outcome %d or operation %d", record.Attempt, record.Code, operation))
	}
	t.key = index.AppendRowKey(t.key[:0], owner, record.Attempt, isRestored)
	t.put(state.Outcomes, t.key, encoded)
	if !operation.IsKeyed() {
		return
	}
	ownerHash := t.HashName(owner)
	t.Add(state.KeyIndex, t.HashKey(ownerHash, key), record.Attempt)
	e := event{order: schema.OrderID{Attempt: record.Attempt}, hasSlot: isRestored}
	if isRestored {
		e.order.Slot = layout.HashSlot(owner)
	}
	switch {
	case record.Code != schema.OK:
	case operation == schema.Checkout:
		t.AddOrder(ownerHash, record.Attempt, record.Request)
		t.events = e.append(t.events)
	case operation == schema.Refund:
		orderID := mustDecodeRequest(record.Request).Order
		t.AddRefund(schema.RefundRow{Order: orderID, Attempt: record.Attempt, CreatedAt: record.CreatedAt})
		e.order, e.isRefund, e.refund = orderID, true, record.Attempt
		t.events = e.append(t.events)
	}
}
