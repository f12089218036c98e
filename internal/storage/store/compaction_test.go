package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// The output is wrapped and aborted as in a compaction of Pebble's.
func TestCompactionOnFullDiskReleasesItsSlot(t *testing.T) {
	var isFull atomic.Bool
	store := openTestStore(t, injectErrors(vfs.NewMem(), func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, tableSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}), Options{})
	db := store.database
	file, err := db.options.FS.Create(db.path+"/999999"+tableSuffix, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	output := objstorageprovider.NewFileWritable(vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync}))
	requireNoError(t, output.Write(make([]byte, writeBufferSize)))
	isFull.Store(true)
	if output.Write(make([]byte, writeBufferSize)) == nil {
		t.Fatal("a write to a full disk succeeded")
	}
	output.Abort()
	if count := len(store.directory.compactionSlots); count > 0 {
		t.Fatalf("%d compaction slots are held after the abort, expected 0", count)
	}
}

func TestCloseEndsWaitForCompactionSlot(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	db, slots := store.database, store.directory.compactionSlots
	for range cap(slots) {
		slots <- struct{}{}
	}
	result := make(chan error)
	go func() {
		_, err := db.options.FS.Create(db.path+"/999999"+tableSuffix, vfs.WriteCategoryUnspecified)
		result <- err
	}()
	requireNoError(t, store.directory.Close())
	if <-result == nil {
		t.Fatal("a compaction output was created without a slot")
	}
}

func TestSublevelCountFollowsCheckpointsAndSnapshots(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	for index := range 4 {
		store.Put(state.Rows, []byte("row"), []byte{byte(index)})
		store.SaveCheckpoint(state.Checkpoint{Index: uint64(index + 1)})
		waitForSave(store)
		// The first file overlaps nothing, so it enters the last level.
		if count := store.GetSublevelCount(); count != index {
			t.Fatalf("%d sublevels after checkpoint %d, expected %d", count, index+1, index)
		}
	}
	store.InstallSnapshot(transferSnapshot(t, store, store))
	if count := store.GetSublevelCount(); count != 0 {
		t.Fatalf("%d sublevels after a snapshot, expected 0", count)
	}
}

func TestCompactionPauseEndsAsBacklogGrows(t *testing.T) {
	const longest = maxPauseFactor * compactionQuantum
	for sublevelCount, expected := range map[int32]time.Duration{
		0: longest, firstSublevelCount: longest, (firstSublevelCount + unpacedSublevelCount) / 2: longest / 2, unpacedSublevelCount: 0, 1000: 0,
	} {
		if actual := getCompactionPause(sublevelCount); actual != expected {
			t.Errorf("the pause at %d sublevels is %s, expected %s", sublevelCount, actual, expected)
		}
	}
}
