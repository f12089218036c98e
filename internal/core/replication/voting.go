package replication

import (
	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
)

// votingStallTicks exceeds the longest write of a healthy disk.
const votingStallTicks = 40

// findVoteObstacle returns "" if the replica counts towards its group's quorum. It decides for automatic restarts, replacements
// and status --can-stop alike.
func (g *raftGroup) findVoteObstacle() string {
	switch {
	case g.state != recovery.Verified:
		return "it is recovering"
	case g.host.countStalledTicks() >= votingStallTicks:
		return "the node cannot write its log"
	case g.getApplyStall() > 0:
		return "it applies no entries"
	case g.leaderID == raft.None:
		return "it follows no leader"
	case !g.replica.IsHeardByLeader():
		return "its leader receives nothing from this node"
	}
	return ""
}

// GetCommittedPoint returns the last entry that the replica's log has as committed. Any goroutine may call it.
func (r *Replica) GetCommittedPoint() (point HistoryPoint, isKnown bool) {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	return r.logHistory.committed, r.status.State != ""
}
