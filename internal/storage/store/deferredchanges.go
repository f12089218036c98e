package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
	clusterversion "heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// A replica that cannot get the row of a committed change keeps the change instead, and continues.
//
// A checkpoint lists such rows as a file of changes, which exists only in the manifest. It has one key range per row and the
// span of the checkpoint's own file, which it precedes. To reads, merges and peers it is a missing sstable, so it hides the rows'
// outdated values. Its repair takes each row from a peer that has it, or applies the changes to the row's earlier value.

// These limits bound the manifest and the requests of a repair. Beyond them, a change waits for its row.
const (
	maxDeferredRowCount = 4096
	maxDeferredSize     = 16 << 20
)

// maxUnfetchedRowCount reserves the rest of maxDeferredRowCount for rows that a follower has failed to fetch.
const maxUnfetchedRowCount = maxDeferredRowCount * 3 / 4

// deferredRow has one row's changes, the first of which is from the entry at firstIndex.
type deferredRow struct {
	firstIndex uint64
	// changes is a series of byte strings.
	changes []byte
}

// unsavedChanges has the deferred changes that no durable checkpoint has. Only the store's goroutine uses it.
type unsavedChanges struct {
	// A store defers the changes of only one table.
	table state.Table
	// rows and size belong to the active buffer.
	rows map[string]*unsavedRow
	size int
	// activeFile hides the keys of rows, and frozenFile is being saved. Each can be nil.
	activeFile, frozenFile *file
}

type unsavedRow struct {
	deferredRow
	lastIndex uint64
}

func (u *unsavedChanges) listFiles() []*file {
	return slices.DeleteFunc([]*file{u.frozenFile, u.activeFile}, func(f *file) bool { return f == nil })
}

// SetChangeFunc enables DeferChange for table. It must precede the first entry and the first repair.
func (t *tree) SetChangeFunc(table state.Table, applyChange state.ChangeFunc) {
	t.changeFuncs[table] = applyChange
}

// allowsSecondVersion reports whether every member can read files of changes and snapshots with damaged files.
func (t *tree) allowsSecondVersion() bool {
	gate := t.directory.options.VersionGate
	return gate != nil && gate.Allows(clusterversion.Second)
}

func (s *Store) canDeferChange(table state.Table, key []byte, maxRowCount int) bool {
	if s.changeFuncs[table] == nil || s.getAppliedIndex.Load() == nil || !s.allowsSecondVersion() {
		return false
	}
	rowCount, size := 0, s.unsaved.size
	for _, f := range s.reader.version.files[table] {
		rowCount += len(f.deferredRows)
		for i := 0; i < len(f.deferredRows) && f != s.unsaved.activeFile; i++ {
			size += len(f.deferredRows[i].changes)
		}
	}
	return size < maxDeferredSize && (rowCount < maxRowCount || s.unsaved.rows[string(key)] != nil)
}

// DeferChange implements state.LaterRowStore.
func (s *Store) DeferChange(table state.Table, key, change []byte) {
	s.recordWrite(table)
	u, index := &s.unsaved, (*s.getAppliedIndex.Load())()+1
	row := u.rows[string(key)]
	if row == nil {
		if u.rows == nil {
			u.table, u.rows = table, map[string]*unsavedRow{}
		}
		row = &unsavedRow{deferredRow: deferredRow{firstIndex: index}}
		u.rows[string(key)] = row
		s.replaceUnsavedFile(&u.activeFile, s.newChangeFile(logSpan{}))
	}
	row.changes, row.lastIndex = codec.AppendBytes(row.changes, change), index
	u.size += len(change)
}

// newChangeFile returns a file with the active buffer's changes so far, and with one reference.
func (s *Store) newChangeFile(span logSpan) *file {
	info := fileInfo{number: s.lastFileNumber.Add(1), table: s.unsaved.table, logSpan: span}
	var ranges []sstable.KeyRange
	for _, key := range slices.Sorted(maps.Keys(s.unsaved.rows)) {
		ranges = append(ranges, sstable.KeyRange{First: []byte(key), Last: []byte(key)})
		info.deferredRows = append(info.deferredRows, s.unsaved.rows[key].deferredRow)
	}
	info.descriptor = sstable.NewEmptyDescriptor(rand.Uint64(), ranges)
	f, _ := s.openFile(info) // It reads no disk.
	return f
}

