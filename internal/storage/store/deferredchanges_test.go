package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	clusterversion "heathmoor.example/checkoutdb/internal/model/version"
)

// mixChange is a state.ChangeFunc whose result shows any missing, repeated or reordered change. An empty change has no effect.
func mixChange(value []byte, exists bool, change []byte) ([]byte, bool) {
	if len(change) == 0 {
		return value, exists
	}
	var sum uint64
	if exists {
		sum = binary.LittleEndian.Uint64(value)
	}
	return binary.LittleEndian.AppendUint64(nil, sum*0x9e3779b97f4a7c15+uint64(change[0])+1), true
}

type rowChange struct{ key, change []byte }

// changingReplica applies a log of changes to one table.
type changingReplica struct {
	*Store
	disk         *vfs.MemFS
	table        state.Table
	appliedIndex atomic.Uint64
}

func (r *changingReplica) restart(t *testing.T, options Options, editDisk func()) {
	if r.Store != nil {
		requireNoError(t, r.directory.Close())
	}
	editDisk()
	r.Store = openTestStore(t, r.disk, options)
	r.appliedIndex.Store(r.GetCheckpoint().Index)
	r.SetChangeFunc(r.table, mixChange)
	r.TrackEntries(r.appliedIndex.Load)
	requireNoError(t, r.verifyFiles())
}

// newChangingReplica returns a replica whose first file has rowCount rows as of index 1.
func newChangingReplica(t *testing.T, table state.Table, rowCount int) *changingReplica {
	r := &changingReplica{disk: vfs.NewMem(), table: table}
	r.restart(t, Options{}, func() {})
	r.applyEntry(newFirstEntry(rowCount), true)
	r.saveCheckpoint()
	return r
}

func newFirstEntry(rowCount int) (changes []rowChange) {
	for i := range rowCount {
		changes = append(changes, rowChange{formatAccountKey(i), []byte{byte(i)}})
	}
	return changes
}

func (r *changingReplica) flipFirstFile(t *testing.T, offsets ...int64) {
	r.restart(t, Options{}, func() {
		for _, offset := range offsets {
			flipBit(t, r.disk, "000001.sst", offset)
		}
	})
}

func (r *changingReplica) applyEntry(changes []rowChange, isLeader bool) {
	for _, c := range changes {
		value, exists, isLost := r.GetRowOrLater(r.table, c.key, new(state.NewRowHint(c.key)), isLeader)
		if isLost {
			r.DeferChange(r.table, c.key, c.change)
		} else if value, _ = mixChange(value, exists, c.change); len(c.change) > 0 && !r.IsLaterRow(c.key) {
			r.Put(r.table, c.key, value)
		}
	}
	r.appliedIndex.Add(1)
}

func (r *changingReplica) saveCheckpoint() {
	r.HurryCheckpoints()
	startCheckpoint(r.Store, state.Checkpoint{Index: r.appliedIndex.Load()})
	waitForSave(r.Store)
}

func (r *changingReplica) repairFrom(peers ...*changingReplica) (err error) {
	err = r.Repair(r.listSources(peers), r.appliedIndex.Load())
	r.Poll()
	return err
}

func (r *changingReplica) listSources(peers []*changingReplica) (sources []RepairSource) {
	for _, peer := range peers {
		if peer != r {
			sources = append(sources, listRepairSources(peer.Store)...)
		}
	}
	return sources
}

func (r *changingReplica) failRepair() {
	for range maxFailedRepairCount {
		_ = r.repairFrom()
	}
}

// countLostRows requires each readable row to be that after log, by a lookup and by a scan.
func (r *changingReplica) countLostRows(t *testing.T, log [][]rowChange) (lostCount int) {
	t.Helper()
	expected := map[string][]byte{}
	for _, entry := range log[:r.appliedIndex.Load()] {
		for _, c := range entry {
			value := expected[string(c.key)]
			expected[string(c.key)], _ = mixChange(value, value != nil, c.change)
		}
	}
	r.rows.FlushDirtyRows()
	reader := r.prepareReader(r.table, 0)
	for key, value := range expected {
		if actual, _, err := reader.get(r.table, []byte(key)); err != nil {
			lostCount++
		} else if !bytes.Equal(actual, value) {
			t.Fatalf("row %s is %x at index %d, expected %x", key, actual, r.appliedIndex.Load(), value)
		}
	}
	requireNoError(t, reader.scanReadable(r.table, nil, func(key, value []byte) bool {
		if !bytes.Equal(value, expected[string(key)]) {
			t.Fatalf("a scan has row %s as %x at index %d, expected %x", key, value, r.appliedIndex.Load(), expected[string(key)])
		}
		return true
	}, func(error) {}))
	return lostCount
}

