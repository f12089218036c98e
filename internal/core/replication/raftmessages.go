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
		if g.isBacklogFull() || g.host.countStalledTicks() > maxStalledTicks {
			g.observeLeader(m)
			return
		}
	case pb.MsgVoteResp:
		if !g.admitVote(m) {
			return
		}
	case pb.MsgAppResp:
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
	case m.GetType() == pb.MsgApp && len(m.Entries) > 0:
		p.appendTick = g.host.tickCount
	case m.GetType() == pb.MsgSnap:
		g.startSnapshot(member, m.GetTerm())
		return
	case m.GetType() == pb.MsgApp && len(m.Entries) == 0:
		// Raft announces each new commit index with an empty append, which doubles its traffic. Followers learn
		// the index from the next append or heartbeat anyway, so only the probes for lost messages are sent.
		if !p.canProbe {
			return
		}
		p.canProbe = false
	}
	g.sendPayload(member, g.encodeMessage(m))
}

// needsHeartbeat is false while appends and their acknowledgements do a heartbeat's job.
func (g *raftGroup) needsHeartbeat(p *peer) bool {
	return g.host.tickCount%liveness.HeartbeatTicks == 0 && min(p.appendTick, p.acknowledgedTick) < g.host.tickCount-1
}

// appendKey identifies the contents of an append.
type appendKey struct {
	term, index, commit uint64
	firstEntry          *pb.Entry
	entryCount          int
}

// encodeMessage shares one payload among the followers that get the same append.
func (g *raftGroup) encodeMessage(m *pb.Message) []byte {
	if len(m.Entries) == 0 {
		return g.encodeWithHistory(m)
	}
	if key := (appendKey{m.GetTerm(), m.GetIndex(), m.GetCommit(), m.Entries[0], len(m.Entries)}); key != g.lastAppend {
		g.lastAppend, g.lastAppendPayload = key, g.encodeWithHistory(m)
	}
	return g.lastAppendPayload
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