// freezeChanges moves the active buffer's changes to the checkpoint that has spans.
func (s *Store) freezeChanges(spans *[state.TableCount]logSpan) {
	if u := &s.unsaved; u.rows != nil {
		u.frozenFile = s.newChangeFile(spans[u.table])
		u.rows, u.size = nil, 0
		s.replaceUnsavedFile(&u.activeFile, nil)
	}
}

// replaceUnsavedFile moves a reference to next, which may be nil, into a field of s.unsaved.
func (s *Store) replaceUnsavedFile(field **file, next *file) {
	previous, v := *field, s.reader.version
	*field = next
	s.reader.version = s.addUnsavedFiles(v.getSaved())
	v.release()
	if previous != nil {
		previous.release()
	}
	s.hasUnsavedChanges.Store(len(s.unsaved.listFiles()) > 0)
}

// addUnsavedFiles returns a reference to a version that also hides the rows with unsaved changes. The caller keeps the files of saved open.
func (s *Store) addUnsavedFiles(saved *version) *version {
	c := saved.contents
	c.addFiles(s.unsaved.listFiles())
	v := newVersion(c)
	v.saved = saved
	return v
}

// describeChanges returns the damage of a file of changes.
func describeChanges(info *fileInfo) error {
	return fmt.Errorf("the changes of %d rows, such as %q, wait for their unreadable earlier values", len(info.deferredRows), info.descriptor.Ranges[0].First)
}

// applyDeferredChanges adds each row of a file of changes whose earlier value it finds, and returns their ranges.
func (r *fileRepair) applyDeferredChanges(changeFile *file, sources []RepairSource) (resolved []sstable.KeyRange, err error) {
	files := r.reader.version.files[changeFile.table]
	applyChange, fileIndex := r.tree.changeFuncs[changeFile.table], slices.Index(files, changeFile)
	if applyChange == nil || changeFile.deferredRows == nil || fileIndex < 0 {
		return nil, nil
	}
	earlier := earlierFiles{files: files[:fileIndex]}
	for _, f := range earlier.files {
		earlier.ranges = append(earlier.ranges, r.reader.version.newRangeIndex([]*file{f}))
	}
	for i, row := range changeFile.deferredRows {
		key := changeFile.Ranges[i].First
		value, isFound, source, err := earlier.findRow(key)
		if err != nil || isFound && source.newestIndex >= row.firstIndex { // A repair can have stored the row with some of the changes.
			// No entry between the last write of source and the first change has written the row.
			request := repairRequest{table: changeFile.table, minIndex: source.lastIndex, maxIndex: row.firstIndex - 1, keys: changeFile.Ranges[i]}
			if value, isFound, err = r.tree.fetchRow(request, sources); err != nil {
				continue
			}
		}
		for changes := codec.NewReader(row.changes); changes.HasMore(); {
			value, isFound = applyChange(value, isFound, changes.ReadBytes())
		}
		if resolved = append(resolved, changeFile.Ranges[i]); isFound {
			r.bufferSize += r.rows.Put(key, value)
		}
		if err := r.writePatchIfFull(); err != nil {
			return nil, err
		}
	}
	return resolved, nil
}

// earlierFiles has the files of one table that precede a file of changes, and the ranges of each.
type earlierFiles struct {
	files  []*file
	ranges []rangeIndex
}

// findRow returns the newest file that has key or cannot be read, or nil.
func (e *earlierFiles) findRow(key []byte) (value []byte, isFound bool, source *file, err error) {
	r := reader{version: new(version), onWork: ignoreWork}
	for i, f := range slices.Backward(e.files) {
		r.version.ranges[f.table] = e.ranges[i]
		if value, isFound, err = r.getStored(f.table, key); isFound || err != nil {
			return value, isFound, f, err
		}
	}
	return nil, false, nil, nil
}

// fetchRow takes a request for one key.
func (t *tree) fetchRow(request repairRequest, sources []RepairSource) (value []byte, isFound bool, err error) {
	err = errRepairFailing
	for i := 0; i < len(sources) && err != nil; i++ {
		value, isFound = nil, false
		err = t.sendRequest(request, sources[i], func(reader *codec.Reader) error {
			if reader.ReadUint(); reader.HasMore() {
				reader.ReadBytes()
				value, isFound = bytes.Clone(reader.ReadBytes()), true
			}
			return reader.Err()
		})
	}
	return value, isFound, err
}
