package loadsim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// tunnel is a single-threaded process that forwards all packets of a machine, on that machine's cores.
type tunnel struct {
	*timeline
	costs   *Costs
	machine *machine // nil for a generator, which has a core to spare
	// queue starts with the packet that is forwarded at busyUntil.
	queue     []tunnelPacket
	busyUntil time.Duration
	cpuTime   time.Duration
}

type tunnelPacket struct {
	size    int
	forward func(now time.Duration)
	// writtenAt is in the time of the writing thread, less its preemptedTime.
	writtenAt time.Duration
}

func (c *Costs) hasTunnel() bool { return c.TunnelPacket > 0 }

func (t *tunnel) addPacket(size int, forward func(now time.Duration)) {
	if !t.costs.hasTunnel() {
		forward(t.now)
		return
	}
	t.queue = append(t.queue, tunnelPacket{size: size, forward: forward})
	if len(t.queue) == 1 {
		t.startPacket()
	}
}

func (t *tunnel) startPacket() {
	cost := t.costs.TunnelPacket + scaleByKiB(t.costs.TunnelKiB, t.queue[0].size)
	var preempted *thread
	if t.machine != nil && t.machine.process != nil {
		preempted = t.machine.process.selectPreemptedThread(nil)
	}
	var resumeLatency time.Duration
	if t.busyUntil < t.now && preempted == nil {
		resumeLatency = min((t.now-t.busyUntil)/10, t.costs.MaxResumeLatency)
		cost += t.costs.TunnelWakeUp
	}
	elapsed := cost
	if m := t.machine; m != nil {
		cost, elapsed = m.processor.execute(cost)
		m.usage.CPU += cost
		m.usage.TunnelCPU += cost
	}
	if preempted != nil { // Each gets half of the core.
		preempted.preempt(elapsed)
		elapsed = min(2*elapsed, preempted.now-t.now)
	}
	t.cpuTime += cost
	t.busyUntil = t.now + resumeLatency + elapsed
	t.schedule(t.busyUntil, t.finishPacket)
}

func (t *tunnel) finishPacket() {
	t.queue[0].forward(t.now)
	t.queue[0], t.queue = tunnelPacket{}, t.queue[1:]
	if len(t.queue) > 0 {
		t.startPacket()
	}
}

// selectPreemptedThread returns the thread whose core the tunnel shares, or nil if a core is idle. starting counts as running.
func (p *process) selectPreemptedThread(starting *thread) *thread {
	if len(p.threads) < p.cluster.CoreCount {
		return nil
	}
	for _, t := range p.threads {
		if t.now < p.now && t != starting {
			return nil
		}
	}
	return p.threads[p.random.IntN(len(p.threads))]
}

// waitForTunnel reports whether an idle thread takes over the tunnel's core, which saves the cost of waking an idle one.
func (t *thread) waitForTunnel() bool {
	p := t.process
	if !p.costs.hasTunnel() || p.tunnel.busyUntil < p.now || p.selectPreemptedThread(t) == nil {
		return false
	}
	t.preempt(p.tunnel.busyUntil - p.now)
	return true
}

// preempt delays the rest of the current iteration.
func (t *thread) preempt(duration time.Duration) {
	t.now += duration
	t.preemptedTime += duration
	t.process.runQueueTime += duration
}

// writePacket calls forward once the thread has reached its current time and the packet has passed the tunnel.
func (t *thread) writePacket(size int, forward func(now time.Duration)) {
	if p, writtenAt := t.process, t.now; !p.costs.hasTunnel() {
		if writtenAt-p.now < placement.Window {
			forward(writtenAt)
		} else { // The process may end before so long an iteration does.
			p.schedule(writtenAt, func() { forward(writtenAt) })
		}
		return
	}
	t.written = append(t.written, tunnelPacket{size, forward, t.now - t.preemptedTime})
	if len(t.written) == 1 {
		t.process.schedule(t.now, t.releasePackets)
	}
}

func (t *thread) releasePackets() {
	for p := t.process; len(t.written) > 0; t.written = t.written[1:] {
		packet := t.written[0]
		if at := packet.writtenAt + t.preemptedTime; at > p.now {
			p.schedule(at, t.releasePackets)
			return
		}
		p.tunnel.addPacket(packet.size, packet.forward)
	}
}

// acknowledgementDelay is just below the transport's retransmission timeout.
const acknowledgementDelay = 18 * time.Millisecond

// scheduleAcknowledgement charges both tunnels for TCP's acknowledgement, unless a write to peer carries it in time.
func (p *process) scheduleAcknowledgement(peer *machine) {
	if _, isScheduled := p.unacknowledgedSince[peer.ID]; isScheduled || !p.costs.hasTunnel() {
		return
	}
	receivedAt := p.now
	p.unacknowledgedSince[peer.ID] = receivedAt
	p.schedule(receivedAt+acknowledgementDelay, func() {
		if p.unacknowledgedSince[peer.ID] != receivedAt {
			return
		}
		delete(p.unacknowledgedSince, peer.ID)
		p.tunnel.addPacket(0, func(now time.Duration) {
			p.scheduleRemote(peer.timeline, now+p.getDelay(peer), func() { peer.tunnel.addPacket(0, func(time.Duration) {}) })
		})
	})
}
