package store

import (
	"errors"
	"io"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// Each entry adds 1 to the row, which therefore equals the applied index.
func TestFollowerPassesDamagedRowThatPeersHaveOnlyAsOfLaterIndex(t *testing.T) {
	const peerIndex = 5
	disk, store := openDamagedStore(t, Options{})
	sources, key := listRepairSources(openPeerStore(t, 1), openPeerStore(t, peerIndex)), []byte("account")
	appliedIndex, commitIndex := uint64(2), uint64(peerIndex-1)
	store.TrackEntries(func() uint64 { return appliedIndex })
	store.SetRowSources(func() ([]RepairSource, uint64) { return sources, commitIndex })
	requireBalance(t, store, nil)
	for range maxFailedRepairCount {
		_ = store.Repair(sources, appliedIndex)
	}
	if row, err := store.fetchLaterRow(state.Rows, key); err == nil {
		t.Fatalf("fetchLaterRow accepted %v as of index %d, although %d is the last committed one", row.value, row.index, commitIndex)
	}
	for commitIndex = peerIndex + 1; appliedIndex < commitIndex; appliedIndex++ {
		hint := state.NewRowHint(key)
		value, _, _ := store.GetRowOrLater(state.Rows, key, &hint, false)
		if store.IsLaterRow(key) != (appliedIndex < peerIndex) || store.GetLaterRowIndex() != peerIndex {
			t.Fatalf("after index %d, IsLaterRow is %t and GetLaterRowIndex %d", appliedIndex, store.IsLaterRow(key), store.GetLaterRowIndex())
		}
		store.PutRow(key, &hint, []byte{value[0] + 1})
	}
	requireNoError(t, store.Repair(sources, appliedIndex))
	startCheckpoint(store, state.Checkpoint{Index: appliedIndex})
	waitForSave(store)
	requireNoError(t, store.directory.Close())
	reopened := openTestStore(t, disk, Options{})
	requireNoError(t, errors.Join(reopened.verifyFiles(), reopened.GetDamage()))
	requireBalance(t, reopened, []byte{peerIndex + 1})
}

// Without that, a peer's repair would take the row for one of the index at which it was fetched.
func TestFileWithLaterRowHasItsIndex(t *testing.T) {
	_, store := openDamagedStore(t, Options{})
	store.TrackEntries(func() uint64 { return 2 })
	store.putLaterRow(state.Rows, []byte("account"), fetchedRow{[]byte{5}, true, 5})
	store.Put(state.Rows, []byte("other"), []byte{3})
	if span, expected := store.takeWrittenSpans(6)[state.Rows], (logSpan{2, 5, 5}); span != expected {
		t.Fatalf("the span is %v, expected %v", span, expected)
	}
}

// newReplayingReplicas returns a replica and its peer, which have both lost their first block. onStream precedes each request to the peer.
func newReplayingReplicas(t *testing.T, onStream func()) (r, peer *changingReplica) {
	r, peer = newChangingReplica(t, state.Rows, 1000), newChangingReplica(t, state.Rows, 1000)
	for _, replica := range []*changingReplica{r, peer} {
		replica.flipFirstFile(t, 5)
		replica.failRepair()
	}
	openStream := func() (io.ReadWriteCloser, error) {
		onStream()
		return listRepairSources(peer.Store)[0]()
	}
	r.SetRowSources(func() ([]RepairSource, uint64) { return []RepairSource{openStream}, 100 })
	return r, peer
}

// The peer can read the row's earlier value, but saves no checkpoint, like one that waits inside an entry too.
func TestDeferredRowDoesNotWaitForBlockedPeer(t *testing.T) {
	t.Parallel()
	streamCount, log := 0, [][]rowChange{newFirstEntry(1000), newFirstEntry(1), newFirstEntry(1)}
	r, peer := newReplayingReplicas(t, func() {
		if streamCount++; streamCount > 5 {
			t.Fatalf("the replica still waits after %d streams", streamCount)
		}
	})
	r.applyEntry(log[1], false)
	peer.flipFirstFile(t, 5)
	requireNoError(t, r.repairFrom(peer))
	time.Sleep(laterRowRetryInterval)
	r.applyEntry(log[2], false)
	r.saveCheckpoint()
	requireNoError(t, r.repairFrom())
	if lostCount := r.countLostRows(t, log); lostCount > 0 {
		t.Errorf("%d rows are lost after the repair", lostCount)
	}
}

// Without that wait, a follower could defer a busy row for as long as its leader accepts changes.
func TestDeferredRowWaitsForCheckpointOfRunningPeer(t *testing.T) {
	t.Parallel()
	var r, peer *changingReplica
	streamCount, log := 0, [][]rowChange{newFirstEntry(1000), newFirstEntry(1), newFirstEntry(1)}
	r, peer = newReplayingReplicas(t, func() {
		if streamCount++; streamCount == 3 { // The second request has asked for it.
			peer.saveCheckpoint()
		}
	})
	r.applyEntry(log[1], false)
	peer.flipFirstFile(t, 5)
	peer.applyEntry(log[1], true)
	time.Sleep(laterRowRetryInterval)
	r.applyEntry(log[2], false)
	key := formatAccountKey(0)
	if _, _, isLost := r.TryGetRow(key, new(state.NewRowHint(key))); isLost {
		t.Errorf("row %s is still deferred after %d streams, although the peer has saved it", key, streamCount)
	}
	r.countLostRows(t, log)
}

func TestReplayOfLostRowsAsksPeersOncePerInterval(t *testing.T) {
	streamCount := 0
	r, _ := newReplayingReplicas(t, func() { streamCount++ })
	startedAt := time.Now()
	r.applyEntry(newFirstEntry(20), false)
	if maxCount := 1 + int(time.Since(startedAt)/laterRowRetryInterval); len(r.unsaved.rows) != 20 || streamCount == 0 || streamCount > maxCount {
		t.Errorf("the replica deferred %d rows with %d streams, expected 20 with 1 to %d", len(r.unsaved.rows), streamCount, maxCount)
	}
}

// Rows that a peer can read must not use the capacity that lost ones need.
func TestReplayFetchesEachRowNearDeferralLimit(t *testing.T) {
	streamCount := 0
	r, _ := newReplayingReplicas(t, func() { streamCount++ })
	r.unsaved.table, r.unsaved.rows = state.Rows, map[string]*unsavedRow{}
	for i := range maxUnfetchedRowCount - 1 {
		r.unsaved.rows[string(formatAccountKey(1000+i))] = new(unsavedRow)
	}
	if r.applyEntry(newFirstEntry(20), false); streamCount != 20 {
		t.Errorf("the replica opened %d streams, expected one for each of 20 rows", streamCount)
	}
}
