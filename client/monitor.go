package client

import (
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

const (
	// refreshInterval is how often a leader in use is asked whether it still leads, and a slow node gets a trial call.
	// It is also the period over which a node's latency is averaged.
	refreshInterval = 500 * time.Millisecond
	// endpointCheckInterval is how often a client in use asks an endpoint for its cluster.
	endpointCheckInterval = time.Second
	// maxRefreshesPerTick bounds the polling when all groups of a large cluster stall at once.
	maxRefreshesPerTick = 16
	maxProbedGroupCount = 16
	// Polls about a failure are 1/pollsPerFailureAge of its age apart, up to maxPollInterval.
	pollsPerFailureAge = 16
	maxPollInterval    = 2 * time.Second
)

// pollSchedule spaces the polls about a failure. The end of a failure is noticed after a small fraction of its duration.
type pollSchedule struct {
	isRequested atomic.Bool
	// These belong to the monitor.
	failedAt, nextPollAt, requestedAt time.Duration
}

func (s *pollSchedule) request() {
	if !s.isRequested.Load() {
		s.isRequested.Store(true)
	}
}

// takeRequest reports whether a poll is requested and due.
func (s *pollSchedule) takeRequest(now time.Duration) bool {
	if !s.isRequested.Swap(false) {
		return false
	}
	if s.requestedAt == 0 || now-s.requestedAt > refreshInterval {
		s.failedAt, s.nextPollAt = now, now
	}
	s.requestedAt = now
	if now < s.nextPollAt {
		return false
	}
	s.nextPollAt = now + min((now-s.failedAt)/pollsPerFailureAge, maxPollInterval)
	return true
}

// wakeMonitor must follow the addition of a call to a connection or a budget.
func (c *Client) wakeMonitor() {
	if c.isMonitorIdle.Load() {
		select {
		case c.monitorWakeups <- struct{}{}:
		default:
		}
	}
}

// runMonitor does all of the client's periodic work: timeouts, retries, probes and route refreshes. It sleeps while no
// call is in progress, and ends with the last call after Close.
func (c *Client) runMonitor() {
	var endpointCheckAt time.Duration
	for tick := 0; ; tick++ {
		// The flag is set before the tick, so a call that the tick misses leaves a wakeup.
		wasIdle, isClosed := c.isMonitorIdle.Load(), c.isClosed.Load()
		isBusy := c.runTick(tick, isClosed)
		if table, now := c.routes.Load(), httpclient.Now(); table != nil && !isClosed && now >= endpointCheckAt {
			endpointCheckAt = now + endpointCheckInterval
			if table.isTrusted() { // A silent endpoint must not divert a busy client's calls.
				table.extendTrust()
			}
			endpoint := c.selectEndpoint(nil)
			endpoint.startPoll(func() { c.checkEndpoint(endpoint, table) })
		}
		switch {
		case isBusy:
			c.isMonitorIdle.Store(false)
			time.Sleep(httpclient.SweepInterval)
		case isClosed:
			for _, n := range c.listNodes() {
				n.host.Close()
				n.bulkHost.Close()
			}
			return
		case wasIdle:
			<-c.monitorWakeups
			c.isMonitorIdle.Store(false)
			time.Sleep(httpclient.SweepInterval)
		default:
			c.isMonitorIdle.Store(true)
		}
	}
}

func (c *Client) runTick(tick int, isClosed bool) (isBusy bool) {
	now := httpclient.Now()
	for _, n := range c.listNodes() {
		activity, bulkActivity := n.host.Sweep(now), n.bulkHost.Sweep(now)
		isBusy = isBusy || activity.IsBusy || bulkActivity.IsBusy
		n.updateLatency(now, activity)
		n.isPingOverdue.Store(activity.IsPingOverdue)
		if !isClosed && n.probes.takeRequest(now) && n.getHealth() != healthy {
			n.startPoll(func() { n.probe(c.getProbePath()) })
		}
	}
	groups, activeCount, refreshCount := c.listGroups(), 0, 0
	for _, group := range groups {
		if group.budget.HasCalls() {
			activeCount++
		}
	}
	for i := range groups {
		group := groups[(i+tick*maxRefreshesPerTick)%len(groups)]
		isBusy = isBusy || group.budget.HasCalls()
		c.retryCalls(now, group, activeCount, isClosed)
		if isClosed || c.config.DisableRouting || refreshCount == maxRefreshesPerTick {
			continue
		}
		if source, path := c.selectRefreshSource(now, group, tick); source != nil {
			refreshCount++
			source.startPoll(func() { c.refreshRoutes(source, path) })
		}
	}
	return isBusy
}

// getProbePath spares a large cluster the full check, in which each probed node would ask every order group.
func (c *Client) getProbePath() string {
	if table := c.routes.Load(); table != nil && len(table.groups[orderKind]) > maxProbedGroupCount {
		return "/readyz?hosted=true"
	}
	return "/readyz"
}

func (c *Client) retryCalls(now time.Duration, group *replicaGroup, activeCount int, isClosed bool) {
	retried, ended := group.budget.TakeCalls(now, activeCount, isClosed)
	for _, call := range retried {
		call.startAttempt(c.selectTarget(group, call.node, call.isBatchItem))
	}
	if len(ended) > 0 {
		// An overload ends thousands of calls per tick, whose errors and callbacks must not delay the next tick.
		go func() {
			for _, call := range ended {
				call.fail(call.checkCancellation())
			}
		}()
	}
}

func (n *node) updateLatency(now time.Duration, activity httpclient.Activity) {
	weight := min(float64(now-n.sampledAt)/float64(refreshInterval), 1)
	if n.smoothedLatency == 0 {
		weight = 1
	}
	if activity.MeanLatency > 0 {
		n.smoothedLatency += time.Duration(weight * float64(activity.MeanLatency-n.smoothedLatency))
		n.sampledAt = now
	}
	n.hasTrial.Store(!activity.IsBusy && now-n.sampledAt >= refreshInterval)
	// The oldest attempt reveals a stall before any response does. On a healthy node its age is near the p99.
	n.expectedLatency.Store(int64(max(n.smoothedLatency, activity.OldestAge/2)))
}

// getLastUse returns when a leader last answered a call. A busy one answers through its followers.
func (n *node) getLastUse(now time.Duration) time.Duration {
	if n.isBusy.Load() && n.getHealth() == healthy {
		return now
	}
	return time.Duration(n.answeredAt.Load())
}

// selectRefreshSource returns the node to ask for the group's leader at this tick, or nil. A working leader knows its
// successor. While calls stall or fail, the followers are asked in turn or, if none is healthy, an endpoint.
func (c *Client) selectRefreshSource(now time.Duration, group *replicaGroup, tick int) (source *node, path string) {
	leader, members := group.leader.Load(), group.listMembers()
	if group.refreshes.takeRequest(now) && (leader != nil || c.routes.Load() == nil) {
		for i := range members {
			if n := members[(i+tick)%len(members)]; n != leader && n.isUsable(healthy) && !n.isPolling.Load() {
				return n, hostedRoutingPath
			}
		}
		if selectNode(members, nil, healthy) == nil {
			return c.selectEndpoint(nil), fullRoutingPath
		}
	}
	if leader != nil && leader.getLastUse(now) > leader.refreshedAt+refreshInterval {
		leader.refreshedAt = now
		return leader, hostedRoutingPath
	}
	return nil, ""
}
