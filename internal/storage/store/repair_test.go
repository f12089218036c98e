package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const testStorePath = "/data/state/group"

func editFile(t *testing.T, disk vfs.FS, name string, edit func(contents []byte)) {
	t.Helper()
	path := filepath.Join(testStorePath, name)
	contents, err := readFile(disk, path)
	requireNoError(t, err)
	edit(contents)
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt(contents, 0)
	requireNoError(t, errors.Join(err, file.Close()))
}

func flipBit(t *testing.T, disk vfs.FS, name string, offset int64) {
	t.Helper()
	editFile(t, disk, name, func(contents []byte) { contents[offset] ^= 1 << (offset % 8) })
}

func listRepairSources(stores ...*Store) (sources []RepairSource) {
	for _, store := range stores {
		sources = append(sources, func() (io.ReadWriteCloser, error) {
			client, server := net.Pipe()
			go func() { _, _ = store.ServeRepair(server), server.Close() }()
			return client, nil
		})
	}
	return sources
}

// applyEntry writes rows that depend only on seed and index.
func applyEntry(store state.Store, seed, index uint64) {
	g := &keyGenerator{Rand: rand.New(rand.NewPCG(seed, index)), rowCount: 2000, sequence: uint32(index) * 300}
	g.putRows(300, store)
}

// Each replica checkpoints at its own indexes and has damage in three files.
func TestFiveDamagedReplicasRepairEachOther(t *testing.T) {
	const lastIndex = 60
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, model := rand.New(rand.NewPCG(seed, 0)), state.NewMemoryStore()
			var stores []*Store
			for range 5 {
				stores = append(stores, openTestStore(t, vfs.NewMem(), Options{}))
			}
			for index := uint64(1); index <= lastIndex; index++ {
				applyEntry(model, seed, index)
				for _, store := range stores {
					applyEntry(store, seed, index)
					if random.IntN(6) == 0 || index == lastIndex {
						startCheckpoint(store, state.Checkpoint{Index: index})
						waitForMerges(store)
					}
				}
			}
			model.SaveCheckpoint(state.Checkpoint{Index: lastIndex})
			model.CompleteCheckpoint()
			for i, store := range stores {
				disk, files := store.directory.fileSystem, store.reader.version.listFiles()
				requireNoError(t, store.directory.Close())
				random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
				flipBit(t, disk, files[0].getName(), random.Int64N(files[0].Size))
				editFile(t, disk, files[1].getName(), func(contents []byte) { clear(contents[len(contents)/3 : len(contents)/2]) })
				requireNoError(t, disk.Remove(filepath.Join(testStorePath, files[2].getName())))
				stores[i] = openTestStore(t, disk, Options{})
				requireNoError(t, stores[i].verifyFiles())
				if err := stores[i].WriteSnapshot(t.Context(), io.Discard); !errors.Is(err, sstable.ErrDamaged) {
					t.Fatalf("WriteSnapshot returned %v, expected damage", err)
				}
			}
			for i, store := range stores {
				requireNoError(t, store.Repair(listRepairSources(slices.Concat(stores[i+1:], stores[:i])...), lastIndex))
			}
			for _, store := range stores {
				requireNoError(t, store.directory.Close())
				reopened := openTestStore(t, store.directory.fileSystem, Options{})
				requireNoError(t, errors.Join(reopened.verifyFiles(), reopened.verifyDirectory(), reopened.GetDamage()))
				requireEqualStores(t, reopened, model)
				requireNoUnlistedFiles(t, reopened)
			}
		})
	}
}

// setBalance applies an entry that stores its index in one row, and optionally saves a checkpoint.
func setBalance(store *Store, index uint64, isSaved bool) {
	store.Put(state.Rows, []byte("account"), []byte{byte(index)})
	if isSaved {
		startCheckpoint(store, state.Checkpoint{Index: index})
		waitForSave(store)
	}
}

// openDamagedStore returns a store whose only row is that of setBalance at index 2, in a damaged block.
func openDamagedStore(t *testing.T, options Options) (*vfs.MemFS, *Store) {
	disk := vfs.NewCrashableMem()
	store := openTestStore(t, disk, Options{})
	setBalance(store, 2, true)
	requireNoError(t, store.directory.Close())
	flipBit(t, disk, "000001.sst", 5)
	return disk, openTestStore(t, disk, options)
}

