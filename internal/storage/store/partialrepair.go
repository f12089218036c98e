package store

import (
	"bytes"
	"cmp"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// A file cannot be rewritten while no replica supplies one of its lost ranges. The rows of its other lost ranges then
// go into a new file with the same span, directly after it, where a lookup finds them before it reaches the damage.

// maxFailedRangeCount bounds the time of an attempt whose sources are unreachable.
const maxFailedRangeCount = 16

// rangeID is a comparable sstable.KeyRange.
type rangeID struct{ first, last string }

// canRepairPartially is false for an index, whose lookups read every file.
func (r *fileRepair) canRepairPartially() bool {
	return r.tree.IsRepairFailing() && r.request.table.GetKind() != state.IndexKind
}

// fetchRanges returns the ranges that sources supplied completely, and the first error.
func (r *fileRepair) fetchRanges(salvage sstable.Salvage, sources []RepairSource) (fetched []rangeID, firstError error) {
	failedCount := 0
	for queue := slices.Clip(salvage.LostRanges); len(queue) > 0; queue = queue[1:] {
		keys := queue[0]
		err := r.fetchRange(keys, sources)
		if err == nil {
			fetched = append(fetched, rangeID{string(keys.First), string(keys.Last)})
			continue
		}
		firstError = cmp.Or(firstError, err)
		if failedCount++; failedCount == maxFailedRangeCount || !r.canRepairPartially() {
			break
		}
		// The sources may have the blocks on either side of the one at which they stopped.
		ends := salvage.LostBlockEnds
		failed, _ := slices.BinarySearchFunc(ends, r.request.keys.First, bytes.Compare)
		if failed > 0 && bytes.Compare(ends[failed-1], keys.First) >= 0 {
			fetched = append(fetched, rangeID{string(keys.First), string(ends[failed-1])})
		}
		if failed < len(ends) && bytes.Compare(ends[failed], keys.Last) < 0 {
			queue = append(queue, sstable.KeyRange{First: append(slices.Clip(ends[failed]), 0), Last: keys.Last})
		}
	}
	return fetched, firstError
}

// commitPartialRepair adds the received rows to the store, unless earlier attempts have added all ranges in fetched.
func (r *fileRepair) commitPartialRepair(damaged *file, fetched []rangeID) error {
	if !r.canRepairPartially() || !slices.ContainsFunc(fetched, func(id rangeID) bool { return !damaged.repairedRanges[id] }) {
		return nil
	}
	if err := r.writePatch(); err != nil || len(r.patches) == 0 {
		return err
	}
	patch, err := r.tree.mergeFiles(damaged.table, r.span, listTables(r.patches), nil)
	if err != nil {
		return err
	}
	defer patch.release()
	if damaged.repairedRanges == nil {
		damaged.repairedRanges = map[rangeID]bool{}
	}
	for _, id := range fetched {
		damaged.repairedRanges[id] = true
	}
	return r.tree.commitChange(func(c *contents) bool { return c.insertFileAfter(damaged, patch) })
}
