package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A leader that fails under load leaves logs of different lengths. Raft would elect one of the longest, which would then
// transfer the group to the best score. Instead, followers send a pre-candidate with a better score the entries that it lacks.
//
// A log that ends in the current term is a prefix of that term's leader's log. So this equals a delayed append from that
// leader, except that it has no commit index and its acknowledgement goes to a follower, which ignores it.

// shouldForwardEntries takes the pre-vote request of a member whose log is not longer than this replica's.
func (g *raftGroup) shouldForwardEntries(request *pb.Message) bool {
	own, other, term := g.log.getLast(), raftlog.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}, g.node.BasicStatus().GetTerm()
	if g.state != recovery.Verified || own.Term != term || request.GetTerm() != term+1 || own == other || !g.log.contains(other) {
		return false
	}
	if _, isUnproven := g.log.findUnprovenStart(other); isUnproven {
		return false
	}
	return g.log.countBytes(other.Index, own.Index) <= maxInflightBytes && g.getScore(int(request.GetFrom())-1) < g.getScore(g.self)
}

func (g *raftGroup) forwardEntries(request *pb.Message) {
	payload := g.encodeWithHistory(&pb.Message{
		Type: pb.MsgApp.Enum(), Term: new(g.log.getLast().Term), LogTerm: request.LogTerm, Index: request.Index,
		Entries: g.log.entries[request.GetIndex()-g.log.base.Index:],
	})
	payload[0] = byte(message.ForwardedEntries)
	g.sendPayload(int(request.GetFrom())-1, payload)
}

func (g *raftGroup) receiveForwardedEntries(now time.Time, member int, reader *codec.Reader) {
	m, _ := decodeRaftMessage(reader, getRaftID(member), getRaftID(g.self))
	g.processReady(now)
	if m.GetType() != pb.MsgApp || g.role != raft.StatePreCandidate || m.GetTerm() != g.node.BasicStatus().GetTerm() {
		return
	}
	if g.log.getLast().IsBefore(raftlog.Position{Term: m.GetTerm(), Index: m.GetIndex() + uint64(len(m.Entries))}) && !g.hasOtherEntries(m) {
		g.step(m)
		_ = g.node.ForgetLeader() // It never fails for a follower.
		g.campaign()
	}
}
