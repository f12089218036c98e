package replication

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/pacing"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxDeferredCount bounds the messages that wait for a new leader's first entry; their senders retry.
const maxDeferredCount = 8192

// maxPrefetchBytes bounds the entries of one PrefetchCommands, during which the applied index does not advance.
const maxPrefetchBytes = 128 << 10

// firstCheckpointDivisor shortens the interval after a start, so that repeated restarts do not replay a growing log.
const firstCheckpointDivisor = 10

// StateMachine is the replicated logic of a group. Apply, FinishEntry and Restore must change the store and the
// metadata in the same way on every replica.
type StateMachine interface {
	message.Actor
	// Apply executes a committed command, which stays valid and unchanged.
	Apply(now time.Time, command []byte)
	// FinishEntry follows the commands of each entry.
	FinishEntry(index uint64)
	// EncodeMetadata returns the replicated state that is not in the store, and Restore replaces that state.
	EncodeMetadata() []byte
	Restore(metadata []byte) error
	// StartLeading and StopLeading enclose a term in which this replica may propose.
	StartLeading(now time.Time, proposer *Proposer)
	StopLeading()
	// CountInDoubt returns the number of unresolved transactions and a time since which one of them has existed.
	CountInDoubt() (count int, since time.Time)
}

// Prefetcher is a StateMachine that can read ahead for the commands that it will apply next.
type Prefetcher interface {
	// PrefetchCommands must not change the replicated state.
	PrefetchCommands(commands [][]byte)
}

// ReplicaOptions configures a Replica.
type ReplicaOptions struct {
	Group  *layout.Group
	Store  state.Store
	Outbox message.Outbox
	Random *rand.Rand
	// A checkpoint is saved after CheckpointLogBytes of entries or CheckpointInterval, which bounds the log.
	CheckpointLogBytes int
	CheckpointInterval time.Duration
	EntryFloors        pacing.EntryFloors
}

// Replica is the actor at a group's port.
type Replica struct {
	ReplicaOptions
	machine StateMachine
	// prefetcher is machine or nil, and commands is scratch space for it.
	prefetcher Prefetcher
	commands   [][]byte
	applied    position
	// electedTerm is the term in which raft leads here, or 0. proposer is set once an entry of that term is applied.
	electedTerm uint64
	proposer    *Proposer
	deferred    []message.Message

	unsavedBytes  int
	checkpointAt  time.Time
	snapshotCount int

	appliedIndex   atomic.Uint64
	isProbePending atomic.Bool
	statusMutex    sync.Mutex
	status         control.GroupStatus
	inDoubtSince   time.Time
}

// NewReplica restores machine from the store's checkpoint.
func NewReplica(options ReplicaOptions, machine StateMachine) (*Replica, error) {
	r := &Replica{ReplicaOptions: options, machine: machine}
	r.prefetcher, _ = machine.(Prefetcher)
	return r, r.restoreCheckpoint()
}

func (r *Replica) restoreCheckpoint() error {
	checkpoint := r.Store.GetCheckpoint()
	if err := r.machine.Restore(checkpoint.Metadata); err != nil {
		return fmt.Errorf("restore group %s at index %d: %w", r.Group.Name, checkpoint.Index, err)
	}
	r.applied, r.unsavedBytes = position{checkpoint.Term, checkpoint.Index}, 0
	r.publishStatus()
	return nil
}

// Receive implements message.Actor.
func (r *Replica) Receive(now time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case EntriesCommitted:
		r.applyEntries(now, event.Entries)
	case leadershipChanged:
		if event.term != r.electedTerm {
			r.stopLeading(now)
			r.electedTerm = event.term
		}
	case replicaProbe:
		r.isProbePending.Store(false)
	case checkpointRequested:
		r.checkpointAt = now
	case CheckpointSaved:
		r.Outbox.Post(message.ReplicationPort, r.getDurableCheckpoint())
	case SnapshotReceived:
		r.installSnapshot(event)
	default:
		if m.Event != nil || r.electedTerm == 0 || r.proposer != nil {
			r.machine.Receive(now, m)
		} else if len(r.deferred) < maxDeferredCount {
			r.deferred = append(r.deferred, m)
		}
	}
}

func (r *Replica) getDurableCheckpoint() checkpointDurable {
	checkpoint := r.Store.GetCheckpoint()
	return checkpointDurable{r.Group.ID, position{checkpoint.Term, checkpoint.Index}}
}

func (r *Replica) applyEntries(now time.Time, entries []raftlog.Entry) {
	prefetchedCount := 0
	for i, entry := range entries {
		if r.prefetcher != nil && i == prefetchedCount {
			prefetchedCount += r.prefetchEntries(entries[i:])
		}
		r.applyEntry(now, entry)
	}
}

