package replication

import (
	"slices"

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
