package client

import (
	"math/rand/v2"
	"slices"
)

// route returns the node for a checkout whose customer has the given hash. failed is the previous attempt's node.
func (c *Client) route(hash uint32, failed *node) *node {
	if table := c.routes.Load(); table != nil {
		return c.selectMember(table.findGroup(orderKind, hash), failed)
	}
	return c.selectEndpoint(failed)
}

// selectTarget returns the node for an attempt of r. failed is the previous attempt's node.
func (c *Client) selectTarget(r *request, failed *node) *node {
	switch {
	case r.group == nil:
		return c.selectEndpoint(failed)
	case r.group.isReadThroughFollowers:
		if follower := c.selectNode(r.group.listMembers(), r.group.leader.Load()); follower != nil {
			return follower
		}
	}
	return c.selectMember(r.group, failed)
}

func (c *Client) selectMember(group *replicaGroup, failed *node) *node {
	if leader := group.leader.Load(); !leader.isAvoided.Load() && (leader != failed || leader.isOnlySlow()) {
		return leader
	}
	members := group.listMembers()
	// Any member forwards to the leader. Always taking the first keeps the batches large.
	for _, member := range members {
		if member != failed && !member.isAvoided.Load() {
			return member
		}
	}
	// Members that have answered before are slow rather than unreachable. Sending their load through all other nodes
	// of a large cluster would spread the overload.
	if c.isScaledOut() && slices.ContainsFunc(members, func(n *node) bool { return n.answeredAt.Load() > 0 }) {
		if leader := group.leader.Load(); leader != failed {
			return leader
		}
		return members[rand.IntN(len(members))]
	}
	return c.selectEndpoint(failed)
}

// selectNode returns a random candidate other than excluded that is healthy, or nil. A node that holds
// a quarter of all connections is the last choice, so that a paused one cannot take them all.
func (c *Client) selectNode(candidates []*node, excluded *node) *node {
	var fallback *node
	index := 0
	for i := range 3 + len(candidates) {
		// Random draws spread an avoided node's share evenly; the scan after them misses no candidate.
		if index++; i < 3 {
			index = rand.IntN(len(candidates))
		}
		n := candidates[index%len(candidates)]
		if n == excluded || n.isAvoided.Load() {
			continue
		}
		if n.activeCount.Load() <= int64(c.config.MaxConnections/4) {
			return n
		}
		if fallback == nil {
			fallback = n
		}
	}
	return fallback
}

// selectEndpoint is selectNode for the configured endpoints, but always returns one.
func (c *Client) selectEndpoint(excluded *node) *node {
	if n := c.selectNode(c.endpoints, excluded); n != nil {
		return n
	}
	if excluded != nil && !excluded.isAvoided.Load() {
		return excluded
	}
	index := rand.IntN(len(c.endpoints))
	if c.endpoints[index] == excluded {
		index = (index + 1) % len(c.endpoints)
	}
	return c.endpoints[index]
}
