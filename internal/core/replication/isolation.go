package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// isolationTicks exceeds an election, during which a follower can hear from one candidate only.
const isolationTicks = 10

// tickIsolation tells the gateway when all groups have lost contact with their quorums, and when one has regained it.
func (h *Host) tickIsolation() {
	if slices.ContainsFunc(h.groups, (*raftGroup).hasQuorumContact) {
		h.quorumContactTick = h.tickCount
	}
	if isIsolated := h.tickCount-h.quorumContactTick > isolationTicks; isIsolated != h.isIsolated {
		h.isIsolated = isIsolated
		h.Outbox.Post(message.GatewayPort, message.IsolationChanged{IsIsolated: isIsolated})
	}
}

// hasQuorumContact trusts a follower's leader, which abdicates when it has not heard from a quorum.
func (g *raftGroup) hasQuorumContact() bool {
	return g.role == raft.StateFollower && g.leaderID != raft.None || g.hasHeardQuorum()
}
