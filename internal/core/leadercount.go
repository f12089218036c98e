package core

import (
	"slices"
	"time"
)

// maxForwardingLeaderCount leaves most members of a replica set without a leader's work.
const maxForwardingLeaderCount = 2

// HasIdleFollowers reports whether the followers in this node's replica set have room to forward its clients' requests.
// Once the set's leaders are spread, forwarding would only add to the work of each. Any goroutine may call it.
func (e *Engine) HasIdleFollowers(now time.Time) bool {
	var leaders []string
	for _, replica := range e.Replicas {
		if leader := replica.GetStatus(now).Leader; leader != "" && !slices.Contains(leaders, leader) {
			leaders = append(leaders, leader)
		}
	}
	return len(leaders) <= maxForwardingLeaderCount
}
