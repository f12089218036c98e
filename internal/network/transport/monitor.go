package transport

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/rtt"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// A link can fail in one direction, so only a pong proves its health. A ping shares the write of a message and its pong
// that of the next message back, so a link whose messages are answered costs no write and no wake-up. Otherwise each
// timeout starts a repair: the first asks for an immediate pong, and the later ones also probe for a relay and dial.

const (
	// minTimeout lets TCP repair a lost packet first, and exceeds the usual time that a request waits for its answer.
	minTimeout = minRetransmissionTimeout * 3 / 2
	// stallTimeoutCount is the number of silent timeouts after which TCP's backoff makes a new connection the quicker way.
	stallTimeoutCount = 6
	// outageTimeout is the silence after which a connection or handshake is replaced although the peer's kernel, or a proxy,
	// acknowledges it. A link is repaired for this long after its last traffic.
	outageTimeout = 2 * time.Second
	// idleTimeout closes an unused connection.
	idleTimeout = 3 * time.Minute
	// Congestion makes all links time out at once, and unlimited repairs would then sustain it (journal/experiments/performance/scaling.md).
	// The burst covers the first repairs of all links of a replica set.
	repairInterval   = 10 * time.Millisecond
	repairBurstCount = 16
)

// monitor schedules the repairs.
type monitor struct {
	// peers has those that await a pong, and until the next check those that no longer do.
	peers, duePeers []*peer
	// checkTime is the earliest time at which a repair can be due, or zero if it must be computed again.
	checkTime, idleCheckTime time.Duration
	// The few links between replicas, without which a group stops, do not wait behind the many links of gateways.
	replicaBudget, gatewayBudget repairBudget
}

// repairBudget is a token bucket.
type repairBudget struct{ availableTime time.Duration }

func (b *repairBudget) takeToken(now time.Duration) {
	b.availableTime = max(b.availableTime, now-repairBurstCount*repairInterval) + repairInterval
}

// linkState tracks the direct link's health.
type linkState struct {
	isPingPending, isUrgentPingPending, isPongPending, isPongUrgent bool
	isAwaitingPong, isMonitored                                     bool
	// awaitStartTime is when the wait for a pong began.
	awaitStartTime time.Duration
	// repairTime is when the wait for a pong times out, after repairDelay, and timeoutCount how often it has.
	repairTime, repairDelay time.Duration
	timeoutCount            int
	// roundTrip is the time from ping to pong, without the time for which the pong was deferred.
	roundTrip rtt.Estimator
	// receivedTimestamp is that of the peer's last ping.
	receivedTimestamp                uint32
	pingReceiveTime, pongReceiveTime time.Duration
	// lastTrafficTime covers all outgoing frames, lastMessageTime only this node's messages for the peer, and
	// lastReplicaMessageTime only those that involve no gateway.
	lastTrafficTime, lastMessageTime, lastReplicaMessageTime time.Duration
	// lastUrgentMessageTime excludes the topology's reports, for which no request waits.
	lastUrgentMessageTime time.Duration
}

// encodeTimestamp returns microseconds modulo 2^32. Only differences are used.
func encodeTimestamp(now time.Duration) uint32 { return uint32(now.Microseconds()) }

// getTimeout returns the time after which silence is unusual on this link.
func (p *peer) getTimeout() time.Duration {
	return p.roundTrip.GetTimeout(p.getMinTimeout(), outageTimeout/stallTimeoutCount)
}

func (p *peer) recordMessage(m *message.Message, now time.Duration) {
	p.lastTrafficTime, p.lastMessageTime = now, now
	if m.To.Port != message.TopologyPort {
		p.lastUrgentMessageTime = now
	}
	if !m.From.Port.IsGateway() && !m.To.Port.IsGateway() {
		p.lastReplicaMessageTime = now
	}
}

// recordTraffic precedes each frame on the direct link. One end of a link suffices to watch both directions, so an answer
// to the peer's ping has no ping, which would need another answer.
func (p *peer) recordTraffic(now time.Duration) {
	p.lastTrafficTime = now
	if p.isAwaitingPong {
		return
	}
	if p.connection == nil {
		p.awaitPong(now)
		p.startDial(now)
	} else if now-p.pingReceiveTime > p.getTimeout() {
		p.awaitPong(now)
		p.isPingPending = true
	}
}

func (p *peer) awaitPong(now time.Duration) {
	if p.isAwaitingPong {
		return
	}
	p.isAwaitingPong, p.timeoutCount, p.awaitStartTime = true, 0, now
	p.scheduleRepair(now)
	m := &p.transport.monitor
	if !p.isMonitored {
		p.isMonitored = true
		m.peers = append(m.peers, p)
	}
	m.checkTime = min(m.checkTime, p.repairTime)
	p.transport.scheduleTimers(p.repairTime)
}

