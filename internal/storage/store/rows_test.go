package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// TestRowsMatchMap keeps each row's hint through changes of its size, evictions, checkpoints and snapshots.
// The rows outnumber those of TestStoreMatchesMemoryStore, so that shards are mapped and the dirty rows reach their limit.
func TestRowsMatchMap(t *testing.T) {
	const rowCount = 60_000
	keys := make([][]byte, rowCount)
	for number := range keys {
		keys[number] = formatRowKey(number)
	}
	for _, cacheSize := range []int{64 << 10, 1 << 20, 64 << 20} {
		t.Run(fmt.Sprint(cacheSize), func(t *testing.T) {
			random, hints := rand.New(rand.NewPCG(1, uint64(cacheSize))), make([]state.RowHint, rowCount)
			for number, key := range keys {
				hints[number] = state.NewRowHint(key)
			}
			directory := openTestDirectory(t, vfs.NewMem(), Options{})
			directory.budget.rowCacheSize = cacheSize
			store, err := directory.OpenStore("group", func() {})
			requireNoError(t, err)
			model, saved := map[int][]byte{}, map[int][]byte{}
			for round := range uint64(40) {
				for range 1 << (8 + random.IntN(8)) {
					number := random.IntN(1 + random.IntN(rowCount))
					if random.IntN(50) == 0 {
						store.LoadRows(keys[number:min(number+1<<random.IntN(10), rowCount)])
					}
					store.PrefetchRows(hints[number:number+1], hints[number:number+1])
					if random.IntN(2) == 0 {
						model[number] = binary.BigEndian.AppendUint64(nil, random.Uint64())
						if random.IntN(20) == 0 {
							model[number] = append(model[number], make([]byte, random.IntN(248))...)
						}
						// The row's other hint must notice a new location.
						store.PutRow(keys[number], []*state.RowHint{&hints[number], new(state.NewRowHint(keys[number]))}[random.IntN(2)], model[number])
					} else if amount := random.Int64N(1 << 53); random.IntN(2) == 0 && store.DebitRow(keys[number], &hints[number], amount) {
						if model[number] = bytes.Clone(model[number]); !state.DebitValue(model[number], amount) {
							t.Fatalf("round %d: DebitRow took %d from %x", round, amount, model[number])
						}
					} else if value, isFound := store.GetRow(keys[number], &hints[number]); isFound != (model[number] != nil) || !bytes.Equal(value, model[number]) {
						t.Fatalf("round %d: GetRow(%q) = %x, %t; expected %x", round, keys[number], value, isFound, model[number])
					}
				}
				switch random.IntN(4) {
				case 0, 1:
					startCheckpoint(store, state.Checkpoint{Index: round})
					saved = maps.Clone(model)
				case 2:
					waitForSave(store)
					installSnapshot(store, transferSnapshot(t, store, store))
					model = maps.Clone(saved)
				}
			}
			if count := len(listRows(store, state.Rows, nil, -1)); count != len(model) {
				t.Fatalf("the table has %d rows, expected %d", count, len(model))
			}
		})
	}
}
