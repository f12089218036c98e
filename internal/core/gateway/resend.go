package gateway

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/rtt"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	sweepInterval = 20 * time.Millisecond
	// refusalDelay leaves time for the query that a refusal causes.
	refusalDelay = 2 * sweepInterval
	// maxResentMaintenanceBytes exceeds every maintenance request but a batch of a restore.
	maxResentMaintenanceBytes = 4 << 10
	// maxProbeCount bounds the overdue calls that one sweep sends again without evidence of their loss.
	maxProbeCount = 8
	// minSilence is the time without an answer after which a node may be unreachable.
	minSilence = 100 * time.Millisecond
	// copyLifetime is how long a copy of a request may wait to start. Only a call whose client still waits gets another,
	// so a cancellation needs no message.
	copyLifetime = time.Second
)

// flow is the calls of one priority to one group, which its leader starts in order.
type flow struct {
	credit    admission.Credit
	roundTrip rtt.Estimator
	stall     stall
	// answeredSentAt is when the newest call was sent that was answered in order.
	answeredSentAt, sampledAt, sweptAt, listSweptAt instant
	// lastCheckedStart is the latest start of a call with livenessCheckedAt. Earlier calls have left the leader's queue.
	lastCheckedStart instant
	// isLeaderSilent means that the leader's node answers no flow. The last such silence ended at resumedAt.
	isLeaderSilent        bool
	answeredAt, resumedAt instant
}

func (g *Gateway) getFlow(p *pendingCall) *flow { return &g.groups[p.group].flows[p.priority] }

func (f *flow) getResendTimeout() time.Duration { return f.roundTrip.GetResendTimeout() }

// observeAnswer takes one bounded sample per round trip, so that one stall does not lengthen the timeout.
// For a call that was sent again, the time since its last copy is a lower bound.
func (f *flow) observeAnswer(now instant, p *pendingCall, isReordered bool) {
	f.answeredAt = now
	if !p.isResent && !isReordered {
		f.answeredSentAt = max(f.answeredSentAt, p.sentAt)
	}
	if p.sentAt >= f.sampledAt && (p.priority != admission.Urgent || p.getOperation() != schema.WatchEvents) {
		f.sampledAt = now
		f.roundTrip.Observe(min(now-p.sentAt, f.getResendTimeout()))
	}
}

func (p *pendingCall) getOperation() schema.Operation { return p.operation }

func (g *Gateway) getCopyDeadline(p *pendingCall) instant {
	return min(p.sentAt+copyLifetime+g.groups[p.group].pathDelay, g.getDeadline(p))
}

// observePathDelay keeps a long round trip from using up the lifetime of every copy.
func (g *Gateway) observePathDelay(p *pendingCall, response schema.Response) {
	delay, age := &g.groups[p.group].pathDelay, g.now-p.startedAt
	if !p.hasResponse && rpc.IsExpiredOnArrival(response) {
		*delay = age
	}
	*delay, p.hasResponse = min(*delay, age), true
}

// receiveRefusal schedules another copy. If an outdated clock offset made it expire, the response has corrected that.
func (g *Gateway) receiveRefusal(p *pendingCall, code schema.Code) {
	if code == schema.NotLeader {
		g.tracker.Query(g.clock, p.group)
	}
	if !p.isRefused {
		p.isRefused, p.sentAt = true, g.now
	}
}

// isOverdue reports whether another copy may be sent.
func (g *Gateway) isOverdue(p *pendingCall) bool {
	age, timeout := g.now-p.sentAt, g.getFlow(p).getResendTimeout()
	if p.isRefused {
		return age >= refusalDelay
	}
	backoff := min((p.sentAt-p.startedAt)/3, copyLifetime)
	// After a cut that was too short for an election, no new leader causes a resend.
	wasResentDuringSilence := p.isResent && !p.isRelayed && p.sentAt < g.getFlow(p).resumedAt
	if age < max(timeout, backoff) && !wasResentDuringSilence {
		return false
	}
	switch p.getOperation() {
	case schema.Maintain: // A restore repeats a batch itself, once it knows that the first copy is lost.
		return len(p.call.Request) <= maxResentMaintenanceBytes
	case schema.CreateAccounts, schema.CreateSKUs: // The count of a second copy is uncertain.
		return age >= 2*copyLifetime
	}
	return p.priority != admission.Bulk || age >= copyLifetime // It may wait that long, and both copies would be served.
}

