package replication

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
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

// manyRowsDivisor shortens it where a replay is slow, because nearly every command adds a row to the cache.
const manyRowsDivisor = 3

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
}

// Replica is the actor at a group's port.
type Replica struct {
	ReplicaOptions
	machine StateMachine
	// prefetcher is machine or nil, and commands is scratch space for it.
	prefetcher Prefetcher
	commands   [][]byte
	applied    raftlog.Position
	// isRestored is false until machine has the metadata of the store's checkpoint.
	isRestored bool
	// unapplied has the committed entries that wait for the store. The first prefetchedCount have been announced to it.
	// The others stay compressed, as the Host counts them.
	unapplied       []raftlog.Entry
	prefetchedCount int
	// snapshots wait for the store too. It is installing the first if isInstalling is set.
	snapshots    []SnapshotReceived
	isInstalling bool
	// electedTerm is the term in which raft leads here, or 0. proposer is set once an entry of that term is applied.
	electedTerm uint64
	proposer    *Proposer
	// publishedProposer is proposer as of the last publishStatus.
	publishedProposer *Proposer
	deferred          []message.Message
	// chain, peerPositions and missingPoints are replicated; see history.go and History.
	chain                        atomic.Pointer[historyChain]
	peerPositions, missingPoints map[layout.GroupID]HistoryPoint

	unsavedBytes       int
	checkpointAt       time.Time
	reportedCheckpoint raftlog.Position
	snapshotCount      int

	appliedIndex   atomic.Uint64
	isProbePending atomic.Bool
	// hasUnkeyedWrites is that of an UnkeyedWriter as of the last Flush or AdmitUnkeyedWrite.
	hasUnkeyedWrites atomic.Bool
	// isTransferPosted is set from before the Host posts a TransferPending until the replica has one.
	isTransferPosted atomic.Bool
	// pendingTransfer is nil unless it awaits its answer. Before the Host's preparedUntilTick, the replica has no unkeyed write.
	pendingTransfer   *TransferPending
	preparedUntilTick atomic.Int64
	// isDiverged is final. Such a replica applies and saves nothing more.
	isDiverged atomic.Bool
	// isContested means that the replica has a conflict and no leader; see conflicts.go.
	isContested atomic.Bool
	publishedReconciliation
	statusMutex  sync.Mutex
	status       control.GroupStatus
	inDoubtSince time.Time
	// recoveryProblems are those of the Host. status has those of machine.
	recoveryProblems []control.Problem
	logHistory       logHistory
	isHeardByLeader  atomic.Bool
	avoidedMembers   atomic.Uint32
}

// NewReplica returns a replica at the store's checkpoint.
func NewReplica(options ReplicaOptions, machine StateMachine) (*Replica, error) {
	r := &Replica{ReplicaOptions: options, machine: machine}
	r.prefetcher, _ = machine.(Prefetcher)
	if reconciler, isReconciler := machine.(Reconciler); isReconciler {
		reconciler.SetHistory(History{r})
	}
	r.isStandby.Store(options.Group.State == layout.ImportingGroup)
	r.adoptCheckpoint()
	r.reportedCheckpoint = r.applied
	return r, nil
}

func (r *Replica) adoptCheckpoint() {
	r.applied, r.unsavedBytes, r.isRestored = r.getDurableCheckpoint().position, 0, false
	metadata := decodeMetadata(r.applied.Index, r.Store.GetCheckpoint().Metadata)
	r.statusMutex.Lock()                  // compareHistory needs both values of one history.
	r.appliedIndex.Store(r.applied.Index) // hasOtherEntries needs this before the chain.
	r.chain.Store(&metadata.chain)
	r.statusMutex.Unlock()
	r.peerPositions, r.missingPoints = metadata.peerPositions, metadata.missingPoints
}

// restoreMachine is not part of NewReplica, because Restore reads rows, and their repair needs a running node.
func (r *Replica) restoreMachine() {
	if r.isRestored {
		return
	}
	hints, encoded := cutHints(r.Store.GetCheckpoint().Metadata)
	err := r.machine.Restore(decodeMetadata(r.applied.Index, encoded).machine)
	if keeper, isKeeper := r.machine.(HintKeeper); isKeeper && err == nil {
		err = keeper.RestoreHints(r.applied.Index, hints)
	}
	if err != nil {
		panic(fmt.Sprintf("restore group %s at index %d: %v", r.Group.Name, r.applied.Index, err))
	}
	r.isRestored = true
}

