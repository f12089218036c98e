package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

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
	store.SaveCheckpoint(checkpoint)
	model.SaveCheckpoint(checkpoint)
	model.CompleteCheckpoint()
}

func injectErrors(fileSystem vfs.FS, inject func(operation errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(inject))
}

// TestPowerLoss copies the disk before every write of several checkpoints, a consolidation and a snapshot installation.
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
	disk, g, model := newCrashableDisk(), newKeyGenerator(), state.NewMemoryStore()
	random := rand.New(rand.NewPCG(3, 4))
	copyDisk := func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if index := durableIndex.Load(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && (index == 0 || index >= maxSmallRunCount-1) {
			crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(crashes) % 2), RNG: random}), index})
		}
		return nil
	}
	store := openTestStore(t, injectErrors(disk, copyDisk), Options{})
	models := map[uint64]*state.MemoryStore{0: model.Clone()}
	for index := uint64(1); index <= maxSmallRunCount; index++ {
		saveRows(g, index, store, model)
		waitForSave(store)
		models[index] = model.Clone()
		durableIndex.Store(index)
	}
	source := openTestStore(t, vfs.NewMem(), Options{})
	models[100] = state.NewMemoryStore()
	saveRows(g, 100, source, models[100])
	waitForSave(source)
	store.InstallSnapshot(transferSnapshot(t, source, store))
	durableIndex.Store(100)
	requireNoError(t, store.directory.Close())

	for _, crash := range crashes {
		recovered := openTestStore(t, crash.disk, Options{})
		index := recovered.GetCheckpoint().Index
		if index < crash.durableIndex {
			t.Fatalf("recovered checkpoint %d, expected at least %d", index, crash.durableIndex)
		}
		requireEqualStores(t, recovered, models[index])
		if names, _ := crash.disk.List(recovered.path); len(names) != 1 {
			t.Fatalf("the store's directory holds %v, expected one generation", names)
		}
		requireNoError(t, recovered.directory.Close())
	}
}

func TestCheckpointRetriesOnFullDisk(t *testing.T) {
	for _, fileName := range []string{"ingest-", "MANIFEST-"} {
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
			_ = store.directory.Close() // It must return; Pebble may repeat the write error.
			requireEqualStores(t, openTestStore(t, disk, Options{}), model)
		})
	}
}

func createSavedStore(t *testing.T) (*crashableDisk, *state.MemoryStore) {
	disk, model := newCrashableDisk(), state.NewMemoryStore()
	store := openTestStore(t, disk, Options{})
	saveRows(newKeyGenerator(), 1, store, model)
	requireNoError(t, store.directory.Close())
	return disk, model
}

func TestIOErrorAtOpenKeepsStore(t *testing.T) {
	for failingIndex, hasFailed := int32(1), true; hasFailed; failingIndex++ {
		disk, model := createSavedStore(t)
		var countdown atomic.Int32
		ended := make(chan struct{}, 2)
		endProcess := func(error) {
			ended <- struct{}{}
			select {}
		}
		directory, err := openLockedDirectory(Options{Directory: "/data", Identity: testIdentity, OnCorruption: endProcess},
			injectErrors(disk, func(operation errorfs.Op) error {
				// Pebble panics if a directory sync fails.
				if operation.Kind != errorfs.OpFileSync && countdown.Add(-1) == 0 {
					return syscall.EMFILE
				}
				return nil
			}), io.NopCloser(nil))
		requireNoError(t, err)
		countdown.Store(failingIndex)
		go func() {
			_, _ = directory.OpenStore("group", nil) // Some failures are harmless.
			_ = directory.Close()
			ended <- struct{}{}
		}()
		<-ended
		hasFailed = countdown.Swap(-1) <= 0
		store := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newKeyGenerator().Rand}), Options{})
		requireEqualStores(t, store, model)
		requireNoError(t, store.directory.Close())
	}
}

// findFirstTable returns the path of the sstable of Outcomes.
func findFirstTable(t *testing.T, disk vfs.FS) string {
	const path = "/data/state/group/db-1"
	names, err := disk.List(path)
	requireNoError(t, err)
	return filepath.Join(path, slices.Min(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, tableSuffix) })))
}

