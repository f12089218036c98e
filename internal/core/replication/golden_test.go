package replication

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

// newGoldenGroup returns member 0 of a group, with entries 1 to 3 of term 7, or with a detached log after entry 20.
func newGoldenGroup(t *testing.T, recorder *golden.Recorder, isDetached bool) *raftGroup {
	l := layout.New([]layout.Group{{EndSlot: layout.SlotCount, Members: [...]layout.NodeID{0, 1, 2, 3, 4}}}, 1)
	h := NewHost(HostOptions{
		Layout: l, Outbox: recorder.NewOutbox(), Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler),
		FormatNodes: func([]layout.NodeID) string { return "" },
	})
	replica, err := NewReplica(ReplicaOptions{Group: &l.Groups[0], Store: state.NewMemoryStore(), Outbox: h.Outbox}, nil)
	if err != nil {
		t.Fatal(err)
	}
	stored := raftlog.GroupLog{State: *golden.ListSamples[raftlog.ReplicaState]()[0]}
	stored.State.Commit, stored.State.Damage = 2, raftlog.Undamaged
	if isDetached {
		stored.BaseIndex, stored.State.Commit = 20, 20
	}
	for index := stored.BaseIndex + 1; index <= stored.BaseIndex+3; index++ {
		stored.Entries = append(stored.Entries, raftlog.Entry{Index: index, Term: 7, Data: []byte{1, byte(index)}})
	}
	h.incarnation = 99
	h.AddGroup(replica, stored)
	h.groups[0].confirmation.reconciledTerm = 6
	return h.groups[0]
}

func TestFormatsAreFrozen(t *testing.T) {
	values, recorder := golden.Values{}, new(golden.Recorder)
	g := newGoldenGroup(t, recorder, false)
	for _, messageType := range []pb.MessageType{pb.MsgApp, pb.MsgVote} {
		g.sendToMember(1, encodeRaftMessage(5, &pb.Message{
			Type: &messageType, Term: new(uint64(11)), LogTerm: new(uint64(12)), Index: new(uint64(13)), Commit: new(uint64(14)),
			RejectHint: new(uint64(15)), Reject: new(true), Context: []byte{16}, Entries: g.log.entries,
		}, 17))
		recorder.AddPayload(values, "Raft")
	}
	g.forwardEntries(&pb.Message{From: new(uint64(2)), LogTerm: new(uint64(7)), Index: new(uint64(1))})
	recorder.AddPayload(values, "ForwardedEntries")
	g.requestReports(11)
	recorder.AddPayload(values, "RecoveryRequest")
	g.sendReport(1, 11)
	recorder.AddPayload(values, "RecoveryReport")
	g.peers[1].fence = fence{nonce: 11, position: raftlog.Position{Term: 12, Index: 13}}
	g.sendFence(1)
	recorder.AddPayload(values, "RecoveryFence")
	g.peers[1].stream.fragments = outgoingFragments{id: 11, payload: []byte{12, 13, 14, 15, 16}, sentBytes: 2}
	g.sendFragment(1, 2)
	recorder.AddPayload(values, "AppendFragment")
	g.receiveFragment(1, new(codec.NewReader([]byte{11, 5, 2, 14, 15})))
	recorder.AddPayload(values, "FragmentReceipt")
	for _, probe := range golden.ListSamples[liveness.Probe]() {
		g.set.SendProbe(1, *probe)
		recorder.AddPayload(values, "Probe")
	}
	upgraded := newGoldenGroup(t, recorder, false)
	upgraded.host.Outbox.VersionGate.Activate(version.Second)
	upgraded.set.SendProbe(1, liveness.Probe{ExternalDelay: 11})
	recorder.AddPayload(values, "Probe with an external delay")

	// The released request is that of a log whose last point is unknown. TestPreviousReleaseExchangesCheckpoints sends the longer one to 67b5aa4f.
	detached := newGoldenGroup(t, recorder, true)
	detached.detached.chain = nil
	detached.tickDetachedLog()
	request := message.Message{Payload: recorder.Payload}
	recorder.AddPayload(values, "CheckpointRequest")
	_, reader := request.Open()
	reader.ReadUint() // the group
	g.peers[1].isSendingSnapshot = true
	g.answerCheckpointRequest(1, &reader)
	recorder.AddPayload(values, "CheckpointReply")
	newGoldenGroup(t, recorder, true).tickDetachedLog()
	recorder.AddPayload(values, "CheckpointRequest with the last point")
	g.announcer.SetLeader(time.Time{}, 11, 3)
	g.announcer.AnswerQuery(time.Time{}, message.Address{})
	recorder.AddPayload(values, "LeaderHint")

	g.host.Layout = layout.New([]layout.Group{{EndSlot: layout.SlotCount, State: layout.ImportingGroup}, {ID: 1, EndSlot: layout.SlotCount}}, 1)
	g.verification.round.nonce = 12
	g.requestPermit()
	recorder.AddPayload(values, "CreationQuery")
	values.Add("message.CreationPermit", EncodePermit(11, 12))

	golden.AddAppended(values, "recovery.Report", (*recovery.Report).Append)
	golden.AddSamples(values, "replication.checkpointMetadata", func(m *checkpointMetadata) []byte {
		m.missingPoints = nil
		return m.encode()
	})
	golden.AddSamples(values, "replication.checkpointMetadata with missingPoints", (*checkpointMetadata).encode)
	values.Add("replication.missingPoint", encodeMissingPoint(11, HistoryPoint{12, 13, 14}))
	values.Add("replication.historyEntry", encodeHistoryEntry(11, 12))
	// Any S2 block is valid, so only the prefix and the decoded commands are frozen.
	entry := new(entryEncoder).encodeEntry(codec.AppendBytes(nil, slices.Repeat([]byte{1, 2, 3}, 1<<16)))
	commands, err := s2.Decode(nil, entry[len(compressedPrefix):])
	if err != nil {
		t.Fatal(err)
	}
	values.Add("replication.compressedEntry", slices.Concat(entry[:len(compressedPrefix)], commands))
	golden.Require(t, "replication", values)
}
