package gateway

import (
	"cmp"
	"iter"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A starved leader sheds too late or not at all, since its queue is in a mailbox or a socket. Its gateways then see it
// answer nothing but writes whose clients have left. So does a gateway behind a slow link, but a link delays all writes
// equally, whereas a queue grows until writes expire in it.

const (
	// A gap of minStallDuration between late answers is a stall, whose backlog is late only once.
	minStallDuration = 3 * admission.MaxLateDuration
	// After timelyMemory without a timely answer the leader is slow at any load, which no shedding changes.
	timelyMemory = 10 * time.Second
	// Fewer than minCongestingCount calls do not cause their own timeouts, so refusing them helps nobody.
	minCongestingCount = 64
	// A late answer has waited in a queue if its latency exceeds the lowest by minQueueDelay.
	minQueueDelay = admission.ClientTimeout / 10
	// maxAbandonedCount is the size of a generation of abandonedWrites.
	maxAbandonedCount = 1 << 16
)

// abandonedWrites has the start times of the latest writes whose clients have left, by request ID. Any other answer without
// a pending call is that of a read, or a second one.
type abandonedWrites struct{ current, previous map[uint64]instant }

func (a *abandonedWrites) add(id uint64, startedAt instant) {
	if a.current == nil || len(a.current) == maxAbandonedCount {
		a.previous, a.current = a.current, map[uint64]instant{}
	}
	a.current[id] = startedAt
}

func (a *abandonedWrites) remove(id uint64) (startedAt instant, isFound bool) {
	for _, generation := range [...]map[uint64]instant{a.current, a.previous} {
		if startedAt, isFound = generation[id]; isFound {
			delete(generation, id)
			break
		}
	}
	return startedAt, isFound
}

// latePeriod is a time in which a node has answered, but only writes that had waited in a queue until their clients left.
type latePeriod struct {
	start, end, checkedAt instant
	// minLatency is that of the late answers since the last timely one or stall. It is 0 once a write has expired among them.
	minLatency time.Duration
	// stepLatency is the lowest since they have exceeded minLatency by minQueueDelay, or 0. A link's delay can rise in such a
	// step, but a queue keeps growing. isQueued means that the last answer has exceeded stepLatency by minQueueDelay too.
	stepLatency time.Duration
	isQueued    bool
}

// observeLatency restarts the period unless the answer has waited in a queue.
func (p *latePeriod) observeLatency(now instant, latency time.Duration) {
	if latency < p.minLatency+minQueueDelay {
		p.minLatency, p.stepLatency = min(p.minLatency, latency), 0
	} else {
		p.stepLatency = min(cmp.Or(p.stepLatency, latency), latency)
	}
	p.end, p.isQueued = now, p.stepLatency > 0 && (p.minLatency == 0 || latency >= p.stepLatency+minQueueDelay)
	if !p.isQueued {
		p.start = now
	}
}

// observeLateWrite takes the first response to an abandoned write.
func (g *Gateway) observeLateWrite(leader layout.NodeID, latency time.Duration, code schema.Code) {
	period := g.latePeriods[leader]
	switch code {
	case schema.Expired:
		period.minLatency, period.isQueued = 0, true
	case schema.OK, schema.Overloaded:
		if period.end != g.now {
			if timelyAt, _ := g.summarizeLeader(leader); timelyAt >= period.start || g.now-period.end >= minStallDuration {
				period.start, period.minLatency = g.now, latency
			}
		}
		period.observeLatency(g.now, latency)
	default:
		return
	}
	g.latePeriods[leader] = period
	g.checkLatePeriod(leader)
}

// checkLatePeriod also follows a timeout, since a starved leader's answers come in rare bursts.
func (g *Gateway) checkLatePeriod(leader layout.NodeID) {
	period, exists := g.latePeriods[leader]
	if !exists || !period.isQueued || period.checkedAt == g.now || g.now-period.start < admission.MaxLateDuration || g.now-period.end >= minStallDuration {
		return
	}
	period.checkedAt = g.now
	g.latePeriods[leader] = period
	timelyAt, pendingCount := g.summarizeLeader(leader)
	if timelyAt >= period.start || timelyAt == 0 || g.now-timelyAt >= timelyMemory || pendingCount < minCongestingCount {
		return
	}
	for id := range g.listLedGroups(leader) {
		g.limitCredit(g.getCredit(admission.Write, id), false)
		g.limitCredit(g.getCredit(admission.Batch, id), false)
	}
}

func (g *Gateway) summarizeLeader(leader layout.NodeID) (timelyAt instant, pendingCount int) {
	for id := range g.listLedGroups(leader) {
		timelyAt, pendingCount = max(timelyAt, g.groups[id].timelyAt), pendingCount+g.groups[id].pendingCount
	}
	return timelyAt, pendingCount
}

// listLedGroups yields the order groups whose presumed leader is leader.
func (g *Gateway) listLedGroups(leader layout.NodeID) iter.Seq[layout.GroupID] {
	return func(yield func(layout.GroupID) bool) {
		for _, group := range g.layout.ListGroups(layout.Order) {
			if g.GetLeader(group.ID) == leader && !yield(group.ID) {
				return
			}
		}
	}
}

// isOrderGroup excludes the participants, whose reads are late whenever a stall keeps their rows in doubt.
func (g *Gateway) isOrderGroup(id layout.GroupID) bool {
	return int(id) < len(g.layout.Groups) && g.layout.Groups[id].Kind == layout.Order
}
