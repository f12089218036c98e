package store

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func TestLostRowBlocksSnapshotAsExpected(t *testing.T) {
	_, store := openDamagedStore(t, Options{})
	err := store.WriteSnapshot(t.Context(), io.Discard)
	if err != nil && !errors.Is(err, sstable.ErrDamaged) {
		t.Fatalf("WriteSnapshot returned %v, expected damage or no error", err)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "WriteSnapshot returned %v", err)
}

// Each replica is blocked at its own index, on another customer's row. The earlier one could use only a later row, and the later one needs that write.
func TestBlockedReplicasDoNotRepairHoldsAsExpected(t *testing.T) {
	const customerCount = 3000
	var stores []*Store
	for replica := range 2 {
		disk, appliedIndex := vfs.NewMem(), uint64(replica+1)
		store := openTestStore(t, disk, Options{})
		for i := range customerCount {
			store.Put(state.CustomerHolds, formatAccountKey(i), formatAccountKey(i*7919))
		}
		if appliedIndex == 2 {
			store.Put(state.CustomerHolds, formatAccountKey(0), nil)
		}
		startCheckpoint(store, state.Checkpoint{Index: appliedIndex})
		waitForSave(store)
		size := store.reader.version.files[state.CustomerHolds][0].Size
		requireNoError(t, store.directory.Close())
		flipBit(t, disk, "000001.sst", int64(replica)*size/2+5)
		stores = append(stores, openTestStore(t, disk, Options{}))
		requireNoError(t, stores[replica].verifyFiles())
	}
	for range maxFailedRepairCount {
		for replica, store := range stores {
			_ = store.Repair(listRepairSources(stores[1-replica]), uint64(replica+1))
		}
	}
	isRepaired := slices.ContainsFunc(stores, func(store *Store) bool { return store.GetDamage() == nil })
	knownissue.ExpectFailure(t, knownissue.Deterministic, !isRepaired, "neither replica is repaired, although their bad blocks have different rows")
}
