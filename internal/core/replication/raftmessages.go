package replication

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

func (g *raftGroup) receiveRaftMessage(m *pb.Message, campaignID uint64) {
	if g.node == nil || !g.admitDuringRecovery(m) || !g.admitElectionMessage(m, campaignID) {
		return
	}
	switch m.GetType() {
	case pb.MsgApp:
		if g.detectDivergence(m) {
			return
		}
		if g.isBacklogFull() || g.host.countStalledTicks() > maxStalledTicks || g.rejectUnprovenAppend(m) {
			g.observeLeader(m)
			return
		}
	case pb.MsgVoteResp:
		if !g.admitVote(m) {
			return
		}
	case pb.MsgAppResp:
		g.observeAppendResponse(int(m.GetFrom())-1, m)
		if !m.GetReject() {
			g.peers[m.GetFrom()-1].acknowledgedTick = g.host.tickCount
		} else {
			g.peers[m.GetFrom()-1].canProbe = true
			g.resetStaleMatchIndex(m)
		}
	}
	g.step(m)
	g.observeElectionMessage(m)
}

func (g *raftGroup) routeRaftMessage(m *pb.Message) {
	member := int(m.GetTo()) - 1
	switch p := &g.peers[member]; {
	case member == g.self:
		g.step(m)
		return
	case m.GetType() == pb.MsgVote:
		g.sendToMember(member, encodeRaftMessage(g.ID, m, g.getCampaignID(m.GetTerm())))
		return
	case m.GetType() == pb.MsgVoteResp:
		g.sendToMember(member, encodeRaftMessage(g.ID, m, p.campaignID))
		return
	case m.GetType() == pb.MsgHeartbeat && len(m.Context) == 0 && !g.needsHeartbeat(p):
		return
	case m.GetType() == pb.MsgAppResp:
		g.unproven.observeOwnResponse(m)
	case m.GetType() == pb.MsgSnap:
		g.startSnapshot(member, m.GetTerm())
		return
	case m.GetType() == pb.MsgApp:
		if g.isLeader() && m.GetTerm() == g.leaderTerm {
			g.queueAppend(member, m)
		}
		return
	}
	g.sendPayload(member, g.encodeWithHistory(m))
}

// needsHeartbeat is false while appends and their acknowledgements do a heartbeat's job.
func (g *raftGroup) needsHeartbeat(p *peer) bool {
	return g.host.tickCount%liveness.HeartbeatTicks == 0 && min(p.appendTick, p.acknowledgedTick) < g.host.tickCount-1
}

// encodeWithHistory returns a payload with its trailer. An append has the history ID as of the entry that it follows.
func (g *raftGroup) encodeWithHistory(m *pb.Message) []byte {
	if m.GetType() == pb.MsgApp && g.log.contains(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
		if id, isKnown := g.findHistoryID(m.GetIndex()); isKnown {
			m.Context = byteOrder.AppendUint64(nil, id) // Raft does not use this field of an append.
		}
	}
	return g.appendTrailer(encodeRaftMessage(g.ID, m, 0))
}

// sendToMember adds the trailer to a copy of payload.
func (g *raftGroup) sendToMember(member int, payload []byte) {
	g.sendPayload(member, g.appendTrailer(slices.Clip(payload)))
}

func (g *raftGroup) sendPayload(member int, payload []byte) {
	g.set.ObserveSend(g.getSetMember(member))
	g.host.Outbox.Send(message.Address{Node: g.Members[member], Port: message.ReplicationPort}, payload)
}