func requireMovedAside(t *testing.T, disk vfs.FS) {
	t.Helper()
	requireEqualStores(t, openTestStore(t, disk, Options{}), state.NewMemoryStore())
	_, err := disk.Stat("/data/corrupt/group/db-1")
	requireNoError(t, err)
}

func TestMissingTableMovesStoreAside(t *testing.T) {
	disk, _ := createSavedStore(t)
	requireNoError(t, disk.Remove(findFirstTable(t, disk)))
	requireMovedAside(t, disk)
}

func TestCorruptBlockRestartsNode(t *testing.T) {
	for name, read := range map[string]func(store *Store){
		"scan":     func(store *Store) { listRows(store, state.Outcomes, nil, -1) },
		"snapshot": func(store *Store) { _ = store.WriteSnapshot(t.Context(), io.Discard) },
	} {
		t.Run(name, func(t *testing.T) {
			disk, _ := createSavedStore(t)
			file, err := disk.OpenReadWrite(findFirstTable(t, disk), vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte("damaged"), 10)
			requireNoError(t, errors.Join(err, file.Close()))
			var reported error
			store := openTestStore(t, disk, Options{OnCorruption: func(err error) { reported = err; runtime.Goexit() }})
			var reader sync.WaitGroup
			reader.Go(func() { read(store) })
			reader.Wait()
			if reported == nil {
				t.Fatal("OnCorruption was not called")
			}
			requireNoError(t, store.directory.Close())
			requireMovedAside(t, disk)
		})
	}
}

func TestReadSnapshotRejectsInvalidStream(t *testing.T) {
	disk, model := createSavedStore(t)
	store := openTestStore(t, disk, Options{})
	var stream bytes.Buffer
	requireNoError(t, store.WriteSnapshot(t.Context(), &stream))
	valid, headerSize := stream.Bytes(), binary.Size(snapshotHeader{})
	replaceBytes := func(offset int, replacement string) []byte {
		data := bytes.Clone(valid)
		copy(data[offset:], replacement)
		return data
	}
	for name, data := range map[string][]byte{
		"truncated":     valid[:len(valid)-1],
		"checksum":      replaceBytes(len(valid)/2, "damaged"),
		"newer version": replaceBytes(len(snapshotMagic), "\x01"),
		"no files":      replaceBytes(headerSize-4, "\x00\x00\x00\x00"),
		"file name":     replaceBytes(headerSize+binary.Size(snapshotFileHeader{}), "../"),
	} {
		if _, err := store.ReadSnapshot(bytes.NewReader(data)); err == nil {
			t.Errorf("%s: ReadSnapshot accepted the stream", name)
		}
	}
	if names, _ := disk.List(store.path); len(names) != 1 {
		t.Errorf("the store's directory holds %v, expected one generation", names)
	}
	requireEqualStores(t, store, model)
}

func TestWriteSnapshotSurvivesInstallAndClose(t *testing.T) {
	disk, model := createSavedStore(t)
	source, destination := openTestStore(t, disk, Options{}), openTestStore(t, vfs.NewMem(), Options{})
	checkpoint := state.Checkpoint{Index: 2, Metadata: make([]byte, 4*writeBufferSize)}
	source.SaveCheckpoint(checkpoint)
	model.SaveCheckpoint(checkpoint)
	model.CompleteCheckpoint()
	waitForSave(source)
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(source.WriteSnapshot(t.Context(), writer)) }()
	firstByte := make([]byte, 1)
	_, err := reader.Read(firstByte)
	requireNoError(t, err)
	source.InstallSnapshot(transferSnapshot(t, destination, source))
	requireNoError(t, source.directory.Close())
	snapshot, err := destination.ReadSnapshot(io.MultiReader(bytes.NewReader(firstByte), reader))
	requireNoError(t, err)
	destination.InstallSnapshot(snapshot)
	requireEqualStores(t, destination, model)
}
