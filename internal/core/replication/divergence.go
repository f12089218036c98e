package replication

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A replica has diverged if it has committed entries that its group gave up, with a lost disk or by returning to older
// copies. Raft assumes that committed entries agree, so it would keep the replica's rows, and might make it the leader.

// logEnds has the last entry of a log, and the last one that is known to be committed.
type logEnds struct{ last, committed raftlog.Position }

func (l *memoryLog) getEnds() logEnds {
	last := l.getLast()
	commit := min(max(l.state.Commit, l.base.Index), last.Index)
	term, _ := l.Term(commit) // That index is within the log.
	return logEnds{last, raftlog.Position{Term: term, Index: commit}}
}

// isContradictedByFence reports whether the log had entries that a leader's fence does not follow.
func (e logEnds) isContradictedByFence(fence raftlog.Position) bool {
	return fence.Index <= e.committed.Index || fence.Term < e.committed.Term ||
		fence.Term == e.last.Term && fence.Index <= e.last.Index
}

// tickDivergence stops the Raft node of a Replica that has found a divergence. A detached log has none, and keeps its stored state.
func (g *raftGroup) tickDivergence() {
	if g.replica.isDiverged.Load() && g.state != recovery.Diverged && g.state != recovery.Detached {
		g.stopDivergedReplica()
	}
}

// detectDivergence stops the replica if an append or a snapshot of a current leader contradicts a committed entry.
func (g *raftGroup) detectDivergence(m *pb.Message) bool {
	commit := g.log.state.Commit
	if m.GetTerm() >= g.log.state.Term && (g.hasOtherEntries(m) || g.replacesGivenUpTail(m)) {
		g.stopDivergedReplica()
		return true
	}
	if m.GetIndex() > commit || m.GetTerm() < g.log.state.Term {
		return false
	}
	shared := raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if count := min(uint64(len(m.Entries)), commit-m.GetIndex()); count > 0 {
		shared = raftlog.Position{Term: m.Entries[count-1].GetTerm(), Index: m.GetIndex() + count}
	}
	if g.log.contains(shared) || (shared.Index < g.log.base.Index && shared.Term <= g.log.base.Term) {
		return false
	}
	g.stopDivergedReplica()
	return true
}

// hasOtherEntries reports whether Raft would take entries of another history for those of an append, by their positions.
func (g *raftGroup) hasOtherEntries(m *pb.Message) bool {
	l := &g.log
	if len(m.Context) == historyIDSize && l.contains(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		// The IDs of a snapshot that raft has not adopted yet say nothing about uncommitted entries.
		if id, isKnown := g.findHistoryID(m.GetIndex()); isKnown && id != byteOrder.Uint64(m.Context) && g.replica.GetAppliedIndex() <= l.state.Commit {
			return true
		}
	}
	return slices.ContainsFunc(m.Entries, func(entry *pb.Entry) bool {
		index := entry.GetIndex()
		return index > l.base.Index && l.contains(raftlog.Position{Term: entry.GetTerm(), Index: index}) && !bytes.Equal(entry.Data, l.entries[index-l.base.Index-1].Data)
	})
}

func (g *raftGroup) stopDivergedReplica() {
	g.logger.Error("this replica waits for "+recovery.DivergenceMessage, "commit_index", g.log.state.Commit)
	g.startRecovery()
	g.state = recovery.Diverged
	g.replica.isDiverged.Store(true)
}
