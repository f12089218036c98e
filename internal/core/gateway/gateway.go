// Package gateway sends a node's requests to the leaders of their groups, and sends them again until they are answered.
package gateway

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
	"unsafe"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/base/freelist"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// instant is the time since Gateway.epoch. It is a third of the size of a time.Time.
type instant = time.Duration

// sweepIntervalPerCall keeps the sweeps of a backlog from taking the time that would drain it.
const sweepIntervalPerCall = 2 * time.Microsecond

type pendingCall struct {
	call       *Call // nil once it has completed
	submission *Submission
	work       admission.Work
	// deadline, group and operation repeat what would otherwise cost a sweep a cache miss.
	startedAt, sentAt, deadline instant
	// livenessCheckedAt is when the gateway first confirmed that the client waits, or 0. A later delay is no sign of congestion.
	livenessCheckedAt instant
	// copiesExpireAt is when no copy can start any longer.
	copiesExpireAt instant
	// roundNumber is that of the round that has the last copy, or 0 if it stayed on this node.
	roundNumber uint64
	group       layout.GroupID
	operation   schema.Operation
	// copyCount counts the copies for the current leader that it has not refused.
	copyCount int16
	// unrefusedCount counts the copies, for any leader, that may have been executed.
	unrefusedCount int16
	// hasOverlappingCopies means that a copy was sent while an earlier one could still start.
	hasOverlappingCopies bool
	// isResent means that the current leader may have an earlier copy too.
	isResent bool
	priority admission.Priority
	// isRefused means that the last copy reached a replica that did not act on it, and isRelayed that it went to a follower.
	isRefused, isRelayed bool
	// hasResponse means that some copy was refused, and hasShortTimeout that outageItemTimeout applies.
	hasResponse, hasShortTimeout bool
}

func (p *pendingCall) isShopperWrite() bool {
	return p.priority == admission.Write || p.priority == admission.Batch
}

// groupState is what the gateway knows about one group.
type groupState struct {
	flows        [admission.PriorityCount]flow
	relay        *relayRoute
	pendingCount int
	// answeredAt is also set by a call to an idle group.
	answeredAt instant
	// timelyAt is when a write was last answered within admission.ClientTimeout, or 0.
	timelyAt instant
	// availableAt is when its leader last executed a call that had already completed, or any while it reached all participants.
	availableAt, nextProbeAt instant
	// pathDelay is an upper bound of the round trip if that has made a copy expire, and otherwise 0.
	pathDelay time.Duration
	// leaderResponseCount is the number of messages with responses from its presumed leader.
	leaderResponseCount atomic.Uint64
	isRetired           bool
}

// Gateway is the actor at one of a node's gateway ports.
type Gateway struct {
	layout    *layout.Layout
	self      layout.NodeID
	tracker   *leaders.Tracker
	requester *rpc.Requester
	round     round
	// responder answers the calls that this node relays.
	responder        *rpc.Responder
	freeRelayedCalls freelist.List[relayedCall]
	waitSender       *rpc.WaitSender
	duplicates       rpc.DuplicateFilter
	// probedQueries await the ends of their probes.
	probedQueries []probedQuery
	probePollAt   instant

	// clock and now are the time of the current Receive or Flush.
	epoch, clock time.Time
	now, sweepAt instant
	// clockOffsets has each peer's clock minus this node's, less the delay of the peer's last response.
	clockOffsets map[layout.NodeID]rpc.Timestamp

	callQueue
	// eventFirstID is the first request ID of the current event with submissions.
	eventFirstID    uint64
	sharedReads     sharedReads
	responseChunk   [responseChunkSize]receivedResponse
	groups          []*groupState
	sharedCredits   [admission.PriorityCount - admission.Batch]admission.Credit
	isIsolated      bool
	abandonedWrites abandonedWrites
	latePeriods     map[layout.NodeID]latePeriod
	// limitedCredits has those whose limit is on.
	limitedCredits []*admission.Credit
	// lateRelayedSuccessAt is groupState.availableAt for relays, whose responses name no group.
	lateRelayedSuccessAt instant
	// pendingCount is the sum over groups, and publishedCount its value at the last Flush.
	pendingCount   int
	publishedCount atomic.Int64
	// sharedGroups is groups, for other goroutines.
	sharedGroups atomic.Pointer[[]*groupState]
}

