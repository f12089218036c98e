package transport

import (
	"slices"
	"time"
)

// All nodes can wait for the same peer, which their pings, dials and probes then keep slow. The timeouts of a link between
// replica sets therefore grow with the cluster (journal/experiments/performance/thousand-nodes.md).
const (
	// fanInRepairInterval is the mean time between the repairs that a silent peer gets, once all links to it have backed off.
	fanInRepairInterval = 2 * time.Millisecond
	// fanInHandshakeTime is what a handshake takes on a busy machine.
	fanInHandshakeTime = 10 * time.Millisecond
	// maxFanInTimeout exceeds a checkout's latency in a large cluster. An earlier ping doubles the packets of a forwarded request.
	maxFanInTimeout = 200 * time.Millisecond
)

// multiplyByFanIn counts the nodes that may wait for p as this one does. Within a replica set, they are negligible.
func (p *peer) multiplyByFanIn(perNode time.Duration) time.Duration {
	if t := p.transport; !slices.Contains(t.getDirectory()[t.self.Node].Neighbors, p.id) {
		return time.Duration(len(t.peers)) * perNode
	}
	return 0
}

func (p *peer) getMinTimeout() time.Duration {
	return min(max(p.multiplyByFanIn(fanInRepairInterval), minTimeout), maxFanInTimeout)
}

// getSlowPeerTimeout replaces outageTimeout while the peer's kernel answers.
func (p *peer) getSlowPeerTimeout() time.Duration {
	return max(p.multiplyByFanIn(fanInHandshakeTime), outageTimeout)
}

// mayUseOwnSet reports whether this node's replica set may relay to p. Its members would multiply the peer's handshakes by five.
func (p *peer) mayUseOwnSet(now time.Duration) bool {
	return now-p.awaitStartTime >= p.getSlowPeerTimeout()-outageTimeout
}

// getBackoff returns the least time until the next repair, which grows with the silence. A link that carries only reports
// starts at the limit.
func (p *peer) getBackoff(now time.Duration) time.Duration {
	limit := p.multiplyByFanIn(fanInRepairInterval)
	if p.timeoutCount > 0 && now-p.lastMessageTime < outageTimeout && now-p.lastUrgentMessageTime > outageTimeout {
		return limit
	}
	return min((now-p.awaitStartTime)/2, limit)
}
