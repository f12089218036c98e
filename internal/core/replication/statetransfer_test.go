package replication

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// appendLeadership returns entries with those of a leader that logs id and count commands.
func appendLeadership(entries []raftlog.Entry, term, id uint64, count int) []raftlog.Entry {
	previousID := newStoredLog(entries, 0, uint64(len(entries))).State.HistoryID
	first := raftlog.Entry{Index: uint64(len(entries)) + 1, Term: term, Data: encodeHistoryEntry(previousID, id)}
	return appendCommands(append(slices.Clone(entries), first), count)
}

// The two histories part after commonEntries. The old disks have elected a leader, whose entries end at index 4.
var latestEntries, oldDiskEntries = appendCommands(commonEntries, 6), appendLeadership(commonEntries, 3, 2, 1)

func startAppliedMember(t *testing.T, member int, entries []raftlog.Entry) *memberFixture {
	return startMember(t, member, newCheckpoint(t, entries), newStoredLog(entries, 0, uint64(len(entries))))
}

// installCheckpoint passes f the durable checkpoint of source.
func (f *memberFixture) installCheckpoint(source *memberFixture, leaderTerm uint64) {
	event := SnapshotReceived{From: source.Members[source.self], LeaderTerm: leaderTerm, Snapshot: source.store.CreateSnapshot()}
	f.replica.Receive(f.now, message.Message{Event: event})
	if f.store.IsSaving() {
		f.store.CompleteCheckpoint()
		f.replica.Receive(f.now, message.Message{Event: StoreProgressed{}})
	}
	f.runTicks(2)
}

func (f *memberFixture) hasResetLog() bool {
	return slices.ContainsFunc(f.records, func(record raftlog.Record) bool { return record.IsReset })
}

func TestRepairSourceMustHaveOwnHistory(t *testing.T) {
	for _, test := range []struct {
		name        string
		own, source []raftlog.Entry
		isAccepted  bool
	}{
		{"a lagging source", latestEntries, latestEntries[:4], true},
		{"a later source", latestEntries[:4], latestEntries, true},
		{"old disks", latestEntries, oldDiskEntries, false},
		{"an abandoned disk", oldDiskEntries, latestEntries, false},
		{"another leader of the term", oldDiskEntries, appendLeadership(commonEntries, 3, 3, 1), false},
	} {
		commit, source := uint64(len(test.own)), startAppliedMember(t, 1, test.source)
		_, point := source.replica.EncodeAppliedPoint(commit)
		// A later row is as of an entry that only the log has.
		unapplied := newStoredLog(test.own, 0, commit)
		unapplied.State.IsVerified = false
		for _, own := range []*memberFixture{startAppliedMember(t, 0, test.own), startMember(t, 0, state.Checkpoint{}, unapplied)} {
			if err := own.replica.CheckSourcePoint(point); (err == nil) != test.isAccepted {
				t.Errorf("%s at applied index %d: CheckSourcePoint returned %v", test.name, own.replica.GetAppliedIndex(), err)
			}
		}
	}
}

// An election can need the checkpoint of a member that must first be repaired.
func TestMembersWithoutLeaderCompareTheirHistories(t *testing.T) {
	for name, test := range map[string]struct {
		own, other []raftlog.Entry
		isAccepted bool
	}{
		"one history":     {latestEntries, latestEntries[:4], true},
		"a shorter other": {latestEntries, oldDiskEntries, false},
		"a longer other":  {oldDiskEntries, latestEntries, false},
	} {
		own, other := startAppliedMember(t, 0, test.own), startAppliedMember(t, 1, test.other)
		if own.replica.CheckMember(1) == nil {
			t.Errorf("%s: CheckMember succeeded before any message", name)
		}
		own.requestReports(0)
		own.deliverMessages(other)
		other.deliverMessages(own)
		own.runTicks(1)
		other.runTicks(1)
		if err := errors.Join(own.replica.CheckMember(1), other.replica.CheckMember(0)); (err == nil) != test.isAccepted {
			t.Errorf("%s: CheckMember returned %v", name, err)
		}
	}
}

