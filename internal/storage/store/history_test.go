package store

import (
	"errors"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// namedHistory has the entries up to appliedIndex, each of which has name as its point. Without a name it has no points.
type namedHistory struct {
	name         string
	appliedIndex uint64
}

func (h namedHistory) CanRequestPoints() bool { return h.name != "" }
func (h namedHistory) getHistory() History    { return h }

func (h namedHistory) EncodeAppliedPoint(maxIndex uint64) (uint64, []byte) {
	return min(maxIndex, h.appliedIndex), []byte(h.name)
}

func (h namedHistory) CheckSourcePoint(encoded []byte) error {
	if string(encoded) != h.name {
		return errors.New("another history")
	}
	return nil
}

func openPeerWithHistory(t *testing.T, index uint64, history namedHistory) []RepairSource {
	peer := openPeerStore(t, index)
	peer.SetHistory(history.getHistory)
	return listRepairSources(peer)
}

func TestRepairRefusesRowsOfAnotherHistory(t *testing.T) {
	for name, test := range map[string]struct {
		own, source namedHistory
		isAccepted  bool
	}{
		"the same history":        {namedHistory{"own", 2}, namedHistory{"own", 2}, true},
		"another history":         {namedHistory{"own", 2}, namedHistory{"other", 2}, false},
		"a point before the rows": {namedHistory{"own", 2}, namedHistory{"own", 1}, false},
		"no points":               {namedHistory{}, namedHistory{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			_, store := openDamagedStore(t, Options{})
			store.SetHistory(test.own.getHistory)
			requireBalance(t, store, nil)
			if err := store.Repair(openPeerWithHistory(t, 2, test.source), 2); (err == nil) != test.isAccepted {
				t.Fatalf("Repair returned %v", err)
			}
			requireBalance(t, store, map[bool][]byte{true: {2}}[test.isAccepted])
		})
	}
}

func TestLaterRowOfAnotherHistoryIsRefused(t *testing.T) {
	_, store := openDamagedStore(t, Options{})
	store.SetHistory(namedHistory{"own", 2}.getHistory)
	store.TrackEntries(func() uint64 { return 2 })
	for name, isAccepted := range map[string]bool{"other": false, "own": true} {
		sources := openPeerWithHistory(t, 5, namedHistory{name, 5})
		store.SetRowSources(func() ([]RepairSource, uint64) { return sources, 5 })
		if _, err := store.fetchLaterRow(state.Rows, []byte("account")); (err == nil) != isAccepted {
			t.Errorf("fetchLaterRow returned %v for the history %q", err, name)
		}
	}
}
