// Package index has the tables that order and payment groups have in common: the hash indexes from keys and customers
// to attempts, and the refunds. Hashes can collide, so callers compare the rows that an index leads to.
package index

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// prefetchCount bounds the reads that one list queues ahead of a write to the log.
const prefetchCount = 32

// Hasher is the seed of a cluster's indexes.
type Hasher uint64

// HashName returns the hash of a customer ID or SKU.
func (h Hasher) HashName(name []byte) uint64 { return xxh3.HashSeed(name, uint64(h)) }

// HashKey returns the hash of an idempotency key or a card authorization, given the hash of its owner.
func (Hasher) HashKey(ownerHash uint64, key []byte) uint64 { return xxh3.HashSeed(key, ownerHash) }

// SKUFilter is a Bloom filter of an order's SKUs. It follows the attempt in an order group's state.CustomerIndex, so
// that a purchase limit reads about 2% of the customer's orders of other SKUs.
type SKUFilter uint16

// HashSKU returns the filter of one SKU.
func (h Hasher) HashSKU(sku []byte) SKUFilter {
	hash := h.HashName(sku)
	return 1<<(hash&15) | 1<<(hash>>4&15) | 1<<(hash>>8&15)
}

// HashCart returns the filter of an encoded checkout.
func (h Hasher) HashCart(request []byte) (filter SKUFilter) {
	for line := range schema.PeekLines(request) {
		filter |= h.HashSKU(line.SKU)
	}
	return filter
}

// MayContain reports whether f has all bits of other.
func (f SKUFilter) MayContain(other SKUFilter) bool { return f&other == other }

// Writer adds index entries and refunds.
type Writer struct {
	Hasher
	put    state.PutFunc
	buffer []byte
}

// NewWriter returns a Writer whose hashes are keyed by seed.
func NewWriter(put state.PutFunc, seed uint64) *Writer {
	return &Writer{Hasher: Hasher(seed), put: put}
}

// SetPut replaces the function of NewWriter.
func (w *Writer) SetPut(put state.PutFunc) { w.put = put }

func appendEntry(buffer []byte, hash uint64, id schema.AttemptID) []byte {
	return id.AppendKey(binary.BigEndian.AppendUint64(buffer, hash))
}

// Add records an attempt under a hash.
func (w *Writer) Add(table state.Table, hash uint64, id schema.AttemptID) {
	w.buffer = appendEntry(w.buffer[:0], hash, id)
	w.put(table, w.buffer, nil)
}

// AddOrder records an order under its customer's hash. skus is the result of HashCart.
func (w *Writer) AddOrder(customerHash uint64, id schema.AttemptID, skus SKUFilter) {
	w.buffer = binary.BigEndian.AppendUint16(appendEntry(w.buffer[:0], customerHash, id), uint16(skus))
	w.put(state.CustomerIndex, w.buffer, nil)
}

// Query selects the attempts under a hash.
type Query struct {
	Table state.Table
	Hash  uint64
	// End, unless it is zero, follows the last selected attempt.
	First, End schema.AttemptID
	// Limit 0 selects all attempts.
	Limit int
	// SKUs, unless it is empty, selects the orders that may have any of them.
	SKUs []SKUFilter
}

// List returns the attempts that q selects, in ascending order.
func (q Query) List(reader state.Reader) []schema.AttemptID {
	attempts, _ := q.Scan(reader)
	return attempts
}

// Scan is List with the number of entries that it has visited.
func (q Query) Scan(reader state.Reader) (attempts []schema.AttemptID, visitedCount int) {
	s := &queryScan{Query: q}
	reader.ScanHash(q.Table, appendEntry(s.start[:0], q.Hash, q.First), s.visitEntry)
	return s.attempts, s.visitedCount
}

const entrySize = state.HashSize + schema.AttemptKeySize

// queryScan has all that a typical Scan passes to its Reader, in one allocation.
type queryScan struct {
	Query
	attempts     []schema.AttemptID
	visitedCount int
	start        [entrySize]byte
	firstAttempt [1]schema.AttemptID
}

func (s *queryScan) visitEntry(key []byte) (mayContinue bool) {
	attempt := schema.ParseAttemptKey(key[:entrySize])
	if s.End != (schema.AttemptID{}) && attempt.Compare(s.End) >= 0 {
		return false
	}
	s.visitedCount++
	if len(s.SKUs) == 0 || slices.ContainsFunc(s.SKUs, SKUFilter(binary.BigEndian.Uint16(key[entrySize:])).MayContain) {
		if s.attempts == nil {
			s.attempts = s.firstAttempt[:0]
		}
		s.attempts = append(s.attempts, attempt)
	}
	return s.Limit == 0 || len(s.attempts) < s.Limit
}

// RowSource locates the rows that an index leads to: each key is KeyPrefix and the result of AppendRowKey.
type RowSource struct {
	Table     state.Table
	KeyPrefix []byte
}

// prefetchRows starts the disk reads of a customer's rows together, since each is in another block.
func (s RowSource) prefetchRows(reader state.Reader, attempts []schema.AttemptID) {
	if prefetcher, canPrefetch := reader.(state.Prefetcher); canPrefetch {
		for _, id := range attempts {
			prefetcher.PrefetchRecord(s.Table, id.AppendKey(slices.Clip(s.KeyPrefix)))
		}
	}
}

// ListCustomerPage returns a page of a customer's rows, oldest first. readItem returns the item of an order,
// or nil if it belongs to another customer.
func (h Hasher) ListCustomerPage(reader state.Reader, request *schema.Request, rows RowSource, readItem func(schema.OrderID) []byte) schema.Response {
	query := Query{Table: state.CustomerIndex, Hash: h.HashName(request.Owner), Limit: request.Limit + 1}
	if len(request.Cursor) == schema.AttemptKeySize {
		query.First = schema.ParseAttemptKey(request.Cursor)
	} else if len(request.Cursor) > 0 {
		return schema.Response{Code: schema.InvalidRequest}
	}
	page := schema.PageBuilder{Limit: request.Limit}
	attempts := query.List(reader)
	for i, id := range attempts {
		if page.IsFull() || i == request.Limit {
			return schema.Response{Body: page.Finish(id.AppendKey(nil), true)}
		}
		if i%prefetchCount == 0 {
			rows.prefetchRows(reader, attempts[i:min(i+prefetchCount, len(attempts))])
		}
		if item := readItem(schema.NewOrderID(request.Owner, id)); item != nil {
			page.Add(item)
		}
	}
	return schema.Response{Body: page.Finish(nil, false)}
}
