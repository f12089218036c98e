package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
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
		startCheckpoint(source, state.Checkpoint{Index: index})
		waitForSave(source)
	}
	saveOrders(120_000)
	link := &loadedLink{intervalSize: intervalSize, onInterval: func() { saveOrders(32) }}
	requireNoError(t, source.WriteSnapshot(t.Context(), link))
	snapshot, err := destination.ReadSnapshot(&link.stream)
	requireNoError(t, err)
	if index < 40 || index-snapshot.GetIndex() > 2 {
		t.Fatalf("the snapshot has checkpoint %d of %d, expected one of the last 3 of at least 40", snapshot.GetIndex(), index)
	}
	installSnapshot(destination, snapshot)
	for _, table := range []state.Table{state.Outcomes, state.KeyIndex, state.CustomerIndex} {
		if count, expected := len(listRows(destination, table, nil, -1)), orderCounts[snapshot.GetIndex()]; count != expected {
			t.Errorf("table %d has %d rows, expected %d", table, count, expected)
		}
	}
}

func TestShortSnapshotIncludesCheckpointDuringItsFirstRound(t *testing.T) {
	g, model, index := newKeyGenerator(), state.NewMemoryStore(), uint64(0)
	source, destination := openTestStore(t, vfs.NewMem(), Options{}), openTestStore(t, vfs.NewMem(), Options{})
	source.directory.budget.lastRoundSize = 1 << 30
	saveCheckpoint := func() {
		index++
		saveRows(g, index, source, model)
		waitForSave(source)
	}
	saveCheckpoint()
	link := &roundLink{onRoundEnd: saveCheckpoint}
	requireNoError(t, source.WriteSnapshot(t.Context(), link))
	snapshot, err := destination.ReadSnapshot(&link.stream)
	requireNoError(t, err)
	defer snapshot.Discard()
	if snapshot.GetIndex() != 2 {
		t.Errorf("the snapshot has checkpoint %d, expected 2", snapshot.GetIndex())
	}
}

// Between rounds the source merges files, and later installs a snapshot.
func TestSnapshotRoundsNeverMixCheckpoints(t *testing.T) {
	for _, installIndex := range []uint64{3, 100} {
		g, disk := newKeyGenerator(), vfs.NewMem()
		source, other, destination := openTestStore(t, vfs.NewMem(), Options{}), openTestStore(t, vfs.NewMem(), Options{}), openTestStore(t, disk, Options{})
		source.directory.budget.lastRoundSize = 0
		model, otherModel, models, index := state.NewMemoryStore(), state.NewMemoryStore(), map[uint64]*state.MemoryStore{}, uint64(0)
		saveRows(g, installIndex, other, otherModel)
		waitForSave(other)
		changeSource := func() {
			index++
			if index == installIndex {
				installSnapshot(source, transferSnapshot(t, other, source))
				model = otherModel
			} else {
				saveRows(g, index, source, model)
				waitForSave(source)
			}
			if index%4 == 0 {
				waitForMerges(source)
			}
			models[index] = model.Clone()
		}
		changeSource()
		link := &roundLink{onRoundEnd: changeSource}
		requireNoError(t, source.WriteSnapshot(t.Context(), link))
		stream := link.stream.Bytes()
		for _, size := range link.roundEnds[:maxSnapshotRoundCount] {
			if _, err := destination.ReadSnapshot(bytes.NewReader(stream[:size])); err == nil {
				t.Fatalf("ReadSnapshot accepted %d of %d bytes", size, len(stream))
			}
		}
		requireNoUnlistedFiles(t, destination)
		snapshot, err := destination.ReadSnapshot(bytes.NewReader(stream))
		requireNoError(t, err)
		if snapshot.GetIndex() != maxSnapshotRoundCount || snapshot.GetTerm() != 1 {
			t.Fatalf("the snapshot has index %d and term %d, expected %d and 1", snapshot.GetIndex(), snapshot.GetTerm(), maxSnapshotRoundCount)
		}
		installSnapshot(destination, snapshot)
		requireEqualStores(t, destination, models[maxSnapshotRoundCount])
	}
}

// roundLink receives each round in one write, if it is smaller than streamBufferSize.
type roundLink struct {
	stream     bytes.Buffer
	roundEnds  []int
	onRoundEnd func()
}

func (l *roundLink) Write(data []byte) (int, error) {
	l.roundEnds = append(l.roundEnds, l.stream.Len()+len(data))
	l.onRoundEnd()
	return l.stream.Write(data)
}

// The leader would otherwise send the snapshot again every 1.5 s, for as long as the checkpoint takes.
func TestReceivedSnapshotEndsPacingOfCheckpoint(t *testing.T) {
	source, destination := openTestStore(t, vfs.NewMem(), Options{}), openTestStore(t, vfs.NewMem(), Options{})
	newCheckoutWorkload(source).applyOrder(0)
	startCheckpoint(source, state.Checkpoint{Index: 2})
	waitForSave(source)
	var stream bytes.Buffer
	requireNoError(t, source.WriteSnapshot(t.Context(), &stream))
	destination.SaveCheckpoint(state.Checkpoint{Index: 1})
	wasUrgent := destination.isSaveUrgent.Load()
	snapshot, err := destination.ReadSnapshot(&stream)
	requireNoError(t, err)
	if isUrgent := destination.isSaveUrgent.Load(); wasUrgent || !isUrgent {
		t.Errorf("isSaveUrgent is %t before the snapshot and %t after it, expected false and true", wasUrgent, isUrgent)
	}
	waitForSave(destination)
	installSnapshot(destination, snapshot)
}
