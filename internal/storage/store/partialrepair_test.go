package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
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

// scanRows returns up to limit rows from start on, and the error that ended them.
func scanRows(store *Store, scan scanFunc, table state.Table, start []byte, limit int) (rows []string, err error) {
	err = scan(store.prepareReader(table, sstable.Blocking), table, start, func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%x=%x", key, value))
		return len(rows) < limit
	})
	return rows, err
}

func TestScanCrossesPartiallyRepairedBlocks(t *testing.T) {
	_, store := openWithBadBlocks(t, 0, 20, 40, 75)
	_, peer := openWithBadBlocks(t, 75)
	failRepairs(t, store, peer, 2)
	store.Poll()
	rows, err := scanRows(store, (*reader).scan, state.Rows, nil, partialRepairRowCount)
	expected, _ := scanRows(peer, (*reader).scan, state.Rows, nil, partialRepairRowCount)
	if !slices.Equal(rows, expected) || !errors.Is(err, sstable.ErrDamaged) {
		t.Fatalf("scanned %d rows with the error %v, expected %d and damage", len(rows), err, len(expected))
	}
}

// Entry 11 is in a lost file on both replicas, so row a may or may not still have its value of entry 5.
func TestRepairServesOnlyWritesAfterLostEntry(t *testing.T) {
	for _, lostKey := range []string{"a", "b"} {
		write := func(store state.Store, index uint64) {
			for _, key := range map[uint64][]string{5: {"0", "a", "b", "z"}, 11: {lostKey}, 20: {"0", "c", "z"}}[index] {
				store.Put(state.Rows, []byte(key), []byte{byte(index)})
			}
		}
		store, _ := createTrackedStore(t, 20, write, func(index uint64) bool { return index == 10 })
		peer, _ := createTrackedStore(t, 20, write, func(index uint64) bool { return index == 12 })
		store, peer = reopenWithoutFile(t, store, 1), reopenWithoutFile(t, peer, 0)
		failRepairs(t, store, peer, 20)
		failRepairs(t, peer, store, 20)
		for _, replica := range []*Store{store, peer} {
			replica.Poll()
			r := replica.prepareReader(state.Rows, sstable.Blocking)
			if value, _, err := r.get(state.Rows, []byte("a")); err == nil {
				t.Fatalf("row a is %v after a lost write of row %s, expected an error", value, lostKey)
			}
			if value, _, err := r.get(state.Rows, []byte("c")); !bytes.Equal(value, []byte{20}) {
				t.Fatalf("row c is %v with the error %v, expected [20]", value, err)
			}
		}
	}
}

// reopenWithRandomDamage removes about a sixth of the files, and flips bits in half of them.
func reopenWithRandomDamage(t *testing.T, store *Store, random *rand.Rand) *Store {
	disk, files := store.directory.fileSystem, store.reader.version.listFiles()
	requireNoError(t, store.directory.Close())
	for _, f := range files {
		kind := random.IntN(6)
		if kind == 5 {
			requireNoError(t, disk.Remove(filepath.Join(testStorePath, f.getName())))
		}
		for range 3 - kind {
			flipBit(t, disk, f.getName(), random.Int64N(f.IndexOffset))
		}
	}
	store = openTestStore(t, disk, Options{})
	requireNoError(t, store.verifyFiles())
	return store
}

// readKey returns the result of a lookup or, for an index, of a scan of key's hash.
func readKey(store *Store, table state.Table, key []byte) ([]string, error) {
	if isIndexTable(table) {
		return scanRows(store, (*reader).scanHash, table, key, 4)
	}
	value, isFound, err := store.prepareReader(table, sstable.Blocking).get(table, key)
	if !isFound {
		return nil, err
	}
	return []string{fmt.Sprintf("%x=%x", key, value)}, err
}

func TestPartialRepairsGiveExactRowsOrErrors(t *testing.T) {
	const lastIndex = 24
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, stores := rand.New(rand.NewPCG(seed, 0)), make([]*Store, 2+seed%2)
			var model *state.MemoryStore
			for i := range stores {
				stores[i], model = createTrackedStore(t, lastIndex, func(store state.Store, index uint64) { applyEntry(store, seed, index) }, func(uint64) bool { return random.IntN(5) == 0 })
				stores[i] = reopenWithRandomDamage(t, stores[i], random)
			}
			for range 2 * maxFailedRepairCount {
				for i, store := range stores {
					_ = store.Repair(listRepairSources(slices.Concat(stores[i+1:], stores[:i])...), lastIndex) // Some rows are lost on all replicas.
					waitForMerges(store)
				}
			}
			for table := state.Table(1); table < state.TableCount; table++ {
				requireExactRowsOrErrors(t, stores, model, table)
			}
		})
	}
}

