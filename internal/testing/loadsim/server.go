package loadsim

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// One poll reads a bounded number of sockets, and one buffer from each of the few with HTTP/2.
const maxPolledSocketCount, maxPolledFrameCount = 256, 2048

// maxStartedCount is the API's bound on the requests that one poll decodes. One buffer has about as many of requestBytes.
const maxStartedCount = 1024

const frameBytes = 128

// server models one loop of the HTTP layer.
type server struct {
	process *process
	loop    *loop
	// input waits in the sockets, cancellations included, and completed for the end of the iteration.
	input     []frame
	completed []*attempt
	// hasBacklog means that the last poll has left input, which is read without waiting for the round.
	hasBacklog bool
	backlog    admission.InputBacklog
	lateSince  time.Time
}

type frame struct {
	attempt        *attempt
	isCancellation bool
	arrivedAt      time.Duration
}

func newServer(p *process) *server {
	s := &server{process: p, loop: p.addLoop(placement.Client)}
	s.loop.server = s
	return s
}

func (m *machine) receiveFrames(g *generator, connectionIndex int, frames []frame) {
	switch p := m.process; {
	case m.isOff || m.isCutFromClients:
	case p == nil:
		m.scheduleRemote(g.timeline, m.now+m.costs.LocalRoundTrip/2, func() { g.resetConnection(m.ID) })
	default:
		s := p.servers[connectionIndex%len(p.servers)]
		for _, f := range frames {
			f.arrivedAt = m.now
			s.input = append(s.input, f)
		}
		s.loop.thread.scheduleIteration(s.loop.thread.getRoundDeadline())
	}
}

func (s *server) readRequests() {
	p := s.process
	var submissions []*gateway.Submission
	unsubmittedWork := map[layout.GroupID]admission.Work{}
	var readGenerators []*generator
	count := min(len(s.input), maxPolledSocketCount)
	if s.input[0].attempt.isMultiplexed {
		count = min(len(s.input), maxPolledFrameCount)
	}
	now, hasShed := p.convertTime(s.loop.thread.now), false
	isReadShed := s.backlog.ShedRead(now, p.convertTime(s.input[0].arrivedAt), count*frameBytes, &s.lateSince)
	for index, f := range s.input[:count] {
		if len(submissions) == maxStartedCount {
			count = index
			break
		}
		a := f.attempt
		if !a.isMultiplexed {
			p.charge(p.costs.SocketRead)
		} else if !slices.Contains(readGenerators, a.generator) {
			p.charge(p.costs.SocketRead)
			readGenerators = append(readGenerators, a.generator)
		}
		priority := priorities[a.operation.kind]
		isMultiplexedWrite := a.isMultiplexed && priority == admission.Write
		switch {
		case f.isCancellation:
			p.charge(p.costs.RPC)
			a.IsCancelled.Store(true)
		case isMultiplexedWrite && isReadShed || p.engine.Gateways[0].IsShedding(priority, a.Calls[0].Group, unsubmittedWork[a.Calls[0].Group]):
			if isMultiplexedWrite && hasShed {
				s.refuseRequest(a, p.costs.UnroutedRefusal)
			} else {
				s.refuseRequest(a, p.costs.Refusal)
			}
			if hasShed = true; isMultiplexedWrite && isReadShed {
				s.backlog.ObserveShedWrites(now)
			}
		default:
			a.FollowsBacklog = a.isMultiplexed && s.backlog.IsOverloaded(now)
			s.startRequest(a)
			submissions = append(submissions, &a.Submission)
			if a.operation.kind != read && a.operation.kind != feedPage {
				unsubmittedWork[a.Calls[0].Group] += a.MeasureWork()
			}
		}
	}
	if !s.lateSince.IsZero() {
		s.backlog.ObserveLateStarts(now, len(submissions))
	}
	s.input = s.input[count:]
	s.hasBacklog = len(s.input) > 0
	if len(submissions) > 0 {
		m := message.Message{To: message.Address{Node: p.ID, Port: message.GatewayPort}, Event: submissions}
		s.loop.call(p.primary, func() { p.deliver(m) })
	}
}

func (s *server) refuseRequest(a *attempt, cost time.Duration) {
	s.process.charge(cost)
	for i := range a.Calls {
		a.Calls[i].Response.Code = schema.Overloaded
	}
	s.completed = append(s.completed, a)
}

// call executes a function that belongs to target: at once if the loops share a thread.
func (l *loop) call(target *loop, execute func()) {
	if l.thread == target.thread {
		execute()
	} else {
		l.post(execute)
	}
}

func (s *server) startRequest(a *attempt) {
	p := s.process
	p.charge(p.costs.Request)
	for _, call := range a.Calls {
		p.charge(scaleByKiB(p.costs.RequestKiB, len(call.Request)))
	}
	a.recordStep(&p.recorder, trace.RequestRead, s.loop.thread.now)
	a.Timeout = gateway.DefaultTimeout
	a.OnDone = func() {
		p.primary.call(s.loop, func() {
			a.recordStep(&p.recorder, trace.ResponseWritten, s.loop.thread.now)
			s.completed = append(s.completed, a)
			s.loop.wake()
		})
	}
}

func (s *server) writeResponses() {
	p, completed := s.process, s.completed
	s.completed = nil
	slices.SortStableFunc(completed, func(a, b *attempt) int { return cmp.Compare(a.generator.index, b.generator.index) })
	for len(completed) > 0 {
		g, count := completed[0].generator, 1
		for completed[0].isMultiplexed && count < len(completed) && completed[count].generator == g {
			count++
		}
		written := completed[:count]
		completed = completed[count:]
		p.chargeWrite(0) // Costs.Request covers the bytes.
		s.loop.thread.writePacket(count*responseBytes, func(now time.Duration) {
			p.scheduleRemote(g.timeline, now+p.costs.LocalRoundTrip/2+p.conditions.Delay, func() { g.receiveResponses(written) })
		})
	}
}

// priorities is what the HTTP layer can tell from the head of a request.
var priorities = [kindCount]admission.Priority{
	checkout: admission.Write, duplicate: admission.Write, greedyCheckout: admission.Write, largeWrite: admission.Write, read: admission.Read,
	creation: admission.Bulk, feedPage: admission.Bulk, largeBatch: admission.Bulk,
}
