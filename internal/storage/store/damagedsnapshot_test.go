package store

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	clusterversion "heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const damagedSnapshotRowCount = 1000

func TestLostRowDoesNotBlockSnapshot(t *testing.T) {
	log := [][]rowChange{newFirstEntry(damagedSnapshotRowCount), {{[]byte("later"), []byte{1}}}}
	for _, isFileMissing := range []bool{false, true} {
		sender, receiver := newChangingReplica(t, state.Rows, damagedSnapshotRowCount), &changingReplica{disk: vfs.NewMem(), table: state.Rows}
		sender.applyEntry(log[1], true)
		sender.saveCheckpoint()
		if sender.flipFirstFile(t, 5); isFileMissing {
			sender.restart(t, Options{}, func() { requireNoError(t, sender.disk.Remove(filepath.Join(testStorePath, "000001.sst"))) })
		}
		sender.failRepair()
		receiver.restart(t, Options{}, func() {})
		installSnapshot(receiver.Store, transferSnapshot(t, sender.Store, receiver.Store))
		if receiver.GetDamage() == nil {
			t.Fatal("the receiver does not know its damage")
		}
		receiver.restart(t, Options{}, func() {})
		if actual, expected := receiver.countLostRows(t, log), sender.countLostRows(t, log); actual != expected || receiver.appliedIndex.Load() != 2 {
			t.Fatalf("the receiver lacks %d rows at index %d, expected %d at 2", actual, receiver.appliedIndex.Load(), expected)
		}
		requireNoError(t, receiver.repairFrom(newChangingReplica(t, state.Rows, damagedSnapshotRowCount)))
		if lostCount := receiver.countLostRows(t, log); lostCount > 0 {
			t.Fatalf("the receiver lacks %d rows after its repair", lostCount)
		}
	}
}

func TestDamagedFilesAreSentOnlyIfNothingElseHelps(t *testing.T) {
	sender := newChangingReplica(t, state.Rows, 1)
	requireRefusal := func(situation string, err error) {
		if !errors.Is(err, sstable.ErrDamaged) {
			t.Errorf("the snapshot %s gave %v, expected damage", situation, err)
		}
	}
	sender.flipFirstFile(t, 5)
	requireRefusal("before the repair has failed", sender.WriteSnapshot(t.Context(), io.Discard))
	sender.failRepair()
	requireRefusal("that must be intact", sender.WriteIntactSnapshot(t.Context(), io.Discard))
	sender.restart(t, Options{VersionGate: new(clusterversion.Gate)}, func() {})
	sender.failRepair()
	requireRefusal("at the initial cluster version", sender.WriteSnapshot(t.Context(), io.Discard))
}

func receiveSnapshot(t *testing.T, sender, receiver *changingReplica) error {
	var stream bytes.Buffer
	requireNoError(t, sender.WriteSnapshot(t.Context(), &stream))
	snapshot, err := receiver.ReadSnapshot(&stream)
	if err == nil {
		installSnapshot(receiver.Store, snapshot)
		receiver.appliedIndex.Store(snapshot.GetIndex())
	}
	return err
}

// Both lack the first block, and only the sender another one.
func TestDamagedSnapshotWaitsUntilSenderHasLastCopies(t *testing.T) {
	log := [][]rowChange{newFirstEntry(damagedSnapshotRowCount), nil, nil}
	sender, receiver := newChangingReplica(t, state.Rows, damagedSnapshotRowCount), newChangingReplica(t, state.Rows, damagedSnapshotRowCount)
	sender.appliedIndex.Store(3)
	sender.saveCheckpoint()
	sender.flipFirstFile(t, 5, 3000)
	receiver.flipFirstFile(t, 5)
	expectedLostCount := receiver.countLostRows(t, log)
	sender.failRepair()
	if receiveSnapshot(t, sender, receiver) == nil {
		t.Fatal("the snapshot has replaced the last copy of a block")
	}
	_ = sender.repairFrom(receiver)
	receiver.appliedIndex.Store(2)
	if err := receiveSnapshot(t, sender, receiver); !errors.Is(err, ErrCheckpointTooOld) {
		t.Fatalf("a receiver with unsaved entries returned %v, expected ErrCheckpointTooOld", err)
	}
	receiver.saveCheckpoint()
	requireNoError(t, receiveSnapshot(t, sender, receiver))
	if lostCount := receiver.countLostRows(t, log); lostCount > expectedLostCount+1 { // A filter's false positive can add one.
		t.Errorf("the receiver lacks %d rows, expected %d", lostCount, expectedLostCount)
	}
	if _, err := receiver.disk.Stat("/data/group.replaced-2"); err == nil {
		t.Error("the receiver has kept a store that has no other row")
	}
}

func TestDamagedSnapshotKeepsOutdatedLastCopy(t *testing.T) {
	log := [][]rowChange{newFirstEntry(damagedSnapshotRowCount), {{formatAccountKey(1), []byte{1}}}}
	sender, receiver := &changingReplica{disk: vfs.NewMem(), table: state.Rows}, newChangingReplica(t, state.Rows, damagedSnapshotRowCount)
	sender.restart(t, Options{}, func() {})
	sender.applyEntry(log[0], true)
	sender.applyEntry(log[1], true)
	sender.saveCheckpoint()
	sender.flipFirstFile(t, 5)
	sender.failRepair()
	requireNoError(t, receiveSnapshot(t, sender, receiver))
	if receiver.countLostRows(t, log) == 0 {
		t.Fatal("the receiver serves the rows that the sender has lost")
	}
	receiver.restart(t, Options{}, func() {
		requireNoError(t, receiver.disk.RemoveAll(testStorePath))
		requireNoError(t, receiver.disk.Rename("/data/group.replaced-1", testStorePath))
	})
	if lostCount := receiver.countLostRows(t, log); lostCount > 0 || receiver.appliedIndex.Load() != 1 || receiver.GetDamage() != nil {
		t.Fatalf("the kept store lacks %d rows at index %d, with the damage %v; expected none at 1", lostCount, receiver.appliedIndex.Load(), receiver.GetDamage())
	}
}