// New returns the Gateway of a node.
func New(l *layout.Layout, outbox message.Outbox, random *rand.Rand) *Gateway {
	firstID := rpc.DrawFirstID(outbox.Self.Port, random)
	g := &Gateway{
		self: outbox.Self.Node, tracker: leaders.NewTracker(l, outbox),
		requester: rpc.NewRequester(outbox, random), round: newRound(outbox, random), responder: rpc.NewResponder(outbox),
		clockOffsets: map[layout.NodeID]rpc.Timestamp{}, latePeriods: map[layout.NodeID]latePeriod{},
		callQueue: callQueue{firstID: firstID, nextID: firstID}, waitSender: rpc.NewWaitSender(outbox),
	}
	g.setLayout(l)
	g.getCredit(admission.Batch, 0).HasBatches = true
	return g
}

// GetLeader returns a group's presumed leader. Any goroutine may call it.
func (g *Gateway) GetLeader(group layout.GroupID) layout.NodeID {
	return g.tracker.GetLeader(group).Node
}

// CountLeaderResponses increases whenever a group's presumed leader responds, however late. Any goroutine may call it.
func (g *Gateway) CountLeaderResponses(group layout.GroupID) uint64 {
	if state := g.findSharedGroup(group); state != nil {
		return state.leaderResponseCount.Load()
	}
	return 0
}

// findGroup returns the group of a replica's port, and false for a relay's.
func (g *Gateway) findGroup(port message.Port) (layout.GroupID, bool) {
	index := int(port) - int(message.GetGroupPort(0))
	return layout.GroupID(index), index >= 0 && index < len(g.groups)
}

func (g *Gateway) setTime(now time.Time) {
	if g.epoch.IsZero() {
		g.epoch = now
	}
	g.clock, g.now = now, now.Sub(g.epoch)
}

// Receive implements message.Actor.
func (g *Gateway) Receive(now time.Time, m message.Message) {
	g.setTime(now)
	if !g.duplicates.Admit(now, m) {
		return
	}
	switch event := m.Event.(type) {
	case []*Submission:
		g.eventFirstID = g.nextID
		for _, submission := range event {
			g.startCalls(submission, submission.getPriority())
		}
	case message.LayoutChanged:
		g.setLayout(event.Layout)
	case message.IsolationChanged:
		g.isIsolated = event.IsIsolated
	}
	switch messageType, reader := m.Open(); messageType {
	case message.Responses:
		header := rpc.ReadResponseHeader(&reader)
		g.clockOffsets[m.From.Node] = header.Clock - rpc.NewTimestamp(now)
		if group, isReplica := g.findGroup(m.From.Port); isReplica && m.From.Node == g.GetLeader(group) {
			g.groups[group].leaderResponseCount.Add(1)
		}
		g.receiveResponses(m.From, header, &reader)
	case message.Requests:
		g.startRelayedCalls(m.From.Node, &reader)
	case message.WaitQueries:
		for query := range rpc.ReadWaitQueries(&reader) {
			g.answerWaitQuery(query)
		}
	case message.WaitReplies:
		g.forwardWaitReplies(&reader)
	case message.LeaderHint:
		group, isChanged := g.tracker.ReceiveHint(&reader)
		if isChanged {
			g.sendToNewLeader(group)
		}
	}
}

