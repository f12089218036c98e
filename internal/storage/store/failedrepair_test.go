package store

import "testing"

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
