package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// Each checkpoint fails at another operation, while later rows are written and read.
func TestRetriedCheckpointsMatchMemoryStore(t *testing.T) {
	var countdown, failureCount atomic.Int32
	fileSystem := injectErrors(vfs.Default, func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && countdown.Add(-1) == 0 {
			failureCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})
	options := Options{Directory: t.TempDir(), Identity: testIdentity}
	openStore := func() *Store {
		directory, err := openLockedDirectory(options, fileSystem, io.NopCloser(nil))
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, directory.Close()) })
		directory.budget.rowCacheSize, directory.budget.bufferSize = 16<<10, 1<<10
		store, err := directory.OpenStore("group", func() {})
		requireNoError(t, err)
		return store
	}
	g := &keyGenerator{Rand: rand.New(rand.NewPCG(5, 6)), rowCount: 2000}
	store, model := openStore(), state.NewMemoryStore()
	for index := uint64(1); index <= 30; index++ {
		g.putRows(1<<g.IntN(12), store, model)
		if index%10 == 9 {
			key, value := g.generateKey(state.Outcomes), make([]byte, 2*streamBufferSize)
			for i := range len(value) / 2 {
				value[i] = byte(g.Uint32())
			}
			store.Put(state.Outcomes, key, value)
			model.Put(state.Outcomes, key, value)
		}
		waitForSave(store)
		countdown.Store(1 + g.Int32N(40))
		saveRows(g, index, store, model)
		for range g.IntN(2) * 10 {
			g.putRows(20, store, model)
			g.compareRead(t, store, model)
		}
		if index%15 == 0 {
			waitForSave(store)
			countdown.Store(0)
			requireEqualStores(t, store, model)
			requireNoError(t, store.directory.Close())
			store = openStore()
			model.Crash()
			requireEqualStores(t, store, model)
		}
	}
	if count := failureCount.Load(); count < 10 {
		t.Fatalf("%d operations failed, expected at least 10", count)
	}
}

// countingFileSystem counts the files that were created and are not closed.
type countingFileSystem struct {
	vfs.FS
	openCount atomic.Int32
}

func (f *countingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	f.openCount.Add(1)
	return countedFile{file, &f.openCount}, nil
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int32
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

// A removed file keeps its disk space while it is open, so each retry on a full disk would take more.
func TestFileIsClosedOnFullDisk(t *testing.T) {
	for _, kinds := range [][]errorfs.OpKind{{errorfs.OpFileWrite, errorfs.OpFileWriteAt}, {errorfs.OpFileSync, errorfs.OpFileSyncData}} {
		const failureCount = 3
		var attemptCount atomic.Int32
		fileSystem := &countingFileSystem{FS: injectErrors(vfs.NewMem(), func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, fileSuffix) && slices.Contains(kinds, operation.Kind) && attemptCount.Add(1) <= failureCount {
				return syscall.ENOSPC
			}
			return nil
		})}
		store := openTestStore(t, fileSystem, Options{})
		saveRows(newKeyGenerator(), 1, store, state.NewMemoryStore())
		waitForSave(store)
		var stream bytes.Buffer
		requireNoError(t, store.WriteSnapshot(t.Context(), &stream))
		attemptCount.Store(0)
		if _, err := store.ReadSnapshot(&stream); err == nil {
			t.Fatalf("operations %v: the snapshot was staged, expected ENOSPC", kinds)
		}
		requireNoUnlistedFiles(t, store)
		requireNoError(t, store.directory.Close())
		if count := fileSystem.openCount.Load(); count != 0 {
			t.Errorf("operations %v: %d files are open, expected 0", kinds, count)
		}
	}
}

// The keys defeat the sort's abbreviations: long common prefixes with rare exceptions, trailing zeros and duplicates.
func TestCheckpointKeepsLastRowOfEachKey(t *testing.T) {
	alphabets := []string{"\x00", "\x00\x00\x00\x01", "0123456789", "\x00\x55\xaa\xff", "\x00\x55", "aaaaaaaaaaaaaaab"}
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		alphabet, prefix := alphabets[random.IntN(len(alphabets))], bytes.Repeat([]byte{'p'}, 2+random.IntN(20))
		store, model, maxSuffixSize := openTestStore(t, vfs.NewMem(), Options{}), state.NewMemoryStore(), 1+random.IntN(40)
		for number := range random.IntN(2 << random.IntN(12)) {
			key, value := slices.Clone(prefix), []byte{byte(number >> 8), byte(number)}
			if random.IntN(500) == 0 {
				key = key[:len(key)/2]
			}
			for range random.IntN(maxSuffixSize) {
				key = append(key, alphabet[random.IntN(len(alphabet))])
			}
			store.Put(state.Rows, key, value)
			model.Put(state.Rows, key, value)
		}
		startCheckpoint(store, state.Checkpoint{Index: 1})
		waitForSave(store)
		if actual, expected := listRows(store, state.Rows, nil, -1), listRows(model, state.Rows, nil, -1); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: the %d rows differ from the expected %d", seed, len(actual), len(expected))
		}
		requireNoError(t, store.directory.Close())
	}
}

func TestMemoryPercentScalesBudgets(t *testing.T) {
	for _, groupCount := range []int{1, 4} {
		listSizes := func(memoryPercent int) []int {
			directory, err := OpenDirectory(Options{Directory: t.TempDir(), GroupCount: groupCount, MemoryPercent: memoryPercent})
			requireNoError(t, err)
			requireNoError(t, directory.Close())
			b := directory.budget
			return []int{b.bufferSize, b.rowCacheSize, int(b.nodeFilterSize)}
		}
		defaultSizes := listSizes(0)
		for i, size := range listSizes(25) {
			if size == 0 || size != defaultSizes[i]/4 {
				t.Errorf("budget %d for %d groups is %d bytes at 25%%, expected a quarter of %d", i, groupCount, size, defaultSizes[i])
			}
		}
	}
}
