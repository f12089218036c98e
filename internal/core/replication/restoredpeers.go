package replication

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// peerQueryTicks limits the load on the first group of a database, which every group of the other one asks.
const peerQueryTicks = 4

// peerGroup is a group of the other database, which isRestoredCopy consults.
type peerGroup struct {
	group *layout.Group
	// restored has the members whose last reply showed an old disk that no peer has confirmed.
	restored memberMask
}

// listPeerGroups pairs the first group of each database with every group of the other one.
func listPeerGroups(l *layout.Layout, group *layout.Group) (peers []peerGroup) {
	isFirst := func(g *layout.Group) bool { return g.Kind != layout.Inventory && g.FirstSlot == 0 }
	for i := range l.Groups {
		other := &l.Groups[i]
		if (other.Kind == layout.Payment) != (group.Kind == layout.Payment) && (isFirst(group) || isFirst(other)) {
			peers = append(peers, peerGroup{group: other})
		}
	}
	return peers
}

func (g *raftGroup) tickPeerGroups() {
	if r := g.recovery; r == nil || r.hasFloor || r.countRestoredDisks() < quorumSize || g.host.tickCount%peerQueryTicks != 1 {
		return
	}
	for _, peer := range g.peerGroups {
		payload := newPayload(message.BootstrapQuery, peer.group.ID, 8, uint64(g.ID), g.host.incarnation)
		for _, node := range peer.group.Members {
			g.host.Outbox.Send(message.Address{Node: node, Port: message.ReplicationPort}, payload)
		}
	}
}

func (g *raftGroup) answerPeerQuery(from message.Address, reader *codec.Reader) {
	if group, nonce := layout.GroupID(reader.ReadUint()), reader.ReadUint(); reader.Err() == nil {
		g.host.Outbox.Send(from, newPayload(message.BootstrapReply, group, 8, uint64(g.ID), nonce, encodeBool(g.log.hardState.MayBeRestored())))
	}
}

func (g *raftGroup) receivePeerReply(from layout.NodeID, reader *codec.Reader) {
	group, nonce, isRestored := layout.GroupID(reader.ReadUint()), reader.ReadUint(), reader.ReadBool()
	if reader.Err() != nil || nonce != g.host.incarnation {
		return
	}
	for i := range g.peerGroups {
		peer := &g.peerGroups[i]
		if member := peer.group.FindMember(from); peer.group.ID == group && member >= 0 {
			peer.restored = peer.restored&^(1<<member) | memberMask(encodeBool(isRestored))<<member
		}
	}
}
