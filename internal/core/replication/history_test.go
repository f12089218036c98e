package replication

import (
	"bytes"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

func (*recordingMachine) StartLeading(time.Time, *Proposer) {}

func commitEntryData(r *Replica, data []byte) {
	r.Receive(testStart, message.Message{Event: EntriesCommitted{[]raftlog.Entry{{Index: r.GetAppliedIndex() + 1, Term: 1, Data: data}}}})
}

func TestHistoryEntriesConfirmNoRead(t *testing.T) {
	f, r := newProposerFixture(), newTestReplica(t, new(recordingMachine), state.NewMemoryStore())
	r.Outbox, r.electedTerm = f.outbox, 1
	commitEntryData(r, encodeHistoryEntry(0, 1))
	f.Proposer = r.proposer
	f.startRead("read")
	f.startRound(testStart, false)
	commitEntryData(r, (&raftGroup{replica: r}).encodeFence())
	f.requireReadResults(t)
	commitEntryData(r, f.posted[0].data)
	f.requireReadResults(t, "read true")
}

func TestFenceHasLastHistoryIDAtEveryAppliedIndex(t *testing.T) {
	g := &raftGroup{replica: newTestReplica(t, new(recordingMachine), state.NewMemoryStore())}
	entries := [][]byte{nil, encodeHistoryEntry(0, 1), encodeHistoryEntry(1, 1), encodeHistoryEntry(1, 2), nil}
	for i, data := range entries {
		g.log.appendEntry(newEntry(1, uint64(i)+1, data))
	}
	for _, data := range entries {
		commitEntryData(g.replica, data)
		if actual, expected := g.encodeFence(), encodeHistoryEntry(2, 2); !bytes.Equal(actual, expected) {
			t.Errorf("at applied index %d the fence is %x, expected %x", g.replica.GetAppliedIndex(), actual, expected)
		}
	}
}
