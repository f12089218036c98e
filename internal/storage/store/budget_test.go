package store

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestRowCacheShrinksAndGrowsWithoutLosingWrites(t *testing.T) {
	const rowCount = 300
	store, hints := openTestStore(t, vfs.NewMem(), Options{}), make([]state.RowHint, rowCount)
	for number := range hints {
		hints[number] = state.NewRowHint(formatAccountKey(number))
		for version := range 2 { // The second write is only in the cache.
			store.PutRow(formatAccountKey(number), &hints[number], fmt.Appendf(nil, "%03d-%d", number, version))
		}
	}
	fullSize := store.rows.GetSize()
	for _, step := range []struct{ growth, minSize, maxSize int }{{-fullSize / 2, fullSize / 4, fullSize * 6 / 10}, {-1 << 30, 1, fullSize / 4}, {1 << 30, fullSize * 9 / 10, fullSize}} {
		store.ResizeRowCache(step.growth)
		store.Poll()
		sizeBeforeReads := store.rows.GetSize()
		for number := range hints {
			if value, _ := store.GetRow(formatAccountKey(number), &hints[number]); !bytes.Equal(value, fmt.Appendf(nil, "%03d-1", number)) {
				t.Fatalf("row %d is %q after a growth of %d", number, value, step.growth)
			}
		}
		if size := store.rows.GetSize(); size < step.minSize || max(size, sizeBeforeReads) > step.maxSize {
			t.Fatalf("the cache has %d bytes, and %d after the reads, expected %+v", sizeBeforeReads, size, step)
		}
	}
}

func TestCheckpointsReuseTwoBuffersUnlessReadHoldsOne(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	store.PrefaultBuffers(func() bool { return true })
	resume, isRead := make(chan struct{}), false
	for i, table := range []state.Table{state.Charges, state.Outcomes, state.Charges, state.Outcomes, state.Charges} {
		if isPermanent := slices.Contains(store.permanentBuffers[:], store.active); isPermanent != (i != 4) {
			t.Fatalf("isPermanent is %t before checkpoint %d", isPermanent, i+1)
		}
		key, value := formatAccountKey(i), bytes.Repeat([]byte{byte(i)}, store.directory.budget.bufferSize*9/10)
		store.Put(table, key, value)
		if i == 2 {
			store.startBackgroundRead(store.directory.longReadSlots, func(r state.Reader) {
				<-resume
				if actual, _ := r.Get(table, key); !bytes.Equal(actual, value) {
					t.Error("a later write changed the buffer of a running read")
				}
			}, func(bool) { isRead = true })
		}
		startCheckpoint(store, state.Checkpoint{Index: uint64(i + 1)})
		waitForSave(store)
	}
	for close(resume); !isRead; runtime.Gosched() {
		store.Poll()
	}
}

func TestCheckpointRateFollowsFasterBufferAndEndsOnRequest(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	getRate := store.paceCheckpoint(1000 * time.Hour)
	idleRate := getRate()
	store.Put(state.Charges, formatAccountKey(0), make([]byte, store.checkpointSize/2))
	store.NeedsCheckpoint()
	if rate := getRate(); rate < 100*idleRate || math.IsInf(rate, 1) {
		t.Errorf("the rate rose from %g to %g when the next buffer was half full", idleRate, rate)
	}
	store.HurryCheckpoints()
	for i, expected := range []bool{true, true, false} {
		if isUnpaced := math.IsInf(getRate(), 1); isUnpaced != expected {
			t.Errorf("isUnpaced is %t for checkpoint %d since HurryCheckpoints", isUnpaced, i)
		}
		getRate = store.paceCheckpoint(time.Hour)
	}
}
