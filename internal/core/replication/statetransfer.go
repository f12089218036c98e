package replication

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// Snapshots, checkpoints for detached logs and the rows of a repair reach a replica without Raft's log matching. Each names
// a point of its source's history, which the receiver compares with its own at the same index. No side's verdict about
// itself suffices: a disk of another history need not know that it is one.

// logHistory is the Host's knowledge of a log, attached or not, as of its last tick.
type logHistory struct {
	// chain has the IDs of the log's entries from the first known one on, without terms.
	chain     historyChain
	committed HistoryPoint
	last      raftlog.Position
	// isDetached means that last is the position of the store, and that chain may start after it.
	isDetached bool
	// agreeingMembers are those that pass CheckMember.
	agreeingMembers layout.MemberSet
	// memberCommits has each member's committed point as of its last message. leaderID is raft.None or leads in leaderTerm.
	memberCommits        [layout.ReplicaCount]HistoryPoint
	leaderID, leaderTerm uint64
	// See unapplied.go.
	unappliedEntries []*pb.Entry
}

// update reuses the memory of chain.
func (h *logHistory) update(g *raftGroup) {
	h.committed, h.last = g.getCommittedPoint(), g.log.getLast()
	h.unappliedEntries = g.listUnappliedEntries(h.committed.Index)
	h.leaderID, h.leaderTerm = g.leaderID, g.leaderTerm
	h.isDetached, h.agreeingMembers = g.state == recovery.Detached, 0
	for member := range g.peers {
		if (g.peers[member].disk.isCompared || g.leaderID != raft.None) && !g.hasConflict(member) {
			h.agreeingMembers |= 1 << member
		}
		h.memberCommits[member] = g.peers[member].disk.committed
	}
	if h.chain = h.chain[:0]; h.isDetached {
		h.chain = append(h.chain, g.detached.chain...)
		return
	}
	if id, isKnown := g.findHistoryID(g.log.base.Index); isKnown {
		h.chain = append(h.chain, HistoryPoint{Index: g.log.base.Index, ID: id})
	}
	for _, point := range g.log.chain {
		h.chain = append(h.chain, HistoryPoint{Index: point.Index, ID: point.ID})
	}
}

// historyRelation is the result of compareHistory.
type historyRelation uint8

const (
	unknownHistory historyRelation = iota
	sameHistory
	otherHistory
)

// compareHistory compares point with the applied entry at its index, or else with the logged one. It needs statusMutex.
func (r *Replica) compareHistory(point HistoryPoint) historyRelation {
	chain, lastIndex := r.logHistory.chain, max(r.logHistory.last.Index, r.logHistory.committed.Index)
	if appliedIndex := r.GetAppliedIndex(); point.Index <= appliedIndex {
		chain, lastIndex = r.getChain(), appliedIndex
	}
	switch {
	case point.Index > lastIndex || chain.countUpTo(point.Index) == 0:
		return unknownHistory
	case chain.contradicts(point, lastIndex):
		return otherHistory
	}
	return sameHistory
}

// EncodeAppliedPoint returns the last applied entry up to maxIndex, for another member's CheckSourcePoint. encoded is nil
// if that entry is older than the chain. Any goroutine may call it.
func (r *Replica) EncodeAppliedPoint(maxIndex uint64) (index uint64, encoded []byte) {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	index = min(maxIndex, r.GetAppliedIndex())
	if point, isKnown := r.getChain().findPoint(index); isKnown {
		encoded = point.Append(nil)
	}
	return index, encoded
}

// CanRequestPoints reports whether every member answers with EncodeAppliedPoint. Any goroutine may call it.
func (r *Replica) CanRequestPoints() bool { return r.Outbox.VersionGate.Allows(version.Second) }

// CheckMember returns an error if this replica knows of a conflict with node, or has neither a leader nor node's committed
// point. If two members pass it for each other, one's history contains the other's, because the one that has committed more can tell.
// Any goroutine may call it.
func (r *Replica) CheckMember(node layout.NodeID) error {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	if !r.logHistory.agreeingMembers.Contains(r.Group.FindMember(node)) {
		return errors.New("the two members have different histories, or have not compared them yet")
	}
	return nil
}

// GetCommittedHistoryID returns the last ID that node has reported, or 0. Any goroutine may call it.
func (r *Replica) GetCommittedHistoryID(node layout.NodeID) uint64 {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	return r.logHistory.memberCommits[r.Group.FindMember(node)].ID
}