func requireExactRowsOrErrors(t *testing.T, stores []*Store, model *state.MemoryStore, table state.Table) {
	var keys [][]byte
	model.Scan(table, nil, func(key, _ []byte) bool {
		keys = append(keys, append([]byte{}, key...))
		return true
	})
	allRows := listRows(model, table, nil, -1)
	for i, key := range keys {
		expected := allRows[i : i+1]
		if isIndexTable(table) {
			expected = listRows(model, table, key, 4)
		}
		for _, store := range stores {
			if rows, err := readKey(store, table, key); err == nil && !slices.Equal(rows, expected) {
				t.Fatalf("table %d has %v at key %x, expected %v", table, rows, key, expected)
			}
			rows, err := scanRows(store, (*reader).scan, table, key, 4)
			expectedRows := allRows[i:min(i+4, len(allRows))]
			if err != nil {
				expectedRows = expectedRows[:len(rows)]
			}
			if !slices.Equal(rows, expectedRows) {
				t.Fatalf("a scan of table %d from key %x gave %v with the error %v, expected %v", table, key, rows, err, expectedRows)
			}
		}
	}
}

func TestIndexIsRepairedPartially(t *testing.T) {
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%08d-suffix", number) }
	write := func(store state.Store, _ uint64) {
		for number := range partialRepairRowCount {
			store.Put(state.KeyIndex, formatKey(number), nil)
		}
	}
	store, _ := createTrackedStore(t, 1, write, nil)
	peer, _ := createTrackedStore(t, 1, write, nil)
	flipBit(t, peer.directory.fileSystem, "000001.sst", peer.reader.version.files[state.KeyIndex][0].IndexOffset/2)
	store = reopenWithoutFile(t, store, 0)
	failRepairs(t, store, peer, 1)
	store.Poll()
	for number := range partialRepairRowCount {
		rows, err := scanRows(store, (*reader).scanHash, state.KeyIndex, formatKey(number), 1)
		if expected, _ := scanRows(peer, (*reader).scanHash, state.KeyIndex, formatKey(number), 1); !slices.Equal(rows, expected) || len(rows) == 0 && err == nil {
			t.Fatalf("key %d gave %v with the error %v, expected %v", number, rows, err, expected)
		}
	}
}

func TestRepeatedPartialRepairsKeepOneCopyOfRecords(t *testing.T) {
	write := func(store state.Store, _ uint64) {
		random := rand.NewChaCha8([32]byte{})
		for number := range 1000 {
			value := make([]byte, 1000)
			_, _ = random.Read(value)
			store.Put(state.Outcomes, fmt.Appendf(nil, "%08d", number), value)
		}
	}
	store, model := createTrackedStore(t, 1, write, nil)
	peer, _ := createTrackedStore(t, 1, write, nil)
	intactPeer, _ := createTrackedStore(t, 1, write, nil)
	flipBit(t, peer.directory.fileSystem, "000001.sst", 100)
	fileSize := sumFileSizes(store.reader.version.files[state.Outcomes])
	requireCopyCount := func(expected int64) {
		t.Helper()
		waitForMerges(store)
		if size := sumFileSizes(store.reader.version.files[state.Outcomes]); (size+fileSize/2)/fileSize != expected {
			t.Fatalf("the table has %d bytes, expected about %d times %d", size, expected, fileSize)
		}
	}
	store = reopenWithoutFile(t, store, 0)
	for range 3 {
		failRepairs(t, store, peer, 1)
		requireCopyCount(2) // The missing file counts too.
		requireNoError(t, store.directory.Close())
		store = openTestStore(t, store.directory.fileSystem, Options{})
	}
	requireNoError(t, store.Repair(listRepairSources(intactPeer), 1))
	requireCopyCount(1)
	requireNoError(t, errors.Join(store.verifyFiles(), store.GetDamage()))
	requireExactRowsOrErrors(t, []*Store{store}, model, state.Outcomes)
}
