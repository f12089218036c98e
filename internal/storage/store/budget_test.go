package store

import (
	"bytes"
	"fmt"
	"testing"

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

func TestBufferIsReusedOnlyWhileItsTablesFitBudget(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	for i, table := range []state.Table{state.Charges, state.Charges, state.Charges, state.Charges, state.Outcomes} {
		buffer := store.active
		store.Put(table, formatAccountKey(i), make([]byte, store.directory.budget.bufferSize*9/10))
		startCheckpoint(store, state.Checkpoint{Index: uint64(i + 1)})
		waitForSave(store)
		if isReused := store.spare == buffer; isReused != (table == state.Charges) {
			t.Fatalf("isReused is %t after checkpoint %d, which filled table %d", isReused, i+1, table)
		}
	}
}