func openPeerStore(t *testing.T, index uint64) *Store {
	peer := openTestStore(t, vfs.NewMem(), Options{})
	setBalance(peer, index, true)
	return peer
}

// readBalance returns nil if the store refuses the read.
func readBalance(store *Store) (balance []byte) {
	isDone := false
	store.StartRead(func(r state.Reader) {
		value, _ := r.Get(state.Rows, []byte("account"))
		balance = append([]byte{}, value...)
	}, func(isComplete bool) {
		isDone = true
		if !isComplete {
			balance = nil
		}
	})
	pollUntil(store, func() bool { return isDone })
	return balance
}

func requireBalance(t *testing.T, store *Store, expected []byte) {
	t.Helper()
	store.Poll()
	if actual := readBalance(store); !bytes.Equal(actual, expected) || (actual == nil) != (expected == nil) {
		t.Fatalf("the balance is %#v, expected %#v", actual, expected)
	}
}

func TestRepairRefusesRowsOfOtherIndexes(t *testing.T) {
	_, store := openDamagedStore(t, Options{})
	requireBalance(t, store, nil)
	if store.Repair(listRepairSources(openPeerStore(t, 1), openPeerStore(t, 3)), 2) == nil {
		t.Fatal("Repair accepted rows from before the damaged file or after the applied index")
	}
	requireBalance(t, store, nil)
	requireNoError(t, store.Repair(listRepairSources(openPeerStore(t, 2)), 2))
	requireBalance(t, store, []byte{2})
}

func TestRepairUsesPeersEarlierFiles(t *testing.T) {
	_, store := openDamagedStore(t, Options{})
	peer := openPeerStore(t, 2)
	setBalance(peer, 3, true)
	requireBalance(t, store, nil)
	requireNoError(t, store.Repair(listRepairSources(peer), 2))
	requireBalance(t, store, []byte{2})
}

func TestRepairWithLaterRowsIsSavedOnlyWithLaterCheckpoint(t *testing.T) {
	disk, store := openDamagedStore(t, Options{})
	reopenCopy := func() *Store {
		return openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newKeyGenerator().Rand}), Options{})
	}
	requireBalance(t, store, nil)
	setBalance(store, 3, false)
	requireNoError(t, store.Repair(listRepairSources(openPeerStore(t, 3)), 3))
	requireBalance(t, reopenCopy(), nil) // A replay of entry 3 must not find its own result.
	startCheckpoint(store, state.Checkpoint{Index: 3})
	waitForSave(store)
	reopened := reopenCopy()
	requireNoError(t, errors.Join(reopened.verifyFiles(), reopened.GetDamage()))
	requireBalance(t, reopened, []byte{3})
}

func TestCheckpointThatRepairOvertakesIsDurable(t *testing.T) {
	disk, store := openDamagedStore(t, Options{})
	requireBalance(t, store, nil)
	// The checkpoint at index 3 is committed after a repair at the applied index 4.
	requireNoError(t, store.Repair(listRepairSources(openPeerStore(t, 4)), 4))
	setBalance(store, 3, true)
	reopened := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), Options{})
	requireBalance(t, reopened, []byte{3})
	if !reopened.reader.version.isConsistent() {
		t.Fatal("the checkpoint at index 3 has rows of index 4")
	}
}

func TestLoadAndGetWaitForRepair(t *testing.T) {
	_, store := openDamagedStore(t, Options{})
	sources := listRepairSources(openPeerStore(t, 2))
	store.LoadRows([][]byte{[]byte("account")})
	pollUntil(store, store.IsWaitingForRepair)
	if !store.IsLoading() {
		t.Fatal("IsLoading is false before the repair")
	}
	var repairer sync.WaitGroup
	defer repairer.Wait()
	repairer.Go(func() {
		for !store.isReadBlocked.Load() {
			time.Sleep(time.Millisecond)
		}
		if err := store.Repair(sources, 2); err != nil {
			t.Error(err)
		}
	})
	if value, _ := store.Get(state.Rows, []byte("account")); !bytes.Equal(value, []byte{2}) {
		t.Fatalf("Get returned %v, expected [2]", value)
	}
	pollUntil(store, func() bool { return !store.IsLoading() })
}

