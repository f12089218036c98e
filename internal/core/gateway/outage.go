package gateway

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// outageItemTimeout is how long the items of a batch wait for a group in an outage, if other items have their answers.
	// HAProxy would discard those answers after 250 ms.
	outageItemTimeout = 200 * time.Millisecond
	outageMemory      = 2 * DefaultTimeout
	// outageProbeInterval leaves a probe time to fail within outageMemory.
	outageProbeInterval = outageMemory - DefaultTimeout - time.Second
	// groupProbeInterval lets two probes end before a stall becomes an outage.
	groupProbeInterval = time.Second
	// maxOutageBatchWork bounds the batch items that wait for groups in an outage, which IsFlooded does not count.
	maxOutageBatchWork admission.Work = 4 << 20
	// maxOutageListWork is about 40 default pages. Each holds one of its endpoint's goroutines and 100 KiB in the HTTP layer.
	maxOutageListWork admission.Work = 64 << 10
)

// stall is the last period in which calls of a flow waited in vain, while no answer came late. They waited for an
// unavailable group or row, and not for capacity.
type stall struct {
	start, end instant
	// confirmedAt is the last failure without a short timeout, which a distant group would miss even if it were healthy.
	// probedAt is when a call was last exempt from one, to renew that evidence.
	confirmedAt, probedAt instant
}

// observeLateResponse takes one that has no pending call.
func (g *Gateway) observeLateResponse(from message.Port, id uint64, code schema.Code) {
	group, isReplica := g.findGroup(from)
	startedAt, isWrite := g.abandonedWrites.remove(id)
	isOrderGroup := isReplica && g.isOrderGroup(group)
	if isWrite && isOrderGroup {
		g.observeLateWrite(g.GetLeader(group), g.now-startedAt, code)
	}
	switch {
	case code != schema.OK:
	case isReplica && (isWrite || !isOrderGroup): // An order group answers reads and probes without its participants.
		g.groups[group].availableAt = g.now
	case isWrite:
		g.lateRelayedSuccessAt = g.now
	}
}

// probeGroup takes a waiting item of a batch. If no other write has been answered since, only a probe can tell an item
// that waits for a row from an outage.
func (g *Gateway) probeGroup(p *pendingCall) {
	group := g.groups[p.group]
	if g.now-p.startedAt < outageItemTimeout || g.wasAvailable(p, p.startedAt) || g.now < group.nextProbeAt || group.isRetired {
		return
	}
	group.nextProbeAt = g.now + groupProbeInterval
	probe := &Submission{Calls: []Call{{Group: p.group, Request: (&schema.Request{Operation: schema.Ping}).Append(nil)}}, Timeout: groupProbeInterval}
	probe.OnDone = func() {
		if response := probe.Calls[0].Response; response.Code == schema.OK && len(response.Body) == 0 { // The body lists unreachable participants.
			group.availableAt = g.now
		}
	}
	g.startCalls(probe, admission.Urgent)
}

func (g *Gateway) wasAvailable(p *pendingCall, since instant) bool {
	return max(g.groups[p.group].availableAt, g.lateRelayedSuccessAt) > since
}

// observeFailure takes a call that its client has given up, or that has waited for admission.MaxStallDuration.
func (g *Gateway) observeFailure(p *pendingCall) {
	s, start := &g.getFlow(p).stall, p.startedAt
	if g.now-start < outageItemTimeout || g.wasAvailable(p, start) {
		return
	}
	if !g.isStalled(p) {
		s.start = start
	}
	s.end = g.now
	if !p.hasShortTimeout {
		s.confirmedAt = g.now
	}
}

func (g *Gateway) isStalled(p *pendingCall) bool {
	end := g.getFlow(p).stall.end
	return end > 0 && g.now-end < outageMemory && !g.wasAvailable(p, end)
}

