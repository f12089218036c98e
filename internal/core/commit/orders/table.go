// Package orders stores an order group's outcomes, orders and events, and answers reads from them.
package orders

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Table writes the applied state of one order group.
type Table struct {
	*index.Writer
	// Holds needs its Store before the first record of a hold.
	Holds holds.Writer
	put   state.PutFunc
	// events has the events of the entry that is being applied.
	events  []byte
	key     []byte
	request schema.Request
	// source is that of the record being added.
	source recordSource
	// CheckoutCount counts the orders that this Table has added, without restored ones.
	CheckoutCount uint64
	// EventCount counts the events that this Table has added. BucketEventCounts has its value after the last event of each
	// schema.GetFeedBucket.
	EventCount        uint64
	BucketEventCounts [schema.MaxPartitionCount]uint64
}

// NewTable returns a Table that writes through put.
func NewTable(put state.PutFunc, hashSeed uint64) *Table {
	return &Table{Writer: index.NewWriter(put, hashSeed), Holds: holds.Writer{Hasher: index.Hasher(hashSeed)}, put: put}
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

// recordSource decides the key of a record, and whether it makes an event.
type recordSource uint8

const (
	ownRecord recordSource = iota
	restoredRecord
	// importedRecord is a restored one whose event arrives separately.
	importedRecord
)

// AddRecord stores a decision with everything that derives from it.
func (t *Table) AddRecord(encoded []byte) {
	cpucache.PrefetchAhead(encoded)
	if !t.addPlainCheckout(encoded) {
		t.addRecord(encoded, ownRecord)
	}
}

// addPlainCheckout has the effect of addRecord on the usual record, and returns false for any other.
func (t *Table) addPlainCheckout(encoded []byte) bool {
	var checkout schema.PlainCheckout
	if !checkout.Open(encoded) {
		return false
	}
	t.key = checkout.Attempt.AppendKey(t.key[:0])
	customerHash, slot := t.HashName(checkout.Customer), layout.HashSlot(checkout.Customer)
	var skus index.SKUFilter
	for range checkout.LineCount {
		skus |= t.HashSKU(checkout.ReadSKU())
	}
	t.put(state.Outcomes, t.key, encoded)
	t.Add(state.KeyIndex, t.HashKey(customerHash, checkout.Key), checkout.Attempt)
	t.AddOrder(customerHash, checkout.Attempt, skus)
	t.CheckoutCount++
	t.addCommitEvent(slot, checkout.Attempt)
	return true
}

// RestoreRecord is AddRecord for a record of another cluster.
func (t *Table) RestoreRecord(encoded []byte) { t.addRecord(encoded, restoredRecord) }

func (t *Table) addRecord(encoded []byte, source recordSource) {
	record := mustDecodeRecord(encoded)
	stored, owner, key := schema.PeekKey(record.Request)
	spec := operation.FindSpec(stored)
	if !record.Code.IsOutcome() || spec == nil {
		panic(fmt.Sprintf("committed record of attempt %v: unknown outcome %d or operation %d", record.Attempt, record.Code, stored))
	}
	t.key = index.AppendRowKey(t.key[:0], owner, record.Attempt, source != ownRecord)
	t.put(state.Outcomes, t.key, encoded)
	if !spec.IsKeyed() {
		return
	}
	ownerHash := t.HashName(owner)
	t.Add(state.KeyIndex, t.HashKey(ownerHash, key), record.Attempt)
	if record.Code == schema.OK && spec.Apply != nil {
		t.source = source
		spec.Apply((*commitWriter)(t), operation.Commit{Attempt: record.Attempt, CreatedAt: record.CreatedAt, OwnerHash: ownerHash, Request: record.Request})
	}
}

// commitWriter implements operation.Writer.
type commitWriter Table

func (w *commitWriter) AddOrder(order operation.Commit) {
	if w.source == ownRecord {
		w.CheckoutCount++
	}
	w.Writer.AddOrder(order.OwnerHash, order.Attempt, w.HashCart(order.Request))
	if w.source == importedRecord {
		return
	}
	_, customer, _ := schema.PeekKey(order.Request)
	(*Table)(w).addEvent(event{order: schema.NewOrderID(customer, order.Attempt), hasSlot: w.source == restoredRecord, hasSlotHint: true})
}

func (w *commitWriter) AddRefund(refund schema.RefundRow) {
	w.Writer.AddRefund(refund)
	if w.source != importedRecord {
		(*Table)(w).addEvent(event{order: refund.Order, refund: refund.Attempt, isRefund: true, hasSlot: w.source == restoredRecord})
	}
}

func (w *commitWriter) Put(table state.Table, key, value []byte) { w.put(table, key, value) }
