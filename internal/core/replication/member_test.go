package replication

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// memberFixture is one member's Host and Replica, whose log writes complete at once.
type memberFixture struct {
	*raftGroup
	now   time.Time
	store *state.MemoryStore
	// sent has the payloads for other members, records all log writes, and snapshotCount the requested transfers.
	sent, events  []message.Message
	records       []raftlog.Record
	snapshotCount int
	// hasReleasedBeforeReset means that stored entries were released while records had no reset.
	hasReleasedBeforeReset bool
}

// passiveMachine ignores events and leaderships.
type passiveMachine struct{ recordingMachine }

func (*passiveMachine) Receive(time.Time, message.Message) {}
func (*passiveMachine) StopLeading()                       {}

// startMember starts member on a store with checkpoint and on stored.
func startMember(t *testing.T, member int, checkpoint state.Checkpoint, stored raftlog.GroupLog) *memberFixture {
	f := &memberFixture{now: testStart, store: state.NewMemoryStore()}
	f.store.SaveCheckpoint(checkpoint)
	f.store.CompleteCheckpoint()
	l := layout.New([]layout.Group{{Kind: layout.Payment, State: layout.ActiveGroup, Members: [layout.ReplicaCount]layout.NodeID{0, 1, 2, 3, 4}}}, 0)
	outbox := message.Outbox{Self: message.Address{Node: layout.NodeID(member), Port: message.ReplicationPort}, Sender: f, VersionGate: new(version.Gate)}
	outbox.VersionGate.Activate(version.Supported.Max)
	h := NewHost(HostOptions{
		Layout: l, Outbox: outbox, Random: rand.New(rand.NewPCG(1, uint64(member))), Logger: slog.New(slog.DiscardHandler),
		FormatNodes: func([]layout.NodeID) string { return "" }, RetainedLogBytes: 1 << 20,
	})
	replica := newTestReplica(t, new(passiveMachine), f.store)
	replica.Group, replica.Outbox = &l.Groups[0], outbox
	h.AddGroup(replica, stored)
	f.raftGroup = h.groups[0]
	f.flushEvents()
	return f
}

func (f *memberFixture) Send(m message.Message) {
	if m.Event == nil {
		f.sent = append(f.sent, m)
	} else {
		f.events = append(f.events, m)
	}
}

// flushEvents runs both actors until they have no events.
func (f *memberFixture) flushEvents() {
	for f.host.Flush(f.now); len(f.events) > 0; f.host.Flush(f.now) {
		m := f.events[0]
		f.events = f.events[1:]
		switch write, isWrite := m.Event.(logWrite); {
		case isWrite:
			f.records = append(f.records, write.records...)
			f.host.Receive(f.now, message.Message{Event: logSynced{write.sequence}})
		case m.To.Port == message.LogPort:
			f.hasReleasedBeforeReset = f.hasReleasedBeforeReset || !f.hasResetLog()
		case m.To.Port == message.SnapshotPort:
			f.snapshotCount++
		case m.To.Port == message.ReplicationPort:
			f.host.Receive(f.now, m)
		case m.To.Port == message.GetGroupPort(f.ID):
			f.replica.Receive(f.now, m)
		}
	}
}

func (f *memberFixture) runTicks(count int) {
	for range count {
		f.now = f.now.Add(TickInterval)
		f.flushEvents()
	}
}

// winElection makes f the leader of the next term.
func (f *memberFixture) winElection() {
	term := f.log.state.Term + 1
	_ = f.node.Campaign()
	for _, vote := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for member := range layout.QuorumSize {
			f.step(&pb.Message{Type: vote.Enum(), From: new(getRaftID(member + 2)), To: new(getRaftID(f.self)), Term: &term})
		}
	}
	f.flushEvents()
}

// deliverMessages passes receiver the payloads that f has sent to it, and drops the others.
func (f *memberFixture) deliverMessages(receiver *memberFixture) {
	sent := f.sent
	f.sent = nil
	for _, m := range sent {
		if messageType, _ := m.Open(); m.To == receiver.host.Outbox.Self && messageType != message.Probe {
			receiver.host.Receive(receiver.now, m)
		}
	}
	receiver.flushEvents()
}

// newStoredLog returns a verified log of the entries after baseIndex.
func newStoredLog(entries []raftlog.Entry, baseIndex, commit uint64) raftlog.GroupLog {
	stored := raftlog.GroupLog{BaseIndex: baseIndex, Entries: slices.Clone(entries[baseIndex:])}
	stored.State.HardState = raftlog.HardState{Term: entries[len(entries)-1].Term, Commit: commit}
	stored.State.IsVerified, stored.State.CommitTerm = true, entries[commit-1].Term
	for _, entry := range entries[:commit] {
		if isHistoryEntry(entry.Data) {
			_, stored.State.HistoryID = decodeHistoryEntry(entry.Data)
		}
	}
	return stored
}

// newCheckpoint returns the checkpoint of a replica that has applied entries.
func newCheckpoint(t *testing.T, entries []raftlog.Entry) state.Checkpoint {
	r := newTestReplica(t, new(recordingMachine), state.NewMemoryStore())
	r.Receive(testStart, message.Message{Event: EntriesCommitted{entries}})
	return state.Checkpoint{Index: r.applied.Index, Term: r.applied.Term, Metadata: r.EncodeMetadata()}
}

// appendCommands returns entries with count further ones of the last term.
func appendCommands(entries []raftlog.Entry, count int) []raftlog.Entry {
	entries = slices.Clone(entries)
	for range count {
		last := entries[len(entries)-1]
		entries = append(entries, raftlog.Entry{Index: last.Index + 1, Term: last.Term, Data: codec.AppendBytes(nil, []byte("command"))})
	}
	return entries
}

// commonEntries start every history of the tests.
var commonEntries = appendCommands([]raftlog.Entry{{Index: 1, Term: 2, Data: encodeHistoryEntry(0, 1)}}, 1)
