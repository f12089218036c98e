package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// pathProbeTimeout is a storefront's timeout: a slower path fails its checkouts too.
	pathProbeTimeout = 500 * time.Millisecond
	// pathProbeLifetime bounds the log entries that health checks cause in an idle cluster.
	pathProbeLifetime = 200 * time.Millisecond
)

// pathProbe answers Ping requests. It waits for a commit in this group's log and in that of each participant, as a
// checkout does. The response lists the participants that did not commit in time.
type pathProbe struct {
	// callers is empty unless the probe is running.
	callers               []rpc.Caller
	startedAt, finishedAt time.Time
	isCommitted           bool
	awaited               []awaitedBatch
	response              schema.Response
}

type awaitedBatch struct {
	stream *outgoingStream
	number uint64
}

func (b awaitedBatch) isAnswered() bool { return b.stream.GetFirstNumber() > b.number }

func (l *leader) receivePing(now time.Time, caller rpc.Caller) {
	switch p := l.probe; {
	case p != nil && len(p.callers) > 0:
		p.callers = append(p.callers, caller)
	case p != nil && now.Sub(p.finishedAt) < pathProbeLifetime:
		l.responder.Respond(caller, p.response)
	default:
		l.startProbe(now, caller)
	}
}

func (l *leader) startProbe(now time.Time, caller rpc.Caller) {
	p := &pathProbe{callers: []rpc.Caller{caller}, startedAt: now}
	l.proposer.ConfirmRead(func(_ time.Time, isConfirmed bool) { p.isCommitted = isConfirmed })
	for _, s := range l.streams {
		if !s.HasUnanswered() {
			s.SendBatch(now)
		}
		p.awaited = append(p.awaited, awaitedBatch{s, s.GetFirstNumber()})
	}
	l.probe = p
}

// finishProbe responds once the probe is complete or has timed out. Until then it returns the time of the timeout.
func (l *leader) finishProbe(now time.Time) (wakeAt time.Time) {
	p := l.probe
	if p == nil || len(p.callers) == 0 {
		return time.Time{}
	}
	p.awaited = slices.DeleteFunc(p.awaited, awaitedBatch.isAnswered)
	isComplete := p.isCommitted && len(p.awaited) == 0
	if deadline := p.startedAt.Add(pathProbeTimeout); !isComplete && now.Before(deadline) {
		return deadline
	}
	for _, batch := range p.awaited {
		p.response.Body = codec.AppendUint(p.response.Body, uint64(batch.stream.group))
	}
	if !p.isCommitted {
		p.response = schema.Response{Code: schema.Unavailable}
	}
	for _, caller := range p.callers {
		l.responder.Respond(caller, p.response)
	}
	p.callers, p.finishedAt = nil, now
	return time.Time{}
}
