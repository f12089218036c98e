package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/memtable"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	// seekCost is the time of a seek in a file, in visited rows.
	seekCost = 8
	// linksPerVisit rows of a buffer are prepared for lookups in the time of one visit.
	linksPerVisit = 16
)

// reader merges write buffers and files. One goroutine uses it.
type reader struct {
	// buffers has the active and the frozen buffer's tables. Absent ones are nil.
	buffers [2][state.TableCount]*memtable.View
	version *version
	mode    sstable.Mode
	// onWork receives the cost of each step, in visited rows. It may panic to abandon the read.
	onWork func(cost int)

	// lookupCursors keep each table's last block, which the next lookup often needs too.
	lookupCursors [state.TableCount]sstable.Cursor
	scanCursors   []*sstable.Cursor
	bufferCursors [2]memtable.Cursor
	rows          mergingIterator
	// key is a copy of the current call's key, which can refer to the previous call's result.
	key []byte
	// intactStarts has, during ScanIntact, the key at which each damaged file is readable again.
	intactStarts map[*sstable.File][]byte
}

func (r *reader) copyKey(key []byte) []byte {
	r.key = append(r.key[:0], key...)
	return r.key
}

func (r *reader) get(table state.Table, key []byte) (value []byte, isFound bool, err error) {
	for i := range r.buffers {
		view := r.buffers[i][table]
		if view == nil {
			continue
		}
		if table.GetKind() == state.RecordKind {
			r.onWork(view.CountUnlinkedRows() / linksPerVisit)
		}
		if value, isFound := view.Get(key); isFound {
			return value, true, nil
		}
	}
	return r.getStored(table, key)
}

// getStored ignores the write buffers.
func (r *reader) getStored(table state.Table, key []byte) (value []byte, isFound bool, err error) {
	key = r.copyKey(key)
	cursor := &r.lookupCursors[table]
	cursor.SetMode(r.mode)
	candidates := r.version.ranges[table].appendContaining(make([]*fileRange, 0, 32), key)
	slices.SortFunc(candidates, func(a, b *fileRange) int { return b.rank - a.rank })
	hash := sstable.HashKey(key)
	for _, candidate := range candidates {
		mayContain, err := cursor.MayContainKey(candidate.file.File, key, hash)
		if mayContain && err == nil {
			r.onWork(seekCost)
			isFound, err = cursor.Seek(candidate.file.File, key)
		}
		if err != nil {
			return nil, false, err
		}
		if mayContain && isFound && bytes.Equal(cursor.Key, key) {
			return cursor.Value, true, nil
		}
	}
	return nil, false, nil
}

// takeScanCursor returns a cursor that the current scan is not using.
func (r *reader) takeScanCursor() *sstable.Cursor {
	i := slices.IndexFunc(r.scanCursors, func(cursor *sstable.Cursor) bool {
		return !slices.ContainsFunc(r.rows.sources, func(source *rowSource) bool { return source.cursor == rowCursor(cursor) })
	})
	if i < 0 {
		i = len(r.scanCursors)
		r.scanCursors = append(r.scanCursors, new(sstable.Cursor))
	}
	r.scanCursors[i].SetMode(r.mode)
	return r.scanCursors[i]
}

func (r *reader) scan(table state.Table, start []byte, visit func(key, value []byte) bool) error {
	start = r.copyKey(start)
	r.rows.sources = r.rows.sources[:0]
	for i := range r.buffers {
		if view := r.buffers[i][table]; view != nil {
			r.onWork(view.CountUnorderedRows() / seekCost)
			if r.bufferCursors[i].Seek(view, start) {
				r.rows.addCursor(&r.bufferCursors[i], nil, math.MaxInt-i)
			}
		}
	}
	return r.visitRows(r.version.ranges[table].skipTo(start), func(keys *fileRange) error { return r.openRange(keys, start) }, visit)
}

// visitRows opens each key range only when it reaches it.
func (r *reader) visitRows(ranges rangeIndex, openRange func(*fileRange) error, visit func(key, value []byte) bool) error {
	for {
		row := r.rows.findFirst()
		if len(ranges) > 0 && (row == nil || bytes.Compare(ranges[0].First, row.key) <= 0) {
			if err := openRange(&ranges[0]); err != nil {
				return err
			}
			ranges = ranges[1:]
			continue
		}
		if row == nil || !visit(row.key, row.value) {
			return nil
		}
		r.onWork(1)
		if err := r.rows.skipKey(row); err != nil {
			return err
		}
	}
}

func (r *reader) openRange(keys *fileRange, start []byte) error {
	if intactStart := r.intactStarts[keys.file.File]; bytes.Compare(start, intactStart) < 0 {
		start = intactStart
	}
	if bytes.Compare(keys.Last, start) < 0 {
		return nil
	}
	if bytes.Compare(start, keys.First) < 0 {
		start = keys.First
	}
	r.onWork(seekCost)
	return r.rows.addFile(r.takeScanCursor(), keys.file.File, start, keys.Last, keys.rank)
}

func (r *reader) scanHash(table state.Table, start []byte, visit func(key, value []byte) bool) error {
	start = r.copyKey(start)
	hash := binary.BigEndian.Uint64(start)
	r.rows.sources = r.rows.sources[:0]
	for i := range r.buffers {
		if view := r.buffers[i][table]; view != nil && r.bufferCursors[i].SeekHash(view, start, func() { r.onWork(1) }) {
			r.rows.addCursor(&r.bufferCursors[i], nil, math.MaxInt-i)
		}
	}
	if r.mode == sstable.Blocking && !table.IsFiltered() {
		for _, f := range r.version.files[table] {
			f.PrefetchBlock(start)
		}
	}
	ranges := r.version.ranges[table]
	for len(ranges) > 0 && binary.BigEndian.Uint64(ranges[len(ranges)-1].First) > hash {
		ranges = ranges[:len(ranges)-1]
	}
	openRange := func(keys *fileRange) error {
		if mayContain, err := r.takeScanCursor().MayContainHash(keys.file.File, hash); !mayContain || err != nil {
			return err
		}
		return r.openRange(keys, start)
	}
	return r.visitRows(ranges, openRange, func(key, _ []byte) bool { return binary.BigEndian.Uint64(key) == hash && visit(key, nil) })
}