func TestSnapshotReplacesStoreBehindBlockedRead(t *testing.T) {
	var restartCause error
	disk, store := openDamagedStore(t, Options{RestartProcess: func(cause error) { restartCause = cause }})
	snapshot := transferSnapshot(t, openPeerStore(t, 3), store)
	store.ReplaceIfBlocked(snapshot)
	if restartCause != nil {
		t.Fatal("the process restarted although no read was blocked")
	}
	store.isReadBlocked.Store(true)
	store.ReplaceIfBlocked(snapshot)
	if restartCause == nil {
		t.Fatal("the process did not restart")
	}
	requireBalance(t, openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), Options{}), []byte{3})
}

func TestVerificationCoversEveryByte(t *testing.T) {
	disk, _ := createSavedStore(t)
	store := openTestStore(t, disk, Options{})
	for _, f := range store.reader.version.listFiles() {
		for offset := range f.Size {
			flipBit(t, disk, f.getName(), offset)
			if err := f.ReadVerified(nil, func([]byte) error { return nil }); !errors.Is(err, sstable.ErrDamaged) {
				t.Fatalf("a flipped bit at offset %d of table %d gave %v, expected damage", offset, f.table, err)
			}
			flipBit(t, disk, f.getName(), offset)
		}
	}
}

func TestBackgroundVerificationFindsDamageThatNeedsNoPeer(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, disk vfs.FS){
		"flipped manifest": func(t *testing.T, disk vfs.FS) { flipBit(t, disk, manifestNames[0], 20) },
		"flipped index": func(t *testing.T, disk vfs.FS) {
			editFile(t, disk, "000001.sst", func(data []byte) { data[len(data)-6]++ })
		},
		"deleted manifest":  func(t *testing.T, disk vfs.FS) { requireNoError(t, disk.Remove(testStorePath+"/"+manifestNames[1])) },
		"deleted sstable":   func(t *testing.T, disk vfs.FS) { requireNoError(t, disk.Remove(testStorePath+"/000001.sst")) },
		"deleted directory": func(t *testing.T, disk vfs.FS) { requireNoError(t, disk.RemoveAll(testStorePath)) },
	} {
		t.Run(name, func(t *testing.T) {
			disk, model := createSavedStore(t)
			directory := openTestDirectory(t, disk, Options{})
			directory.budget.verificationInterval = time.Millisecond
			store, err := directory.OpenStore("group", func() {})
			requireNoError(t, err)
			damage(t, disk)
			<-store.GetDamageSignal()
			requireNoError(t, errors.Join(store.verifyDirectory(), store.Repair(nil, 1), directory.Close()))
			reopened := openTestStore(t, disk, Options{})
			requireNoError(t, errors.Join(reopened.verifyFiles(), reopened.GetDamage()))
			requireEqualStores(t, reopened, model)
		})
	}
}

func TestStoreWithoutValidManifestKeepsItsFilesUntilReplaced(t *testing.T) {
	disk, model := createSavedStore(t)
	flipBit(t, disk, manifestNames[0], 20)
	store := openTestStore(t, disk, Options{})
	requireEqualStores(t, store, model)
	requireNoError(t, store.directory.Close())

	flipBit(t, disk, manifestNames[1], 20)
	before := disk.String()
	store = openTestStore(t, disk, Options{})
	_, snapshotError := store.ReadSnapshot(bytes.NewReader(nil))
	if store.GetCheckpoint().Index != 0 || store.Repair(nil, 0) == nil || snapshotError == nil || store.GetDamage() == nil || disk.String() != before {
		t.Fatalf("checkpoint %d, damage %v, files\n%s\nexpected 0, an error and\n%s", store.GetCheckpoint().Index, store.GetDamage(), disk, before)
	}
	installSnapshot(store, transferSnapshot(t, openPeerStore(t, 3), store))
	requireNoError(t, store.GetDamage())
	requireNoUnlistedFiles(t, store)
}
