package store

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestLongestReadsLeaveSlotsToShorterOnes(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	key := formatAccountKey(0)
	store.Put(state.Charges, key, nil)
	var isShortFinished atomic.Bool
	var startedCount, exhaustedCount atomic.Int64
	finishedCount := 0
	for range maxLongReadCount {
		store.startBackgroundRead(store.directory.longReadSlots, func(r state.Reader) {
			startedCount.Add(1)
			for i := 0; !isShortFinished.Load(); i++ {
				if r.Get(state.Charges, key); i == 100*sliceCost {
					exhaustedCount.Add(1)
					return
				}
			}
		}, func(bool) { finishedCount++ })
	}
	pollUntil(store, func() bool { return startedCount.Load() == maxLongReadCount })
	store.startBackgroundRead(store.directory.longReadSlots, func(state.Reader) { isShortFinished.Store(true) }, func(bool) {})
	pollUntil(store, func() bool { return finishedCount == maxLongReadCount })
	if count := exhaustedCount.Load(); count > 0 {
		t.Errorf("%d reads of 100 slices have ended before a short one", count)
	}
}

func TestReadOfFewLargeRowsLeavesStoreGoroutine(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	store.Put(state.Charges, formatAccountKey(0), make([]byte, 16<<10))
	isFinished := false
	store.StartRead(func(r state.Reader) {
		for range 16 {
			r.Get(state.Charges, formatAccountKey(0))
		}
	}, func(bool) { isFinished = true })
	if isFinished {
		t.Error("a read of 256 KiB has run inline")
	}
	pollUntil(store, func() bool { return isFinished })
}

func TestScanIntactOmitsOnlyRowsOfDamagedBlock(t *testing.T) {
	const rowCount = 3000
	disk := vfs.NewMem()
	store := openTestStore(t, disk, Options{})
	for i := 0; i < rowCount; i += 2 {
		store.Put(state.Holds, formatAccountKey(i), bytes.Repeat(formatAccountKey(i*7919), 3))
	}
	startCheckpoint(store, state.Checkpoint{Index: 1})
	waitForSave(store)
	size := store.reader.version.files[state.Holds][0].Size
	requireNoError(t, store.directory.Close())
	flipBit(t, disk, "000001.sst", size/3)
	store = openTestStore(t, disk, Options{})
	for i := 1; i < rowCount; i += 2 {
		store.Put(state.Holds, formatAccountKey(i), nil)
	}
	var visited, readable []string
	isScanComplete, isFinished := false, false
	store.StartRead(func(r state.Reader) {
		visited, readable = nil, nil
		isScanComplete = state.SkipDamage(r).ScanIntact(state.Holds, nil, func(key, _ []byte) bool {
			visited = append(visited, string(key))
			return true
		})
		for i := range rowCount {
			if state.SkipDamage(r).ReadIfIntact(func() { r.Get(state.Holds, formatAccountKey(i)) }) {
				readable = append(readable, string(formatAccountKey(i)))
			}
		}
	}, func(isComplete bool) {
		if isFinished = true; !isComplete {
			t.Error("the damage has ended the whole read")
		}
	})
	pollUntil(store, func() bool { return isFinished })
	slices.Sort(readable)
	if isScanComplete || !slices.Equal(visited, readable) || len(visited) == rowCount || len(visited) < rowCount*3/4 {
		t.Errorf("with isComplete %t, the scan has visited %d of %d rows, of which %d are readable", isScanComplete, len(visited), rowCount, len(readable))
	}
}
