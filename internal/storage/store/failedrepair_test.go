package store

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestRepairIsFailingUntilDamageEnds(t *testing.T) {
	for _, isSnapshot := range []bool{false, true} {
		_, store := openDamagedStore(t, Options{})
		requireBalance(t, store, nil)
		for count := 1; count <= maxFailedRepairCount; count++ {
			if err := store.Repair(nil, 2); err == nil || store.IsRepairFailing() != (count == maxFailedRepairCount) {
				t.Fatalf("IsRepairFailing is %t after attempt %d returned %v", store.IsRepairFailing(), count, err)
			}
		}
		if isSnapshot {
			installSnapshot(store, transferSnapshot(t, openPeerStore(t, 3), store))
		} else {
			requireNoError(t, store.Repair(listRepairSources(openPeerStore(t, 2)), 2))
		}
		if store.IsRepairFailing() {
			t.Errorf("isSnapshot %t: IsRepairFailing is true without damage", isSnapshot)
		}
	}
}

func TestFallibleReadsAndLoadsEndWhenRepairIsFailing(t *testing.T) {
	_, store := openDamagedStore(t, Options{})
	key := []byte("account")
	store.LoadRows([][]byte{key})
	pollUntil(store, store.IsWaitingForRepair)
	var repairer sync.WaitGroup
	repairer.Go(func() {
		for !store.isReadBlocked.Load() {
			time.Sleep(time.Millisecond)
		}
		for range maxFailedRepairCount {
			_ = store.Repair(nil, 2)
		}
	})
	read := func(reader state.Reader) { reader.Get(state.Rows, key) }
	_, _, isLost := store.TryGetRow(key, new(state.NewRowHint(key)))
	repairer.Wait()
	if store.Poll(); !isLost || !store.TryRead(read) || store.IsLoading() {
		t.Fatalf("TryGetRow gave isLost %t, TryRead %t, and IsLoading is %t; expected true, true, false", isLost, store.TryRead(read), store.IsLoading())
	}
	requireNoError(t, store.Repair(listRepairSources(openPeerStore(t, 2)), 2))
	if value, _, isLost := store.TryGetRow(key, new(state.NewRowHint(key))); isLost || !bytes.Equal(value, []byte{2}) || store.TryRead(read) {
		t.Fatalf("after the repair, the value is %v with isLost %t; expected [2]", value, isLost)
	}
}