// The receiver's log is a prefix of both histories, so only its leader's ID shows that the source's was given up.
func TestLaggingFollowerPullsNoAbandonedSnapshot(t *testing.T) {
	receiver, abandoned, leader := startAppliedMember(t, 0, commonEntries), startAppliedMember(t, 1, latestEntries), startAppliedMember(t, 2, oldDiskEntries)
	leader.winElection()
	leader.deliverMessages(receiver)
	receiver.requestReports(0)
	receiver.deliverMessages(abandoned)
	abandoned.deliverMessages(receiver)
	receiver.runTicks(1)
	abandoned.runTicks(1)
	if receiver.leaderID != getRaftID(leader.self) {
		t.Fatalf("the receiver follows %d, expected %d", receiver.leaderID, getRaftID(leader.self))
	}
	leaderHistoryID := receiver.replica.GetCommittedHistoryID(2)
	if leaderHistoryID == 0 || abandoned.replica.CheckAppliedHistoryID(leaderHistoryID) == nil {
		t.Errorf("the given-up disk sends its snapshot for the leader's ID %d", leaderHistoryID)
	}
	for _, entries := range [][]raftlog.Entry{oldDiskEntries[:3], appendLeadership(oldDiskEntries, 4, 3, 1)} {
		if err := startAppliedMember(t, 3, entries).replica.CheckAppliedHistoryID(leaderHistoryID); err != nil {
			t.Errorf("a member with %d entries of the leader's history sends no snapshot: %v", len(entries), err)
		}
	}
}

func TestSnapshotOfDeposedLeaderCountsForLeaderThatItFollows(t *testing.T) {
	const sender, leader, oldTerm, term = 1, 2, 3, 4
	current, earlier := HistoryPoint{Index: 9, ID: 7, Term: term}, HistoryPoint{Index: 8, ID: 6, Term: oldTerm}
	for name, test := range map[string]struct {
		senderCommit, leaderCommit HistoryPoint
		leaderTerm                 uint64
		expected                   SnapshotReceived
	}{
		"a follower":                  {current, current, oldTerm, SnapshotReceived{From: leader, LeaderTerm: term}},
		"a detached log's checkpoint": {current, current, 0, SnapshotReceived{From: sender}},
		"a sender that is cut off":    {earlier, current, oldTerm, SnapshotReceived{From: sender, LeaderTerm: oldTerm}},
		"another history":             {HistoryPoint{Index: 9, ID: 8, Term: term}, current, oldTerm, SnapshotReceived{From: sender, LeaderTerm: oldTerm}},
		"a leader without a commit":   {earlier, earlier, oldTerm, SnapshotReceived{From: sender, LeaderTerm: oldTerm}},
	} {
		f := startAppliedMember(t, 0, commonEntries)
		f.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(getRaftID(leader)), To: new(getRaftID(0)), Term: new(uint64(term))})
		f.peers[sender].disk.committed, f.peers[leader].disk.committed = test.senderCommit, test.leaderCommit
		f.runTicks(1)
		if actual := f.replica.AttributeToLeader(SnapshotReceived{From: sender, LeaderTerm: test.leaderTerm}); actual != test.expected {
			t.Errorf("%s: the event is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestDeposedLeaderReportsCommitToReceiverOfItsSnapshot(t *testing.T) {
	const senderMember, leaderMember, oldTerm, term = 1, 2, 2, 3
	entries := appendLeadership(commonEntries, term, 2, 1)
	receiver, sender := startAppliedMember(t, 0, commonEntries), startAppliedMember(t, senderMember, entries)
	sender.startSnapshot(0, oldTerm)
	receiver.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(getRaftID(leaderMember)), To: new(getRaftID(0)), Term: new(uint64(term))})
	receiver.peers[leaderMember].disk.committed = sender.getCommittedPoint()
	countReports := func() (count int) {
		sender.sent = nil
		sender.runTicks(1)
		for _, m := range sender.sent {
			if messageType, _ := m.Open(); messageType == message.RecoveryReport {
				count++
			}
		}
		return count
	}
	if count := countReports(); count != 1 {
		t.Errorf("the sender sent %d reports in a tick, expected 1", count)
	}
	sender.deliverMessages(receiver)
	receiver.runTicks(1)
	expected := SnapshotReceived{From: leaderMember, LeaderTerm: term}
	if actual := receiver.replica.AttributeToLeader(SnapshotReceived{From: senderMember, LeaderTerm: oldTerm}); actual != expected {
		t.Errorf("the event is %+v, expected %+v", actual, expected)
	}
	sender.finishSnapshot(SnapshotSent{SendSnapshot: SendSnapshot{To: 0}, IsDelivered: true})
	if count := countReports(); count != 0 {
		t.Errorf("the sender sent %d reports after the transfer, expected none", count)
	}
}

