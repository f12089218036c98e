// Package index maintains the hash indexes from keys, customers and refunds to attempts.
// Hashes can collide, so callers compare the rows that an index leads to.
package index

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Index reads and writes the index tables of one store.
type Index struct {
	store state.Store
	seed  uint64
	key   []byte
	// The remaining fields let List use one closure for all calls.
	found   []schema.AttemptID
	limit   int
	collect func(key []byte) bool
}

// New returns an Index whose hashes are keyed by seed.
func New(store state.Store, seed uint64) *Index {
	x := &Index{store: store, seed: seed}
	x.collect = func(key []byte) bool {
		x.found = append(x.found, schema.ParseAttemptKey(key))
		return len(x.found) < x.limit
	}
	return x
}

// HashName returns the hash of a customer ID or SKU.
func (x *Index) HashName(name []byte) uint64 { return xxh3.HashSeed(name, x.seed) }

// HashKey returns the hash of an idempotency key, given the hash of its owner.
func (*Index) HashKey(ownerHash uint64, key []byte) uint64 { return xxh3.HashSeed(key, ownerHash) }

func (x *Index) encodeKey(hash uint64, id schema.AttemptID) []byte {
	x.key = id.AppendKey(binary.BigEndian.AppendUint64(x.key[:0], hash))
	return x.key
}

// Add records an attempt under a hash.
func (x *Index) Add(table state.Table, hash uint64, id schema.AttemptID) {
	x.store.Put(table, x.encodeKey(hash, id), nil)
}

// PrefetchHash announces a call of List.
func (x *Index) PrefetchHash(table state.Table, hash uint64) { x.store.PrefetchHash(table, hash) }

// List returns up to limit attempts under a hash, from first upward. The result is valid until the next List or IsRefunded.
func (x *Index) List(table state.Table, hash uint64, first schema.AttemptID, limit int) []schema.AttemptID {
	x.found, x.limit = x.found[:0], limit
	x.store.ScanHash(table, x.encodeKey(hash, first), x.collect)
	return x.found
}

// hashOrder differs for any two orders with the same attempt, so the refund index is exact.
func (x *Index) hashOrder(id schema.OrderID) uint64 {
	x.key = id.Attempt.AppendKey(x.key[:0])
	return xxh3.HashSeed(x.key, x.seed) ^ uint64(id.Slot)
}

// MarkRefunded records the refund of an order.
func (x *Index) MarkRefunded(id schema.OrderID) {
	x.Add(state.RefundIndex, x.hashOrder(id), id.Attempt)
}

// IsRefunded reports whether MarkRefunded was called for an order.
func (x *Index) IsRefunded(id schema.OrderID) bool {
	found := x.List(state.RefundIndex, x.hashOrder(id), id.Attempt, 1)
	return len(found) == 1 && found[0] == id.Attempt
}

// ListCustomerPage returns a page of a customer's rows, oldest first. readItem returns the item of an attempt,
// or nil if it belongs to another customer. The result is nil for an invalid cursor.
func (x *Index) ListCustomerPage(request *schema.Request, readItem func(schema.AttemptID) []byte) []byte {
	var first schema.AttemptID
	if len(request.Cursor) == schema.AttemptKeySize {
		first = schema.ParseAttemptKey(request.Cursor)
	} else if len(request.Cursor) > 0 {
		return nil
	}
	page := schema.PageBuilder{Limit: request.Limit}
	// readItem may call List.
	ids := slices.Clone(x.List(state.CustomerIndex, x.HashName(request.Owner), first, request.Limit+1))
	for i, id := range ids {
		if page.IsFull() || i == request.Limit {
			return page.Finish(id.AppendKey(nil), true)
		}
		if item := readItem(id); item != nil {
			page.Add(item)
		}
	}
	return page.Finish(nil, false)
}
