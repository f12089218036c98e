package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstreader"
)

// rowFixture is a store with a model of its rows. The last tenth of the keys is never written.
type rowFixture struct {
	*Store
	t      *testing.T
	disk   *crashableDisk
	random *rand.Rand
	keys   [][]byte
	model  map[string][]byte
	// onRead runs before each read of an sstable.
	onRead atomic.Pointer[func()]
}

func newRowFixture(t *testing.T) *rowFixture {
	f := &rowFixture{t: t, disk: newCrashableDisk(), random: rand.New(rand.NewPCG(1, 2)), model: map[string][]byte{}}
	for number := range 5000 {
		f.keys = append(f.keys, formatRowKey(number))
	}
	f.Store = openTestStore(t, injectErrors(f.disk, func(operation errorfs.Op) error {
		if onRead := f.onRead.Load(); onRead != nil && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, tableSuffix) {
			(*onRead)()
		}
		return nil
	}), Options{})
	return f
}

func (f *rowFixture) saveRandomRows(checkpointCount int) {
	for range checkpointCount {
		for range 2000 {
			key := f.keys[f.random.IntN(len(f.keys)*9/10)]
			f.model[string(key)] = binary.BigEndian.AppendUint64(nil, f.random.Uint64())
			f.Put(state.Rows, key, f.model[string(key)])
		}
		f.Put(state.Outcomes, binary.BigEndian.AppendUint64(nil, f.random.Uint64()), nil)
		f.SaveCheckpoint(state.Checkpoint{Index: 1})
		waitForSave(f.Store)
		f.finishSaveIfDone()
	}
}

func (f *rowFixture) compactAll() {
	requireNoError(f.t, f.database.pebble.Compact(f.t.Context(), []byte{0}, []byte{255}, false))
	f.database.pebble.TestOnlyWaitForCleaning()
}

// emptyCache leaves the store as after a start, without a preload.
func (f *rowFixture) emptyCache(maxSize int) {
	f.rows.free()
	f.setRowCache(newRowCache(maxSize))
}

func (f *rowFixture) requireRow(key, value []byte, isFound bool) {
	f.t.Helper()
	if expected, isExpected := f.model[string(key)]; isFound != isExpected || !bytes.Equal(value, expected) {
		f.t.Fatalf("row %q is %x, %t; expected %x, %t", key, value, isFound, expected, isExpected)
	}
}

func (f *rowFixture) requireAllRows() {
	f.t.Helper()
	for _, key := range f.keys {
		value, isFound := f.Get(state.Rows, key)
		f.requireRow(key, value, isFound)
	}
}

func TestRowFilesNeedNoFallbackAtAnyLevel(t *testing.T) {
	f := newRowFixture(t)
	var buffers sstreader.Buffers
	for round := range 6 {
		if f.saveRandomRows(3); round%2 == 1 {
			f.compactAll()
		}
		f.loader.files.listIfNeeded(f.database)
		f.loader.files.listFiles()
		for _, key := range f.keys {
			value, isFound, err := f.loader.files.getRow(append([]byte{byte(state.Rows)}, key...), &buffers)
			requireNoError(t, err)
			f.requireRow(key, value, isFound)
		}
	}
	if f.loader.files.close(); f.loader.files.loadedSize.Load() != 0 {
		t.Fatalf("%d bytes are loaded after close, expected 0", f.loader.files.loadedSize.Load())
	}
}

func TestRowsAreReadAfterCompactionRemovesListedFiles(t *testing.T) {
	for _, areFilesOpen := range []bool{false, true} {
		f := newRowFixture(t)
		f.saveRandomRows(3)
		if f.loader.files.listIfNeeded(f.database); areFilesOpen {
			f.requireAllRows()
		}
		f.compactAll()
		f.LoadRows(f.keys)
		f.requireAllRows()
		if f.loader.files.isOutdated.Load() || f.loader.files.loadedSize.Load() == 0 {
			t.Fatalf("with areFilesOpen %t, the reads still depend on Pebble", areFilesOpen)
		}
	}
}

func TestRowFilesBeyondBudgetAreReadByPebble(t *testing.T) {
	f := newRowFixture(t)
	f.directory.budget.rowIndexSize = 1
	f.saveRandomRows(4)
	f.requireAllRows()
	f.LoadRows(f.keys)
	f.requireAllRows()
	opened := slices.DeleteFunc(slices.Concat(f.loader.files.runs...), func(file *rowFile) bool { return file.file == nil })
	if len(opened) != 1 {
		t.Fatalf("%d files are open, expected 1", len(opened))
	}
}

