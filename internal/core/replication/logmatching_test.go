package replication

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// Two leaders of term 3 have an entry at index 4: one its first, after a command, and the other a fence.
func TestLeadersOfOneTermDifferFromTheirFirstEntries(t *testing.T) {
	for _, name := range []string{"same term", "later term", "compacted start", "forwarded"} {
		t.Run(name, func(t *testing.T) {
			leader := startMember(t, 0, state.Checkpoint{}, newStoredLog(appendCommands(commonEntries, 1), 0, 2))
			other := startMember(t, 1, state.Checkpoint{}, newStoredLog(commonEntries, 0, 2))
			leader.winElection()
			other.winElection()
			other.offerFence(0, 1)
			other.flushEvents()
			entries, shared := appendEntries(nil, other.log.entries), raftlog.Position{Term: 3, Index: 4}
			if leader.log.getLast() != shared || other.log.getLast() != shared {
				t.Fatalf("the logs end at %v and %v, expected %v", leader.log.getLast(), other.log.getLast(), shared)
			}
			follower := startMember(t, 1, state.Checkpoint{}, newStoredLog(entries, 0, 2))
			leader.log.appendEntry(newEntry(shared.Term, shared.Index+1, codec.AppendBytes(nil, []byte("command"))))
			m := &pb.Message{Type: pb.MsgApp.Enum(), Term: new(shared.Term), LogTerm: &shared.Term, Index: &shared.Index, Entries: leader.log.entries[shared.Index:]}
			switch name {
			case "compacted start":
				follower = startMember(t, 1, newCheckpoint(t, entries[:3]), newStoredLog(entries, 3, 3))
				*m.Term++
			case "later term":
				*m.Term++
			}
			if leader.sent = nil; name == "forwarded" {
				_ = follower.node.Campaign()
				leader.forwardEntries(&pb.Message{From: new(getRaftID(1)), LogTerm: m.LogTerm, Index: m.Index})
			} else {
				leader.sendPayload(1, leader.encodeWithHistory(m))
			}
			leader.deliverMessages(follower)
			if last := follower.log.getLast(); last != shared || (follower.role == raft.StatePreCandidate) == follower.replica.IsDiverged() {
				t.Fatalf("the follower's log ends at %v, and IsDiverged is %t; expected it to refuse the entry after %v", last, follower.replica.IsDiverged(), shared)
			}
		})
	}
}

// A leader of an earlier release can answer each rejection below an acknowledged index with the same append.
func TestFollowerAcceptsAppendAfterFirstEntryOfEarlierRelease(t *testing.T) {
	entries := append(slices.Clone(commonEntries), raftlog.Entry{Index: 3, Term: 3})
	leader, follower := startMember(t, 0, state.Checkpoint{}, newStoredLog(entries, 0, 2)), startMember(t, 1, state.Checkpoint{}, newStoredLog(entries, 0, 2))
	leader.winElection()
	sent := leader.sent
	for count := range maxRepeatedRejectionCount + 1 {
		leader.sent = sent
		if leader.deliverMessages(follower); count == 0 && follower.log.getLast() == leader.log.getLast() {
			t.Fatal("the follower has accepted the first append without a comparison")
		}
	}
	if actual, expected := follower.log.getLast(), leader.log.getLast(); actual != expected {
		t.Fatalf("the follower's log ends at %v, expected %v", actual, expected)
	}
}

// Both logs have the position (3, 4) and one ID there, but only the leader's has the command at index 3.
func TestFollowerComparesRepeatedTermOfEarlierRelease(t *testing.T) {
	committed := append(appendCommands(commonEntries, 1), raftlog.Entry{Index: 4, Term: 3})
	abandoned := append(slices.Clone(commonEntries), raftlog.Entry{Index: 3, Term: 3}, raftlog.Entry{Index: 4, Term: 3, Data: encodeHistoryEntry(1, 1)})
	for name, entries := range map[string][]raftlog.Entry{"same": committed, "abandoned": abandoned} {
		leader, follower := startMember(t, 0, state.Checkpoint{}, newStoredLog(committed, 0, 2)), startMember(t, 1, state.Checkpoint{}, newStoredLog(entries, 0, 2))
		leader.winElection()
		for range 3 {
			leader.deliverMessages(follower)
			follower.deliverMessages(leader)
		}
		if isAccepted := follower.log.getLast() == leader.log.getLast(); isAccepted != (name == "same") || isAccepted == follower.replica.IsDiverged() {
			t.Errorf("%s: the follower's log ends at %v, and IsDiverged is %t", name, follower.log.getLast(), follower.replica.IsDiverged())
		}
	}
}

// The follower cannot ask for the start of the leader's own term, which that leader may have compacted.
func TestSecondLeaderOfEarlierReleaseSkipsCommittedEntryAsExpected(t *testing.T) {
	shared := raftlog.Position{Term: 3, Index: 4}
	committed := append(appendCommands(commonEntries, 1), raftlog.Entry{Index: 4, Term: 3}, raftlog.Entry{Index: 5, Term: 3, Data: encodeHistoryEntry(1, 2)})
	abandoned := append(slices.Clone(commonEntries), raftlog.Entry{Index: 3, Term: 3}, raftlog.Entry{Index: 4, Term: 3, Data: encodeHistoryEntry(1, 1)})
	leader, follower := startMember(t, 0, state.Checkpoint{}, newStoredLog(committed, 0, 2)), startMember(t, 1, state.Checkpoint{}, newStoredLog(abandoned, 0, 2))
	m := &pb.Message{Type: pb.MsgApp.Enum(), Term: &shared.Term, LogTerm: &shared.Term, Index: &shared.Index, Entries: leader.log.entries[shared.Index:]}
	leader.sendPayload(1, leader.encodeWithHistory(m))
	leader.deliverMessages(follower)
	isSkipped := follower.log.getLast() == leader.log.getLast() && len(follower.log.entries[2].Data) == 0
	knownissue.ExpectFailure(t, knownissue.Deterministic, isSkipped, "the follower continues the leader's log without the command at index 3")
}
