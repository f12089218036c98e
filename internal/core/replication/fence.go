package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// fence is a leader's record of one member's recovery.
type fence struct {
	nonce       uint64
	position    position
	isCommitted bool
	// stalledTicks counts the protocol ticks since the fence was proposed or the commit index became commit.
	stalledTicks int
	commit       uint64
}

// tickFences ends a leadership that cannot commit without the recovering members, which then recover from reports.
// Raft would not end it, because a follower with a full disk answers heartbeats.
func (g *raftGroup) tickFences() {
	for member := range g.peers {
		f := &g.peers[member].fence
		if f.isCommitted || g.role != raft.StateLeader || f.position.term != g.leaderTerm || !g.set.clock.hasTicked {
			continue
		}
		if f.stalledTicks++; f.commit != g.log.hardState.Commit {
			f.stalledTicks, f.commit = 0, g.log.hardState.Commit
		}
		if f.stalledTicks > maxStalledTicks {
			g.logger.Warn("stepped down, because nothing commits without the recovering members", "term", g.leaderTerm)
			g.restartRaft()
		}
	}
}

func (g *raftGroup) confirmFences() {
	for member := range g.peers {
		f := &g.peers[member].fence
		if f.isCommitted || f.position.index == 0 || g.log.hardState.Commit < f.position.index || !g.isLeaderInTerm(f.position.term) {
			continue
		}
		f.isCommitted = true
		g.resetProgress(getRaftID(member))
		g.sendFloor(member, f.nonce, f.position)
	}
}

func (g *raftGroup) sendFloor(member int, nonce uint64, floor position) {
	g.sendToMember(member, newPayload(message.RecoveryFence, g.ID, 8, nonce, floor.term, floor.index, encodeBool(g.role == raft.StateLeader)))
}

func (g *raftGroup) receiveRecoveryFence(reader *codec.Reader) {
	nonce, floor := reader.ReadUint(), position{reader.ReadUint(), reader.ReadUint()}
	isFromLeader := reader.ReadBool()
	switch r := g.recovery; {
	case !g.isAwaitingFloor(nonce, reader):
	case isFromLeader && r.isContradictedByFence(floor):
		g.stopDivergedReplica()
	default:
		g.adoptFloor(floor.term, floor)
	}
}

func (g *raftGroup) getMatchIndex(id uint64) (match uint64) {
	g.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progressID == id {
			match = progress.Match
		}
	})
	return match
}

// discardForgottenMatch undoes an acknowledgement from before the fence that arrived after it. Raft never probes below
// the match index, so it would answer each rejection with the same append, without pause.
func (g *raftGroup) discardForgottenMatch(rejection *pb.Message) {
	id := rejection.GetFrom()
	if f := &g.peers[id-1].fence; f.isCommitted && g.isLeaderInTerm(f.position.term) {
		if match := g.getMatchIndex(id); rejection.GetIndex() <= match && match < f.position.index {
			g.resetProgress(id)
		}
	}
}

// resetProgress makes the leader forget what a member has acknowledged, which raft offers only by removing and adding it.
// The change is local. In between, a commit needs three of the other four, which is also a quorum of five.
func (g *raftGroup) resetProgress(id uint64) {
	if g.getMatchIndex(id) > 0 {
		g.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &id})
		g.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
}
