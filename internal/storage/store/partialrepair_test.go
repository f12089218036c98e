package store

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const partialRepairRowCount = 6000

func formatAccountKey(number int) []byte { return fmt.Appendf(nil, "account-%04d", number) }

func putAccounts(store *Store, first, step int, index uint64) {
	for number := first; number < partialRepairRowCount; number += step {
		store.Put(state.Rows, formatAccountKey(number), fmt.Appendf(nil, "%04d at index %02d", number, index))
	}
}

// openWithBadBlocks returns a store with all accounts as of index 2, and a bad block at each of the percentages of its file.
func openWithBadBlocks(t *testing.T, percentages ...int64) (*vfs.MemFS, *Store) {
	disk := vfs.NewCrashableMem()
	store := openTestStore(t, disk, Options{})
	putAccounts(store, 0, 1, 2)
	startCheckpoint(store, state.Checkpoint{Index: 2})
	waitForSave(store)
	dataSize := store.reader.version.files[state.Rows][0].IndexOffset
	requireNoError(t, store.directory.Close())
	for _, percentage := range percentages {
		flipBit(t, disk, "000001.sst", 5+dataSize*percentage/100)
	}
	store = openTestStore(t, disk, Options{})
	requireNoError(t, store.verifyFiles())
	return disk, store
}

// requireAccounts expects the even accounts from first on as of evenIndex, and the odd ones as of index 2.
func requireAccounts(t *testing.T, store *Store, first int, evenIndex uint64) {
	t.Helper()
	store.Poll()
	for number := first; number < partialRepairRowCount; number++ {
		expected := fmt.Appendf(nil, "%04d at index %02d", number, []uint64{evenIndex, 2}[number%2])
		if value, _, err := store.prepareReader(state.Rows, sstable.Blocking).get(state.Rows, formatAccountKey(number)); err != nil || !bytes.Equal(value, expected) {
			t.Fatalf("read %q with the error %v, expected %q", value, err, expected)
		}
	}
}

func failRepairs(t *testing.T, store, peer *Store, appliedIndex uint64) {
	t.Helper()
	for range 2 * maxFailedRepairCount {
		if store.Repair(listRepairSources(peer), appliedIndex) == nil {
			t.Fatal("Repair succeeded without the first block")
		}
	}
}

func TestBlockThatNoReplicaHasDoesNotPreventRepairOfOthers(t *testing.T) {
	const first = partialRepairRowCount / 4
	disk, store := openWithBadBlocks(t, 0, 40, 70)
	_, peer := openWithBadBlocks(t, 0)
	failRepairs(t, store, peer, 2)
	requireAccounts(t, store, first, 2)
	if _, _, err := store.prepareReader(state.Rows, sstable.Blocking).get(state.Rows, formatAccountKey(0)); err == nil || store.CountRuns() != 2 {
		t.Fatalf("the lost row gave the error %v, with %d files; expected an error and 2", err, store.CountRuns())
	}
	for index := uint64(3); index <= 6; index++ {
		putAccounts(store, 0, 2, index)
		startCheckpoint(store, state.Checkpoint{Index: index})
		waitForMerges(store)
	}
	requireNoError(t, store.directory.Close())
	store = openTestStore(t, disk, Options{})
	requireNoError(t, store.verifyFiles())
	failRepairs(t, store, peer, 6)
	requireAccounts(t, store, first, 6)

	_, intactPeer := openWithBadBlocks(t)
	requireNoError(t, errors.Join(store.Repair(listRepairSources(intactPeer), 6), store.GetDamage()))
	waitForMerges(store)
	requireAccounts(t, store, 0, 6)
}

func TestPartialRepairWithLaterRowsIsSavedOnlyWithLaterCheckpoint(t *testing.T) {
	disk, store := openWithBadBlocks(t, 0, 50)
	_, peer := openWithBadBlocks(t, 0)
	peer.reader.version.files[state.Rows][0].newestIndex = 3
	failRepairs(t, store, peer, 3)
	requireAccounts(t, store, partialRepairRowCount/4, 2)
	if count := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), Options{}).CountRuns(); count != 1 {
		t.Fatalf("the checkpoint at index 2 has %d files, expected none with rows of index 3", count)
	}
	startCheckpoint(store, state.Checkpoint{Index: 3})
	waitForSave(store)
	requireAccounts(t, openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), Options{}), partialRepairRowCount/4, 2)
}

func TestBadBlocksNextToLostOneAreRepaired(t *testing.T) {
	_, store := openWithBadBlocks(t, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55)
	_, peer := openWithBadBlocks(t, 50)
	if lost := store.reader.version.files[state.Rows][0].Salvage().LostRanges; len(lost) != 1 {
		t.Fatalf("the lost ranges are %q, expected one", lost)
	}
	failRepairs(t, store, peer, 2)
	store.Poll()
	for number := range partialRepairRowCount {
		value, _, err := store.prepareReader(state.Rows, sstable.Blocking).get(state.Rows, formatAccountKey(number))
		expected, _, peerError := peer.prepareReader(state.Rows, sstable.Blocking).get(state.Rows, formatAccountKey(number))
		if !bytes.Equal(value, expected) || (err == nil) != (peerError == nil) {
			t.Fatalf("read %q with the error %v, but the peer %q with %v", value, err, expected, peerError)
		}
	}
}
