package store

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestCheckpointInDeletedDirectoryDoesNotBlockRepair(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		disk, model := createSavedStore(t)
		if isNew {
			disk, model = vfs.NewMem(), state.NewMemoryStore()
		}
		store := openTestStore(t, disk, Options{})
		requireNoError(t, disk.RemoveAll(testStorePath))
		startCheckpoint(store, state.Checkpoint{Index: 2})
		model.SaveCheckpoint(state.Checkpoint{Index: 2})
		model.CompleteCheckpoint()
		deadline := time.Now().Add(30 * time.Second)
		if pollUntil(store, func() bool { return !store.IsSaving() || time.Now().After(deadline) }); store.IsSaving() {
			t.Fatalf("isNew %t: the checkpoint has not ended", isNew)
		}
		requireNoError(t, errors.Join(store.Repair(nil, 2), store.directory.Close()))
		reopened := openTestStore(t, disk, Options{})
		requireNoError(t, reopened.GetDamage())
		requireEqualStores(t, reopened, model)
	}
}

// The first file is a checkpoint's, and the fourth is the merge of three.
func TestNewFileWithKnownDamageIsNotCommitted(t *testing.T) {
	for _, name := range []string{"000001.sst", "000004.sst"} {
		disk, indexOffset := vfs.NewMem(), openPeerStore(t, 1).reader.version.files[state.Rows][0].IndexOffset
		var isDamaged atomic.Bool
		store := openTestStore(t, injectErrors(disk, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && filepath.Base(operation.Path) == name && !isDamaged.Swap(true) {
				editFile(t, disk, name, func(contents []byte) { clear(contents[:indexOffset]) })
			}
			return nil
		}), Options{})
		for index := uint64(1); index <= mutableMergeRatio; index++ {
			setBalance(store, index, true)
			waitForMerges(store)
			requireNoError(t, store.GetDamage())
		}
		if !isDamaged.Load() {
			t.Fatalf("%s was not written", name)
		}
		requireNoError(t, store.directory.Close())
		requireBalance(t, openTestStore(t, disk, Options{}), []byte{mutableMergeRatio})
	}
}

func TestDamageFoundBeforeCommitIsSignaledAfterIt(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	snapshot := transferSnapshot(t, openPeerStore(t, 3), store)
	_ = snapshot.(*stagedSnapshot).files[0].ReportDamage(errors.New("injected"))
	<-store.GetDamageSignal()
	requireNoError(t, store.GetDamage())
	installSnapshot(store, snapshot)
	if len(store.GetDamageSignal()) == 0 {
		t.Fatalf("no signal announces %v", store.GetDamage())
	}
}
