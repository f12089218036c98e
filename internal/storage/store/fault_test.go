package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func newKeyGenerator() *keyGenerator {
	return &keyGenerator{Rand: rand.New(rand.NewPCG(1, 2)), rowCount: 1000}
}

func saveRows(g *keyGenerator, index uint64, store *Store, model *state.MemoryStore) {
	g.putRows(200, store, model)
	checkpoint := state.Checkpoint{Index: index, Term: 1, Metadata: fmt.Append(nil, index)}
	startCheckpoint(store, checkpoint)
	model.SaveCheckpoint(checkpoint)
	model.CompleteCheckpoint()
}

func injectErrors(fileSystem vfs.FS, inject func(operation errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(inject))
}

// TestPowerLoss copies the disk before every write of several checkpoints, merges and a snapshot installation.
func TestPowerLoss(t *testing.T) {
	type crash struct {
		disk         *vfs.MemFS
		durableIndex uint64
	}
	var (
		mutex        sync.Mutex
		crashes      []crash
		durableIndex atomic.Uint64
	)
	disk, g, model := vfs.NewCrashableMem(), newKeyGenerator(), state.NewMemoryStore()
	random := rand.New(rand.NewPCG(3, 4))
	copyDisk := func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if index := durableIndex.Load(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && (index == 0 || index >= mergeRatio-1) {
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(crashes) % 2), RNG: random}), index})
		}
		return nil
	}
	store := openTestStore(t, injectErrors(disk, copyDisk), Options{})
	models := map[uint64]*state.MemoryStore{0: model.Clone()}
	for index := uint64(1); index <= mergeRatio; index++ {
		saveRows(g, index, store, model)
		waitForMerges(store)
		models[index] = model.Clone()
		durableIndex.Store(index)
	}
	source := openTestStore(t, vfs.NewMem(), Options{})
	models[100] = state.NewMemoryStore()
	saveRows(g, 100, source, models[100])
	waitForSave(source)
	installSnapshot(store, transferSnapshot(t, source, store))
	durableIndex.Store(100)
	requireNoError(t, store.directory.Close())

	for _, crash := range crashes {
		recovered := openTestStore(t, crash.disk, Options{})
		index := recovered.GetCheckpoint().Index
		if index < crash.durableIndex {
			t.Fatalf("recovered checkpoint %d, expected at least %d", index, crash.durableIndex)
		}
		requireEqualStores(t, recovered, models[index])
		if index > 0 {
			requireNoError(t, recovered.GetDamage())
		}
		requireNoUnlistedFiles(t, recovered)
		requireNoError(t, recovered.directory.Close())
	}
}

func TestCheckpointRetriesOnFullDisk(t *testing.T) {
	for _, fileName := range []string{fileSuffix, "MANIFEST-"} {
		t.Run(fileName, func(t *testing.T) {
			var isFull atomic.Bool
			reports := make(chan error, 1000)
			disk, g, model := vfs.NewMem(), newKeyGenerator(), state.NewMemoryStore()
			store := openTestStore(t, injectErrors(disk, func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, fileName) {
					return syscall.ENOSPC
				}
				return nil
			}), Options{OnError: func(err error) { reports <- err }})
			isFull.Store(true)
			saveRows(g, 1, store, model)
			if err := <-reports; !errors.Is(err, syscall.ENOSPC) || !store.IsSaving() || store.GetCheckpoint().Index != 0 {
				t.Fatalf("error %v at checkpoint %d, expected ENOSPC at 0", err, store.GetCheckpoint().Index)
			}
			for range 100 {
				g.compareRead(t, store, model)
			}
			isFull.Store(false)
			for <-reports != nil {
				continue
			}
			waitForSave(store)

			isFull.Store(true)
			saveRows(g, 2, store, model.Clone())
			if err := <-reports; !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("error %v, expected ENOSPC", err)
			}
			requireNoError(t, store.directory.Close())
			requireEqualStores(t, openTestStore(t, disk, Options{}), model)
		})
	}
}

