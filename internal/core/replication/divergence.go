package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A replica has diverged if it has committed entries that its group gave up, by trust-disk or by returning to older
// copies. Raft assumes that committed entries agree, so it would keep the replica's rows, and might make it the leader.
const divergenceAdvice = "an operator: it has committed writes that the other members lack. " +
	"To keep them, stop all members and start them from their latest disks; to give them up, erase its data directory"

// logEnds has the last entry of a log, and the last one that is known to be committed.
type logEnds struct{ last, committed position }

func (l *memoryLog) getEnds() logEnds {
	term, _ := l.Term(l.hardState.Commit) // alignLogWithCheckpoint keeps that index within the log.
	return logEnds{l.getLast(), position{term, l.hardState.Commit}}
}

// isContradictedByQuorum counts the members whose history differs from own, and the verified ones whose logs cannot
// contain r.initial.committed.
func (r *recovery) isContradictedByQuorum(own historySpan) bool {
	count := 0
	for _, report := range r.reports {
		if report == nil || report.hasRolledBackDisk {
			continue
		}
		lacksCommit := report.last.index < r.initial.committed.index || report.last.term < r.initial.committed.term
		if report.isVerified && lacksCommit || report.history.contradicts(own) {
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
	if g.replica.IsDiverged() && (g.recovery == nil || !g.recovery.isDiverged) {
		g.stopDivergedReplica()
	}
}

// detectDivergence stops the replica if an append or a snapshot of a current leader contradicts a committed entry.
func (g *raftGroup) detectDivergence(m *pb.Message) bool {
	commit := g.log.hardState.Commit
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

func (g *raftGroup) stopDivergedReplica() {
	g.logger.Error("this replica waits for "+divergenceAdvice, "commit_index", g.log.hardState.Commit)
	if g.role == raft.StateLeader {
		g.postToReplica(leadershipChanged{})
	}
	g.startRecovery()
	g.recovery.isDiverged = true
	g.replica.isDiverged.Store(true)
	// After a restart the replica must again meet a leader before it votes.
	g.log.hardState.IsVerified = false
	g.writeRecord(raftlog.Record{})
}
