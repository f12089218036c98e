// Package gateway sends a node's requests to the leaders of their groups, and sends them again until they are answered.
package gateway

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// DefaultTimeout is the time after which an unanswered call completes as Unavailable.
	DefaultTimeout = 5 * time.Second
	sweepInterval  = 20 * time.Millisecond
	// firstResendDelay covers lost messages; a change of leader causes an immediate resend. The delay doubles each time.
	firstResendDelay = 250 * time.Millisecond
	// creationResendDelay is longer because a repeated creation counts its own rows as existing.
	creationResendDelay = 2 * time.Second
	// overloadResendDelay exceeds the wait that admission allows.
	overloadResendDelay = time.Second
	refusalResendDelay  = 40 * time.Millisecond
)

// Submission is a set of calls that complete together. The event that starts calls is a []*Submission.
type Submission struct {
	Calls   []Call
	Timeout time.Duration
	// OnDone runs in the gateway when every call has its Response.
	OnDone func()
	// IsUrgent exempts the calls from load shedding.
	IsUrgent bool
	// IsCancelled may be set by any goroutine once nobody waits for the responses. Calls that are unanswered are not
	// sent again, and complete as Unavailable.
	IsCancelled atomic.Bool
	// parent is the patch of which this is a step, or nil.
	parent *Submission
	// isRelayed marks the call of another gateway.
	isRelayed      bool
	remainingCount int
	startedAt      time.Time
}

// isAbandoned reports whether the client has stopped waiting.
func (s *Submission) isAbandoned(now time.Time) bool {
	return now.Sub(s.startedAt) > s.Timeout || s.IsCancelled.Load() || s.parent != nil && s.parent.IsCancelled.Load()
}

type pendingCall struct {
	call       *Call // nil once it has completed
	submission *Submission
	resendAt   time.Time
	sendCount  int
	// roundNumber is that of the round that has the last copy, or 0 if it stayed on this node.
	roundNumber uint64
	// isRefused means that the last copy reached a replica that did not act on it.
	isRefused bool
	// relayGroup is the group whose leader relays the last copy, or nil.
	relayGroup *layout.Group
}

// getDestination returns the group whose leader has the last copy.
func (p *pendingCall) getDestination() layout.GroupID {
	if p.relayGroup != nil {
		return p.relayGroup.ID
	}
	return p.call.Group
}

type groupTraffic struct {
	admission
	answeredAt   time.Time
	arrivalCount int
	// isAwaited means that the current sweep has found a call that went directly to the group.
	isAwaited bool
	// isAdmitted is the verdict for the submission with the number submissionNumber.
	isAdmitted       bool
	submissionNumber uint64
}

// getSilence discounts the time without an answer under overload, when it is common and queries would add a quarter
// to the messages.
func (t *groupTraffic) getSilence(now time.Time) time.Duration {
	if t.isOverloaded(now) {
		return now.Sub(t.answeredAt) / 3
	}
	return now.Sub(t.answeredAt)
}

// Gateway is the actor at message.GatewayPort.
type Gateway struct {
	tracker   *leaders.Tracker
	requester *rpc.Requester
	relay     relay
	round     round
	// now is the time of the current Receive or Flush.
	now time.Time
	// clockOffsets has each peer's clock minus this node's, less the delay of the peer's last response.
	clockOffsets map[layout.NodeID]rpc.Timestamp
	// pending[i] has the request ID firstID+i.
	pending, pendingArray []pendingCall
	firstID               uint64
	groups                []groupTraffic
	sweepAt               time.Time
	sweepCount            int
	// isSaturated is recomputed while hasShed is set.
	isSaturated     atomic.Bool
	hasShed         bool
	isIsolated      bool
	submissionCount uint64
	// pendingCount is the sum over groups, and publishedCount its value at the last Flush.
	pendingCount   int
	publishedCount atomic.Int64
	// arrivalCount is the sum of the groups' counts of recent writes.
	arrivalCount int
	orderGroups  []*layout.Group
}

// New returns the Gateway of a node that may use coreCount cores.
func New(l *layout.Layout, outbox message.Outbox, random *rand.Rand, coreCount int) *Gateway {
	g := &Gateway{
		tracker: leaders.NewTracker(l, outbox), requester: rpc.NewRequester(outbox), groups: make([]groupTraffic, len(l.Groups)),
		// A response to an earlier process of this node must not match a request of this one.
		firstID: random.Uint64() >> 2, orderGroups: l.ListGroups(layout.Order), relay: newRelay(l, outbox), round: round{requester: rpc.NewRequester(outbox)},
		clockOffsets: map[layout.NodeID]rpc.Timestamp{},
	}
	for i := range g.groups {
		g.groups[i].baseCount = baseCountPerCore * max(coreCount, 1)
	}
	return g
}

