// Package holds has an order group's two tables of holds, which derive from its records.
//
// state.Holds has each hold's state, in the order of their expiry. state.CustomerHolds has each customer's active holds in
// one row, so that counting them costs one read, however many have ended.
package holds

import (
	"encoding/binary"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	timeSize = 6
	keySize  = timeSize + schema.OrderKeySize

	// An entry of a customer's row is the hold's attempt, its index.SKUFilter, and a byte that marks an end without its hold.
	filterOffset = schema.AttemptKeySize
	endOffset    = filterOffset + 2
	entrySize    = endOffset + 1
)

// Position orders holds by their expiry. One with a zero ID precedes all holds with its time.
type Position struct {
	ExpiresAt int64
	ID        schema.HoldID
}

// AppendKey appends the key in state.Holds.
func (p Position) AppendKey(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(p.ExpiresAt>>32)), uint32(p.ExpiresAt))
	return schema.OrderID(p.ID).AppendKey(buffer)
}

// ParseKey reverses Position.AppendKey.
func ParseKey(key []byte) Position {
	id := schema.HoldID{Attempt: schema.ParseAttemptKey(key[:keySize-2]), Slot: layout.Slot(binary.BigEndian.Uint16(key[keySize-2:]))}
	return Position{ExpiresAt: int64(binary.BigEndian.Uint64(key) >> (64 - 8*timeSize)), ID: id}
}

// IsActive takes a value of state.Holds.
func IsActive(value []byte) bool { return schema.HoldStatus(value[0]) == schema.HoldActive }

// GetState returns that of a stored hold.
func GetState(reader state.Reader, position Position) schema.HoldState {
	value, _ := reader.Get(state.Holds, position.AppendKey(make([]byte, 0, keySize)))
	encoded := codec.NewReader(value)
	return schema.ReadHoldState(&encoded)
}

// ListActive returns the attempts of a customer's active holds that may have skus.
func ListActive(reader state.Reader, customer []byte, skus index.SKUFilter) (attempts []schema.AttemptID) {
	row, _ := reader.Get(state.CustomerHolds, customer)
	for entry := range slices.Chunk(row, entrySize) {
		if entry[endOffset] == 0 && index.SKUFilter(binary.BigEndian.Uint16(entry[filterOffset:])).MayContain(skus) {
			attempts = append(attempts, schema.ParseAttemptKey(entry[:filterOffset]))
		}
	}
	return attempts
}

// CountActive returns the number of a customer's active holds.
func CountActive(reader state.Reader, customer []byte) (count int) {
	row, _ := reader.Get(state.CustomerHolds, customer)
	for entry := range slices.Chunk(row, entrySize) {
		count += int(1 - entry[endOffset])
	}
	return count
}

// IsListedActive reports whether a customer's row has the hold of attempt as active. It also does the job of ProbeCustomer.
func IsListedActive(reader state.Reader, customer []byte, attempt schema.AttemptID) bool {
	row, _ := reader.Get(state.CustomerHolds, customer)
	for entry := range slices.Chunk(row, entrySize) {
		if schema.ParseAttemptKey(entry[:filterOffset]) == attempt {
			return entry[endOffset] == 0
		}
	}
	return false
}

// ProbeCustomer reads the row that every replica needs to apply the end of a customer's hold. A leader calls it first, so
// that it accepts no change of a lost row.
func ProbeCustomer(reader state.Reader, customer []byte) { reader.Get(state.CustomerHolds, customer) }

// Store is the part of state.Store that a Writer uses.
type Store interface {
	Get(table state.Table, key []byte) (value []byte, isFound bool)
	Put(table state.Table, key, value []byte)
	StartRead(read func(state.Reader), done func(isComplete bool))
}

// UnpairedCounts has the number of holds without an end, and of ends without a hold, by the minute of their expiry. It has no zeros.
type UnpairedCounts map[int64]int

const millisecondsPerMinute = 60_000

func (c UnpairedCounts) observeWrite(expiresAt int64, hasCounterpart bool) {
	switch minute := expiresAt / millisecondsPerMinute; {
	case !hasCounterpart:
		c[minute]++
	case c[minute] == 1:
		delete(c, minute)
	default:
		c[minute]--
	}
}

// FindActiveFrom returns a lower bound of limit and of the expiry of every active hold.
func (c UnpairedCounts) FindActiveFrom(limit int64) int64 {
	for minute := range c {
		limit = min(limit, minute*millisecondsPerMinute)
	}
	return limit
}

// Writer changes both tables.
type Writer struct {
	Store  Store
	Hasher index.Hasher
	// Unpaired is nil, or has observed every write since the tables were empty.
	Unpaired UnpairedCounts
	// IsLeader is true while the replica leads.
	IsLeader bool
	// counts is nil until the first call of Write.
	counts            *entryCounts
	recentWriteCount  int
	buffer, onlyEntry []byte
}

// Reset follows a replacement of the store's contents.
func (w *Writer) Reset() { w.Unpaired, w.counts = nil, nil }

// HasFewerActive returns true only if the customer has fewer than count active holds. It reads no row.
// With lasting damage it returns false, so that the caller's read of the row does the job of ProbeCustomer.
func (w *Writer) HasFewerActive(customerHash uint64, count int) bool {
	if reporter, isReporter := w.Store.(state.RepairReporter); isReporter && reporter.IsRepairFailing() {
		return false
	}
	bound, isKnown := w.counts.getBound(customerHash)
	return isKnown && bound < count
}

