package replication

import (
	"reflect"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// listRewrites returns the resets that f writes while other groups twice append enough for a rewrite.
func (f *memberFixture) listRewrites() []raftlog.Record {
	f.runTicks(2)
	f.records = nil
	for range 2 {
		f.host.appendedBytes += f.replica.CheckpointLogBytes
		f.runTicks(int(2 * testCheckpointInterval / TickInterval))
	}
	return slices.DeleteFunc(f.records, func(record raftlog.Record) bool { return !record.IsReset })
}

func TestDetachedLogIsRewrittenUnchanged(t *testing.T) {
	for _, isVerified := range []bool{true, false} {
		stored := newStoredLog(latestEntries, 2, 6)
		stored.State.IsVerified = isVerified
		expected := []raftlog.Record{{IsReset: true, ResetIndex: 2, Entries: stored.Entries, State: stored.State}}
		expected = append(expected, expected[0])
		expected[0].SavesFiles = !isVerified
		if actual := startMember(t, 0, state.Checkpoint{}, stored).listRewrites(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("IsVerified %t: the rewrites are %+v, expected %+v", isVerified, actual, expected)
		}
	}
}

func TestDivergedLogIsRewrittenIfItContinuesItsStore(t *testing.T) {
	for _, checkpointIndex := range []int{4, len(latestEntries)} {
		f := startMember(t, 0, newCheckpoint(t, latestEntries[:checkpointIndex]), newStoredLog(latestEntries, 0, uint64(checkpointIndex)))
		f.replica.isDiverged.Store(true)
		rewrites := f.listRewrites()
		if len(rewrites) != 2 || f.state != recovery.Diverged {
			t.Fatalf("checkpoint %d: %d rewrites in the state %d, expected 2 of a diverged replica", checkpointIndex, len(rewrites), f.state)
		}
		if actual := rewrites[1]; actual.ResetIndex != uint64(checkpointIndex) || len(actual.Entries) != len(latestEntries)-checkpointIndex {
			t.Errorf("checkpoint %d: the rewrite is %+v, expected all later entries", checkpointIndex, actual)
		}
	}
}

func TestLogOfAnotherHistoryThanItsStoreKeepsSegmentsAsExpected(t *testing.T) {
	rewrites := startMember(t, 0, newCheckpoint(t, oldDiskEntries), newStoredLog(latestEntries, 0, 8)).listRewrites()
	knownissue.ExpectFailure(t, knownissue.Deterministic, len(rewrites) == 0, "the log is never rewritten")
}