// GetLeader returns a group's presumed leader. Any goroutine may call it.
func (g *Gateway) GetLeader(group layout.GroupID) layout.NodeID {
	return g.tracker.GetLeader(group).Node
}

// Receive implements message.Actor.
func (g *Gateway) Receive(now time.Time, m message.Message) {
	g.now = now
	switch event := m.Event.(type) {
	case []*Submission:
		for _, submission := range event {
			if len(submission.Calls) == 1 && schema.PeekOperation(submission.Calls[0].Request) == schema.PatchSKU {
				g.startPatch(submission)
			} else {
				g.startCalls(now, submission)
			}
		}
	case message.TrafficExpected:
		g.groups[event.Group].expectTraffic(now, event)
	case message.IsolationChanged:
		g.isIsolated = event.IsIsolated
	}
	switch messageType, reader := m.Open(); messageType {
	case message.Responses:
		g.clockOffsets[m.From.Node] = rpc.ReadClock(&reader) - rpc.NewTimestamp(now)
		for id, response := range rpc.ReadResponses(&reader) {
			g.receiveResponse(now, id, response)
		}
	case message.Requests:
		g.startRelayedCalls(now, m.From.Node, &reader)
	case message.LeaderHint:
		if group, isChanged := g.tracker.ReceiveHint(&reader); isChanged {
			g.resendCalls(now, group)
		}
	}
}

func (g *Gateway) startCalls(now time.Time, submission *Submission) {
	// The extra count keeps OnDone from running before this function has finished with the submission.
	submission.remainingCount, submission.startedAt = len(submission.Calls)+1, now
	g.submissionCount++
	if len(g.pending) == 0 {
		g.sweepAt = now.Add(sweepInterval)
	}
	for i := range submission.Calls {
		call := &submission.Calls[i]
		traffic := &g.groups[call.Group]
		isWrite := schema.PeekOperation(call.Request).IsKeyed()
		if isWrite {
			g.countArrival(traffic)
		}
		// One verdict covers all of a batch's calls to a group, so that an idle cluster accepts the largest batch.
		if traffic.submissionNumber != g.submissionCount {
			traffic.advance(now)
			traffic.submissionNumber, traffic.isAdmitted = g.submissionCount, submission.IsUrgent || !g.isFull(now, traffic)
		}
		if !traffic.isAdmitted {
			g.hasShed, traffic.shedAt = true, now
		}
		if !traffic.isAdmitted || !submission.IsUrgent && g.isUnreachable(now, traffic) {
			call.Response = schema.Response{Code: schema.Overloaded}
			submission.remainingCount--
			continue
		}
		g.pendingCount++
		if traffic.pendingCount++; traffic.pendingCount == 1 {
			traffic.answeredAt = now
		}
		if isWrite {
			traffic.pendingWriteCount++
		}
		if len(g.pending) == cap(g.pending) {
			g.compactPending()
		}
		g.pending = append(g.pending, pendingCall{call: call, submission: submission})
		g.sendCall(now, len(g.pending)-1)
	}
	submission.finishCall()
}

func (s *Submission) finishCall() {
	s.remainingCount--
	if s.remainingCount == 0 {
		s.OnDone()
	}
}

// compactPending moves the pending calls to the start of their array, so that steady traffic allocates nothing.
func (g *Gateway) compactPending() {
	if size := max(len(g.pending), 256); cap(g.pendingArray) < 2*size || cap(g.pendingArray) > 16*size {
		g.pendingArray = make([]pendingCall, 4*size)
	}
	moved := append(g.pendingArray[:0], g.pending...)
	clear(g.pending)
	g.pending = moved
}

func (g *Gateway) sendCall(now time.Time, index int) {
	p := &g.pending[index]
	if p.submission.isAbandoned(now) {
		g.completeCall(p, schema.Response{Code: schema.Unavailable})
		return
	}
	delay := firstResendDelay << min(p.sendCount, 2)
	switch schema.PeekOperation(p.call.Request) {
	case schema.PatchSKU:
		// A second copy could overwrite a later PATCH.
		if p.sendCount > 0 {
			return
		}
	case schema.CreateAccounts, schema.CreateSKUs:
		delay = creationResendDelay
	}
	if g.groups[p.call.Group].isOverloaded(now) {
		delay = max(delay, overloadResendDelay)
	}
	p.sendCount++
	mayRelay := p.resendAt.IsZero() || p.relayGroup != nil && now.Before(p.resendAt)
	p.resendAt, p.isRefused, p.relayGroup = now.Add(delay), false, nil
	if id := g.firstID + uint64(index); mayRelay && g.relay.canCombine(p) {
		g.relayCall(now, p, id)
	} else {
		leader := g.tracker.GetLeader(p.call.Group)
		g.selectRequester(p).Request(leader, id, g.convertDeadline(p, leader.Node), p.call.Request)
	}
}

