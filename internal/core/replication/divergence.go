package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// detectDivergence stops a replica that has applied writes which its group gave up by trust-disk. Raft assumes that
// committed entries agree, so it would keep this replica's rows, and might later make it the leader.
//
// The evidence is an append or a snapshot, from after the trust-disk's jump in terms, that contradicts a committed entry.
func (g *raftGroup) detectDivergence(m *pb.Message) bool {
	commit := g.log.hardState.Commit
	commitTerm, err := g.log.Term(commit)
	if err != nil || m.GetIndex() > commit || m.GetTerm() < max(g.log.hardState.Term, commitTerm+trustedTermGap/2) {
		return false
	}
	shared := position{m.GetLogTerm(), m.GetIndex()}
	if count := min(uint64(len(m.Entries)), commit-m.GetIndex()); count > 0 {
		shared = position{m.Entries[count-1].GetTerm(), m.GetIndex() + count}
	}
	if g.log.contains(shared) || (shared.index < g.log.base.index && shared.term <= g.log.base.term) {
		return false
	}
	g.logger.Error("this replica has writes that its group lost by trust-disk; erase the data directory", "commit_index", commit)
	if g.role == raft.StateLeader {
		g.postToReplica(leadershipChanged{})
	}
	g.startRecovery()
	g.recovery.isDiverged = true
	// After a restart the replica must again meet a leader before it votes.
	g.log.hardState.IsVerified = false
	g.writeRecord(raftlog.Record{})
	return true
}
