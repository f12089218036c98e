package gateway

import (
	"iter"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A starved leader sheds too late or not at all, since its queue is in a mailbox or a socket. Its gateways then see it
// answer nothing but calls whose clients have left.

const (
	// A gap of minStallDuration between late answers is a stall, whose backlog is late only once.
	minStallDuration = 3 * admission.MaxLateDuration
	// After timelyMemory without a timely answer the cause is distance, which no shedding shortens.
	timelyMemory = 10 * time.Second
	// Fewer than minCongestingCount calls do not cause their own timeouts, so refusing them helps nobody.
	minCongestingCount = 64
)

// latePeriod is a time in which a node has answered, but no write in time.
type latePeriod struct{ start, end, checkedAt instant }

func (g *Gateway) observeLateAnswer(leader layout.NodeID) {
	period := g.latePeriods[leader]
	if period.end == g.now {
		return
	}
	if timelyAt, _ := g.summarizeLeader(leader); timelyAt >= period.start || g.now-period.end >= minStallDuration {
		period.start = g.now
	}
	g.latePeriods[leader] = latePeriod{start: period.start, end: g.now}
	g.checkLatePeriod(leader)
}

// checkLatePeriod also follows a timeout, since a starved leader's answers come in rare bursts.
func (g *Gateway) checkLatePeriod(leader layout.NodeID) {
	period, exists := g.latePeriods[leader]
	if !exists || period.checkedAt == g.now || g.now-period.start < admission.MaxLateDuration || g.now-period.end >= minStallDuration {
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