// isLost follows TCP's RACK (RFC 8985): an overdue call counts as lost once a much later one is answered. Age alone
// proves nothing while the leader works through a backlog, to which resends would add. Nor does a later answer from
// a leader on this node, which no network can keep a call from.
func (g *Gateway) isLost(p *pendingCall) bool {
	f := g.getFlow(p)
	provenAt := g.now - copyLifetime
	if g.GetLeader(p.group) != g.self {
		provenAt = max(provenAt, f.answeredSentAt)
	}
	return p.isRefused || p.isRelayed || provenAt-p.sentAt >= f.getResendTimeout()
}

// isHeldByLeader reports whether p is expected to have no answer yet, and so says nothing about its leader or the network.
func (g *Gateway) isHeldByLeader(p *pendingCall) bool {
	return p.priority == admission.Urgent && !p.isRefused && p.getOperation() == schema.WatchEvents && g.now-p.startedAt < schema.MaxWatchDuration+minSilence
}

// sweepCalls reads only the queue for a call that keeps waiting.
func (g *Gateway) sweepCalls() {
	probeCount, outageListWork := 0, admission.Work(0)
	for id, p := range g.listPending() {
		if g.now-p.startedAt < refusalDelay { // Nothing is due sooner, and under load most calls are younger.
			return
		}
		if g.isHeldByLeader(p) {
			continue
		}
		g.observeWait(p)
		switch {
		case (g.now > p.deadline || p.hasShortTimeout || g.getCancellationHint(id).Load()) && g.checkAbandoned(p), g.isExcessList(p, &outageListWork):
			g.abandonCall(id, p)
		case !g.isOverdue(p):
		case g.isLost(p):
			g.resendCall(id, p)
		case probeCount < maxProbeCount && (p.isResent || g.now-g.getFlow(p).answeredAt >= minSilence): // Otherwise later answers will show a loss.
			probeCount++
			g.resendCall(id, p)
		}
	}
}

func (g *Gateway) resendCall(id uint64, p *pendingCall) {
	if g.groups[p.group].isRetired && g.moveCall(id, p) {
		return
	}
	if p.isRelayed {
		g.groups[p.group].relay.abandon(g.now, p.sentAt)
	}
	p.isResent = p.isResent || !p.isRefused
	g.sendCall(id, p)
}

// observeWait acts on the oldest call of each flow.
func (g *Gateway) observeWait(p *pendingCall) {
	if f := g.getFlow(p); f.sweptAt != g.now {
		f.sweptAt = g.now
		if p.priority >= admission.Batch && g.isOrderGroup(p.group) {
			g.probeGroup(p)
		}
		if g.now-p.startedAt >= admission.MaxStallDuration {
			g.observeFailure(p)
		}
		g.tracker.ObserveWait(g.clock, p.group, g.now-p.startedAt, &f.roundTrip)
		if p.isResent {
			f.observeLeader(g.now, g.findLastAnswerTime(g.GetLeader(p.group)))
		}
	}
}

func (f *flow) observeLeader(now, answeredAt instant) {
	wasSilent := f.isLeaderSilent
	if f.isLeaderSilent = now-answeredAt >= minSilence; wasSilent && !f.isLeaderSilent {
		f.resumedAt = answeredAt
	}
}

func (g *Gateway) findLastAnswerTime(leader layout.NodeID) (answeredAt instant) {
	for id := range g.groups {
		if g.GetLeader(layout.GroupID(id)) == leader {
			for priority := range g.groups[id].flows {
				answeredAt = max(answeredAt, g.groups[id].flows[priority].answeredAt)
			}
		}
	}
	return answeredAt
}

func (g *Gateway) sendToNewLeader(group layout.GroupID) {
	for id, p := range g.listPending() {
		if p.group == group {
			p.isResent, p.copyCount = false, 0
			g.sendCall(id, p)
		}
	}
}
