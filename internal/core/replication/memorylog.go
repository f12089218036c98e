package replication

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// entryOverheadBytes approximates the memory of an entry without its data.
const entryOverheadBytes = 160

// memoryLog is a group's raft.Storage: the entries after the last checkpoint, and a bounded tail before it from which
// lagging followers catch up. Entries are added when their write starts; raft tracks which ones are durable.
type memoryLog struct {
	state      raftlog.ReplicaState
	checkpoint raftlog.Position
	base       raftlog.Position // precedes entries[0]
	entries    []*pb.Entry
	// endOffsets[i] is the cumulative size up to and including entries[i].
	endOffsets []int
	baseOffset int
	// chain has a point for each of the entries with a historyCommand.
	chain historyChain
}

func newConfState() *pb.ConfState { return &pb.ConfState{Voters: []uint64{1, 2, 3, 4, 5}} }

func newSnapshot(p raftlog.Position) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: newConfState(), Index: &p.Index, Term: &p.Term}}
}

func (l *memoryLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(l.state.Term), Vote: new(l.state.Vote), Commit: new(l.state.Commit)}, newConfState(), nil
}

func (l *memoryLog) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLast().Index+1 {
		return nil, raft.ErrUnavailable
	}
	end := low + 1
	for end < high && uint64(l.countBytes(low-1, end)) <= maxSize {
		end++
	}
	return slices.Clone(l.entries[low-l.base.Index-1 : min(end, high)-l.base.Index-1]), nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.base.Index+uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.Index-1].GetTerm(), nil
}

func (l *memoryLog) LastIndex() (uint64, error)      { return l.base.Index + uint64(len(l.entries)), nil }
func (l *memoryLog) FirstIndex() (uint64, error)     { return l.base.Index + 1, nil }
func (l *memoryLog) Snapshot() (*pb.Snapshot, error) { return newSnapshot(l.checkpoint), nil }

func (l *memoryLog) getLast() raftlog.Position {
	if len(l.entries) == 0 {
		return l.base
	}
	last := l.entries[len(l.entries)-1]
	return raftlog.Position{Term: last.GetTerm(), Index: last.GetIndex()}
}

func (l *memoryLog) contains(p raftlog.Position) bool {
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

// countBytes returns the size of the stored entries in the range (after, last].
func (l *memoryLog) countBytes(after, last uint64) int {
	getOffset := func(index uint64) int {
		if index <= l.base.Index || len(l.entries) == 0 {
			return l.baseOffset
		}
		return l.endOffsets[min(int(index-l.base.Index), len(l.entries))-1]
	}
	return getOffset(last) - getOffset(after)
}

// appendEntry replaces all entries from the index of entry upward.
func (l *memoryLog) appendEntry(entry *pb.Entry) {
	l.chain = l.chain[:l.chain.countUpTo(entry.GetIndex()-1)]
	if isHistoryEntry(entry.Data) {
		_, id := decodeHistoryEntry(entry.Data)
		l.chain = append(l.chain, HistoryPoint{entry.GetIndex(), id, entry.GetTerm()})
	}
	keptCount := entry.GetIndex() - l.base.Index - 1
	offset := l.baseOffset + l.countBytes(l.base.Index, entry.GetIndex()-1) + len(entry.Data) + entryOverheadBytes
	clear(l.entries[keptCount:])
	l.entries, l.endOffsets = append(l.entries[:keptCount], entry), append(l.endOffsets[:keptCount], offset)
}

func (l *memoryLog) reset(base raftlog.Position) {
	l.base, l.entries, l.endOffsets, l.chain = base, nil, nil, nil
}

// truncate discards the oldest entries, at most up to maxIndex, until about retainedBytes remain.
func (l *memoryLog) truncate(maxIndex uint64, retainedBytes int) {
	if len(l.entries) == 0 || maxIndex <= l.base.Index {
		return
	}
	count := min(sort.SearchInts(l.endOffsets, l.endOffsets[len(l.entries)-1]-retainedBytes), int(maxIndex-l.base.Index))
	if count == 0 {
		return
	}
	l.base, l.baseOffset = raftlog.Position{Term: l.entries[count-1].GetTerm(), Index: l.entries[count-1].GetIndex()}, l.endOffsets[count-1]
	l.chain = l.chain[l.chain.countUpTo(l.base.Index):]
	clear(l.entries[:count])
	l.entries, l.endOffsets = l.entries[count:], l.endOffsets[count:]
}
