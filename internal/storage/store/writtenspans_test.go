package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// createTrackedStore applies the entries up to lastIndex, of which write supplies the rows.
func createTrackedStore(t *testing.T, lastIndex uint64, write func(state.Store, uint64), isCheckpoint func(uint64) bool) (*Store, *state.MemoryStore) {
	store, model, appliedIndex := openTestStore(t, vfs.NewMem(), Options{}), state.NewMemoryStore(), uint64(0)
	store.TrackEntries(func() uint64 { return appliedIndex })
	for appliedIndex < lastIndex {
		write(store, appliedIndex+1)
		write(model, appliedIndex+1)
		if appliedIndex++; appliedIndex == lastIndex || isCheckpoint(appliedIndex) {
			startCheckpoint(store, state.Checkpoint{Index: appliedIndex})
			waitForMerges(store)
		}
	}
	model.SaveCheckpoint(state.Checkpoint{Index: lastIndex})
	model.CompleteCheckpoint()
	return store, model
}

func reopenWithoutFile(t *testing.T, store *Store, fileIndex int) *Store {
	disk, files := store.directory.fileSystem, store.reader.version.listFiles()
	requireNoError(t, errors.Join(store.directory.Close(), disk.Remove(filepath.Join(testStorePath, files[fileIndex%len(files)].getName()))))
	return openTestStore(t, disk, Options{})
}

func TestReplicasThatLackAdjacentFilesRepairEachOther(t *testing.T) {
	const lastIndex = 30
	write := func(store state.Store, index uint64) {
		for i := uint64(0); i < 10 && (index == 5 || index == 20); i++ {
			store.Put(state.Rows, fmt.Appendf(nil, "%02d", 2*i+index%2), []byte{byte(index)})
		}
	}
	first, model := createTrackedStore(t, lastIndex, write, func(index uint64) bool { return index == 10 })
	second, _ := createTrackedStore(t, lastIndex, write, func(index uint64) bool { return index == 12 })
	stores := []*Store{reopenWithoutFile(t, first, 1), reopenWithoutFile(t, second, 0)}
	for i, store := range stores {
		requireNoError(t, store.Repair(listRepairSources(stores[1-i]), lastIndex))
		store.Poll()
		requireEqualStores(t, store, model)
	}
}

func TestRepairsWithGapsBetweenSpansGiveExactState(t *testing.T) {
	const lastIndex = 30
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			writingEntries := random.Uint64()&random.Uint64() | 1<<7
			write := func(store state.Store, index uint64) {
				if writingEntries>>index&1 != 0 {
					applyEntry(store, seed, index)
				}
			}
			isCheckpoint := func(uint64) bool { return random.IntN(5) == 0 }
			damaged, model := createTrackedStore(t, lastIndex, write, isCheckpoint)
			source, _ := createTrackedStore(t, lastIndex, write, isCheckpoint)
			for range 6 {
				damaged = reopenWithoutFile(t, damaged, random.Int())
				requireNoError(t, damaged.Repair(listRepairSources(source), lastIndex))
				waitForMerges(damaged)
				requireEqualStores(t, damaged, model)
				damaged, source = source, damaged
			}
		})
	}
}
