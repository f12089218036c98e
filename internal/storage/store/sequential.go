package store

import (
	"bytes"
	"errors"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstwriter"
)

// A stream is a key range that ascends by itself: a sequential table, or one order group's part of Charges. A file that
// lies above its stream's stored keys overlaps nothing, so Pebble puts it in the last level and never rewrites it.
const (
	chargesPrefixSize = 2
	// maxStreamCount bounds a checkpoint's files per table. The remaining streams share one file.
	maxStreamCount = 32
	// Pebble never merges files in the last level. So that a store with little traffic does not collect tiny ones,
	// every maxSmallRunCount consecutive runs under minLargeRunSize become one.
	minLargeRunSize  = 1 << 20
	maxSmallRunCount = 16
)

// streamRun is the file that a checkpoint appended to a stream. bounds ends at the stream's end.
type streamRun struct {
	table  state.Table
	bounds pebble.KeyRange
	size   int
}

// smallRuns is the small runs at the end of a stream.
type smallRuns struct {
	start       []byte
	count, size int
}

func getStreamBounds(table state.Table, key []byte) pebble.KeyRange {
	if table != state.Charges {
		return getTableBounds(table)
	}
	start := append([]byte{byte(table)}, key[:min(len(key), chargesPrefixSize)]...)
	end := make([]byte, 1+chargesPrefixSize)
	copy(end, start)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return pebble.KeyRange{Start: start, End: end}
}

// addStreams writes each stream's late keys, which are not above its last stored key, and its other keys separately.
func (i *ingestion) addStreams(table state.Table, data arena, sorted []uint32) error {
	for range maxStreamCount {
		if len(sorted) == 0 {
			return nil
		}
		bounds := getStreamBounds(table, data.getKey(sorted[0]))
		lastKey, err := i.database.findLastKey(bounds)
		if err != nil {
			return err
		}
		end := len(sorted)
		if bounds.End[0] == byte(table) {
			end = searchOffsets(data, sorted, bounds.End[1:])
		}
		lateCount := sort.Search(end, func(j int) bool {
			return lastKey == nil || bytes.Compare(data.getKey(sorted[j]), lastKey[1:]) > 0
		})
		run := sorted[lateCount:end]
		if err := errors.Join(i.addRows(table, data, sorted[:lateCount]), i.addRows(table, data, run)); err != nil {
			return err
		}
		if len(run) > 0 {
			bounds.Start = append([]byte{byte(table)}, data.getKey(run[0])...)
			size := 0
			for j := 0; j < len(run) && size < minLargeRunSize; j++ {
				size += int(data.getNextOffset(run[j]) - run[j])
			}
			i.runs = append(i.runs, streamRun{table, bounds, size})
		}
		sorted = sorted[end:]
	}
	return i.addRows(table, data, sorted)
}

// findLastKey returns nil if bounds is empty.
func (d *database) findLastKey(bounds pebble.KeyRange) (key []byte, err error) {
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: bounds.Start, UpperBound: bounds.End})
	if err != nil {
		return nil, err
	}
	if iterator.Last() {
		key = bytes.Clone(iterator.Key())
	}
	return key, iterator.Close()
}

// consolidateSmallRuns records an ingested run, and rewrites its stream's small runs as one if there are enough.
func (d *database) consolidateSmallRuns(run streamRun) error {
	streamID := string(run.bounds.End)
	if run.size >= minLargeRunSize {
		delete(d.smallRuns, streamID)
		return nil
	}
	runs := d.smallRuns[streamID]
	if runs == nil {
		runs = &smallRuns{start: run.bounds.Start}
		d.smallRuns[streamID] = runs
	}
	runs.count, runs.size = runs.count+1, runs.size+run.size
	if runs.count < maxSmallRunCount {
		return nil
	}
	if runs.count = 1; runs.size >= 4*minLargeRunSize {
		delete(d.smallRuns, streamID)
	}
	bounds := pebble.KeyRange{Start: runs.start, End: run.bounds.End}
	ingestion := ingestion{database: d}
	defer ingestion.removeFiles()
	err := ingestion.addFile(run.table, func(writer *sstwriter.Writer) (writeErr error) {
		_, err := d.scanRange(bounds, func(key, value []byte) bool {
			writeErr = writer.AddRow(key, value)
			return writeErr == nil
		})
		return errors.Join(writeErr, err)
	})
	if err != nil {
		return err
	}
	return ingestion.commit(bounds)
}