func TestCheckpointOfOldDisksLeavesCommittedLogUnchanged(t *testing.T) {
	for name, baseIndex := range map[string]uint64{"attached": 0, "detached": 2} {
		stored := newStoredLog(latestEntries, baseIndex, 8)
		stored.State.IsVerified = false
		f := startMember(t, 0, state.Checkpoint{}, stored)
		if f.installCheckpoint(startAppliedMember(t, 1, oldDiskEntries), 0); f.hasResetLog() || f.store.GetCheckpoint().Index != 0 {
			t.Errorf("%s: the store has the checkpoint %d, and hasResetLog is %t", name, f.store.GetCheckpoint().Index, f.hasResetLog())
		}
		if f.installCheckpoint(startAppliedMember(t, 1, latestEntries[:4]), 0); f.store.GetCheckpoint().Index != 4 || f.log.getLast().Index != 8 {
			t.Errorf("%s: its own history's checkpoint gave the store index %d and the log end %v", name, f.store.GetCheckpoint().Index, f.log.getLast())
		}
	}
}

func TestOnlyLeadersSnapshotReplacesUncommittedEntries(t *testing.T) {
	f, snapshot := startMember(t, 0, state.Checkpoint{}, newStoredLog(latestEntries, 0, 2)), startAppliedMember(t, 1, oldDiskEntries).store.CreateSnapshot()
	for leaderTerm, expected := range map[uint64]error{0: errOtherTail, 3: nil} {
		if err := f.replica.CheckSnapshot(SnapshotReceived{LeaderTerm: leaderTerm, Snapshot: snapshot}); !errors.Is(err, expected) {
			t.Errorf("CheckSnapshot returned %v for LeaderTerm %d, expected %v", err, leaderTerm, expected)
		}
	}
}

func TestSnapshotReplacesEntriesOfAnotherLeaderOfItsTerm(t *testing.T) {
	f := startMember(t, 0, state.Checkpoint{}, newStoredLog(appendLeadership(commonEntries, 3, 3, 3), 0, 2))
	f.installCheckpoint(startAppliedMember(t, 1, oldDiskEntries), 3)
	if point, expected := f.getCommittedPoint(), (HistoryPoint{Index: 4, ID: 2, Term: 3}); point != expected || f.log.getLast().Index != expected.Index {
		t.Fatalf("the log has committed %v and ends at %v, expected %v for both", point, f.log.getLast(), expected)
	}
}

// After a crash between the two, the log would start at the snapshot, and its later entries would seem to follow that.
func TestReplacedEntriesAreNotReleasedBeforeLogIsReset(t *testing.T) {
	for name, baseIndex := range map[string]uint64{"attached": 0, "detached": 2} {
		f := startMember(t, 0, state.Checkpoint{}, newStoredLog(latestEntries, baseIndex, 2))
		if f.installCheckpoint(startAppliedMember(t, 1, oldDiskEntries), 3); !f.hasResetLog() || f.hasReleasedBeforeReset {
			t.Errorf("%s: hasResetLog is %t, and hasReleasedBeforeReset %t", name, f.hasResetLog(), f.hasReleasedBeforeReset)
		}
	}
}

func TestStoreOfAnotherHistoryLeavesCommittedLogUnchanged(t *testing.T) {
	f := startMember(t, 0, newCheckpoint(t, oldDiskEntries), newStoredLog(latestEntries, 0, 8))
	if f.runTicks(1); f.hasResetLog() || f.state != recovery.Diverged {
		t.Fatalf("the state is %d, and hasResetLog is %t; expected a diverged replica with its log", f.state, f.hasResetLog())
	}
}

// The detached log has not stored the commit of its entries, so no conflict shows that they may be acknowledged.
func TestOldDisksSendNoCheckpointThatReplacesDetachedEntries(t *testing.T) {
	for name, test := range map[string]struct {
		state         raftlog.RecoveryState
		expectedCount int
	}{
		"confirmed":   {raftlog.RecoveryState{}, 1},
		"unconfirmed": {raftlog.RecoveryState{RecoveryTerm: 2}, 0},
		"known loss":  {raftlog.RecoveryState{HasKnownLoss: true}, 0},
	} {
		for _, isFinalized := range []bool{false, true} {
			detached, source := startMember(t, 0, state.Checkpoint{}, newStoredLog(latestEntries, 2, 2)), startAppliedMember(t, 1, oldDiskEntries)
			if !isFinalized {
				detached.host.Outbox.VersionGate, source.host.Outbox.VersionGate = new(version.Gate), new(version.Gate)
			}
			source.log.state.RecoveryTerm, source.log.state.HasKnownLoss = test.state.RecoveryTerm, test.state.HasKnownLoss
			detached.runTicks(recoveryRequestTicks)
			if detached.deliverMessages(source); source.snapshotCount != test.expectedCount {
				t.Errorf("%s, isFinalized %t: the source sent %d checkpoints, expected %d", name, isFinalized, source.snapshotCount, test.expectedCount)
			}
		}
	}
}

