package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func countOpenTables(t *testing.T, store *Store) (count int) {
	links, err := filepath.Glob("/proc/self/fd/*")
	requireNoError(t, err)
	for _, link := range links {
		if path, _ := os.Readlink(link); strings.Contains(path, store.path) && strings.HasSuffix(path, fileSuffix) {
			count++
		}
	}
	return count
}

func TestFilesBeyondDescriptorLimitStayReadable(t *testing.T) {
	const fileCount, maxOpenCount = 12, 3
	getKey := func(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }
	value := make([]byte, minRecordFileSize) // Such files are not merged.
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	requireAllRows := func(store *Store) {
		t.Helper()
		pendingCount := 0
		for i := range uint64(4 * fileCount) {
			index, isEqual := i%fileCount+1, false
			pendingCount++
			store.StartRead(func(r state.Reader) {
				actual, _ := r.Get(state.Events, getKey(index))
				isEqual = bytes.Equal(actual, value[index:])
			}, func(isComplete bool) {
				if pendingCount--; !isComplete || !isEqual {
					t.Errorf("row %d: isComplete %t, isEqual %t", index, isComplete, isEqual)
				}
			})
		}
		pollUntil(store, func() bool { return pendingCount == 0 })
		// A background read-ahead has a descriptor of its own. A cached descriptor is never closed while the store is idle.
		deadline := time.Now().Add(time.Minute)
		for count := countOpenTables(t, store); count > maxOpenCount; count = countOpenTables(t, store) {
			if time.Now().After(deadline) {
				t.Fatalf("%d sstables stay open, expected at most %d", count, maxOpenCount)
			}
			time.Sleep(time.Millisecond)
		}
	}
	options := Options{Directory: t.TempDir(), MaxOpenFileCount: maxOpenCount}
	store := openOSStore(t, vfs.Default, options)
	for index := uint64(1); index <= fileCount; index++ {
		store.Put(state.Events, getKey(index), value[index:])
		startCheckpoint(store, state.Checkpoint{Index: index})
		waitForSave(store)
	}
	requireAllRows(store)
	requireNoError(t, errors.Join(store.verifyFiles(), store.GetDamage(), store.directory.Close()))

	store = openOSStore(t, vfs.Default, options)
	requireNoError(t, os.RemoveAll(store.path))
	requireAllRows(store)
	requireNoError(t, errors.Join(store.verifyDirectory(), store.Repair(nil, fileCount), store.GetDamage(), store.directory.Close()))
	requireAllRows(openOSStore(t, vfs.Default, options))
}
