package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tickInterval is also the minimum interval between pings, and the longest that a pong is deferred.
	tickInterval = 20 * time.Millisecond
	// suspectTimeout, plus the usual response time, is how long a ping goes unanswered before relays are probed.
	suspectTimeout = 55 * time.Millisecond
	// maxResponseSample excludes outages from the response time estimate.
	maxResponseSample = 400 * time.Millisecond
	// suspectPingInterval is the interval between pings on a suspect link.
	suspectPingInterval = 50 * time.Millisecond
	// stallTimeout is the silence after which a connection is replaced if TCP is retransmitting.
	stallTimeout = 200 * time.Millisecond
	// silenceTimeout is the silence after which it is replaced regardless, since a proxy may acknowledge the data.
	silenceTimeout = 2 * time.Second
	// trafficTimeout is how long after the last traffic a failed link is still pinged, probed and dialed.
	trafficTimeout = 2 * time.Second
	idleTimeout    = 3 * time.Minute
	// overloadTickInterval is the time between two ticks that shows this process to be short of CPU.
	overloadTickInterval = 200 * time.Millisecond
	// Congestion makes all links suspect at once. In a cluster of more than maxUnlimitedPeerCount nodes their pings,
	// probes and dials would then sustain it, so links outside the replica set share one round per repairSpacing.
	maxUnlimitedPeerCount = 16
	repairSpacing         = 40 * time.Millisecond
	// maxStreamRepairInterval applies to the few links between leaders, without which checkouts stop.
	maxStreamRepairInterval = 250 * time.Millisecond
	maxRepairBackoff        = time.Second
	maxRepairInterval       = 5 * time.Second
)

// monitor lists the peers that need periodic checks. Its goroutine does not tick while there are none.
type monitor struct {
	mutex     sync.Mutex
	activated []*peer
	// activationTime is when the first of them was added.
	activationTime time.Duration
	wake           chan struct{}
	// dialingPeerCount is the number of peers that needed a connection at the last tick.
	dialingPeerCount atomic.Int64
	lastOverloadTime atomic.Int64
	// limitedSuspectCount is the number of suspect links with isRepairLimited at the last tick.
	limitedSuspectCount atomic.Int64
}

// getRepairInterval returns the least time between two rounds of pings, probes and dials on a suspect link.
func (p *peer) getRepairInterval() time.Duration {
	if !p.isRepairLimited {
		return 0
	}
	limit := maxRepairInterval
	if p.carriesStream {
		limit = maxStreamRepairInterval
	}
	// Rounds that have not helped are repeated less and less often.
	var backoff time.Duration
	if p.unansweredSince != 0 && p.relay.Load() == nil {
		backoff = min((p.lastRepairTime-p.unansweredSince)/2, maxRepairBackoff)
	}
	return max(min(time.Duration(p.transport.monitor.limitedSuspectCount.Load())*repairSpacing, limit), backoff)
}

func (p *peer) isSuspectLocked(now time.Duration) bool {
	return p.unansweredSince != 0 && (p.relay.Load() != nil || now-p.unansweredSince > suspectTimeout+p.responseTime)
}

// isOverloaded reports whether this process was recently so slow that its timeouts say little about its peers.
func (m *monitor) isOverloaded(now time.Duration) bool {
	return now-time.Duration(m.lastOverloadTime.Load()) < silenceTimeout
}

// linkState tracks the direct link's health. Only a pong proves health, because a link can fail in one direction.
// Pings and pongs share writes with messages where they can.
type linkState struct {
	monitored                                   bool
	pingPending, urgentPingPending, pongPending bool
	// unansweredSince is the time of the oldest unanswered ping, or zero.
	unansweredSince            time.Duration
	lastPingTime, lastPongTime time.Duration
	// carriesStream is set by a message between two groups, until the traffic ends.
	carriesStream  bool
	lastRepairTime time.Duration
	// responseTime is the moving average of the time from ping to pong.
	responseTime time.Duration
	// lastTrafficTime covers all outgoing frames; lastMessageTime only this node's messages for the peer.
	lastTrafficTime, lastMessageTime time.Duration
}

func (p *peer) recordTrafficLocked(now time.Duration) {
	p.lastTrafficTime = now
	if p.unansweredSince == 0 && now-p.lastPingTime >= tickInterval {
		p.unansweredSince, p.lastPingTime, p.pingPending = now, now, true
	}
	p.startMonitoringLocked()
}

func (p *peer) startMonitoringLocked() {
	if p.monitored {
		return
	}
	p.monitored = true
	m := &p.transport.monitor
	m.mutex.Lock()
	if len(m.activated) == 0 {
		m.activationTime = p.transport.readClock()
	}
	m.activated = append(m.activated, p)
	m.mutex.Unlock()
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

func (p *peer) handlePing() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pongPending = true
	p.startMonitoringLocked()
}