// Receive implements message.Actor.
func (r *Replica) Receive(now time.Time, m message.Message) {
	r.restoreMachine()
	switch event := m.Event.(type) {
	case EntriesCommitted:
		r.unapplied = append(r.unapplied, event.Entries...)
		r.applyEntries(now)
	case leadershipChanged:
		if event.term != r.electedTerm {
			r.stopLeading(now)
			r.electedTerm = event.term
			r.pollStore(now)
		}
	case replicaProbe:
		r.isProbePending.Store(false)
	case TransferPending:
		r.isTransferPosted.Store(false)
		r.pendingTransfer = &event
		r.machine.Receive(now, m)
	case CheckpointRequested:
		r.checkpointAt = now
	case StoreProgressed:
		r.pollStore(now)
	case SnapshotReceived:
		r.snapshots = append(r.snapshots, event)
		r.pollStore(now)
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
	return checkpointDurable{r.Group.ID, raftlog.Position{Term: checkpoint.Term, Index: checkpoint.Index}}
}

func (r *Replica) pollStore(now time.Time) {
	r.machine.Receive(now, message.Message{Event: StoreProgressed{}}) // The callbacks of its reads need the time.
	r.Store.Poll()
	r.installSnapshots()
	if durable := r.getDurableCheckpoint(); durable.position != r.reportedCheckpoint {
		r.reportedCheckpoint = durable.position
		r.Outbox.Post(message.ReplicationPort, durable)
	}
	r.applyEntries(now)
}

// applyEntries stops where the store would make it wait. The store's next event continues from there.
func (r *Replica) applyEntries(now time.Time) {
	count := 0
	for ; count < len(r.unapplied) && len(r.snapshots) == 0 && !r.isDiverged.Load() && r.freeBufferSpace(); count++ {
		if r.prefetcher != nil && r.prefetchedCount == 0 {
			r.prefetchedCount = r.prefetchEntries(r.unapplied[count:])
		}
		if r.Store.IsLoading() {
			break
		}
		r.applyEntry(now, r.decodeEntry(r.unapplied[count]))
		r.prefetchedCount = max(r.prefetchedCount-1, 0)
	}
	r.unapplied = slices.Delete(r.unapplied, 0, count)
}

// freeBufferSpace starts a checkpoint if the unsaved writes call for one, and reports whether the store can take more.
func (r *Replica) freeBufferSpace() bool {
	isFull := r.Store.NeedsCheckpoint()
	if r.Store.IsSaving() {
		return !isFull
	}
	if isFull || r.unsavedBytes >= r.CheckpointLogBytes {
		r.saveCheckpoint()
	}
	return true
}

// prefetchEntries announces the commands of the first count entries, at least one.
func (r *Replica) prefetchEntries(entries []raftlog.Entry) (count int) {
	r.commands = r.commands[:0]
	for size := 0; count < len(entries); count++ {
		entries[count] = r.decodeEntry(entries[count])
		if size += len(entries[count].Data); count > 0 && size > maxPrefetchBytes {
			break
		}
		for reader := codec.NewReader(entries[count].Data); reader.HasMore(); {
			if encoded := reader.ReadBytes(); len(encoded) > 0 {
				r.commands = append(r.commands, encoded)
			}
		}
	}
	r.prefetcher.PrefetchCommands(r.commands)
	clear(r.commands)
	return count
}

func (r *Replica) applyEntry(now time.Time, entry raftlog.Entry) {
	if entry.Index <= r.applied.Index {
		return // A snapshot included it.
	}
	if entry.Index != r.applied.Index+1 {
		panic(fmt.Sprintf("group %s: committed entry %d follows applied index %d", r.Group.Name, entry.Index, r.applied.Index))
	}
	if r.proposer != nil && entry.Term == r.electedTerm {
		r.proposer.recordApply(entry)
	}
	if entry.Term != r.applied.Term {
		r.extendChain(HistoryPoint{entry.Index, r.getLastPoint().ID, entry.Term})
	}
	for reader := codec.NewReader(entry.Data); reader.HasMore(); {
		encoded := reader.ReadBytes()
		if err := reader.Err(); err != nil {
			panic(fmt.Sprintf("group %s: committed entry %d: %v", r.Group.Name, entry.Index, err))
		}
		switch {
		case len(encoded) == 0:
		case encoded[0] == command.MissingPoint:
			r.applyMissingPoint(encoded)
		case encoded[0] != command.History:
			r.machine.Apply(now, encoded)
		case !r.applyHistory(entry, encoded):
			r.isDiverged.Store(true)
			r.unsavedBytes = 0
			return
		}
	}
	r.machine.FinishEntry(entry.Index)
	r.applied = raftlog.Position{Term: entry.Term, Index: entry.Index}
	r.appliedIndex.Store(entry.Index)
	if r.unsavedBytes == 0 {
		// Jitter keeps the replicas of a group from writing their checkpoints at the same time.
		delay := r.CheckpointInterval/2 + time.Duration(r.Random.Int64N(int64(r.CheckpointInterval/2)))
		if r.checkpointAt.IsZero() {
			delay /= firstCheckpointDivisor
		} else if r.Store.HasManyRows() {
			delay /= manyRowsDivisor
		}
		r.checkpointAt = now.Add(delay)
	}
	r.unsavedBytes += len(entry.Data) + entryOverheadBytes
	switch {
	case entry.Term != r.electedTerm || r.hasLaterRows():
	case r.proposer == nil:
		r.proposer = newProposer(r.Group.ID, r.electedTerm, r.Outbox)
		r.proposer.replica = r
		r.machine.StartLeading(now, r.proposer)
		r.deliverDeferred(now)
	case !isHistoryEntry(entry.Data):
		r.proposer.finishEntry(now)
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

// GetMachine returns the StateMachine. Only the driver of this actor may use it.
func (r *Replica) GetMachine() StateMachine { return r.machine }

// EncodeMetadata returns the replicated state that is not in the store. Only the driver of this actor may call it.
func (r *Replica) EncodeMetadata() []byte {
	r.restoreMachine()
	return checkpointMetadata{r.getChain(), r.peerPositions, r.missingPoints, r.machine.EncodeMetadata()}.encode()
}

// hasLaterRows reports whether the store has rows of entries that are not applied yet.
func (r *Replica) hasLaterRows() bool {
	store, isLaterRowStore := r.Store.(state.LaterRowStore)
	return isLaterRowStore && store.GetLaterRowIndex() > r.applied.Index
}

func (r *Replica) saveCheckpoint() {
	if r.hasLaterRows() {
		return
	}
	r.Store.SaveCheckpoint(state.Checkpoint{Index: r.applied.Index, Term: r.applied.Term, Metadata: r.prependHints(r.EncodeMetadata())})
	r.unsavedBytes = 0
}

func (r *Replica) installSnapshots() {
	for len(r.snapshots) > 0 {
		event := r.snapshots[0]
		snapshot := raftlog.Position{Term: event.Snapshot.GetTerm(), Index: event.Snapshot.GetIndex()}
		switch err := r.CheckSnapshot(event); {
		case !r.isInstalling && (r.isDiverged.Load() || err != nil):
			if errors.Is(err, errGivenUpTail) { // Unlike a conflict, no trailer shows this.
				r.isDiverged.Store(true)
			}
			event.Snapshot.Discard()
			event.LeaderTerm = 0 // Raft must not acknowledge it.
		// A leader has every committed entry in its log, and its machine must see each one applied.
		case !r.isInstalling && (snapshot.Index <= r.applied.Index || r.electedTerm != 0):
			event.Snapshot.Discard()
		case r.Store.IsSaving():
			return
		case !r.isInstalling:
			r.isInstalling = true
			r.Store.InstallSnapshot(event.Snapshot)
			continue
		default:
			r.isInstalling = false
			r.snapshotCount++
			r.adoptCheckpoint()
			r.restoreMachine()
			r.unapplied = slices.DeleteFunc(r.unapplied, func(entry raftlog.Entry) bool { return entry.Index <= snapshot.Index })
			r.prefetchedCount = 0
		}
		r.snapshots = slices.Delete(r.snapshots, 0, 1)
		if event.LeaderTerm != 0 && snapshot.Term <= event.LeaderTerm {
			r.Outbox.Post(message.ReplicationPort, snapshotProcessed{r.getDurableCheckpoint(), snapshot, event.From, event.LeaderTerm})
		}
	}
}

// Flush implements message.Actor.
func (r *Replica) Flush(now time.Time) time.Time {
	r.restoreMachine()
	wakeAt := r.machine.Flush(now)
	if r.proposer != nil {
		wakeAt = message.GetEarlier(wakeAt, r.getReadWakeTime(now))
	}
	if r.unsavedBytes > 0 && !now.Before(r.checkpointAt) && !r.Store.IsSaving() {
		r.saveCheckpoint()
	}
	// While a checkpoint is being written, StoreProgressed will cause the next Flush.
	if r.unsavedBytes > 0 && now.Before(r.checkpointAt) {
		wakeAt = message.GetEarlier(wakeAt, r.checkpointAt)
	}
	r.publishReconciliation()
	r.publishUnkeyedWrites(now)
	r.publishStatus()
	return wakeAt
}
