package replication

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// isolationTicks exceeds a failover, so that a node which only waits for a new leader refuses nothing.
const isolationTicks = 16

// tickIsolation tells the gateway when this node has lost contact with the quorums of all its sets, and when it has regained it.
func (h *Host) tickIsolation() {
	if isIsolated := !slices.ContainsFunc(h.sets, (*replicaSet).hasQuorumContact); isIsolated != h.isIsolated {
		h.isIsolated = isIsolated
		h.Outbox.Post(message.GatewayPort, message.IsolationChanged{IsIsolated: isIsolated})
	}
}

// hasQuorumContact reports whether this node has lately heard from enough members for a quorum.
func (s *replicaSet) hasQuorumContact() bool {
	count := 0
	for member := range s.members {
		if member == s.self || s.CountSilentTicks(member) <= isolationTicks {
			count++
		}
	}
	return count >= layout.QuorumSize
}

// findUnresponsiveMembers returns the other members from which no probe has lately arrived.
func (g *raftGroup) findUnresponsiveMembers() (members layout.MemberSet) {
	for member := range g.Members {
		if setMember := g.getSetMember(member); member != g.self && (!g.set.IsUp(setMember) || g.set.CountSilentTicks(setMember) > isolationTicks) {
			members |= 1 << member
		}
	}
	return members
}
