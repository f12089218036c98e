package gateway

import (
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// A round whose calls are unanswered lasts 1/roundsPerLatency of their latency, from minRoundInterval up to
// maxRoundInterval. A leader reads the requests of every gateway separately, so a slow one needs longer rounds.
// A steady latency is distance and not load, so it counts only up to maxDeviationCount times its deviation.
const (
	roundsPerLatency   = 10
	maxDeviationCount  = 12
	minRoundInterval   = 5 * message.RoundInterval / 8
	maxRoundInterval   = 3 * message.RoundInterval
	latencyDecayRounds = 64
)

// From minCongestedLatency on, packets cost more time than waits do. A gateway then stays with its relays, all messages of
// relayed calls pass the relay and wait for a round, and those rounds are longer (journal/decisions/performance/relay-packets.md).
const (
	minCongestedLatency       = 50 * time.Millisecond
	congestedRoundsPerLatency = 7
)

var _ message.Batcher = (*Gateway)(nil)

// round holds the calls for other nodes until the next round starts.
type round struct {
	requester *rpc.Requester
	// waitSender is for calls that pass a relay. hasRelayTraffic means that it or Gateway.responder has messages.
	waitSender      *rpc.WaitSender
	hasRelayTraffic bool
	// hasRelayedCall means that the next round has a call to or from a relay.
	hasRelayedCall bool
	recorder       *trace.Recorder
	port           message.Port
	// number is that of the last round, of which awaitedCount calls are unanswered. heldCount calls are in the next.
	number                  uint64
	awaitedCount, heldCount int
	endsAt                  time.Time
	// latency is the highest recent mean of any flow. It decays slowly, because that of an overloaded flow varies.
	latency time.Duration
}

func newRound(outbox message.Outbox, random *rand.Rand) round {
	return round{requester: rpc.NewRequester(outbox, random), waitSender: rpc.NewWaitSender(outbox), recorder: outbox.Recorder, port: outbox.Self.Port}
}

// selectRequester returns the Requester for the next copy of a call.
func (g *Gateway) selectRequester(p *pendingCall) *rpc.Requester {
	if g.GetLeader(p.call.Group) == g.self {
		return g.requester
	}
	r := &g.round
	if p.roundNumber <= r.number {
		r.removeCall(p)
		p.roundNumber = r.number + 1
		r.heldCount++
		r.hasRelayedCall = r.hasRelayedCall || p.isRelayed || p.submission.origin != nil
		if id := r.recorder.SampleRequest(p.call.Request); id != 0 {
			r.recorder.Record(trace.Event{Kind: trace.CallHeld, CheckoutID: id, Peer: uint16(r.port), Number: p.roundNumber})
		}
		roundTrip := &g.getFlow(p).roundTrip
		r.latency = max(r.latency, min(roundTrip.GetMean(), maxDeviationCount*roundTrip.GetDeviation()))
	}
	return r.requester
}

// selectWaitSender returns the WaitSender for a message about a call, which can be nil.
func (g *Gateway) selectWaitSender(p *pendingCall) *rpc.WaitSender {
	if p == nil || !p.isRelayed && p.submission.origin == nil {
		return g.waitSender
	}
	g.round.hasRelayTraffic = true
	return g.round.waitSender
}

// flushRelayTraffic reports whether there was any.
func (g *Gateway) flushRelayTraffic(now time.Time) bool {
	if !g.round.hasRelayTraffic {
		return false
	}
	g.round.hasRelayTraffic = false
	g.responder.Flush(now)
	g.round.waitSender.Flush()
	return true
}

func (r *round) isCongested() bool { return r.latency >= minCongestedLatency }

func (r *round) removeCall(p *pendingCall) {
	if p.roundNumber == r.number && r.number > 0 {
		r.awaitedCount--
	}
}

// StartRound implements message.Batcher.
func (g *Gateway) StartRound(now time.Time) bool {
	r := &g.round
	hasSent := g.flushRelayTraffic(now)
	if r.heldCount == 0 {
		return hasSent
	}
	r.number++
	r.recorder.Record(trace.Event{Kind: trace.GatewayRoundStarted, Peer: uint16(r.port), Number: r.number})
	r.requester.Flush()
	interval := min(max(r.latency/roundsPerLatency, minRoundInterval), maxRoundInterval)
	if r.hasRelayedCall && r.isCongested() {
		interval = min(r.latency/congestedRoundsPerLatency, message.RoundTimeout)
	}
	r.hasRelayedCall = false
	r.awaitedCount, r.heldCount, r.endsAt = r.heldCount, 0, now.Add(interval)
	r.latency -= r.latency / latencyDecayRounds
	return true
}

// GetRoundDeadline implements message.Batcher.
func (g *Gateway) GetRoundDeadline() time.Time {
	if g.round.awaitedCount == 0 {
		return time.Time{}
	}
	return g.round.endsAt
}