// convertDeadline returns the deadline of a call in a node's clock.
func (g *Gateway) convertDeadline(p *pendingCall, node layout.NodeID) rpc.Timestamp {
	offset, isKnown := g.clockOffsets[node]
	if !isKnown {
		return rpc.NoDeadline
	}
	return rpc.NewTimestamp(p.submission.startedAt.Add(p.submission.Timeout)) + offset
}

func (g *Gateway) resendCalls(now time.Time, group layout.GroupID) {
	for i := range g.pending {
		if p := &g.pending[i]; p.call != nil && p.getDestination() == group {
			// The failover has used half of the client's timeout, so a lost copy cannot wait for the doubled delay.
			g.sendCall(now, i)
			if p.call != nil && p.relayGroup == nil && schema.PeekOperation(p.call.Request).IsKeyed() {
				p.resendAt = now.Add(firstResendDelay / 2)
			}
		}
	}
}

func (g *Gateway) receiveResponse(now time.Time, id uint64, response schema.Response) {
	index := id - g.firstID
	if index >= uint64(len(g.pending)) || g.pending[index].call == nil {
		return
	}
	p := &g.pending[index]
	// A call that is still pending expired only by an outdated clock offset, which this response has corrected.
	if response.Code != schema.NotLeader && response.Code != schema.Expired {
		traffic := &g.groups[p.call.Group]
		traffic.answeredAt = now
		isNewWrite := response.Code == schema.OK && !response.IsReplayed && schema.PeekOperation(p.call.Request).IsKeyed()
		traffic.observeAnswer(now, now.Sub(p.submission.startedAt), isNewWrite)
		g.completeCall(p, response)
		return
	}
	g.tracker.Query(now, p.call.Group)
	if !p.isRefused {
		p.isRefused, p.sendCount, p.resendAt = true, 0, now.Add(refusalResendDelay)
	}
}

func (g *Gateway) completeCall(p *pendingCall, response schema.Response) {
	submission := p.submission
	p.call.Response = response
	traffic := &g.groups[p.call.Group]
	g.pendingCount--
	if traffic.pendingCount--; schema.PeekOperation(p.call.Request).IsKeyed() {
		traffic.pendingWriteCount--
	}
	g.round.removeCall(p)
	*p = pendingCall{}
	submission.finishCall()
}

// Flush implements message.Actor.
func (g *Gateway) Flush(now time.Time) time.Time {
	g.now = now
	if (len(g.pending) > 0 || g.hasShed) && !now.Before(g.sweepAt) {
		g.sweepAt = now.Add(sweepInterval)
		g.sweepCalls(now)
	}
	for len(g.pending) > 0 && g.pending[0].call == nil {
		g.pending = g.pending[1:]
		g.firstID++
	}
	g.requester.Flush()
	g.publishedCount.Store(int64(g.pendingCount))
	if g.hasShed {
		g.updateSaturation(now)
	}
	wakeAt := g.relay.flush(now)
	if len(g.pending) == 0 && !g.hasShed {
		return wakeAt
	}
	return message.GetEarlier(wakeAt, g.sweepAt)
}

func (g *Gateway) sweepCalls(now time.Time) {
	for i := range g.pending {
		switch p := &g.pending[i]; {
		case p.call == nil:
		case p.submission.isAbandoned(now):
			g.completeCall(p, schema.Response{Code: schema.Unavailable})
		case now.After(p.resendAt):
			g.relay.abandon(p.relayGroup)
			g.sendCall(now, i)
			g.groups[p.call.Group].isAwaited = true
		case p.relayGroup != nil:
			g.tracker.ObserveSilence(now, p.relayGroup.ID, now.Sub(p.submission.startedAt))
		default:
			g.groups[p.call.Group].isAwaited = true
		}
	}
	// The tracker limits its queries, so the first group rotates.
	g.sweepCount++
	for offset := range g.groups {
		i := (g.sweepCount + offset) % len(g.groups)
		traffic := &g.groups[i]
		if traffic.advance(now); traffic.isAwaited {
			traffic.isAwaited = false
			g.tracker.ObserveSilence(now, layout.GroupID(i), traffic.getSilence(now))
		}
	}
}