// The test deadlocks unless maxRowReaderCount reads are in progress at once.
func TestLoadRowsReadsConcurrentlyAndGetRowThenReadsNothing(t *testing.T) {
	f := newRowFixture(t)
	f.saveRandomRows(3)
	f.requireAllRows() // This opens the files.
	f.emptyCache(1 << 20)
	var readCount atomic.Int64
	barrier := make(chan struct{})
	f.onRead.Store(new(func() {
		if readCount.Add(1) == maxRowReaderCount {
			close(barrier)
		}
		<-barrier
	}))
	f.LoadRows(f.keys)
	readCount.Store(maxRowReaderCount)
	if f.requireAllRows(); readCount.Load() != maxRowReaderCount {
		t.Fatalf("GetRow read %d blocks after LoadRows, expected 0", readCount.Load()-maxRowReaderCount)
	}
	if !f.database.hasRowBacklog.Load() {
		t.Fatalf("LoadRows of %d keys did not ask a preload to pause", len(f.keys))
	}
}

func TestAbsentRowIsFoundAfterItsCreationAndEviction(t *testing.T) {
	f := newRowFixture(t)
	f.saveRandomRows(1)
	key := f.keys[len(f.keys)-1]
	f.LoadRows([][]byte{key})
	f.model[string(key)] = make([]byte, 8)
	f.Put(state.Rows, key, f.model[string(key)])
	f.saveRandomRows(1)
	f.requireAllRows()
}

func TestPreloadFillsCacheUpToItsSize(t *testing.T) {
	for _, maxSize := range []int{32 << 10, 1 << 20} {
		t.Run(fmt.Sprint(maxSize), func(t *testing.T) {
			f := newRowFixture(t)
			f.saveRandomRows(3)
			f.emptyCache(maxSize)
			f.database.hasRowBacklog.Store(true)
			f.database.preloadRows(maxSize)
			f.LoadRows(nil)
			size := 0
			for i := range f.rows.shards {
				size += f.rows.shards[i].getSize()
			}
			if isTooSmall := maxSize < 1<<20; f.MayMissRows() != isTooSmall || size != f.rows.size || size == 0 || size > maxSize+512 {
				t.Fatalf("MayMissRows is %t with %d bytes counted as %d; expected %t", f.MayMissRows(), size, f.rows.size, isTooSmall)
			}
			f.requireAllRows()
		})
	}
}

// Late keys of Charges make compactions write sstables with both Charges and Rows, which a consolidation then excises.
func TestRowFilesMatchPebbleWithVirtualTablesAndCompactions(t *testing.T) {
	f := newRowFixture(t)
	f.keys = f.keys[:500]
	var buffers sstreader.Buffers
	virtualCount, readCount := 0, 0
	for round := range 4 * maxSmallRunCount {
		f.Put(state.Charges, []byte{0, 0, byte(round / 2)}, nil)
		f.Put(state.Charges, []byte{0, 0, byte(round + 1)}, nil)
		if f.saveRandomRows(1); round == maxSmallRunCount-3 {
			f.compactAll() // The later compactions run concurrently with the reads.
		}
		bounds := getTableBounds(state.Rows)
		levels, err := f.database.pebble.SSTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))
		requireNoError(t, err)
		if slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return table.Virtual }) {
			virtualCount++
		}
		for _, key := range f.keys {
			pebbleKey := append([]byte{byte(state.Rows)}, key...)
			f.loader.files.listIfNeeded(f.database)
			value, isFound, err := f.loader.files.getRow(pebbleKey, &buffers)
			if errors.Is(err, fs.ErrNotExist) {
				continue // A compaction has removed the file.
			}
			requireNoError(t, err)
			readCount++
			f.requireRow(key, value, isFound)
			value, closer, err := f.database.pebble.Get(pebbleKey)
			if f.requireRow(key, value, err == nil); err == nil {
				requireNoError(t, closer.Close())
			}
		}
	}
	if virtualCount == 0 || readCount == 0 {
		t.Fatalf("%d rounds had a virtual sstable with Rows and %d reads succeeded, expected at least 1 of each", virtualCount, readCount)
	}
}