func createSavedStore(t *testing.T) (*vfs.MemFS, *state.MemoryStore) {
	disk, model := vfs.NewCrashableMem(), state.NewMemoryStore()
	store := openTestStore(t, disk, Options{})
	saveRows(newKeyGenerator(), 1, store, model)
	waitForSave(store)
	requireNoError(t, store.directory.Close())
	return disk, model
}

func TestIOErrorAtOpenKeepsStore(t *testing.T) {
	for failingIndex, hasFailed := int32(1), true; hasFailed; failingIndex++ {
		disk, model := createSavedStore(t)
		var countdown atomic.Int32
		directory := openTestDirectory(t, injectErrors(disk, func(errorfs.Op) error {
			if countdown.Add(-1) == 0 {
				return syscall.EMFILE
			}
			return nil
		}), Options{})
		countdown.Store(failingIndex)
		_, _ = directory.OpenStore("group", func() {}) // Some failures are harmless.
		requireNoError(t, directory.Close())
		hasFailed = countdown.Swap(-1) <= 0
		store := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newKeyGenerator().Rand}), Options{})
		requireEqualStores(t, store, model)
		requireNoError(t, store.directory.Close())
	}
}

func TestReadSnapshotRejectsInvalidStream(t *testing.T) {
	disk, model := createSavedStore(t)
	store := openTestStore(t, disk, Options{})
	var stream bytes.Buffer
	requireNoError(t, store.WriteSnapshot(t.Context(), &stream))
	valid := stream.Bytes()
	replaceBytes := func(offset int, replacement string) []byte {
		data := bytes.Clone(valid)
		copy(data[offset:], replacement)
		return data
	}
	for name, data := range map[string][]byte{
		"truncated": valid[:len(valid)-1],
		"checksum":  replaceBytes(len(valid)/2, "damaged"),
		"manifest":  replaceBytes(4+len(manifestMagic), "\x04"),
		"no round":  replaceBytes(0, "\x00\x00\x00\x00"),
	} {
		if _, err := store.ReadSnapshot(bytes.NewReader(data)); err == nil {
			t.Errorf("%s: ReadSnapshot accepted the stream", name)
		}
	}
	requireNoUnlistedFiles(t, store)
	requireEqualStores(t, store, model)
}

func TestWriteSnapshotSurvivesInstallAndClose(t *testing.T) {
	disk, model := createSavedStore(t)
	source, destination := openTestStore(t, disk, Options{}), openTestStore(t, vfs.NewMem(), Options{})
	checkpoint := state.Checkpoint{Index: 2, Metadata: make([]byte, 4*streamBufferSize)}
	startCheckpoint(source, checkpoint)
	model.SaveCheckpoint(checkpoint)
	model.CompleteCheckpoint()
	waitForSave(source)
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(source.WriteSnapshot(t.Context(), writer)) }()
	firstByte := make([]byte, 1)
	_, err := reader.Read(firstByte)
	requireNoError(t, err)
	installSnapshot(source, transferSnapshot(t, destination, source))
	requireNoError(t, source.directory.Close())
	snapshot, err := destination.ReadSnapshot(io.MultiReader(bytes.NewReader(firstByte), reader))
	requireNoError(t, err)
	installSnapshot(destination, snapshot)
	requireEqualStores(t, destination, model)
}

// requireNoUnlistedFiles waits for the removal of obsolete files, which runs in the background.
func requireNoUnlistedFiles(t *testing.T, store *Store) {
	t.Helper()
	waitForMerges(store)
	expected := slices.Clone(manifestNames)
	store.visitFiles(func(f *file) { expected = append(expected, f.getName()) })
	deadline := time.Now().Add(time.Minute)
	pollUntil(store, func() bool {
		names, err := store.directory.fileSystem.List(store.path)
		requireNoError(t, err)
		if time.Now().After(deadline) {
			t.Fatalf("the store's directory holds %v, expected %v", names, expected)
		}
		return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(expected, strings.TrimSuffix(name, ".tmp")) })
	})
}
