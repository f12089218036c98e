package store

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// A file cannot be rewritten while no replica supplies one of its lost ranges. The rows of its other lost ranges then
// go into a new file with the same span, directly after it, and reads skip those ranges of the damaged file. The new
// file has the rows that a rewrite would have for them, and merges keep every key.

// sourceDamageError means that a source cannot read the keys after the last row that it sent, up to lastKey, in a file
// with the writes up to lastIndex.
type sourceDamageError struct {
	lastKey   []byte
	lastIndex uint64
	message   string
}

func (e *sourceDamageError) Error() string { return e.message }

// findCommonDamage returns the lowest lastKey and lastIndex in errs, or nil if no error has damage within request.
func findCommonDamage(errs []error, request *repairRequest) (common *sourceDamageError) {
	for _, err := range errs {
		damage, isDamage := errors.AsType[*sourceDamageError](err)
		if isDamage && bytes.Compare(damage.lastKey, request.keys.First) >= 0 && damage.lastIndex > request.baseIndex {
			common = cmp.Or(common, damage)
			common.lastKey, common.lastIndex = getLowerKey(common.lastKey, damage.lastKey), min(common.lastIndex, damage.lastIndex)
		}
	}
	return common
}

// fetchLostRanges fetches all of lost, or returns the first error and the complete ranges that no earlier partial
// repair of damaged has.
func (r *fileRepair) fetchLostRanges(damaged *file, lost []sstable.KeyRange, sources []RepairSource) (fetched []sstable.KeyRange, err error) {
	unrepaired := subtractRanges(lost, r.reader.version.repairedRanges[damaged])
	if fetched, err = r.fetchRanges(unrepaired, damaged.baseIndex, sources); err == nil {
		// The rewritten file needs the other rows too, because it can become durable before the files that have them.
		_, err = r.fetchRanges(subtractRanges(lost, unrepaired), damaged.baseIndex, sources)
	}
	return fetched, err
}

// fetchRanges returns the parts of ranges for which sources supplied all writes after baseIndex, and the first error.
// It continues after keys that no source has only once the repair is failing.
func (r *fileRepair) fetchRanges(ranges []sstable.KeyRange, baseIndex uint64, sources []RepairSource) (fetched []sstable.KeyRange, firstError error) {
	for _, keys := range ranges {
		for bytes.Compare(keys.First, keys.Last) <= 0 {
			r.request.keys, r.request.baseIndex = keys, baseIndex
			damage, err := r.fetchRange(sources)
			if err == nil {
				fetched = append(fetched, keys)
				break
			}
			firstError = cmp.Or(firstError, err)
			next := r.request.keys.First
			if !bytes.Equal(next, keys.First) {
				fetched = append(fetched, sstable.KeyRange{First: keys.First, Last: next[:len(next)-1]})
			}
			if damage == nil || !r.tree.IsRepairFailing() {
				return fetched, firstError
			}
			// A write after the lost ones hides them, so it answers a lookup. An index has only scans.
			if damage.lastIndex < r.request.minIndex && r.request.table.GetKind() != state.IndexKind {
				_, _ = r.fetchRanges([]sstable.KeyRange{{First: next, Last: getLowerKey(damage.lastKey, keys.Last)}}, damage.lastIndex, sources)
			}
			keys.First = getNextKey(damage.lastKey)
		}
	}
	return fetched, firstError
}

// checkIsolatedRow reports whether the store needs a row from a range that stays incomplete.
func (r *fileRepair) checkIsolatedRow(key []byte) bool {
	_, _, err := r.reader.getStored(r.request.table, key)
	r.hasIsolatedRows = r.hasIsolatedRows || err != nil
	return err != nil
}

// commitPartialRepair adds the received rows to the store, in one change with the ranges that they replace.
func (r *fileRepair) commitPartialRepair(damaged *file, fetched []sstable.KeyRange) error {
	if !r.tree.IsRepairFailing() || len(fetched) == 0 && !r.hasIsolatedRows {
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
	return r.tree.commitChange(func(c *contents) bool {
		if !c.insertFileAfter(damaged, patch) {
			return false
		}
		repaired := map[*file][]sstable.KeyRange{}
		maps.Copy(repaired, c.repairedRanges)
		repaired[damaged] = slices.Concat(repaired[damaged], fetched)
		slices.SortFunc(repaired[damaged], func(a, b sstable.KeyRange) int { return bytes.Compare(a.First, b.First) })
		c.repairedRanges = repaired
		return true
	})
}

func getLowerKey(a, b []byte) []byte { return slices.MinFunc([][]byte{a, b}, bytes.Compare) }

// getNextKey returns the lowest key above key.
func getNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

// subtractRanges covers the keys of ranges that are not in removed. Both must ascend. The result includes a removed
// range's First if that has no predecessor, which only a result of getNextKey has.
func subtractRanges(ranges, removed []sstable.KeyRange) (remaining []sstable.KeyRange) {
	if len(removed) == 0 {
		return ranges
	}
	for _, keys := range ranges {
		for ; len(removed) > 0 && bytes.Compare(removed[0].First, keys.Last) <= 0; removed = removed[1:] {
			if bytes.Compare(removed[0].First, keys.First) > 0 {
				remaining = append(remaining, sstable.KeyRange{First: keys.First, Last: bytes.TrimSuffix(removed[0].First, []byte{0})})
			}
			if bytes.Compare(removed[0].Last, keys.First) >= 0 {
				keys.First = getNextKey(removed[0].Last)
			}
			if bytes.Compare(keys.First, keys.Last) > 0 {
				break
			}
		}
		if bytes.Compare(keys.First, keys.Last) <= 0 {
			remaining = append(remaining, keys)
		}
	}
	return remaining
}