func (g *Gateway) startCalls(submission *Submission, priority admission.Priority) {
	if submission.OnStart != nil {
		submission.OnStart()
	}
	// The extra count keeps OnDone from running before this function has finished with the submission.
	submission.remainingCount, submission.deadline = len(submission.Calls)+1, g.now+submission.Timeout
	if g.countCalls() == 0 {
		g.sweepAt = g.now + sweepInterval
	}
	// One verdict covers a whole batch, whose client would otherwise send it again for the remainder.
	isShed := priority != admission.Urgent && g.getCredit(priority, submission.Calls[0].Group).ShedRequest(g.clock)
	var outageShare admission.Work
	if priority == admission.Batch {
		outageShare = g.computeOutageBatchShare()
	}
	for i := range submission.Calls {
		switch call := &submission.Calls[i]; {
		case (int(call.Group) >= len(g.groups) || g.groups[call.Group].isRetired) && !g.routeCall(call, submission):
		case g.isUnreachable(g.groups[call.Group]):
			submission.refuseCall(call, schema.Unavailable)
		case isShed || priority >= admission.Batch && g.groups[call.Group].flows[priority].credit.IsExhausted(0),
			outageShare > 0 && g.groups[call.Group].flows[priority].credit.GetPendingWork() >= outageShare && g.hasOutage(&pendingCall{group: call.Group, priority: priority}):
			submission.refuseCall(call, schema.Overloaded)
		case submission.isShareable(priority) && g.shareRead(submission):
		default:
			g.sendCall(g.addPending(call, submission, priority))
		}
	}
	submission.finishCall()
}

func (g *Gateway) addPending(call *Call, submission *Submission, priority admission.Priority) (uint64, *pendingCall) {
	id, p := g.addCall()
	cpucache.PrefetchFrom(p, 4*unsafe.Sizeof(*p))
	p.call, p.submission, p.priority, p.group, p.startedAt, p.work = call, submission, priority, call.Group, g.now, admission.MeasureWork(call.Request)
	p.deadline, p.operation = submission.deadline, schema.PeekOperation(call.Request)
	g.watchCancellation(id, submission)
	g.countPending(p)
	g.pendingCount++
	p.hasShortTimeout = g.needsShortTimeout(p)
	return id, p
}

// countPending adds a call to its group.
func (g *Gateway) countPending(p *pendingCall) {
	group := g.groups[p.group]
	if group.pendingCount == 0 {
		group.answeredAt = g.now
	}
	group.pendingCount++
	g.takeCredit(p)
}

func (g *Gateway) sendCall(id uint64, p *pendingCall) {
	if g.checkAbandoned(p) {
		g.abandonCall(id, p)
		return
	}
	to := g.selectDestination(p)
	p.copyCount++
	p.unrefusedCount++
	p.sentAt, p.isRefused, p.isRelayed = g.now, false, to.Port == message.GatewayPort
	expiresAt := g.getCopyDeadline(p)
	request := rpc.Request{
		Caller: rpc.Caller{ID: id, IsResent: p.unrefusedCount > 1}, Group: p.group, Priority: p.priority,
		Deadline: g.convertTime(expiresAt, to.Node), Body: p.call.Request,
	}
	if request.Deadline == rpc.NoDeadline {
		expiresAt = p.submission.deadline
	}
	p.hasOverlappingCopies = p.hasOverlappingCopies || request.Caller.IsResent && g.now <= p.copiesExpireAt
	p.copiesExpireAt = max(p.copiesExpireAt, expiresAt)
	g.selectRequester(p).Request(to, request)
}

// convertTime returns a deadline in a node's clock.
func (g *Gateway) convertTime(deadline instant, node layout.NodeID) rpc.Timestamp {
	offset, isKnown := g.clockOffsets[node]
	if !isKnown {
		return rpc.NoDeadline
	}
	return rpc.NewTimestamp(g.clock) + offset + rpc.Timestamp((deadline - g.now).Milliseconds())
}