// TakeRecentUse reports whether Write was called often enough, since the last call, to pay for PrefetchCustomer.
func (w *Writer) TakeRecentUse() (isBusy bool) {
	const minWriteCount = 8
	isBusy, w.recentWriteCount = w.recentWriteCount >= minWriteCount, 0
	return isBusy
}

// PrefetchCustomer announces a call of Write or HasFewerActive.
func (w *Writer) PrefetchCustomer(customerHash uint64) {
	if w.counts != nil {
		cpucache.PrefetchValue(&w.counts.counters[getCounterIndex(customerHash)])
	}
}

// Write stores a new hold, or the end of an active one.
func (w *Writer) Write(hold *schema.HoldView, customerHash uint64) {
	if w.recentWriteCount++; w.counts == nil {
		w.counts = scanCounts(w.Store, w.Hasher)
	}
	var row []byte
	isLost := false
	laterRowStore, _ := w.Store.(state.LaterRowStore)
	switch bound, isKnown := w.counts.getBound(customerHash); {
	case isKnown && bound == 0:
	case isKnown && bound == 1 && hold.Status != schema.HoldActive: // The row has only this hold.
		w.onlyEntry = append(hold.ID.Attempt.AppendKey(w.onlyEntry[:0]), 0, 0, 0)
		row = w.onlyEntry
	case laterRowStore != nil:
		row, _, isLost = laterRowStore.GetRowOrLater(state.CustomerHolds, hold.Customer, nil, w.IsLeader)
	default:
		row, _ = w.Store.Get(state.CustomerHolds, hold.Customer)
	}
	if isLost {
		laterRowStore.DeferChange(state.CustomerHolds, hold.Customer, w.appendEntry(nil, hold))
	}
	if isLost || laterRowStore != nil && laterRowStore.IsLaterRow(hold.Customer) {
		w.counts.invalidate()
		w.writeState(hold, hold.Status != schema.HoldActive) // In this group's own records, a hold precedes its end.
	} else if w.counts.observeWrite(customerHash, w.writeRows(hold, row)) {
		w.counts = nil
	}
}

// Restore is Write for another cluster's record. A hold and its end cancel each other in the customer's row, so they may
// arrive in either order.
func (w *Writer) Restore(hold *schema.HoldView) {
	w.counts = nil
	row, _ := w.Store.Get(state.CustomerHolds, hold.Customer)
	w.writeRows(hold, row)
}

// writeRows takes the customer's current row, and returns the change of its number of entries.
func (w *Writer) writeRows(hold *schema.HoldView, row []byte) (addedEntryCount int) {
	var hasCounterpart bool
	if w.buffer, hasCounterpart = appendOtherEntries(w.buffer[:0], row, hold.ID.Attempt); !hasCounterpart {
		w.buffer = w.appendEntry(w.buffer, hold)
	}
	addedEntryCount = (len(w.buffer) - len(row)) / entrySize
	w.Store.Put(state.CustomerHolds, hold.Customer, w.buffer)
	w.writeState(hold, hasCounterpart)
	return addedEntryCount
}

// appendOtherEntries appends the entries of row, except that of attempt.
func appendOtherEntries(buffer, row []byte, attempt schema.AttemptID) (result []byte, hasAttempt bool) {
	for entry := range slices.Chunk(row, entrySize) {
		if schema.ParseAttemptKey(entry[:filterOffset]) == attempt {
			hasAttempt = true
		} else {
			buffer = append(buffer, entry...)
		}
	}
	return buffer, hasAttempt
}

func (w *Writer) appendEntry(buffer []byte, hold *schema.HoldView) []byte {
	var skus index.SKUFilter
	for i := range hold.Lines {
		skus |= w.Hasher.HashSKU(hold.Lines[i].SKU)
	}
	return codec.AppendBool(binary.BigEndian.AppendUint16(hold.ID.Attempt.AppendKey(buffer), uint16(skus)), hold.Status != schema.HoldActive)
}

// writeState changes state.Holds. hasCounterpart means that the customer's row had an entry of the hold.
func (w *Writer) writeState(hold *schema.HoldView, hasCounterpart bool) {
	if w.Unpaired != nil {
		w.Unpaired.observeWrite(hold.ExpiresAt, hasCounterpart)
	}
	if hold.Status != schema.HoldActive || !hasCounterpart {
		w.buffer = hold.Append(Position{hold.ExpiresAt, hold.ID}.AppendKey(w.buffer[:0]))
		w.Store.Put(state.Holds, w.buffer[:keySize], w.buffer[keySize:])
	}
}

// ApplyDeferredChange is the state.ChangeFunc of state.CustomerHolds, whose changes are entries.
func ApplyDeferredChange(row []byte, _ bool, entry []byte) (nextRow []byte, nextExists bool) {
	nextRow, hasCounterpart := appendOtherEntries(nil, row, schema.ParseAttemptKey(entry[:filterOffset]))
	if !hasCounterpart {
		nextRow = append(nextRow, entry...)
	}
	return nextRow, true
}