func (p *peer) stopAwaitingPong() {
	p.isAwaitingPong = false
	p.relayState = relayState{}
	if m := &p.transport.monitor; p.repairTime <= m.checkTime {
		m.checkTime = 0
	}
}

func (p *peer) handlePing(f *frame, now time.Duration) {
	p.isPongPending, p.receivedTimestamp, p.pingReceiveTime = true, f.timestamp, now
	p.isPongUrgent = p.isPongUrgent || f.kind == urgentPingFrame
	if p.isPongUrgent && p.connection != nil {
		p.connection.writePending(now)
	}
}

func (p *peer) handlePong(f *frame, now time.Duration) {
	sample := time.Duration(int32(encodeTimestamp(now)-f.timestamp)) * time.Microsecond
	// The limit keeps one outage from delaying the detection of the next.
	p.roundTrip.Observe(min(max(sample, 0), p.getTimeout()))
	p.pongReceiveTime = now
	if p.relay != nil {
		p.transport.options.Logger.Debug("direct link recovered", "peer", p.name)
	}
	p.stopAwaitingPong()
}

// monitorLinks runs the due repairs, oldest first, and returns the time of its next call.
func (t *Transport) monitorLinks(now time.Duration) time.Duration {
	m := &t.monitor
	if now < m.checkTime {
		return m.checkTime
	}
	if now >= m.idleCheckTime {
		m.idleCheckTime = now + idleTimeout/3
		t.closeUndrainedConnections(now)
		t.retireIdleConnections(now)
	}
	m.duePeers = m.duePeers[:0]
	for _, p := range m.peers {
		if !p.isAwaitingPong || now < p.repairTime {
			continue
		}
		if p.isIdle(now) {
			p.stopAwaitingPong()
		} else {
			m.duePeers = append(m.duePeers, p)
		}
	}
	slices.SortFunc(m.duePeers, func(a, b *peer) int { return cmp.Compare(a.repairTime, b.repairTime) })
	for _, p := range m.duePeers {
		if budget := p.getBudget(now); budget.availableTime <= now {
			budget.takeToken(now)
			p.repairLink(now)
		}
	}
	m.updateCheckTime(now)
	return m.checkTime
}

func (m *monitor) updateCheckTime(now time.Duration) {
	m.checkTime = m.idleCheckTime
	awaiting := m.peers[:0]
	for _, p := range m.peers {
		p.isMonitored = p.isAwaitingPong
		if p.isMonitored {
			awaiting = append(awaiting, p)
			m.checkTime = min(m.checkTime, max(p.repairTime, p.getBudget(now).availableTime))
		}
	}
	m.peers = awaiting
}

func (p *peer) getBudget(now time.Duration) *repairBudget {
	if now-p.lastReplicaMessageTime < outageTimeout {
		return &p.transport.monitor.replicaBudget
	}
	return &p.transport.monitor.gatewayBudget
}

func (p *peer) isIdle(now time.Duration) bool {
	// Only a pong ends the use of a relay, which may have failed by the time of the next message.
	if p.relay != nil {
		return now-p.lastTrafficTime > idleTimeout
	}
	return len(p.queue) == 0 && now-p.lastTrafficTime > outageTimeout
}

func (p *peer) repairLink(now time.Duration) {
	if c := p.connection; c != nil {
		c.silence += p.repairDelay
		p.isUrgentPingPending = true
		c.writePending(now)
	}
	p.timeoutCount++
	p.scheduleRepair(now)
	if p.timeoutCount > 1 {
		p.probeRelays(now)
	}
	if p.needsConnection() {
		p.startDial(now)
	}
}

func (p *peer) scheduleRepair(now time.Duration) {
	p.repairDelay = p.getTimeout()
	if p.timeoutCount > 1 { // The repair included probes, which cross two links.
		p.repairDelay *= 2
	}
	p.repairDelay = max(p.repairDelay, p.getBackoff(now))
	p.repairTime = now + p.repairDelay
}

func (p *peer) needsConnection() bool {
	c := p.connection
	if c == nil || !p.isAwaitingPong {
		return p.isAwaitingPong
	}
	if p.transport.isCut(p.id) {
		return false
	}
	return c.silence > p.getSlowPeerTimeout() || c.silence > stallTimeoutCount*p.getTimeout() && isRetransmitting(c.conn.GetDescriptor())
}

// closeUndrainedConnections ends the retired connections whose peers do not answer the closeFrame.
func (t *Transport) closeUndrainedConnections(now time.Duration) {
	for c := range t.connections {
		if c.isRetired && now-c.lastReadTime > idleTimeout {
			c.close()
		}
	}
}

func (t *Transport) retireIdleConnections(now time.Duration) {
	for c := range t.connections {
		if now-max(c.lastReadTime, c.peer.lastTrafficTime) > idleTimeout {
			c.retire()
		}
	}
}