// prefetchEntries announces the commands of the first count entries, at least one.
func (r *Replica) prefetchEntries(entries []raftlog.Entry) (count int) {
	r.commands = r.commands[:0]
	for size := 0; count < len(entries) && (count == 0 || size+len(entries[count].Data) <= maxPrefetchBytes); count++ {
		size += len(entries[count].Data)
		for reader := codec.NewReader(entries[count].Data); reader.HasMore(); {
			if command := reader.ReadBytes(); len(command) > 0 {
				r.commands = append(r.commands, command)
			}
		}
	}
	r.prefetcher.PrefetchCommands(r.commands)
	clear(r.commands)
	return count
}

func (r *Replica) applyEntry(now time.Time, entry raftlog.Entry) {
	if entry.Index <= r.applied.index {
		return // A snapshot included it.
	}
	if entry.Index != r.applied.index+1 {
		panic(fmt.Sprintf("group %s: committed entry %d follows applied index %d", r.Group.Name, entry.Index, r.applied.index))
	}
	for reader := codec.NewReader(entry.Data); reader.HasMore(); {
		command := reader.ReadBytes()
		if err := reader.Err(); err != nil {
			panic(fmt.Sprintf("group %s: committed entry %d: %v", r.Group.Name, entry.Index, err))
		}
		if len(command) > 0 {
			r.machine.Apply(now, command)
		}
	}
	r.machine.FinishEntry(entry.Index)
	r.applied = position{entry.Term, entry.Index}
	r.appliedIndex.Store(entry.Index)
	if r.unsavedBytes == 0 {
		// Jitter keeps the replicas of a group from writing their checkpoints at the same time.
		delay := r.CheckpointInterval/2 + time.Duration(r.Random.Int64N(int64(r.CheckpointInterval/2)))
		if r.checkpointAt.IsZero() {
			delay /= firstCheckpointDivisor
		}
		r.checkpointAt = now.Add(delay)
	}
	if r.unsavedBytes += len(entry.Data) + entryOverheadBytes; r.unsavedBytes >= r.CheckpointLogBytes || r.Store.NeedsCheckpoint() {
		r.saveCheckpoint()
	}
	switch {
	case entry.Term != r.electedTerm:
	case r.proposer == nil:
		r.proposer = newProposer(r.Group.ID, r.electedTerm, r.Outbox, r.EntryFloors)
		r.machine.StartLeading(now, r.proposer)
		r.deliverDeferred(now)
	default:
		r.proposer.finishEntry(now, len(entry.Data)) // The Host's own entries are empty.
	}
}

func (r *Replica) deliverDeferred(now time.Time) {
	for _, m := range r.deferred {
		r.machine.Receive(now, m)
	}
	r.deferred = nil
}

func (r *Replica) stopLeading(now time.Time) {
	if r.proposer != nil {
		r.proposer.cancelReads(now)
		r.machine.StopLeading()
		r.proposer = nil
	}
	r.deliverDeferred(now)
}

// EncodeMetadata returns the replicated state that is not in the store. Only the driver of this actor may call it.
func (r *Replica) EncodeMetadata() []byte { return r.machine.EncodeMetadata() }

func (r *Replica) saveCheckpoint() {
	r.Store.SaveCheckpoint(state.Checkpoint{Index: r.applied.index, Term: r.applied.term, Metadata: r.EncodeMetadata()})
	r.unsavedBytes = 0
}

func (r *Replica) installSnapshot(event SnapshotReceived) {
	// A leader has every committed entry in its log, and its machine must see each one applied.
	snapshot := position{event.Snapshot.GetTerm(), event.Snapshot.GetIndex()}
	if snapshot.index <= r.applied.index || r.electedTerm != 0 {
		event.Snapshot.Discard()
	} else {
		r.Store.InstallSnapshot(event.Snapshot)
		r.snapshotCount++
		if err := r.restoreCheckpoint(); err != nil {
			panic(err) // The transfer was checksummed, so the sender's state is invalid.
		}
	}
	if event.LeaderTerm == 0 {
		r.Outbox.Post(message.ReplicationPort, r.getDurableCheckpoint())
	} else if snapshot.term <= event.LeaderTerm {
		r.Outbox.Post(message.ReplicationPort, snapshotProcessed{r.getDurableCheckpoint(), snapshot, event.From, event.LeaderTerm})
	}
}

// Flush implements message.Actor.
func (r *Replica) Flush(now time.Time) time.Time {
	wakeAt := r.machine.Flush(now)
	if r.proposer != nil {
		wakeAt = message.GetEarlier(wakeAt, r.proposer.flush(now))
	}
	if r.unsavedBytes > 0 && !now.Before(r.checkpointAt) && !r.Store.IsSaving() {
		r.saveCheckpoint()
	}
	// While a checkpoint is being written, CheckpointSaved will cause the next Flush.
	if r.unsavedBytes > 0 && now.Before(r.checkpointAt) {
		wakeAt = message.GetEarlier(wakeAt, r.checkpointAt)
	}
	r.publishStatus()
	return wakeAt
}