// hasOutage reports whether the calls of p's flow have failed for longer than they are expected to wait.
func (g *Gateway) hasOutage(p *pendingCall) bool {
	s := &g.getFlow(p).stall
	return s.end-s.start >= admission.MaxStallDuration && g.isStalled(p)
}

// sumOutageBatchWork returns the pending work of the batch items whose groups have an outage, and the count of those groups.
func (g *Gateway) sumOutageBatchWork() (work admission.Work, groupCount int) {
	item := pendingCall{priority: admission.Batch}
	for id, group := range g.groups {
		item.group = layout.GroupID(id)
		if pendingWork := group.flows[admission.Batch].credit.GetPendingWork(); pendingWork > 0 && g.hasOutage(&item) {
			work, groupCount = work+pendingWork, groupCount+1
		}
	}
	return work, groupCount
}

// computeOutageBatchShare returns the pending work at which a group in an outage refuses batch items, or 0 for no limit.
// A group that misses only one inventory group has an outage too, and must not be refused for another's items.
func (g *Gateway) computeOutageBatchShare() admission.Work {
	if g.getCredit(admission.Batch, 0).GetPendingWork() >= maxOutageBatchWork {
		if work, groupCount := g.sumOutageBatchWork(); work >= maxOutageBatchWork {
			return maxOutageBatchWork / admission.Work(groupCount)
		}
	}
	return 0
}

// isExcessList reports whether a sweep must end p, because too many older lists wait for silent groups. It adds p to their
// listWork. The oldest list of each flow stays, so that even a distant group can end its silence.
func (g *Gateway) isExcessList(p *pendingCall, listWork *admission.Work) bool {
	if operation := p.getOperation(); operation != schema.ListOrders && operation != schema.ListCharges {
		return false
	}
	if !g.hasOutage(p) || !g.isSilent(g.groups[p.group]) || p.submission.origin != nil {
		return false
	}
	*listWork += p.work
	f := g.getFlow(p)
	isOldest := f.listSweptAt != g.now
	f.listSweptAt = g.now
	return !isOldest && *listWork > maxOutageListWork && g.now-p.startedAt >= outageItemTimeout
}

// isSilent tells a failed group from one at which some reads wait for a row.
func (g *Gateway) isSilent(group *groupState) bool {
	for priority := range group.flows {
		if g.now-group.flows[priority].answeredAt < admission.MaxStallDuration {
			return false
		}
	}
	return true
}

// reportsOutage tells whether a response is from an order leader that cannot reach a participant. Such a leader can shed a
// call at once, so a gateway may never see one fail.
func (g *Gateway) reportsOutage(from message.Port, header rpc.ResponseHeader) bool {
	group, isReplica := g.findGroup(from)
	return isReplica && g.isOrderGroup(group) && !header.ReachesParticipants
}

// needsShortTimeout reports whether a new call could delay the other items of its batch.
func (g *Gateway) needsShortTimeout(p *pendingCall) bool {
	if len(p.submission.Calls) == 1 || !g.hasOutage(p) || p.getOperation() != schema.Checkout {
		return false
	}
	s := &g.getFlow(p).stall
	if g.now-max(s.confirmedAt, s.probedAt) >= outageProbeInterval {
		s.probedAt = g.now
		return false
	}
	return g.now-s.confirmedAt < outageMemory
}

func (g *Gateway) getDeadline(p *pendingCall) instant {
	if p.hasShortTimeout {
		return min(p.startedAt+outageItemTimeout+g.groups[p.group].pathDelay, p.submission.deadline)
	}
	return p.submission.deadline
}

// checkAbandoned also ends a short timeout that would help no other item.
func (g *Gateway) checkAbandoned(p *pendingCall) bool {
	if p.hasShortTimeout && g.now > g.getDeadline(p) {
		if p.submission.remainingCount < len(p.submission.Calls) && g.hasOutage(p) {
			return true
		}
		p.hasShortTimeout = false
	}
	return p.submission.isAbandoned(g.now)
}
