package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/state"
)

// loadedLink calls onInterval after every intervalSize bytes, as time passes on a link of limited bandwidth.
type loadedLink struct {
	stream       bytes.Buffer
	intervalSize int
	onInterval   func()
}

func (l *loadedLink) Write(data []byte) (int, error) {
	for range (l.stream.Len()+len(data))/l.intervalSize - l.stream.Len()/l.intervalSize {
		l.onInterval()
	}
	return l.stream.Write(data)
}

func TestLongSnapshotTransferEndsWithRecentCheckpoint(t *testing.T) {
	const intervalSize = 256 << 10
	source, destination := openTestStore(t, vfs.NewMem(), Options{}), openTestStore(t, vfs.NewMem(), Options{})
	source.directory.budget.lastRoundSize = intervalSize
	w, index, orderCount := newCheckoutWorkload(source), uint64(0), 0
	orderCounts := map[uint64]int{}
	saveOrders := func(count int) {
		for range count {
			w.applyOrder(orderCount)
			orderCount++
		}
		index++
		orderCounts[index] = orderCount
		source.SaveCheckpoint(state.Checkpoint{Index: index})
		waitForSave(source)
	}
	saveOrders(100_000)
	link := &loadedLink{intervalSize: intervalSize, onInterval: func() { saveOrders(32) }}
	requireNoError(t, source.WriteSnapshot(t.Context(), link))
	snapshot, err := destination.ReadSnapshot(&link.stream)
	requireNoError(t, err)
	if index < 40 || index-snapshot.GetIndex() > 2 {
		t.Fatalf("the snapshot has checkpoint %d of %d, expected one of the last 3 of at least 40", snapshot.GetIndex(), index)
	}
	destination.InstallSnapshot(snapshot)
	for _, table := range []state.Table{state.Outcomes, state.KeyIndex, state.CustomerIndex} {
		if count, expected := len(listRows(destination, table, nil, -1)), orderCounts[snapshot.GetIndex()]; count != expected {
			t.Errorf("table %d has %d rows, expected %d", table, count, expected)
		}
	}
}
