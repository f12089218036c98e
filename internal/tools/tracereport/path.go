package tracereport

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// phase is the time up to a step of a checkout's critical path, from the previous one.
type phase int

const (
	clientSchedule phase = iota
	requestTransfer
	gatewayRound
	forwarding
	admission
	keyLookup
	earlierStages
	prepareRound
	prepareTransfer
	// prepareEntry and decisionEntry are each followed by the other phases of entryPhaseNames.
	prepareEntry
	voting        = prepareEntry + phase(len(entryPhaseNames))
	voteTransfer  = voting + 1
	checks        = voting + 2
	decisionEntry = voting + 3
	answering     = decisionEntry + phase(len(entryPhaseNames))
	response      = answering + 1
	reception     = answering + 2
	phaseCount    = answering + 3
)

// The member is the one whose acknowledgement completed the quorum.
var entryPhaseNames = [...]string{
	"wait for a round", "to Raft", "to the member", "wait for the log", "log sync", "acknowledgement", "to the replica",
}

var phaseNames = func() (names [phaseCount]string) {
	names = [phaseCount]string{
		clientSchedule: "client: behind schedule", requestTransfer: "client: queue, send, socket", gatewayRound: "gateway: wait for a round",
		forwarding: "gateway: to the coordinator", admission: "admission", keyLookup: "key lookup", earlierStages: "earlier stages and attempts",
		prepareRound: "prepare: wait for a batch", prepareTransfer: "prepare: to the participant", voting: "prepare: apply and vote",
		voteTransfer: "prepare: votes return", checks: "queues, checks, customer order", answering: "decision: apply, witness",
		response: "response: to the API", reception: "response: send, client",
	}
	for i, name := range entryPhaseNames {
		names[prepareEntry+phase(i)], names[decisionEntry+phase(i)] = "prepare: "+name, "decision: "+name
	}
	return names
}()

// path is the critical path of one checkout. ends[p] is nil for a phase that it skipped.
type path struct {
	start     *step
	ends      [phaseCount]*step
	durations [phaseCount]time.Duration
	total     time.Duration
	// responses are those of all attempts, latest first. The client can complete before the latest is written.
	responses []*step
	// participant is the group whose vote came last.
	participant layout.GroupID
}

// findCheckoutStep returns the first step of a kind in p, or in any process if p is nil.
func findCheckoutStep(steps series, kind trace.Kind, p *process) (found *step) {
	for _, s := range steps {
		if s.Kind == kind && (p == nil || s.process == p) && (found == nil || s.Time < found.Time) {
			found = s
		}
	}
	return found
}

// buildPath returns nil if a step is missing: at the ends of the recording, and for a checkout that was shed or needed no vote.
func (c *cluster) buildPath(steps series) *path {
	var proposed *step
	completionCount := 0
	for _, s := range steps {
		if s.Kind == trace.DecisionProposed && (proposed == nil || s.Time > proposed.Time) {
			proposed = s
		} else if s.Kind == trace.CheckoutCompleted {
			completionCount++
		}
	}
	read := findCheckoutStep(steps, trace.RequestRead, nil)
	if proposed == nil || read == nil || completionCount > 1 { // Two checkouts can have one ID.
		return nil
	}
	p, leader := &path{start: read}, proposed.process
	if c.origin.Add(read.Time).Before(read.process.Start) { // Its first copy may have passed steps before the recording.
		return nil
	}
	if c.hasClient {
		p.start, p.ends[requestTransfer] = findCheckoutStep(steps, trace.CheckoutScheduled, nil), read
		p.ends[clientSchedule], p.ends[reception] = findCheckoutStep(steps, trace.CheckoutSubmitted, nil), findCheckoutStep(steps, trace.CheckoutCompleted, nil)
	}
	if held := findCheckoutStep(steps, trace.CallHeld, read.process); held != nil {
		p.ends[gatewayRound] = read.process.getSeries(trace.GatewayRoundStarted, 0, held.Peer).findCovering(held.Number)
	}
	p.ends[forwarding], p.ends[admission] = findCheckoutStep(steps, trace.RequestArrived, leader), findCheckoutStep(steps, trace.RequestAdmitted, leader)
	p.ends[keyLookup], p.ends[checks] = findCheckoutStep(steps, trace.PrepareQueued, leader), proposed
	for _, s := range steps {
		switch {
		case s.Kind == trace.RequestAnswered && s.process == leader && s.Time >= proposed.Time && p.ends[answering] == nil:
			p.ends[answering] = s
		case s.Kind == trace.ResponseWritten:
			p.responses = append(p.responses, s)
		}
	}
	if p.start == nil || p.ends[forwarding] == nil || p.ends[answering] == nil || len(p.responses) == 0 ||
		!c.addPrepare(p, steps, proposed) || !c.addEntry(p.ends[decisionEntry:], proposed, proposed.Group) {
		return nil
	}
	slices.SortFunc(p.responses, func(a, b *step) int { return cmp.Compare(b.Time, a.Time) })
	p.ends[response] = p.responses[0]
	return p
}

