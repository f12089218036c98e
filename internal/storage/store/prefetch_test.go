package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// uncachedFS counts the bytes that are read ahead. Its files never have a page in the cache.
type uncachedFS struct {
	vfs.FS
	// emptyFile supplies the descriptor for reads from the page cache.
	emptyFile      vfs.File
	prefetchedSize *atomic.Int64
}

type uncachedFile struct {
	vfs.File
	disk uncachedFS
}

func (f uncachedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return uncachedFile{file, f}, nil
}

func (f uncachedFile) Fd() uintptr { return f.disk.emptyFile.Fd() }

func (f uncachedFile) Prefetch(_, size int64) error {
	f.disk.prefetchedSize.Add(size)
	return nil
}

func TestFileIsReadAheadOnceAfterEnoughColdReads(t *testing.T) {
	const orderCount = 20_000
	emptyFile, err := vfs.Default.Open("/dev/null")
	requireNoError(t, err)
	defer func() { requireNoError(t, emptyFile.Close()) }()
	disk := uncachedFS{vfs.NewMem(), emptyFile, new(atomic.Int64)}
	store := openTestStore(t, disk, Options{})
	w := newCheckoutWorkload(store)
	for number := range orderCount {
		w.applyOrder(number)
	}
	store.HurryCheckpoints()
	startCheckpoint(store, state.Checkpoint{Index: 1})
	waitForSave(store)
	records := store.reader.version.files[state.Outcomes][0]
	readCold := func(count int64) {
		for number := range int(count) {
			if _, _, err := store.prepareReader(state.Outcomes, sstable.Cached).get(state.Outcomes, appendAttemptKey(nil, number)); err == nil {
				t.Skip("this kernel cannot report that a read would block")
			}
		}
	}
	readCold(1 + records.Size/bytesPerColdRead)
	if size := disk.prefetchedSize.Load(); size != 0 {
		t.Fatalf("%d bytes were read ahead after a few cold reads", size)
	}
	readCold(1)
	pollUntil(store, func() bool { return disk.prefetchedSize.Load() >= records.Size })
	readCold(100)
	requireNoError(t, store.directory.Close())
	if size := disk.prefetchedSize.Load(); size > records.Size*5/4 {
		t.Errorf("%d bytes were read ahead, expected only the %d of the file that was read", size, records.Size)
	}
}
