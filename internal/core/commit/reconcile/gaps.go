package reconcile

import (
	"bytes"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Gaps are the orders and SKUs that a partial scan omits, because a group cannot read them. A value is never modified.
type Gaps struct {
	// attempts has the keys of the attempts of one coordinator's orders.
	attempts, skus keyRanges
}

// Merge returns the gaps of both.
func (g Gaps) Merge(other Gaps) Gaps {
	return Gaps{g.attempts.merge(other.attempts...), g.skus.merge(other.skus...)}
}

// Equal reports whether both omit the same keys.
func (g Gaps) Equal(other Gaps) bool {
	return slices.Equal(g.attempts, other.attempts) && slices.Equal(g.skus, other.skus)
}

// Covers reports whether g omits all that other does.
func (g Gaps) Covers(other Gaps) bool { return g.Merge(other).Equal(g) }

func (g Gaps) containsOrder(order schema.OrderID) bool {
	return g.attempts.contains(order.Attempt.AppendKey(make([]byte, 0, schema.AttemptKeySize)))
}

// Append appends the encoding of g.
func (g Gaps) Append(buffer []byte) []byte { return g.skus.append(g.attempts.append(buffer)) }

// ReadGaps reads a value written by Gaps.Append.
func ReadGaps(reader *codec.Reader) Gaps { return Gaps{readKeyRanges(reader), readKeyRanges(reader)} }

// keyRange includes both of its keys.
type keyRange struct{ first, last string }

// keyRanges ascend and are disjoint.
type keyRanges []keyRange

// endKey follows every SKU, which is text, and the key of every attempt.
var endKey = strings.Repeat("\xff", schema.AttemptKeySize)

func (r keyRanges) merge(others ...keyRange) (merged keyRanges) {
	all := slices.Concat(r, others)
	slices.SortFunc(all, func(a, b keyRange) int { return strings.Compare(a.first, b.first) })
	for _, keys := range all {
		if last := len(merged) - 1; last >= 0 && keys.first <= merged[last].last {
			merged[last].last = max(merged[last].last, keys.last)
		} else {
			merged = append(merged, keys)
		}
	}
	return merged
}

func (r keyRanges) contains(key []byte) bool {
	i, _ := slices.BinarySearchFunc(r, string(key), func(keys keyRange, key string) int { return strings.Compare(keys.last, key) })
	return i < len(r) && r[i].first <= string(key)
}

func (r keyRanges) append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(r)))
	for _, keys := range r {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, []byte(keys.first)), []byte(keys.last))
	}
	return buffer
}

func readKeyRanges(reader *codec.Reader) (r keyRanges) {
	for range reader.ReadCount() {
		r = append(r, keyRange{string(reader.ReadBytes()), string(reader.ReadBytes())})
	}
	return r.merge()
}

// scanAroundDamage is Scan up to the key end, if that is not nil. Instead of failing, it calls addGap with two keys that
// enclose the damage. It has visited the first, unless that is start, and omits the last, which is nil at the end.
func scanAroundDamage(reader state.Reader, table state.Table, start, end []byte, visit func(key, value []byte) bool, addGap func(first, last []byte)) {
	skipper, previous, next := state.SkipDamage(reader), bytes.Clone(start), bytes.Clone(start)
	advance := func(key []byte) {
		previous = append(previous[:0], key...)
		next = append(append(next[:0], key...), 0)
	}
	scanRest := func() {
		reader.Scan(table, bytes.Clone(next), func(key, value []byte) bool {
			advance(key)
			return visit(key, value)
		})
	}
	for !skipper.ReadIfIntact(scanRest) {
		// That row can be from another file and inside the damage, which the next scan then meets again.
		var last []byte
		skipper.ScanIntact(table, next, func(key, _ []byte) bool {
			if end == nil || bytes.Compare(key, end) < 0 {
				last = bytes.Clone(key)
			}
			return false
		})
		if addGap(previous, last); last == nil {
			return
		}
		advance(last)
	}
}
