package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// fence is a leader's record of one member's recovery.
type fence struct {
	nonce       uint64
	position    raftlog.Position
	isCommitted bool
	// stalledTicks counts the protocol ticks since the fence was proposed or the commit index became commit.
	stalledTicks int
	commit       uint64
}

// offerFence answers a recovering member's request with a committed fence for nonce, and proposes one first.
func (g *raftGroup) offerFence(member int, nonce uint64) {
	switch f := &g.peers[member].fence; {
	case f.nonce != nonce || f.position.Term != g.leaderTerm:
		if g.node.Propose(g.encodeFence()) == nil {
			*f = fence{nonce: nonce, position: raftlog.Position{Term: g.leaderTerm, Index: g.log.getLast().Index + 1}}
		}
	case f.isCommitted:
		g.sendFence(member)
	}
}

// tickFences ends a leadership that cannot commit without the recovering members, which then recover from reports.
// Raft would not end it, because a follower with a full disk answers heartbeats.
func (g *raftGroup) tickFences() {
	for member := range g.peers {
		f := &g.peers[member].fence
		if f.isCommitted || !g.isLeader() || f.position.Term != g.leaderTerm || !g.set.Clock.HasTicked {
			continue
		}
		if f.stalledTicks++; f.commit != g.log.state.Commit {
			f.stalledTicks, f.commit = 0, g.log.state.Commit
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
		if f.isCommitted || f.position.Index == 0 || g.log.state.Commit < f.position.Index || !g.isLeaderInTerm(f.position.Term) {
			continue
		}
		f.isCommitted = true
		g.resetProgress(getRaftID(member))
		g.sendFence(member)
	}
}

func (g *raftGroup) sendFence(member int) {
	f := &g.peers[member].fence
	g.sendToMember(member, newPayload(message.RecoveryFence, g.ID, 8, f.nonce, f.position.Term, f.position.Index))
}

func (g *raftGroup) receiveRecoveryFence(reader *codec.Reader) {
	nonce, target := reader.ReadUint(), raftlog.Position{Term: reader.ReadUint(), Index: reader.ReadUint()}
	switch {
	case reader.Err() != nil || !g.isAwaitingTarget(nonce):
	case g.verification.initial.isContradictedByFence(target):
		g.stopDivergedReplica()
	default:
		g.adoptTarget(target.Term, target)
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

// resetStaleMatchIndex undoes an acknowledgement from before the fence that arrived after it. Raft never probes below
// the match index, so it would answer each rejection with the same append, without pause.
// The same holds for entries of earlier terms, whose acknowledgement a restarted follower has forgotten; see rejectUnprovenAppend.
func (g *raftGroup) resetStaleMatchIndex(rejection *pb.Message) {
	if !g.isLeader() {
		return
	}
	id := rejection.GetFrom()
	f, match := &g.peers[id-1].fence, g.getMatchIndex(id)
	matchTerm, err := g.log.Term(match) // Without that entry, Raft sends a snapshot.
	isBeforeFence := f.isCommitted && g.isLeaderInTerm(f.position.Term) && match < f.position.Index
	isBeforeTerm := err == nil && g.isLeaderInTerm(rejection.GetTerm()) && matchTerm < rejection.GetTerm()
	if rejection.GetIndex() <= match && (isBeforeFence || isBeforeTerm) {
		g.resetProgress(id)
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
