package replication

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const testCheckpointInterval = 20 * time.Second

// recordingMachine records the first letter of each command that it prefetches or applies.
type recordingMachine struct {
	StateMachine
	calls []string
}

func (m *recordingMachine) PrefetchCommands(commands [][]byte) {
	call := "prefetch "
	for _, command := range commands {
		call += string(command[:1])
	}
	m.calls = append(m.calls, call)
}

func (m *recordingMachine) Apply(_ time.Time, command []byte) {
	m.calls = append(m.calls, string(command[:1]))
}

func (*recordingMachine) FinishEntry(uint64)             {}
func (*recordingMachine) EncodeMetadata() []byte         { return nil }
func (*recordingMachine) Restore([]byte) error           { return nil }
func (*recordingMachine) Flush(time.Time) time.Time      { return time.Time{} }
func (*recordingMachine) CountInDoubt() (int, time.Time) { return 0, time.Time{} }

func newTestReplica(t *testing.T, machine StateMachine, store state.Store) *Replica {
	r, err := NewReplica(ReplicaOptions{
		Group: &layout.Group{}, Store: store, Random: rand.New(rand.NewPCG(1, 2)), CheckpointLogBytes: 1 << 30, CheckpointInterval: testCheckpointInterval,
	}, machine)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// commitEntries passes r one event with an entry per command.
func commitEntries(r *Replica, now time.Time, commands ...[]byte) {
	var entries []raftlog.Entry
	for i, command := range commands {
		entries = append(entries, raftlog.Entry{Index: r.GetAppliedIndex() + uint64(i) + 1, Term: 1, Data: codec.AppendBytes(nil, command)})
	}
	r.Receive(now, message.Message{Event: EntriesCommitted{entries}})
}

func TestReplicaPrefetchesSeveralEntriesUpToLimit(t *testing.T) {
	machine := new(recordingMachine)
	large := bytes.Repeat([]byte("c"), maxPrefetchBytes)
	commitEntries(newTestReplica(t, machine, state.NewMemoryStore()), testStart, []byte("a"), nil, []byte("b"), large, []byte("d"), []byte("e"))
	if expected := []string{"prefetch ab", "a", "b", "prefetch c", "c", "prefetch de", "d", "e"}; !slices.Equal(machine.calls, expected) {
		t.Fatalf("the calls were %q, expected %q", machine.calls, expected)
	}
}

func TestOnlyFirstCheckpointAfterStartIsEarly(t *testing.T) {
	store := state.NewMemoryStore()
	r, now := newTestReplica(t, new(recordingMachine), store), testStart
	for i, isExpected := range []bool{true, false} {
		commitEntries(r, now, []byte("a"))
		now = now.Add(testCheckpointInterval / firstCheckpointDivisor)
		r.Flush(now)
		if store.IsSaving() != isExpected {
			t.Fatalf("IsSaving is %t after entry %d, expected %t", store.IsSaving(), i+1, isExpected)
		}
		store.CompleteCheckpoint()
	}
}