// AttributeToLeader returns a deposed leader's snapshot as one of the current leader, if its sender has committed an entry of
// that one's term. Raft would otherwise ignore it, and need another transfer. Any goroutine may call it.
func (r *Replica) AttributeToLeader(event SnapshotReceived) SnapshotReceived {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	h := &r.logHistory
	if event.LeaderTerm == 0 || h.leaderID == raft.None || h.leaderTerm <= event.LeaderTerm {
		return event
	}
	leader, sender := h.memberCommits[h.leaderID-1], h.memberCommits[r.Group.FindMember(event.From)]
	if leader.Term == h.leaderTerm && leader.ID != 0 && sender.ID == leader.ID {
		event.From, event.LeaderTerm = r.Group.Members[h.leaderID-1], h.leaderTerm
	}
	return event
}

// CheckAppliedHistoryID takes that result of a member that wants this replica's snapshot instead of its leader's. A short log is a
// prefix of every history, so CheckMember cannot tell a given-up disk from a follower of that leader. Any goroutine may call it.
func (r *Replica) CheckAppliedHistoryID(leaderHistoryID uint64) error {
	if !slices.ContainsFunc(r.getChain(), func(point HistoryPoint) bool { return point.ID == leaderHistoryID }) {
		return fmt.Errorf("this replica has not applied the leadership %x, which the requester's leader has committed", leaderHistoryID)
	}
	return nil
}

// CheckSourcePoint returns an error unless this replica has the entry that a member's EncodeAppliedPoint has named.
// Any goroutine may call it.
func (r *Replica) CheckSourcePoint(encoded []byte) error {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	reader := codec.NewReader(encoded)
	if point := ReadHistoryPoint(&reader); reader.Err() != nil || r.compareHistory(point) != sameHistory {
		return fmt.Errorf("the source has another history at index %d, or this replica cannot tell", point.Index)
	}
	return nil
}

var (
	errOtherHistory = errors.New("the snapshot has another history than this replica has committed")
	errGivenUpTail  = errors.New("the snapshot's history has given up the last entries of this replica")
	errOtherTail    = errors.New("the snapshot would replace entries of this replica, and is not from its leader")
)

// CheckSnapshot returns an error unless the replica may install event.Snapshot. Any goroutine may call it.
func (r *Replica) CheckSnapshot(event SnapshotReceived) error {
	index := event.Snapshot.GetIndex()
	chain := decodeMetadata(index, event.Snapshot.GetMetadata()).chain
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	differsUpTo := func(maxIndex uint64) bool {
		point, isKnown := chain.findPoint(min(index, maxIndex))
		return isKnown && r.compareHistory(point) == otherHistory
	}
	switch own := &r.logHistory; {
	case chain.givesUpTail(own.last):
		return errGivenUpTail
	case chain.contradicts(own.committed, index) || differsUpTo(own.committed.Index):
		return errOtherHistory
	// Such entries may be acknowledged although this disk has not stored their commit. The source of a detached log's checkpoint rules that out.
	case event.LeaderTerm == 0 && !own.isDetached && differsUpTo(own.last.Index):
		return errOtherTail
	}
	return nil
}

// hasOtherEntryAtCheckpoint reports whether the log has the checkpoint's index, but not its term or its history.
func (g *raftGroup) hasOtherEntryAtCheckpoint() bool {
	l := &g.log
	term, err := l.Term(l.checkpoint.Index)
	if logID, isKnown := l.chain.findID(l.checkpoint.Index); err == nil && isKnown {
		if storeID, isKnown := g.replica.getChain().findID(l.checkpoint.Index); isKnown && storeID != logID {
			return true
		}
	}
	return err == nil && term != l.checkpoint.Term
}

// buildDetachedChain returns the IDs of stored from its base on, if that is committed, and else from its first history entry.
func buildDetachedChain(stored raftlog.GroupLog, baseHistoryID uint64) (chain historyChain) {
	if stored.State.HistoryID == 0 || stored.State.Commit > stored.BaseIndex+uint64(len(stored.Entries)) {
		return nil // The stored ID is unknown, or is that of an entry which the log lacks.
	}
	if stored.BaseIndex <= stored.State.Commit {
		chain = historyChain{{Index: stored.BaseIndex, ID: baseHistoryID}}
	}
	for _, entry := range stored.Entries {
		if isHistoryEntry(entry.Data) {
			_, id := decodeHistoryEntry(entry.Data)
			chain = append(chain, HistoryPoint{Index: entry.Index, ID: id})
		}
	}
	return chain
}
