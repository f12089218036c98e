package store

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	testFooterSize  = 53
	versionBitIndex = 8 * (testFooterSize - footerSuffixSize)
)

// saveRowTable returns the path of the only sstable with Rows. Pebble writes it if isCompacted, and sstwriter otherwise.
func (f *rowFixture) saveRowTable(isCompacted bool) string {
	f.keys = f.keys[:50]
	if f.saveRandomRows(1); isCompacted {
		f.saveRandomRows(1)
		f.compactAll()
	}
	f.loader.files.listIfNeeded(f.database)
	f.loader.files.listFiles()
	return filepath.Join(f.database.path, fmt.Sprintf("%06d%s", f.loader.files.runs[0][0].number, tableSuffix))
}

func flipFooterBit(t *testing.T, disk vfs.FS, path string, bitIndex int) {
	info, err := disk.Stat(path)
	requireNoError(t, err)
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	data, offset := make([]byte, 1), info.Size()-testFooterSize+int64(bitIndex/8)
	_, readErr := file.ReadAt(data, offset)
	data[0] ^= 1 << (bitIndex % 8)
	_, err = file.WriteAt(data, offset)
	requireNoError(t, errors.Join(readErr, err, file.Close()))
}

func TestCorruptFooterKeepsRowsOrMovesStoreAside(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint("isCompacted=", isCompacted), func(t *testing.T) {
			f := newRowFixture(t)
			path := f.saveRowTable(isCompacted)
			requireNoError(t, f.directory.Close())
			// Flipping both of these bits turns either valid version into the other.
			corruptions := [][]int{{versionBitIndex + 1, versionBitIndex + 2}}
			for bitIndex := range 8 * testFooterSize {
				corruptions = append(corruptions, []int{bitIndex})
			}
			for _, bitIndexes := range corruptions {
				disk := f.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.random})
				for _, bitIndex := range bitIndexes {
					flipFooterBit(t, disk, path, bitIndex)
				}
				f.Store = openTestStore(t, disk, Options{})
				if _, err := disk.Stat("/data/corrupt/group"); err != nil {
					f.requireAllRows()
				}
				requireNoError(t, f.directory.Close())
			}
		})
	}
}

func TestFlippedVersionBitInOpenStoreIsNotServedOrSent(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint("isCompacted=", isCompacted), func(t *testing.T) {
			f := newRowFixture(t)
			path := f.saveRowTable(isCompacted)
			_, err := f.database.isRangeEmpty(getTableBounds(state.Rows)) // Pebble keeps the table open.
			requireNoError(t, err)
			flipFooterBit(t, f.disk, path, versionBitIndex)
			f.emptyCache(1 << 20)
			f.requireAllRows()

			var reported error
			f.directory.options.OnCorruption = func(err error) { reported = err; runtime.Goexit() }
			var sender sync.WaitGroup
			sender.Go(func() { _ = f.WriteSnapshot(t.Context(), io.Discard) })
			if sender.Wait(); !pebble.IsCorruptionError(reported) {
				t.Fatalf("WriteSnapshot reported %v, expected corruption", reported)
			}
		})
	}
}