func (p *peer) handlePong(now time.Duration) {
	p.mutex.Lock()
	relayed := p.relay.Load() != nil
	if sample := now - p.unansweredSince; sample < maxResponseSample {
		p.responseTime += (sample - p.responseTime) / 8
	}
	p.unansweredSince, p.lastPongTime = 0, now
	p.clearRelayLocked()
	p.mutex.Unlock()
	if relayed {
		p.transport.options.Logger.Debug("direct link recovered", "peer", p.name)
	}
}

func (t *Transport) runMonitor() {
	m := &t.monitor
	idleTicker := time.NewTicker(idleTimeout / 3)
	defer idleTicker.Stop()
	timer := time.NewTimer(tickInterval)
	defer timer.Stop()
	var (
		peers []*peer
		batch sendBatch
		wake  chan struct{} // nil while the timer is set
	)
	lastTickTime, skipped := t.readClock(), false
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-idleTicker.C:
			t.closeIdleConnections(t.readClock())
			continue
		case <-wake:
		case <-timer.C:
			now := t.readClock()
			m.mutex.Lock()
			if len(peers) == 0 {
				lastTickTime = now
				if len(m.activated) > 0 {
					lastTickTime = m.activationTime
				}
			}
			peers = append(peers, m.activated...)
			m.activated = m.activated[:0]
			m.mutex.Unlock()
			elapsed := now - lastTickTime
			if lastTickTime = now; elapsed > overloadTickInterval {
				m.lastOverloadTime.Store(int64(now))
			}
			// After a pause of this process, the pongs are probably waiting in its sockets.
			if skipped = !skipped && elapsed > 3*tickInterval; skipped {
				break
			}
			if peers = t.checkPeers(peers, now, &batch); len(peers) == 0 {
				wake = m.wake
				continue
			}
		}
		wake = nil
		timer.Reset(tickInterval)
	}
}

// checkPeers returns the peers that need further checks.
func (t *Transport) checkPeers(peers []*peer, now time.Duration, batch *sendBatch) []*peer {
	var suspectCount int64
	for _, p := range peers {
		p.mutex.Lock()
		if p.isRepairLimited && p.isSuspectLocked(now) {
			suspectCount++
		}
		p.mutex.Unlock()
	}
	t.monitor.limitedSuspectCount.Store(suspectCount)
	remaining, dialingPeerCount := peers[:0], int64(0)
	for _, p := range peers {
		p.mutex.Lock()
		if p.checkLinkLocked(now, batch) {
			dialingPeerCount++
		}
		if p.monitored {
			remaining = append(remaining, p)
		}
		p.mutex.Unlock()
		p.flush(now)
	}
	t.monitor.dialingPeerCount.Store(dialingPeerCount)
	t.sendBatch(batch)
	return remaining
}

// checkLinkLocked pings, probes and dials as needed, and reports whether the peer needs a new connection.
func (p *peer) checkLinkLocked(now time.Duration, batch *sendBatch) bool {
	// Only a pong ends the use of a relay, which may have failed by the time of the next message.
	if idleTime := now - p.lastTrafficTime; len(p.queue) == 0 && idleTime > trafficTimeout && (p.relay.Load() == nil || idleTime > idleTimeout) {
		p.monitored, p.carriesStream, p.queue = false, false, nil
		p.clearRelayLocked()
		return false
	}
	if p.isSuspectLocked(now) {
		if now-max(p.unansweredSince, p.lastRepairTime) < p.getRepairInterval() {
			return false
		}
		if p.lastRepairTime = now; now-p.lastPingTime >= suspectPingInterval {
			p.lastPingTime, p.urgentPingPending = now, true
		}
		p.probeRelaysLocked(now, batch)
	}
	if !p.needsConnectionLocked(now) {
		return false
	}
	overloaded := p.transport.monitor.isOverloaded(now)
	if p.handshakeCount == 0 && !overloaded {
		p.expireFramesLocked(now)
	}
	if p.handshakeCount == 0 || !overloaded {
		p.dialIfDueLocked(now)
	}
	return true
}

func (p *peer) needsConnectionLocked(now time.Duration) bool {
	c := p.connection
	if c == nil {
		return len(p.queue) > 0 || p.unansweredSince != 0
	}
	if p.unansweredSince == 0 || p.hasInjectedFault() {
		return false
	}
	silence := now - max(p.unansweredSince, time.Duration(c.lastReadTime.Load()))
	return silence > silenceTimeout && !p.transport.monitor.isOverloaded(now) ||
		silence > stallTimeout && c.socket.isRetransmitting()
}

func (t *Transport) closeIdleConnections(now time.Duration) {
	for _, p := range t.peers {
		p.mutex.Lock()
		if c := p.connection; c != nil && now-max(p.lastTrafficTime, time.Duration(c.lastReadTime.Load())) > idleTimeout {
			p.retireLocked(c)
			p.unansweredSince = 0
			p.clearRelayLocked()
		}
		p.mutex.Unlock()
	}
}
