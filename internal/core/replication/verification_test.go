package replication

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// The target is an unsynced entry of a member that then loses power. A timeout would follow the duration of the last log writes.
func TestLostTargetIsRequestedAgainAtOnce(t *testing.T) {
	entries := appendCommands(commonEntries, 1)
	for lastIndex, expected := range map[int]recovery.State{len(entries): recovery.CatchingUp, len(entries) - 1: recovery.AwaitingTarget} {
		stored, holderLog := newStoredLog(commonEntries, 0, 2), newStoredLog(entries[:lastIndex], 0, 2)
		stored.State.IsVerified, holderLog.State.IsVerified = false, false
		waiting, report := startMember(t, 0, state.Checkpoint{}, stored), startMember(t, 1, state.Checkpoint{}, newStoredLog(entries, 0, 2)).createReport()
		waiting.verification.round.reports[1] = report
		waiting.adoptTarget(report.Term, report.Last)
		holder := startMember(t, 1, state.Checkpoint{}, holderLog)
		holder.runTicks(recoveryRequestTicks)
		if holder.deliverMessages(waiting); waiting.state != expected {
			t.Errorf("the state is %d once the holder's log ends at %d, expected %d", waiting.state, lastIndex, expected)
		}
	}
}

// Only a log without entries, whose store is lost, shows that the intact member's last entry is committed.
func TestDetachedLogWithoutEntriesProvesCommitOfItsStart(t *testing.T) {
	entries := appendCommands(commonEntries, 1)
	intact, detached := startMember(t, 1, state.Checkpoint{}, newStoredLog(entries, 0, 2)), startMember(t, 0, state.Checkpoint{}, newStoredLog(entries, 3, 3))
	detached.runTicks(recoveryRequestTicks)
	detached.deliverMessages(intact)
	if intact.runTicks(1); intact.replica.GetAppliedIndex() != 3 {
		t.Fatalf("the intact member has applied index %d, expected 3", intact.replica.GetAppliedIndex())
	}
}