func TestChangesOfLostRowWaitForIntactCopy(t *testing.T) {
	const rowCount = 1000
	lostKey := formatAccountKey(0)
	log := [][]rowChange{newFirstEntry(rowCount), {{lostKey, []byte{1}}, {lostKey, []byte{2}}}, {{lostKey, []byte{3}}, {formatAccountKey(rowCount - 1), []byte{4}}}}
	for _, table := range []state.Table{state.Rows, state.CustomerHolds} {
		replicas := []*changingReplica{newChangingReplica(t, table, rowCount), newChangingReplica(t, table, rowCount)}
		for _, r := range replicas {
			r.flipFirstFile(t, 5)
			r.failRepair()
		}
		for _, r := range replicas {
			r.SetRowSources(func() ([]RepairSource, uint64) { return r.listSources(replicas), uint64(len(log)) })
			for _, entry := range log[1:] {
				r.applyEntry(entry, false)
				r.saveCheckpoint()
			}
			if lostCount := r.countLostRows(t, log); lostCount == 0 || lostCount > rowCount/4 {
				t.Fatalf("%d rows are lost, expected those of one block", lostCount)
			}
		}
		replicas[0].flipFirstFile(t, 5)
		if lostCount := replicas[0].countLostRows(t, log); lostCount != 1 {
			t.Fatalf("%d rows are refused before the repair of the returned copy, expected the changed one", lostCount)
		}
		_ = replicas[0].repairFrom() // The second checkpoint's changes need the result of the first one's.
		requireNoError(t, replicas[0].repairFrom())
		requireNoError(t, replicas[1].repairFrom(replicas[0]))
		for _, r := range replicas {
			r.restart(t, Options{}, func() {})
			if lostCount := r.countLostRows(t, log); lostCount > 0 || r.GetDamage() != nil {
				t.Fatalf("%d rows are lost after the repair, with the damage %v", lostCount, r.GetDamage())
			}
		}
	}
}

func TestRepairBeforeCheckpointDoesNotRevealRowWithoutItsChange(t *testing.T) {
	log := [][]rowChange{newFirstEntry(1), {{formatAccountKey(0), []byte{1}}}}
	r, lagging := newChangingReplica(t, state.Rows, 1), newChangingReplica(t, state.Rows, 1)
	r.flipFirstFile(t, 5)
	r.failRepair()
	r.applyEntry(log[1], true)
	requireNoError(t, r.repairFrom(lagging))
	if lostCount := r.countLostRows(t, log); lostCount != 1 || !r.IsRepairFailing() {
		t.Fatalf("%d rows are refused, and IsRepairFailing is %t; expected 1 and true, or a read would prevent the checkpoint", lostCount, r.IsRepairFailing())
	}
	r.saveCheckpoint()
	requireNoError(t, r.repairFrom())
	if lostCount := r.countLostRows(t, log); lostCount > 0 || r.IsRepairFailing() {
		t.Fatalf("%d rows are refused after the repair, and IsRepairFailing is %t", lostCount, r.IsRepairFailing())
	}
}

func TestChangeIsDeferredOnlyWithinLimitsAndFromSecondVersion(t *testing.T) {
	r := newChangingReplica(t, state.Rows, 1)
	r.restart(t, Options{VersionGate: new(clusterversion.Gate)}, func() {})
	if r.canDeferChange(state.Rows, []byte("a"), maxDeferredRowCount) {
		t.Error("a change can be deferred at the initial cluster version")
	}
	r.restart(t, Options{}, func() {})
	r.DeferChange(state.Rows, []byte("a"), make([]byte, maxDeferredSize/2))
	r.appliedIndex.Add(1)
	r.saveCheckpoint()
	canDefer := r.canDeferChange(state.Rows, []byte("a"), maxDeferredRowCount)
	if r.DeferChange(state.Rows, []byte("a"), make([]byte, maxDeferredSize/2)); !canDefer || r.canDeferChange(state.Rows, []byte("a"), maxDeferredRowCount) {
		t.Error("expected room for a change below maxDeferredSize, and none at it")
	}
}

