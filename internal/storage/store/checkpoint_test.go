package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// TestRetriedCheckpointsMatchMemoryStore uses the real file system, so that unread tables are written with O_DIRECT.
// Some values exceed the write buffer, and the checkpoints suffice for a compaction and a consolidation.
func TestRetriedCheckpointsMatchMemoryStore(t *testing.T) {
	var operationCount, failingOperation, failureCount atomic.Int32
	fileSystem := injectErrors(vfs.Default, func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileSyncData
		if isWrite && strings.Contains(operation.Path, "ingest-") && operationCount.Add(1) == failingOperation.Load() {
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
		store, err := directory.OpenStore("group", nil)
		requireNoError(t, err)
		return store
	}
	g := &keyGenerator{Rand: rand.New(rand.NewPCG(5, 6)), rowCount: 2000}
	store, model := openStore(), state.NewMemoryStore()
	for index := uint64(1); index <= 30; index++ {
		g.putRows(1<<g.IntN(12), store, model)
		if index%10 == 9 {
			key, value := g.generateKey(state.Outcomes), bytes.Repeat([]byte{byte(index)}, writeBufferSize)
			for i := range len(value) / 2 {
				value[i] = byte(g.Uint32())
			}
			value = bytes.Repeat(value, 2)
			store.Put(state.Outcomes, key, value)
			model.Put(state.Outcomes, key, value)
		}
		waitForSave(store)
		failingOperation.Store(operationCount.Load() + 1 + g.Int32N(30))
		saveRows(g, index, store, model)
		for range g.IntN(2) * 10 {
			g.putRows(20, store, model)
			g.compareRead(t, store, model)
		}
		if index%25 == 0 {
			waitForSave(store)
			requireNoError(t, store.directory.Close())
			store = openStore()
			model.Crash()
			requireEqualStores(t, store, model)
		}
	}
	waitForSave(store)
	requireEqualStores(t, store, model)
	if count := failureCount.Load(); count < 10 {
		t.Fatalf("%d operations failed, expected at least 10", count)
	}
}
