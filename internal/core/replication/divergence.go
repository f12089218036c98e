package replication

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A replica has diverged if it has committed entries that its group gave up, by trust-disk or by returning to older
// copies. Raft assumes that committed entries agree, so it would keep the replica's rows, and might make it the leader.
const divergenceAdvice = "an operator: it has committed writes that the other members lack. " +
	"To keep them, stop all members and start them from their latest disks; to give them up, erase its data directory"

// logEnds has the last entry of a log, and the last one that is known to be committed.
type logEnds struct{ last, committed position }

func (l *memoryLog) getEnds() logEnds {
	last := l.getLast()
	commit := min(max(l.hardState.Commit, l.base.index), last.index)
	term, _ := l.Term(commit) // That index is within the log.
	return logEnds{last, position{term, commit}}
}

// isContradictedByQuorum counts the verified members whose logs cannot contain r.initial.committed.
func (r *recovery) isContradictedByQuorum() bool {
	count := 0
	for _, report := range r.reports {
		if report != nil && report.isVerified && (report.last.index < r.initial.committed.index || report.last.term < r.initial.committed.term) {
			count++
		}
	}
	return count >= quorumSize
}

// isContradictedByFence reports whether the log had entries before the recovery that a leader's fence does not follow.
func (r *recovery) isContradictedByFence(fence position) bool {
	return fence.index <= r.initial.committed.index || fence.term < r.initial.committed.term ||
		fence.term == r.initial.last.term && fence.index <= r.initial.last.index
}

// tickDivergence stops the Raft node of a Replica that has found a divergence.
func (g *raftGroup) tickDivergence() {
	if g.replica.isDiverged.Load() && (g.recovery == nil || !g.recovery.isDiverged) {
		g.stopDivergedReplica()
	}
}

// detectDivergence stops the replica if an append or a snapshot of a current leader contradicts a committed entry.
func (g *raftGroup) detectDivergence(m *pb.Message) bool {
	commit := g.log.hardState.Commit
	if m.GetTerm() >= g.log.hardState.Term && g.hasOtherEntries(m) {
		g.stopDivergedReplica()
		return true
	}
	if m.GetIndex() > commit || m.GetTerm() < g.log.hardState.Term {
		return false
	}
	shared := position{m.GetLogTerm(), m.GetIndex()}
	if count := min(uint64(len(m.Entries)), commit-m.GetIndex()); count > 0 {
		shared = position{m.Entries[count-1].GetTerm(), m.GetIndex() + count}
	}
	if g.log.contains(shared) || (shared.index < g.log.base.index && shared.term <= g.log.base.term) {
		return false
	}
	g.stopDivergedReplica()
	return true
}

// hasOtherEntries reports whether Raft would take entries of another history for those of an append, by their positions.
func (g *raftGroup) hasOtherEntries(m *pb.Message) bool {
	l := &g.log
	if len(m.Context) == historyIDSize && l.contains(position{m.GetLogTerm(), m.GetIndex()}) {
		// The IDs of a snapshot that raft has not adopted yet say nothing about uncommitted entries.
		if id, isKnown := g.findHistoryID(m.GetIndex()); isKnown && id != byteOrder.Uint64(m.Context) && g.replica.GetAppliedIndex() <= l.hardState.Commit {
			return true
		}
	}
	return slices.ContainsFunc(m.Entries, func(entry *pb.Entry) bool {
		index := entry.GetIndex()
		return index > l.base.index && l.contains(position{entry.GetTerm(), index}) && !bytes.Equal(entry.Data, l.entries[index-l.base.index-1].Data)
	})
}

func (g *raftGroup) stopDivergedReplica() {
	g.logger.Error("this replica waits for "+divergenceAdvice, "commit_index", g.log.hardState.Commit)
	g.startRecovery()
	g.recovery.isDiverged = true
	g.replica.isDiverged.Store(true)
}