// All replicas lose one block, and each another. They apply, save, repair, restart and send snapshots at random, until one copy returns.
func TestDeferredChangesGiveExactRowsOrErrors(t *testing.T) {
	const rowCount, entryCount = 1000, 40
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, log := rand.New(rand.NewPCG(seed, 0)), [][]rowChange{newFirstEntry(rowCount)}
			for range entryCount {
				var entry []rowChange
				for range 3 {
					key := formatAccountKey(random.IntN(rowCount/20) * 20)
					entry = append(entry, rowChange{append(key, make([]byte, random.IntN(5)/4)...), make([]byte, min(random.IntN(5), 1))})
				}
				log = append(log, entry)
			}
			var replicas []*changingReplica
			for i := range int64(3) {
				r := newChangingReplica(t, []state.Table{state.Rows, state.CustomerHolds}[seed%2], rowCount)
				r.flipFirstFile(t, 5, 1500+i*1300)
				replicas = append(replicas, r)
			}
			applyEntries := func(r *changingReplica, count int) {
				r.failRepair()
				for ; count > 0 && int(r.appliedIndex.Load()) < len(log); count-- {
					r.applyEntry(log[r.appliedIndex.Load()], true)
				}
			}
			for range 120 {
				r, peer := replicas[random.IntN(len(replicas))], replicas[random.IntN(len(replicas))]
				switch action := random.IntN(12); {
				case action < 5:
					applyEntries(r, 1+random.IntN(3))
				case action < 8:
					r.saveCheckpoint()
				case action < 10:
					r.failRepair()
					_ = r.repairFrom(replicas...)
				case action == 10:
					r.restart(t, Options{}, func() {})
				default:
					peer.failRepair()
					joined := &changingReplica{disk: vfs.NewMem(), table: r.table}
					joined.restart(t, Options{}, func() {})
					installSnapshot(joined.Store, transferSnapshot(t, peer.Store, joined.Store))
					joined.restart(t, Options{}, func() {})
					joined.countLostRows(t, log)
				}
				r.countLostRows(t, log)
			}
			for _, r := range replicas {
				applyEntries(r, len(log))
				r.saveCheckpoint()
			}
			replicas[0].flipFirstFile(t, 5)
			for range len(log) {
				for _, r := range replicas {
					r.failRepair()
					_ = r.repairFrom(replicas...)
					r.saveCheckpoint()
				}
			}
			for i, r := range replicas {
				if lostCount := r.countLostRows(t, log); lostCount > 0 || r.GetDamage() != nil {
					t.Errorf("replica %d lacks %d rows after the copy has returned, with the damage %v", i, lostCount, r.GetDamage())
				}
			}
		})
	}
}

// Each replica is blocked at its own index, on another customer's row. The earlier one can use only a later row, and the later one needs that write.
func TestBlockedReplicasRepairHolds(t *testing.T) {
	const rowCount = 1000
	log := [][]rowChange{newFirstEntry(rowCount), {{formatAccountKey(0), []byte{1}}}}
	earlier, later := newChangingReplica(t, state.CustomerHolds, rowCount), &changingReplica{disk: vfs.NewMem(), table: state.CustomerHolds}
	later.restart(t, Options{}, func() {})
	later.applyEntry(log[0], true)
	later.applyEntry(log[1], true)
	later.saveCheckpoint()
	earlier.flipFirstFile(t, 5)
	later.flipFirstFile(t, later.reader.version.files[state.CustomerHolds][0].Size/2)
	for range maxFailedRepairCount {
		if earlier.repairFrom(later) == nil || later.repairFrom(earlier) == nil {
			t.Fatal("a replica was repaired with the rows of another index")
		}
	}
	earlier.SetRowSources(func() ([]RepairSource, uint64) { return listRepairSources(later.Store), 2 })
	earlier.applyEntry(log[1], false)
	earlier.saveCheckpoint()
	for _, r := range []*changingReplica{earlier, later} {
		requireNoError(t, r.repairFrom(earlier, later))
		if lostCount := r.countLostRows(t, log); lostCount > 0 {
			t.Errorf("%d rows are lost after the repair", lostCount)
		}
	}
}
