package client

import (
	"cmp"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

const (
	// A node is slow if its latency exceeds twice another's by slowMargin, which covers the difference between a read and a write.
	slowMargin = 20 * time.Millisecond
	// maxCandidateCount bounds the cost of a selection while most nodes of a large cluster are down.
	maxCandidateCount = 32
	fallbackCount     = 4
	// handshakeCallCount forwarded calls cost a leader about as much as a handshake.
	handshakeCallCount = 20
)

// processOffset differs between the processes that use a cluster.
var processOffset = rand.IntN(1 << 16)

// selectTarget returns the node for an attempt. failed is the previous attempt's node, or nil. A healthy leader also
// gets the retries, since another node would only forward them to it.
func (c *Client) selectTarget(group *replicaGroup, failed *node, isBatchItem bool) *node {
	leader := group.leader.Load()
	if leader == nil {
		return c.selectEndpoint(failed)
	}
	if table := c.routes.Load(); failed == nil && c.config.ClusterID == "" && table != nil && !table.isTrusted() && !leader.isInUse() {
		if endpoint := selectNode(c.endpoints, nil, healthy); endpoint != nil {
			return endpoint
		}
	}
	if leader.isUsable(healthy) {
		preferred := group.selectByLoad(leader)
		if isBatchItem && c.getBatchLimit() > handshakeCallCount {
			// A batch costs more than its connection, and each further gateway would accept a flood of its own.
			return preferred
		}
		return group.selectByBacklog(preferred)
	}
	group.refreshes.request()
	if follower := group.selectFollower(failed); follower != nil {
		return follower
	}
	// Sending the new calls of a stalled group through all other nodes would spread an overload.
	if failed == nil && leader.isUsable(unready) {
		return leader
	}
	return cmp.Or(c.selectFallback(group, failed), selectNode(group.listMembers(), nil, unready), c.selectEndpoint(failed))
}

// selectFallback returns a healthy endpoint other than failed, or nil. Among many endpoints a group keeps to a few,
// because each one that forwards to it opens and monitors links to its members.
func (c *Client) selectFallback(group *replicaGroup, failed *node) *node {
	if len(c.endpoints) <= maxCandidateCount {
		return selectNode(c.endpoints, failed, healthy)
	}
	var fallbacks [fallbackCount]*node
	for i := range fallbacks {
		fallbacks[i] = c.endpoints[(group.followerOffset+i*len(c.endpoints)/fallbackCount)%len(c.endpoints)]
	}
	return selectNode(fallbacks[:], failed, healthy)
}

// selectByLoad returns the leader or, while that is busy, a follower, which then does the work of HTTP and TLS.
// A group keeps to one follower, so that its requests still share writes.
func (g *replicaGroup) selectByLoad(leader *node) *node {
	forwarders := g.forwarders.Load()
	if !leader.isBusy.Load() || forwarders == nil {
		return leader
	}
	for i := range *forwarders {
		follower := (*forwarders)[(g.followerOffset+i)%len(*forwarders)]
		if follower.isUsable(healthy) && (!follower.isSlowerThan(leader) || follower.hasTrial.Swap(false)) {
			return follower
		}
	}
	return leader
}

// selectByBacklog returns preferred or, while calls wait for a connection to it, a member at which fewer wait.
// HTTP/1.1 needs a connection per call in progress, and a leader spends more on a handshake than on a forwarded call.
func (g *replicaGroup) selectByBacklog(preferred *node) *node {
	backlog := preferred.host.GetBacklog()
	if backlog == 0 {
		return preferred
	}
	if member := selectNode(g.listMembers(), preferred, healthy); member != nil && member.host.GetBacklog() < backlog {
		return member
	}
	return preferred
}

// selectFollower returns a healthy member other than excluded, or nil. It prefers the one that last reported the group's
// leader, which therefore has not failed together with that leader.
func (g *replicaGroup) selectFollower(excluded *node) *node {
	if reporter := g.reporter.Load(); reporter != nil && reporter != excluded && reporter.isUsable(healthy) {
		return reporter
	}
	return selectNode(g.listMembers(), excluded, healthy)
}

// selectEndpoint returns a random endpoint among the best. excluded is its last choice among equals.
func (c *Client) selectEndpoint(excluded *node) *node {
	for limit := healthy; ; limit++ {
		if first := selectNode(c.endpoints, excluded, limit); first != nil {
			second := selectNode(c.endpoints, first, limit)
			if second != nil && second != excluded && !second.isPingOverdue.Load() && first.isSlowerThan(second) && !first.hasTrial.Swap(false) {
				first = second
			}
			return c.selectByQueue(first, excluded)
		}
		if excluded != nil && excluded.isUsable(limit) {
			return excluded
		}
	}
}

// selectByQueue returns preferred or, while calls wait for a connection to it, the endpoint at which a call waits least.
// All nodes share Config.MaxConnections, so one that has returned may get few of them.
func (c *Client) selectByQueue(preferred, excluded *node) *node {
	best, bestRatio := preferred, preferred.host.GetQueueRatio()
	if bestRatio == 0 {
		return best
	}
	start := rand.IntN(len(c.endpoints))
	for i := 0; i < min(len(c.endpoints), maxCandidateCount) && bestRatio > 0; i++ {
		n := c.endpoints[(start+i)%len(c.endpoints)]
		if ratio := n.host.GetQueueRatio(); ratio < bestRatio && n != excluded && n.isUsable(healthy) && !n.isPingOverdue.Load() && !n.isSlowerThan(preferred) {
			best, bestRatio = n, ratio
		}
	}
	return best
}

// selectNode returns a random candidate other than excluded whose health is limit or better, or nil. One with an overdue
// ping is its last choice: the nodes of a zone fail together, but are found silent one by one, and a call has few failovers.
func selectNode(candidates []*node, excluded *node, limit health) (lastChoice *node) {
	if len(candidates) == 0 {
		return nil
	}
	// Random draws spread a failed node's share evenly; the scan after them finds a single usable candidate.
	const drawCount = 3
	index := 0
	for i := range drawCount + min(len(candidates), maxCandidateCount) {
		index++
		if i < drawCount {
			index = rand.IntN(len(candidates))
		}
		if n := candidates[index%len(candidates)]; n != excluded && n.isUsable(limit) {
			if !n.isPingOverdue.Load() {
				return n
			}
			lastChoice = cmp.Or(lastChoice, n)
		}
	}
	return lastChoice
}

// isUsable reports whether the node's health is limit or better. It requests a probe of a node that is not healthy,
// so that only nodes which calls need are probed.
func (n *node) isUsable(limit health) bool {
	current := n.getHealth()
	if current != healthy {
		n.probes.request()
	}
	return current <= limit
}

// isInUse tells a client whose monitor is late from an idle one. Its calls would otherwise spread an overload over all endpoints.
func (n *node) isInUse() bool {
	answeredAt := time.Duration(n.answeredAt.Load())
	return answeredAt > 0 && httpclient.Now()-answeredAt < endpointCheckInterval
}

func (n *node) isSlowerThan(other *node) bool {
	otherLatency := other.expectedLatency.Load()
	return otherLatency > 0 && n.expectedLatency.Load() > 2*otherLatency+int64(slowMargin)
}
