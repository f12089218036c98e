package replication

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestMissingPointOutlastsCheckpointUntilHistoryHasIt(t *testing.T) {
	const peer = 7
	missing, entries := HistoryPoint{Index: 4, ID: 1, Term: 2}, appendCommands(commonEntries, 1)
	entries[2].Data = codec.AppendBytes(nil, encodeMissingPoint(peer, missing))
	store := state.NewMemoryStore()
	store.SaveCheckpoint(newCheckpoint(t, entries))
	store.CompleteCheckpoint()
	r := newTestReplica(t, new(recordingMachine), store)
	if point := (History{r}).SelectComparedPoint(peer, HistoryPoint{}); point != missing {
		t.Fatalf("the compared point is %v after a restart, expected %v", point, missing)
	}
	r.applyEntry(testStart, appendCommands(entries, 1)[3])
	if point := (History{r}).SelectComparedPoint(peer, HistoryPoint{}); point != (HistoryPoint{}) {
		t.Fatalf("the compared point is %v once it is applied, expected the peer's present one", point)
	}
}
