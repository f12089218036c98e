package eventloop

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

const (
	// maxWait only gives the wait a finite timeout.
	maxWait = time.Second
	// dedicatedPollInterval replaces the rounds of a Loop with sockets outside the shared thread, where it cannot see those of the replicas.
	dedicatedPollInterval = time.Millisecond
	// BackgroundSlice is the time after which a step of a background Loop should end.
	BackgroundSlice = 200 * time.Microsecond
	// maxPrimaryDelay is the time after which the primary Loop's input and output wait only for the current step
	// (journal/decisions/performance/raft-between-steps.md).
	maxPrimaryDelay = 500 * time.Microsecond
)

// thread runs Loops in one goroutine. Except for the shared one, it ends when it has none.
type thread struct {
	scheduler *Scheduler
	// loops is in the order of creation.
	loops []*Loop
	// waiter has wakeDescriptor, and a gate for each of loops that has sockets. That of the shared thread also has the
	// sockets of the primary Loop.
	waiter         *poller
	wakeDescriptor int
	isWaiting      atomic.Bool
	// roundCheckedAt is when the thread last tested for the end of the round.
	now, roundCheckedAt, pollAt time.Time
	// iterationStart is the end of the last wait.
	iterationStart, yieldAt time.Time
	// primaryServedAt is the end of the last wait or of the last writes.
	primaryServedAt time.Time
	// backgroundIndex is the index in loops of the last background Loop that has run.
	backgroundIndex int
	// pollLimit is set by the first round after a poll. A backlog starts each round before the previous one has ended, and
	// would otherwise keep the sockets unread until it is gone (journal/bugs/overload/rounds-starved-sockets.md).
	pollLimit time.Time
	clocks    threadClocks
	handover

	// stepNumber is odd while the thread is in a step of steppingLoop, which is not the primary Loop.
	// Whoever makes it even again owns the thread.
	stepNumber   atomic.Uint64
	steppingLoop atomic.Pointer[Loop]
}

func (t *thread) wake() {
	if t.isWaiting.Load() && t.isWaiting.Swap(false) {
		t.scheduler.descriptorMutex.RLock()
		defer t.scheduler.descriptorMutex.RUnlock()
		if t.scheduler.descriptors != nil {
			signalEventDescriptor(t.wakeDescriptor)
		}
	}
}

func (t *thread) isShared() bool { return t == t.scheduler.threads[0] }

func (t *thread) run() {
	t.now = time.Now()
	t.iterationStart = t.now
	for !t.scheduler.isStopping.Load() && t.moveLoops() {
		t.yieldProcessor()
		t.waitForEvents()
		t.runDueLoops()
		t.roundCheckedAt = t.now
		t.pollSockets(!t.now.Before(t.getPollTime()))
		t.startRound()
		t.sendOutput(t.loops)
		t.runBackgroundLoops()
		if t.isShared() {
			t.scheduler.balanceLoad(t.now)
		}
	}
}

func (t *thread) sendOutput(loops []*Loop) {
	start := t.now
	for _, l := range loops {
		if len(l.deferred) > 0 {
			t.runStep(l, (*Loop).runDeferred)
		}
	}
	t.clocks.sending.Add(int64(t.now.Sub(start)))
	t.primaryServedAt = t.now
}

// servePrimaryLoop follows a step. In a long iteration it makes a short one for the primary Loop and those attached to it.
// An append would otherwise wait for the rest of an iteration three times: to be read, written to the log, and acknowledged.
func (t *thread) servePrimaryLoop() {
	if t.now.Sub(t.primaryServedAt) < maxPrimaryDelay || !t.isShared() {
		return
	}
	// On contended cores the receivers wait for a core anyway, and smaller batches cost capacity.
	if hasContendedCores := t.scheduler.HasContendedCores; hasContendedCores != nil && hasContendedCores(t.now) {
		return
	}
	count := 1
	for count < len(t.loops) && t.loops[count].class == placement.Attached {
		count++
	}
	loops := t.loops[:count]
	t.waiter.wait(t.now, 0)
	t.runStep(loops[0], (*Loop).handleEvents)
	for range 2 { // The first pass delivers a completed log write, and the second takes the next one.
		for _, l := range slices.Backward(loops) {
			if l.isDue(t.now) {
				t.runStep(l, (*Loop).runPending)
			}
		}
	}
	t.sendOutput(loops)
}

// getPollTime returns when gated sockets may be read again.
func (t *thread) getPollTime() (deadline time.Time) {
	if !t.isShared() {
		return t.pollAt
	}
	for _, l := range t.loops {
		deadline = message.GetLater(deadline, l.roundDeadline)
	}
	if deadline.IsZero() {
		return deadline
	}
	if t.pollLimit.IsZero() {
		t.pollLimit = message.GetLater(deadline, t.now.Add(message.RoundTimeout))
	}
	return message.GetEarlier(deadline, t.pollLimit)
}

// isGated reports whether the Loop has sockets that are read only between rounds.
func (t *thread) isGated(l *Loop) bool { return l.sockets != t.waiter && len(l.sockets.handlers) > 0 }

// openGate returns false if the kernel has no memory for the gate. The sockets are then polled without it.
func (t *thread) openGate(l *Loop) bool {
	const flags = unix.EPOLLIN | unix.EPOLLONESHOT
	if l.hasGate {
		t.waiter.modify(l.sockets.descriptor, flags)
	} else {
		l.hasGate = t.waiter.add(l.sockets.descriptor, flags, func(uint32) { l.isGateOpen = false }) == nil
	}
	l.isGateOpen = l.hasGate
	return l.isGateOpen
}

