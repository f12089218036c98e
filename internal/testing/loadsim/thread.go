package loadsim

import (
	"cmp"
	"math"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// This file models package eventloop, and has its constants.
const (
	dedicatedPollInterval = time.Millisecond
	maxPassCount          = 4

	never time.Duration = math.MaxInt64
)

// scheduler has at most one thread per core.
type scheduler struct {
	balancer
	primary         *loop
	shared, running *thread
	// threads has those with a loop.
	threads      []*thread
	runQueueTime time.Duration
}

type loop struct {
	index                 int
	thread                *thread
	drivers               []*driver
	server                *server // nil unless the loop has client connections
	isPending             bool
	postedCount           int
	wakeAt, roundDeadline time.Duration
	windowBusyTime        time.Duration
}

// thread executes a whole iteration at the time of its start. Its own clock then is ahead of its machine's.
type thread struct {
	process                *process
	loops                  []*loop
	now, pollAt, pollLimit time.Duration
	// runAt is the time of the next iteration.
	runAt      time.Duration
	contention float64
	// written has the packets that have not reached the tunnel, by which the thread was delayed for preemptedTime.
	written       []tunnelPacket
	preemptedTime time.Duration
	// roundCheckedAt is when the thread last tested for the end of its loops' rounds.
	roundCheckedAt time.Duration
}

func (p *process) startScheduler() {
	p.planner.MaxThreadCount = p.cluster.CoreCount
	p.primary = p.addLoop(placement.Ordinary)
	p.shared = p.primary.thread
	p.running, p.threads = p.shared, []*thread{p.shared}
	p.shared.scheduleIteration(p.now)
}

func (p *process) addLoop(class placement.Class) *loop {
	p.allThreads = append(p.allThreads, &thread{process: p, runAt: never})
	l := &loop{index: len(p.allLoops), thread: p.allThreads[0]}
	p.allLoops, l.thread.loops = append(p.allLoops, l), append(l.thread.loops, l)
	p.planner.AddLoop(class)
	return l
}

// charge adds CPU time to the running thread.
func (p *process) charge(cost time.Duration) {
	if p.conditions.Slowdown > 0 {
		cost = time.Duration(float64(cost) * p.conditions.Slowdown)
	}
	cost, runningTime := p.processor.execute(cost)
	elapsed := time.Duration(float64(runningTime) * p.running.contention)
	p.running.now += elapsed
	p.runQueueTime += max(elapsed-runningTime, 0)
	p.usage.CPU += cost
}

func (l *loop) wake() {
	l.isPending = true
	if t := l.thread; t != t.process.running {
		t.scheduleIteration(t.now)
	}
}

// post executes a function when the machine has reached the time of the loop's thread.
func (l *loop) post(execute func()) {
	l.postedCount++
	l.thread.process.schedule(l.thread.now, func() {
		l.postedCount--
		execute()
	})
}

func (t *thread) scheduleIteration(at time.Duration) {
	at = max(at, t.now, t.process.now)
	if at >= t.runAt {
		return
	}
	t.runAt = at
	t.process.schedule(at, func() {
		if t.runAt == at {
			t.runAt = never
			t.iterate()
		}
	})
}

func (t *thread) iterate() {
	p := t.process
	if resumeAt := p.now.Truncate(stopPeriod) + stopPeriod*time.Duration(p.conditions.StoppedPercent)/100; p.now < resumeAt {
		t.scheduleIteration(resumeAt)
		return
	}
	if t.now > p.now && t.preemptedTime > 0 {
		t.scheduleIteration(t.now)
		return
	}
	t.contention = p.cluster.cores.addRunnable(t)
	p.running = t
	if t.now < p.now {
		t.now = p.now
		p.usage.WakeUpCount++
		if !t.waitForTunnel() {
			p.charge(p.costs.WakeUp)
		}
	}
	p.charge(p.costs.Iteration)
	if t == p.shared {
		t.runStep(p.primary, func(*loop) { p.readPeerSockets() })
	}
	t.runDueLoops()
	isRoundOver := t.now >= t.getRoundDeadline()
	t.roundCheckedAt = t.now
	t.pollServers(isRoundOver)
	if p.cluster.HasPipelinedRounds {
		t.startRound(t.listAnsweredLoops())
	} else if isRoundOver {
		t.startRound(t.loops)
	}
	for _, l := range t.loops {
		t.runStep(l, (*loop).writeOutput)
	}
	p.running = nil
	if t == p.shared && t.now-p.windowStart >= placement.Window {
		p.balanceLoad(t.now)
	}
	t.scheduleIteration(t.getWakeTime(isRoundOver))
}

func (t *thread) getRoundDeadline() time.Duration {
	deadline := t.pollAt
	for _, l := range t.loops {
		deadline = max(deadline, l.roundDeadline)
	}
	if t.pollLimit == 0 && deadline > t.now {
		t.pollLimit = max(deadline, t.now+message.RoundTimeout)
	}
	return min(deadline, cmp.Or(t.pollLimit, never))
}

func (t *thread) getWakeTime(hasStartedRound bool) time.Duration {
	wakeAt, roundDeadline := never, t.getRoundDeadline()
	if !hasStartedRound || roundDeadline > t.now {
		wakeAt = roundDeadline
	}
	for _, l := range t.loops {
		if l.isPending || l.server != nil && l.server.hasBacklog {
			return t.now
		}
		wakeAt = min(wakeAt, l.wakeAt)
		if t.process.cluster.HasPipelinedRounds && l.roundDeadline > t.roundCheckedAt {
			wakeAt = min(wakeAt, l.roundDeadline)
		}
		if l.server != nil && len(l.server.input) > 0 {
			wakeAt = min(wakeAt, roundDeadline)
		}
	}
	return wakeAt
}

func (t *thread) runStep(l *loop, step func(*loop)) {
	start := t.now
	step(l)
	l.windowBusyTime += t.now - start
}

func (t *thread) runDueLoops() {
	start := t.now
	for range maxPassCount {
		for _, l := range t.loops {
			if l.isPending || l.wakeAt <= start {
				t.runStep(l, (*loop).runPending)
			}
		}
		if t.now-start >= message.RoundInterval {
			return
		}
	}
}

func (t *thread) pollServers(isRoundOver bool) {
	if isRoundOver {
		t.pollLimit = 0
	}
	for _, l := range t.loops {
		if l.server == nil || len(l.server.input) == 0 || !isRoundOver && !l.server.hasBacklog {
			continue
		}
		if t != t.process.shared {
			t.pollAt = t.now + dedicatedPollInterval
		}
		t.runStep(l, func(l *loop) { l.server.readRequests() })
	}
	t.runDueLoops()
}

func (t *thread) listAnsweredLoops() []*loop {
	first := len(t.loops)
	for first > 0 && t.now >= t.loops[first-1].roundDeadline {
		first--
	}
	return t.loops[first:]
}

func (t *thread) startRound(loops []*loop) {
	for _, l := range loops {
		if l.isPending {
			t.runStep(l, (*loop).runPending)
		}
		t.runStep(l, (*loop).startRound)
	}
	t.runDueLoops()
}

func (l *loop) runPending() {
	l.isPending, l.wakeAt, l.roundDeadline = false, never, 0
	for _, d := range l.drivers {
		d.runActor()
		d.dispatchOutput()
		l.wakeAt = min(l.wakeAt, d.wakeAt)
		if d.batcher != nil {
			l.roundDeadline = max(l.roundDeadline, d.batcher.GetRoundDeadline().Sub(d.process.clockEpoch))
		}
	}
}

func (l *loop) startRound() {
	for _, d := range l.drivers {
		if d.batcher != nil && d.batcher.StartRound(d.process.convertTime(l.thread.now)) {
			d.wakeAt, l.isPending = 0, true
		}
		d.dispatchOutput()
	}
}

func (l *loop) writeOutput() {
	if p := l.thread.process; l == p.primary {
		p.writePeerSockets()
		p.writeLog()
	} else if l.server != nil {
		l.server.writeResponses()
	}
}
