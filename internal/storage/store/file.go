package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	fileSuffix = ".sst"
	// maxPrefetchedTableSize is what prefetchMutableTables reads in the time of an election.
	maxPrefetchedTableSize = 64 << 20
	// minRowWeight is about an account's uncompressed size. A replay's cost follows the rows, however well they compress.
	minRowWeight = 24
)

// logSpan relates a file to the log. The file has the writes of the entries after baseIndex, up to lastIndex.
type logSpan struct {
	baseIndex, lastIndex uint64
	// newestIndex exceeds lastIndex if a repair has added rows of later entries, which newer files or the buffers also have.
	newestIndex uint64
}

// fileInfo is a file's entry in a manifest.
type fileInfo struct {
	number uint64
	table  state.Table
	logSpan
	descriptor sstable.Descriptor
	// deferredRows is nil, except in a file of changes, where it has one for each key range; see deferredchanges.go.
	deferredRows []deferredRow
	// transfer is set only in a snapshot's manifest.
	transfer transferKind
}

func (f *fileInfo) getName() string { return fmt.Sprintf("%06d%s", f.number, fileSuffix) }

// file is an open sstable. It is deleted when its last reference is released, unless the store has been closed.
type file struct {
	fileInfo
	*sstable.File
	tree           *tree
	referenceCount atomic.Int32
	hasFilter      atomic.Bool
	coldReadCount  atomic.Int64
	// isMerging is guarded by tree.commitMutex.
	isMerging bool
}

func (t *tree) getFilePath(info *fileInfo) string { return filepath.Join(t.path, info.getName()) }

func (t *tree) openTable(info *fileInfo, onDamage func()) (*sstable.File, error) {
	if info.deferredRows != nil {
		return sstable.NewUnreadable(t.directory.handles, t.path, info.descriptor, describeChanges(info)), nil
	}
	return sstable.Open(t.directory.handles, t.getFilePath(info), info.descriptor, onDamage)
}

// openFile returns a file with one reference.
func (t *tree) openFile(info fileInfo) (*file, error) {
	table, err := t.openTable(&info, t.signalDamage)
	if err != nil {
		return nil, err
	}
	f := &file{fileInfo: info, File: table, tree: t}
	f.referenceCount.Store(1)
	table.OnColdRead = f.countColdRead
	return f, nil
}

// createFile gives info a new number, lets write create that file and complete info, and opens the file.
func (t *tree) createFile(info fileInfo, write func(path string, info *fileInfo) error) (f *file, err error) {
	if err := t.ctx.Err(); err != nil {
		return nil, errClosed
	}
	info.number = t.lastFileNumber.Add(1)
	err = write(t.getFilePath(&info), &info)
	if err == nil {
		f, err = t.openFile(info)
	}
	if err != nil {
		t.removeEntry(info.getName())
		return nil, err
	}
	if err := f.GetDamage(); err != nil && info.transfer == intactTransfer {
		f.release()
		return nil, err
	}
	return f, nil
}

// writeRows creates a file with the rows that addRows supplies, of which there must be at least one.
func (t *tree) writeRows(table state.Table, span logSpan, dictionary sstable.Dictionary, task *background.Task, addRows func(*sstable.Writer) error) (*file, error) {
	f, err := t.createFile(fileInfo{table: table, logSpan: span}, func(path string, info *fileInfo) error {
		output, err := sstable.CreateOutput(t.directory.fileSystem, path, t.isWorthCaching(table), task)
		if err != nil {
			return err
		}
		writer := sstable.NewWriter(output, table, dictionary)
		if gate := t.directory.options.VersionGate; gate != nil {
			writer.UseVersion(gate.GetActive())
		}
		err = addRows(writer)
		if err == nil {
			info.descriptor, err = writer.Finish()
		}
		return errors.Join(err, output.Close())
	})
	if err != nil {
		return nil, err
	}
	// The caller still has the rows, so it can write them again.
	if err := task.RunBlocking(func() error { f.loadFilter(nil); return f.GetDamage() }); err != nil {
		f.release()
		return nil, err
	}
	return f, nil
}

// isWorthCaching reports whether a table's new files go through the page cache, whose pages are expensive to allocate.
// After a restart, every replica reads the mutable tables.
func (t *tree) isWorthCaching(table state.Table) bool {
	v, err := t.acquireVersion(&t.current)
	if err != nil {
		return false
	}
	defer v.release()
	return t.isReadOften[table].Load() || table.GetKind() == state.MutableKind && v.isLarge(table)
}

func (c *contents) isLarge(table state.Table) bool {
	var weight int64
	for _, f := range c.files[table] {
		weight += max(f.Size, f.RowCount*minRowWeight)
	}
	return weight > maxPrefetchedTableSize
}

// loadFilter leaves room in the budget for smaller files, of which there are more. The filters of replaced, which are
// about to be freed, do not count.
func (f *file) loadFilter(replaced []*file) {
	d, size := f.tree.directory, int64(f.GetFilterSize())
	reservedSize := min(size, d.budget.nodeFilterSize/8)
	for _, other := range replaced {
		if other.hasFilter.Load() {
			reservedSize -= int64(other.GetFilterSize())
		}
	}
	if size == 0 || d.filterSize.Load()+size+reservedSize > d.budget.nodeFilterSize || f.hasFilter.Swap(true) {
		return
	}
	d.filterSize.Add(size)
	_ = f.LoadFilter() // It reports damage, and lookups work without it.
}

// release never waits for the disk.
func (f *file) release() {
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	t := f.tree
	if f.hasFilter.Load() {
		t.directory.filterSize.Add(-int64(f.GetFilterSize()))
	}
	// A file that was only read loses nothing if closing it fails.
	isStarted := t.startTask(func() {
		_ = f.Close()
		t.removeObsoleteFile(f)
	})
	if !isStarted {
		_ = f.Close()
	}
}

func releaseFiles(files []*file) {
	for _, f := range files {
		f.release()
	}
}

func (t *tree) removeEntry(name string) {
	path := filepath.Join(t.path, name)
	if err := t.directory.fileSystem.RemoveAll(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.directory.options.Logger.Warn("cannot remove an obsolete file before the next start", "path", path, "error", err)
	}
}
