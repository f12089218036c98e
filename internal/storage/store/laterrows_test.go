package store

import (
	"errors"
	"testing"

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