func (t *thread) waitForEvents() {
	wakeAt, isInRound := t.now.Add(maxWait), t.now.Before(t.getPollTime())
	awaitsAnswers := false
	if t.pollAt.After(t.roundCheckedAt) {
		wakeAt = t.pollAt
	}
	if slices.ContainsFunc(t.listAnsweredLoops(), func(l *Loop) bool { return l.mayHaveBatch }) {
		wakeAt = t.now
	}
	t.isWaiting.Store(true)
	if t.hasMoves.Load() {
		wakeAt = t.now
	}
	for _, l := range t.loops {
		wakeAt = message.GetEarlier(wakeAt, l.wakeAt)
		hasRoundDeadline := l.roundDeadline.After(t.roundCheckedAt)
		if hasRoundDeadline {
			awaitsAnswers = true
			wakeAt = message.GetEarlier(wakeAt, l.roundDeadline)
		}
		if l.isInRound.Load() != hasRoundDeadline { // It precedes the test of isPending, which WakeForRound sets first.
			l.isInRound.Store(hasRoundDeadline)
		}
		if l.isPending.Load() || l.hasBacklog || len(l.deferred) > 0 {
			wakeAt = t.now
		}
		// A gate closes when it fires, so a client's write during a round wakes nothing.
		if !isInRound && !l.isGateOpen && t.isGated(l) && !t.openGate(l) {
			wakeAt = message.GetEarlier(wakeAt, t.now.Add(dedicatedPollInterval))
		}
	}
	waitStart := t.now
	t.waiter.wait(waitStart, max(wakeAt.Sub(t.now), 0))
	t.isWaiting.Store(false)
	t.now = time.Now()
	t.clocks.addIteration(waitStart.Sub(t.iterationStart), t.now.Sub(waitStart), awaitsAnswers)
	t.iterationStart, t.primaryServedAt = t.now, t.now
	if t.isShared() {
		if t.scheduler.CountThreads() == 1 {
			t.scheduler.watchdog.postpone(t.now)
		}
		t.runStep(t.loops[0], (*Loop).handleEvents)
	} else {
		t.waiter.dispatch()
	}
	for _, l := range t.loops {
		if l.isGateOpen && t.waiter.drainedAt.Equal(waitStart) { // Any input would have closed the gate.
			l.sockets.drainedAt = waitStart
		}
	}
}

// runDueLoops makes as many passes as a message can have hops within a node. Other threads could keep it busy forever.
func (t *thread) runDueLoops() {
	const maxPassCount = 4
	start := t.now
	for range maxPassCount {
		isIdle := true
		for _, l := range t.loops {
			if !l.isBackground.Load() && l.isDue(start) {
				t.runStep(l, (*Loop).runPending)
				t.servePrimaryLoop()
				isIdle = false
			}
		}
		if isIdle || t.now.Sub(start) >= message.RoundInterval { // Rounds and answers to clients wait for the end of the iteration.
			return
		}
	}
}

// runBackgroundLoops follows the iteration's writes, so their disks and peers work meanwhile. The Loops take turns, for
// one slice or as long as the rest of the iteration took, which keeps a saturated thread from starving them.
func (t *thread) runBackgroundLoops() {
	endsAt := t.now.Add(max(BackgroundSlice, t.now.Sub(t.iterationStart)))
	for skippedCount := 0; skippedCount < len(t.loops) && t.now.Before(endsAt); skippedCount++ {
		t.backgroundIndex = (t.backgroundIndex + 1) % len(t.loops)
		if l := t.loops[t.backgroundIndex]; l.isBackground.Load() && l.isDue(t.now) {
			t.runStep(l, (*Loop).runPending)
			t.servePrimaryLoop()
			skippedCount = -1
		}
	}
}

func (t *thread) pollSockets(isRoundOver bool) {
	if isRoundOver {
		t.pollLimit = time.Time{}
	}
	for _, l := range t.loops {
		if l.sockets == t.waiter || !l.hasBacklog && (!isRoundOver || l.isGateOpen || !t.isGated(l)) {
			continue
		}
		t.runStep(l, (*Loop).pollSockets)
		if !t.isShared() && l.isPending.Load() {
			t.pollAt = l.now.Add(dedicatedPollInterval)
		}
		t.servePrimaryLoop()
	}
	t.runDueLoops()
}

// listAnsweredLoops returns the Loops that may start a round. They form a pipeline: each waits for the answers to itself and
// to the later ones, but not to the earlier ones. A leader's entries must not wait for the requests that its node has forwarded.
func (t *thread) listAnsweredLoops() []*Loop {
	first := len(t.loops)
	for first > 0 && !t.now.Before(t.loops[first-1].roundDeadline) {
		first--
	}
	return t.loops[first:]
}

// startRound lets each Loop see what the earlier ones have sent to it, so that it sends the result in the same round.
func (t *thread) startRound() {
	for _, l := range t.listAnsweredLoops() {
		if l.hasRounds() && l.isPending.Load() {
			t.runStep(l, (*Loop).runPending)
		}
		if l.mayHaveBatch {
			t.runStep(l, (*Loop).startRound)
		}
	}
	t.runDueLoops()
}

func (t *thread) runStep(l *Loop, step func(*Loop)) {
	l.now = t.now
	isWatched, number := l.index != 0, uint64(0)
	if isWatched {
		t.steppingLoop.Store(l)
		number = t.stepNumber.Add(1)
	}
	step(l)
	elapsed := time.Since(l.now)
	l.busyTime.Add(int64(elapsed))
	if isWatched && !t.stepNumber.CompareAndSwap(number, number+1) {
		// The watchdog has continued t in another goroutine.
		l.scheduler.resumeBlockedLoop(l)
		runtime.Goexit()
	}
	t.now = t.now.Add(elapsed)
}
