package store

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

func TestMutableFileMixesCompressedAndPlainBlocks(t *testing.T) {
	const rowCount, valueSize = 2000, 64
	store, values := openTestStore(t, vfs.NewMem(), Options{}), make([][]byte, rowCount)
	for number := range values {
		if values[number] = make([]byte, valueSize); number < rowCount/2 {
			_, _ = rand.Read(values[number])
		}
		store.Put(state.Refunds, formatAccountKey(number), values[number])
	}
	startCheckpoint(store, state.Checkpoint{Index: 1})
	waitForSave(store)
	if size := sumFileSizes(store.reader.version.files[state.Refunds]); size > rowCount*valueSize*3/4 {
		t.Errorf("values of %d bytes, half of them zero, take %d bytes", rowCount*valueSize, size)
	}
	for number, expected := range values {
		if actual, _ := store.Get(state.Refunds, formatAccountKey(number)); !bytes.Equal(actual, expected) {
			t.Fatalf("row %d is %x, expected %x", number, actual, expected)
		}
	}
}

func TestTableIsLargeByItsRowsOrItsBytes(t *testing.T) {
	for _, test := range []struct {
		size, rowCount int64
		expected       bool
	}{{30 << 20, 2_000_000, false}, {30 << 20, 3_000_000, true}, {70 << 20, 1_000_000, true}} {
		var c contents
		c.files[state.Rows] = []*file{{File: &sstable.File{Descriptor: sstable.Descriptor{Size: test.size, RowCount: test.rowCount}}}}
		if c.isLarge(state.Rows) != test.expected {
			t.Errorf("isLarge is %t for %d rows in %d bytes", !test.expected, test.rowCount, test.size)
		}
	}
}
