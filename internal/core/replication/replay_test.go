package replication

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// idleMachine is for logs without commands.
type idleMachine struct{ StateMachine }

func (idleMachine) Restore([]byte) error { return nil }
func (idleMachine) FinishEntry(uint64)   {}

// replayTerms replays entries with terms, from baseIndex on, after a checkpoint of the first release at entry 2 of term 1.
func replayTerms(t *testing.T, baseIndex uint64, terms ...uint64) (history ReplayedHistory, skipped error) {
	t.Helper()
	store, log := state.NewMemoryStore(), raftlog.GroupLog{BaseIndex: baseIndex, State: raftlog.ReplicaState{HardState: raftlog.HardState{Commit: 3}}}
	store.SaveCheckpoint(state.Checkpoint{Index: 2, Term: 1})
	store.CompleteCheckpoint()
	for i, term := range terms {
		log.Entries = append(log.Entries, raftlog.Entry{Index: baseIndex + uint64(i) + 1, Term: term})
	}
	history, skipped, err := ReplayLog(&layout.Group{}, store, idleMachine{}, log, func(uint64) {})
	if err != nil {
		t.Fatal(err)
	}
	return history, skipped
}

func TestReplayedHistoryOfDeposedLeaderLacksItsSuccessorsEntries(t *testing.T) {
	deposed, _ := replayTerms(t, 0, 1, 1, 1, 1, 1, 1)
	successor, _ := replayTerms(t, 0, 1, 1, 1, 2)
	if deposed.Last.Index != 6 || deposed.MayContain(successor.Last) || !successor.MayContain(deposed.Committed) {
		t.Errorf("the histories are %+v and %+v, expected them to share exactly the entries up to 3", deposed, successor)
	}
}

func TestReplayStopsAtCheckpointThatTheLogDoesNotContinue(t *testing.T) {
	if history, skipped := replayTerms(t, 3, 1, 1); history.Last.Index != 2 || skipped == nil {
		t.Errorf("a log without entry 3 ends at %+v with the damage %v, expected entry 2 and damage", history.Last, skipped)
	}
	if history, skipped := replayTerms(t, 0, 0, 0, 0); history.Last.Index != 2 || skipped != nil {
		t.Errorf("a log from before a snapshot ends at %+v with the damage %v, expected entry 2 and no damage", history.Last, skipped)
	}
}