// addPrepare follows the prepare whose votes were the last before the decision.
func (c *cluster) addPrepare(p *path, steps series, proposed *step) bool {
	var queued, votes *step
	for _, s := range steps {
		if s.Kind != trace.PrepareQueued || s.process != proposed.process {
			continue
		}
		received := s.process.getSeries(trace.VotesReceived, s.Group, s.Peer).findCovering(s.Number)
		if received != nil && received.Number == s.Number && received.Time <= proposed.Time && (votes == nil || received.Time > votes.Time) {
			queued, votes = s, received
		}
	}
	if queued == nil {
		return false
	}
	findBatchStep := func(kind trace.Kind) *step {
		return c.batchSteps[batchKey{seriesKey{kind, queued.Group, queued.Peer}, queued.Number}]
	}
	p.participant, p.ends[earlierStages], p.ends[voteTransfer] = layout.GroupID(queued.Peer), queued, votes
	p.ends[prepareRound] = queued.process.getSeries(trace.BatchSent, queued.Group, queued.Peer).findCovering(queued.Number)
	p.ends[prepareTransfer], p.ends[voting] = findBatchStep(trace.BatchReceived), findBatchStep(trace.BatchAnswered)
	return p.ends[prepareTransfer] != nil && p.ends[voting] != nil && c.addEntry(p.ends[prepareEntry:], p.ends[prepareTransfer], p.participant)
}

// addEntry sets the ends of entryPhaseNames, for the entry of the command that a leader has queued at the step command.
func (c *cluster) addEntry(ends []*step, command *step, group layout.GroupID) bool {
	leader := command.process
	proposed := leader.getSeries(trace.EntryProposed, group, 0).findFirstFrom(command.Time)
	if proposed == nil {
		return false
	}
	delivered := leader.getSeries(trace.ProposalCommitted, group, 0).findCovering(proposed.Number)
	if delivered == nil || delivered.Number != proposed.Number {
		return false
	}
	applying := leader.getSeries(trace.EntryApplying, group, 0).findFirstFrom(delivered.Time)
	if applying == nil {
		return false
	}
	appended := leader.getSeries(trace.EntryAppended, group, 0).findCovering(applying.Number)
	committed := leader.getSeries(trace.EntryCommitted, group, 0).findCovering(applying.Number)
	if appended == nil || committed == nil {
		return false
	}
	ends[0], ends[1], ends[5], ends[6] = proposed, appended, committed, applying
	if acknowledgements := leader.listAcknowledgements(group, applying.Number); len(acknowledgements) >= quorumSize {
		if member := c.nodesByID[layout.NodeID(acknowledgements[quorumSize-1].Peer)]; member != nil {
			ends[2], ends[3], ends[4] = member.findLogWrite(group, applying.Number)
		}
	}
	return true
}

// findLogWrite returns nil for each step that the trace lacks.
func (p *process) findLogWrite(group layout.GroupID, index uint64) (appended, started, synced *step) {
	if appended = p.getSeries(trace.EntryAppended, group, 0).findCovering(index); appended == nil {
		return nil, nil, nil
	}
	queued := p.getSeries(trace.LogWriteQueued, 0, 0).findFirstFrom(appended.Time)
	if queued == nil {
		return appended, nil, nil
	}
	return appended, p.getSeries(trace.LogWriteStarted, 0, 0).findCovering(queued.Number), p.getSeries(trace.LogSynced, 0, 0).findCovering(queued.Number)
}

// visitPhases passes each phase that the checkout has, with its first and last step.
func (p *path) visitPhases(visit func(index phase, from, to *step)) {
	from := p.start
	for index, to := range p.ends {
		if to != nil {
			visit(phase(index), from, to)
			from = to
		}
	}
}

// measurePaths sets the durations. Two machines' clocks are aligned so that the fastest hops in both directions are equal.
// Each hop of a path has its reverse, so an error moves time only between those two.
func measurePaths(paths []*path) {
	type direction struct{ from, to string }
	fastestHops := map[direction]time.Duration{}
	for _, p := range paths {
		p.visitPhases(func(index phase, from, to *step) {
			if index == reception && len(p.responses) > 1 {
				return // Only aligned clocks tell which response the client received.
			}
			key := direction{from.process.Hostname, to.process.Hostname}
			if fastest, exists := fastestHops[key]; key.from != key.to && (!exists || to.Time-from.Time < fastest) {
				fastestHops[key] = to.Time - from.Time
			}
		})
	}
	measureHop := func(from, to *step) time.Duration {
		forward, hasForward := fastestHops[direction{from.process.Hostname, to.process.Hostname}]
		if reverse, hasReverse := fastestHops[direction{to.process.Hostname, from.process.Hostname}]; hasForward && hasReverse {
			return to.Time - from.Time - (forward-reverse)/2
		}
		return to.Time - from.Time
	}
	for _, p := range paths {
		if completed := p.ends[reception]; completed != nil {
			p.ends[response] = p.responses[max(0, slices.IndexFunc(p.responses, func(s *step) bool { return measureHop(s, completed) >= 0 }))]
		}
		p.visitPhases(func(index phase, from, to *step) {
			p.durations[index] = measureHop(from, to)
			p.total += p.durations[index]
		})
	}
}
