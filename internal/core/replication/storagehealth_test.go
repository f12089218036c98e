package replication

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

type releaseRecorder struct{ releases []logRelease }

func (r *releaseRecorder) Send(m message.Message) {
	if release, isRelease := m.Event.(logRelease); isRelease {
		r.releases = append(r.releases, release)
	}
}

func TestIdleGroupReleasesLogUpToInitialCheckpoint(t *testing.T) {
	h, recorder := newTestHost(), new(releaseRecorder)
	g := addLeadingGroup(t, h)
	h.Outbox.Sender, g.log.checkpoint = recorder, raftlog.Position{Term: testTerm, Index: 1}
	for h.tickCount = 1; h.tickCount <= releaseIntervalTicks; h.tickCount++ {
		g.truncateLog()
	}
	if expected := []logRelease{{g.ID, 1}}; !slices.Equal(recorder.releases, expected) {
		t.Fatalf("the releases are %v, expected %v", recorder.releases, expected)
	}
}

type repairingStore struct {
	*state.MemoryStore
	isFailing bool
}

func (s *repairingStore) IsRepairFailing() bool { return s.isFailing }

func TestNodeIsDegradedWhileRepairFails(t *testing.T) {
	g, store := addLeadingGroup(t, newTestHost()), &repairingStore{MemoryStore: state.NewMemoryStore()}
	g.replica = newTestReplica(t, new(recordingMachine), store)
	for _, store.isFailing = range []bool{false, true, false} {
		if health := g.set.GetHealth(); health.IsRepairFailing != store.isFailing {
			t.Fatalf("the health is %+v with isFailing %t", health, store.isFailing)
		}
	}
}

type laterRowStore struct {
	*state.MemoryStore
	state.LaterRowStore
	index uint64
}

func (s *laterRowStore) GetLaterRowIndex() uint64 { return s.index }

type leadingMachine struct{ recordingMachine }

func (*leadingMachine) StartLeading(time.Time, *Proposer) {}

func TestReplicaWithLaterRowsNeitherSavesNorLeads(t *testing.T) {
	store := &laterRowStore{MemoryStore: state.NewMemoryStore(), index: 2}
	r := newTestReplica(t, new(leadingMachine), store)
	r.Outbox.Sender, r.electedTerm = new(releaseRecorder), 1
	for _, isExpected := range []bool{false, true} {
		commitEntries(r, testStart, []byte("a"))
		if r.Flush(testStart.Add(testCheckpointInterval)); store.IsSaving() != isExpected || (r.proposer != nil) != isExpected {
			t.Fatalf("at index %d, IsSaving is %t and the proposer is %v; expected both: %t", r.GetAppliedIndex(), store.IsSaving(), r.proposer, isExpected)
		}
	}
}
