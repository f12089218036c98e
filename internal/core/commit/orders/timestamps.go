package orders

import (
	"sort"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// FindLastTimestamp returns the CreatedAt of the record with the highest attempt, or 0. The store scans only upward, so
// this is a binary search, of 80 seeks.
func (v View) FindLastTimestamp() (createdAt int64) {
	// The last search that finds a record finds the highest one.
	isBeyondLast := func(id schema.AttemptID) bool {
		isBeyond := true
		v.Scan(state.Outcomes, id.AppendKey(nil), func(_, record []byte) bool {
			createdAt, isBeyond = mustDecodeRecord(record).CreatedAt, false
			return false
		})
		return isBeyond
	}
	if isBeyondLast(schema.AttemptID{}) {
		return 0
	}
	lastTerm := sort.Search(1<<32, func(term int) bool { return isBeyondLast(schema.AttemptID{Term: uint64(term)}) }) - 1
	sort.Search(1<<48, func(sequence int) bool {
		return isBeyondLast(schema.AttemptID{Term: uint64(lastTerm), Sequence: uint64(sequence)})
	})
	return createdAt
}