func TestUnconfirmedOldDisksReplaceNoDetachedEntriesBeforeUpgradeEnds(t *testing.T) {
	detached, source := startMember(t, 0, state.Checkpoint{}, newStoredLog(latestEntries, 2, 2)), startAppliedMember(t, 1, oldDiskEntries)
	detached.host.Outbox.VersionGate, source.host.Outbox.VersionGate, source.log.state.RecoveryTerm = new(version.Gate), new(version.Gate), 2
	detached.runTicks(recoveryRequestTicks)
	if detached.deliverMessages(source); source.snapshotCount > 0 {
		detached.installCheckpoint(source, 0)
	}
	if detached.hasResetLog() {
		t.Fatal("a checkpoint of old disks has erased entries that may be acknowledged")
	}
}

// A request of 67b5aa4f lacks the log's end. An unconfirmed source answers it, because the election that confirms it may need that member.
func TestRequestWithoutLastPointIsRefusedOnlyAfterKnownLoss(t *testing.T) {
	for sourceState, expectedCount := range map[raftlog.RecoveryState]int{{RecoveryTerm: 2}: 1, {HasKnownLoss: true}: 0} {
		detached, source := startMember(t, 0, state.Checkpoint{}, newStoredLog(latestEntries, 2, 2)), startAppliedMember(t, 1, oldDiskEntries)
		source.host.Outbox.VersionGate, detached.detached.chain = new(version.Gate), nil
		source.log.state.RecoveryTerm, source.log.state.HasKnownLoss = sourceState.RecoveryTerm, sourceState.HasKnownLoss
		detached.runTicks(recoveryRequestTicks)
		if detached.deliverMessages(source); source.snapshotCount != expectedCount {
			t.Errorf("a source with %+v sent %d checkpoints, expected %d", sourceState, source.snapshotCount, expectedCount)
		}
	}
}

func TestLeaderWithShorterLogDestroysNoDetachedEntry(t *testing.T) {
	for commit, isCommitted := range map[uint64]bool{2: false, 8: true} {
		detached, leader := startMember(t, 0, state.Checkpoint{}, newStoredLog(latestEntries, 6, commit)), startAppliedMember(t, 1, commonEntries)
		leader.winElection()
		leader.sent = nil
		detached.runTicks(recoveryRequestTicks)
		detached.deliverMessages(leader)
		leader.deliverMessages(detached)
		detached.runTicks(2)
		isSaved := slices.ContainsFunc(detached.records, func(record raftlog.Record) bool { return record.SavesFiles })
		if isWaiting := detached.getRecoveryWait().Reason == recovery.DivergedHistory; isWaiting != isCommitted || isSaved == isCommitted ||
			detached.hasResetLog() == isCommitted || isCommitted && detached.log.state.Commit != commit {
			t.Errorf("commit index %d: isWaiting is %t, isSaved %t and hasResetLog %t", commit, isWaiting, isSaved, detached.hasResetLog())
		}
	}
}

// reconciledMachine has matched its peers in term.
type reconciledMachine struct {
	recordingMachine
	term uint64
}

func (m *reconciledMachine) GetReconciliationState() ReconciliationState {
	return ReconciliationState{ReconciledTerm: m.term}
}

func (*reconciledMachine) SetHistory(History) {}

func TestLostPointStaysMissingAfterAnyNumberOfElections(t *testing.T) {
	machine := &reconciledMachine{term: 2}
	r, lost := newTestReplica(t, machine, state.NewMemoryStore()), HistoryPoint{Index: 3, ID: 1, Term: 2}
	entries := slices.Clone(commonEntries)
	for id := uint64(2); id < maxChainLength; id++ {
		entries = append(entries, raftlog.Entry{Index: id + 1, Term: id + 1, Data: encodeHistoryEntry(id-1, id)})
	}
	last := entries[len(entries)-1]
	if r.Receive(testStart, message.Message{Event: EntriesCommitted{entries}}); (History{r}).ContainsPoint(lost) {
		t.Fatalf("after %d terms without a match of all peers, the history contains a lost point", last.Term)
	}
	machine.term = last.Term
	if r.extendChain(HistoryPoint{Index: last.Index + 1, Term: last.Term + 1}); len(r.getChain()) != maxChainLength {
		t.Fatalf("the chain has %d points after a match, expected %d", len(r.getChain()), maxChainLength)
	}
}