func (g *Gateway) receiveResponse(p *pendingCall, from message.Address, header rpc.ResponseHeader, response schema.Response) {
	p.copyCount = max(p.copyCount-1, 0)
	g.observePathDelay(p, response)
	if header.Uptime < g.now-p.startedAt { // The sender's previous process may have executed a duplicate of this copy.
		p.unrefusedCount++
		p.hasOverlappingCopies = true
	}
	if response.Code == schema.NotLeader || response.Code == schema.Expired {
		if from.Port != message.GatewayPort { // A relay has given up on its own copies, which may still be executed.
			p.unrefusedCount--
		}
		g.receiveRefusal(p, response.Code)
		return
	}
	if p.unrefusedCount > 1 && (response.Code == schema.PreconditionFailed || response.Code == schema.WritesStopped && p.getOperation() != schema.Ping) {
		// These codes mean that nothing is stored, which must hold for every copy. A patch's first copy fails the condition of its second.
		p.unrefusedCount--
		if p.copyCount > 0 {
			return
		}
		response.Code = schema.Unavailable
	}
	if p.isCountUncertain(response) {
		response = schema.Response{Code: schema.Unavailable}
	}
	group := g.groups[p.group]
	group.answeredAt = g.now
	if header.ReachesParticipants && response.Code == schema.OK && p.priority >= admission.Write {
		group.availableAt = g.now
	}
	if header.NeedsRelay || g.now < group.relay.until && g.round.isCongested() {
		group.relay.until = g.now + relayDuration
	}
	if response.Code == schema.Overloaded || response.Code == schema.Throttled {
		g.receiveShedCopy(p, response.Code, g.reportsOutage(from.Port, header))
		return
	}
	g.getFlow(p).observeAnswer(g.now, p, header.HasOverdue)
	g.completeCall(p, response)
}

func (g *Gateway) receiveShedCopy(p *pendingCall, code schema.Code, isOutageReported bool) {
	p.unrefusedCount--
	if p.copyCount > 0 { // Another copy may be in progress.
		return
	}
	credit, result := g.getCreditToLimit(p, isOutageReported), schema.Overloaded
	if p.unrefusedCount > 0 && p.priority != admission.Read { // An earlier leader may have executed a copy.
		result = schema.Unavailable
	} else if p.submission.origin != nil {
		result = code
	}
	g.completeCall(p, schema.Response{Code: result})
	if code == schema.Overloaded {
		g.limitCredit(credit, true)
	}
}

func (g *Gateway) abandonCall(id uint64, p *pendingCall) {
	if p.isShopperWrite() {
		g.abandonedWrites.add(id, p.startedAt)
	}
	if p.livenessCheckedAt == 0 && p.startedAt >= g.getFlow(p).lastCheckedStart { // Otherwise it may have waited for its customer's decline.
		g.observeFailure(p)
		g.checkLatePeriod(g.GetLeader(p.group))
	}
	g.completeCall(p, schema.Response{Code: schema.Unavailable})
}

func (g *Gateway) completeCall(p *pendingCall, response schema.Response) {
	submission := p.submission
	p.call.Response = response
	g.groups[p.group].pendingCount--
	g.pendingCount--
	g.returnCredit(p, response.Code)
	g.round.removeCall(p)
	*p = pendingCall{}
	submission.completeSharers(response)
	submission.finishCall()
}

// Flush implements message.Actor.
func (g *Gateway) Flush(now time.Time) time.Time {
	g.setTime(now)
	if g.now >= g.sweepAt {
		g.sweepAt = g.now + max(sweepInterval, time.Duration(g.countCalls())*sweepIntervalPerCall)
		g.sweepCalls()
	}
	g.trimCompleted()
	g.requester.Flush()
	g.answerProbedQueries()
	g.waitSender.Flush()
	if !g.round.isCongested() {
		g.flushRelayTraffic(now)
	}
	g.publishedCount.Store(int64(g.pendingCount))
	if limitEnd := g.expireLimits(); g.countCalls() == 0 {
		return limitEnd
	}
	if len(g.probedQueries) > 0 {
		return g.epoch.Add(min(g.sweepAt, g.probePollAt))
	}
	return g.epoch.Add(g.sweepAt)
}
