// Package eventloop runs a node's sockets and state machines to completion, on as few threads as the load allows.
//
// Waking a thread costs more than most of the work that it would do, so all Loops of a Scheduler share one thread.
// Loops spread over more threads while that one is busy, and one that blocks gets its own. The functions of one Loop never run
// concurrently, but those of two Loops can, so Loops communicate only through Post and Wake.
//
// One iteration of a thread waits for events, runs its Loops until none has work, starts a round unless one is in
// progress (see message.Batcher), and then makes one write for each socket that has output. The primary Loop also runs,
// reads and writes between the steps of a long iteration.
package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// dedicatedRoundTimeout replaces message.RoundTimeout outside the shared thread. A node with several threads has load enough
// to share each sync and socket write anyway, so longer rounds would save it little (journal/decisions/performance/overlapping-rounds.md).
const dedicatedRoundTimeout = 4 * time.Millisecond

// Loop is a single-threaded context. Unless stated otherwise, its methods may be called only from its own functions, or
// before Scheduler.Start.
type Loop struct {
	scheduler *Scheduler
	// index is that in scheduler.loops.
	index int
	// class applies unless isBackground.
	class    placement.Class
	sockets  *poller
	flushers []func(now time.Time) time.Time
	batchers []message.Batcher
	buffers  bufferPool
	// now is the start of the current step. wakeAt and roundDeadline are as of the end of the last one.
	now, wakeAt, roundDeadline time.Time
	// roundStart is that of the last round in which it sent something.
	roundStart        time.Time
	deferred, running []func()
	// isGateOpen means that input on sockets will end the thread's wait. hasBacklog means that a read left input behind.
	isGateOpen, hasBacklog bool
	// isInputPostponed is set by PostponeInput.
	isInputPostponed bool
	// mayHaveBatch means that the Loop has batchers, and has run since its last round started.
	mayHaveBatch bool
	// hasGate means that the thread's epoll instance has that of sockets.
	hasGate bool

	// thread has the Loop or is receiving it, and passes it on unless it is target.
	thread, target atomic.Pointer[thread]
	// isBlocked is set from the watchdog's takeover of the thread until the end of the step.
	isBlocked atomic.Bool
	isPending atomic.Bool
	// isInRound means that the thread's wait ends by roundDeadline.
	isInRound atomic.Bool
	// isBackground is set by SetBackground.
	isBackground atomic.Bool
	// expectsBurst is set by AnnounceBurst, until the load window ends.
	expectsBurst atomic.Bool
	busyTime     atomic.Int64
	mutex        sync.Mutex
	posted       []func()
}

// Now returns the time at which the current step started.
func (l *Loop) Now() time.Time { return l.now }

// GetBusyTime returns the total duration of the Loop's steps. Any goroutine may call it.
func (l *Loop) GetBusyTime() time.Duration { return time.Duration(l.busyTime.Load()) }

// SharesThread reports whether other currently runs on the Loop's thread.
func (l *Loop) SharesThread(other *Loop) bool { return l.thread.Load() == other.thread.Load() }

// AddFlusher makes flush run after each batch of input, posted functions or Wake, and at the time that it last returned,
// unless that is zero. It can run several times in one iteration.
func (l *Loop) AddFlusher(flush func(now time.Time) time.Time) {
	l.flushers = append(l.flushers, flush)
	l.Wake()
}

// AddBatcher includes batcher in the rounds of the Loop's thread. Batchers start in the order of their Loops' creation.
func (l *Loop) AddBatcher(batcher message.Batcher) { l.batchers = append(l.batchers, batcher) }

// SetBackground says whether nobody waits for the Loop's work. Its flushers then run after those of the other Loops and
// their writes, and should return after BackgroundSlice. It starts no rounds.
func (l *Loop) SetBackground(isBackground bool) { l.isBackground.Store(isBackground) }

// AnnounceBurst makes the Loop count as fully loaded in the current window, so that it leaves a shared thread before it fills it.
func (l *Loop) AnnounceBurst() { l.expectsBurst.Store(true) }

func (l *Loop) hasRounds() bool { return len(l.batchers) > 0 && !l.isBackground.Load() }

// SuspendInput leaves the Loop's other sockets to the next iteration. A Handler outside the primary Loop calls it once it
// has started so much work that the answers to earlier work would otherwise be late.
func (l *Loop) SuspendInput() { l.sockets.isSuspended = l.index != 0 }

// PostponeInput leaves the sockets of a Loop other than the primary one unread until its flushers have run again. A flusher
// calls it when it stops with work left. One poll can take many times as long as that flusher's step, and would starve it.
func (l *Loop) PostponeInput() {
	l.isInputPostponed = true
	l.Wake()
}

// HasUnreadSockets reports whether more sockets had input than the Loop's last step could read.
func (l *Loop) HasUnreadSockets() bool { return l.sockets.wasTruncated || len(l.sockets.ready) > 0 }

// Defer runs function at the end of this iteration, after all Loops of the thread have produced their output.
// For the primary Loop and those attached to it, a long iteration has several such ends.
func (l *Loop) Defer(function func()) { l.deferred = append(l.deferred, function) }

// Post runs function in the Loop, in the order of the calls. Any goroutine may call it. After Scheduler.Stop it has no effect.
func (l *Loop) Post(function func()) {
	l.mutex.Lock()
	l.posted = append(l.posted, function)
	l.mutex.Unlock()
	l.Wake()
}

// Call posts function and waits for its end, or for Scheduler.Stop. Any goroutine outside the Loops may call it.
func (l *Loop) Call(function func()) {
	done := make(chan struct{})
	l.Post(func() {
		function()
		close(done)
	})
	select {
	case <-done:
	case <-l.scheduler.stopped:
	}
}

// Wake makes the flushers run. Any goroutine may call it.
func (l *Loop) Wake() {
	l.markPending()
	l.thread.Load().wake()
}

// WakeForRound is Wake for work that waits for the next round anyway. During a round it leaves the thread asleep.
func (l *Loop) WakeForRound() {
	if l.markPending(); !l.isInRound.Load() {
		l.thread.Load().wake()
	}
}

// markPending avoids a write to a cache line that other cores read.
func (l *Loop) markPending() {
	if !l.isPending.Load() {
		l.isPending.Store(true)
	}
}

func (l *Loop) isDue(now time.Time) bool {
	return l.isPending.Load() || !l.wakeAt.IsZero() && !now.Before(l.wakeAt)
}

// The following methods are the steps that a thread runs.

func (l *Loop) runPending() {
	l.isPending.Store(false)
	l.isInputPostponed = false
	l.mutex.Lock()
	l.running, l.posted = l.posted, l.running
	l.mutex.Unlock()
	l.runFunctions()
	l.wakeAt, l.roundDeadline = time.Time{}, time.Time{}
	for _, flush := range l.flushers {
		l.wakeAt = message.GetEarlier(l.wakeAt, flush(l.now))
	}
	l.mayHaveBatch = l.hasRounds()
	for _, batcher := range l.batchers {
		l.roundDeadline = message.GetLater(l.roundDeadline, batcher.GetRoundDeadline())
	}
	if !l.roundDeadline.IsZero() && !l.thread.Load().isShared() {
		l.roundDeadline = message.GetEarlier(l.roundDeadline, l.roundStart.Add(dedicatedRoundTimeout))
	}
}

func (l *Loop) runDeferred() {
	l.running, l.deferred = l.deferred, l.running
	l.runFunctions()
}

func (l *Loop) runFunctions() {
	for _, function := range l.running {
		function()
	}
	clear(l.running)
	l.running = l.running[:0]
}

func (l *Loop) pollSockets() {
	if l.isInputPostponed {
		return
	}
	if len(l.sockets.ready) == 0 {
		l.sockets.wait(l.now, 0)
	}
	l.handleEvents()
}

func (l *Loop) handleEvents() {
	l.hasBacklog = l.sockets.wasTruncated
	if l.sockets.dispatch() {
		l.isPending.Store(true)
	}
	l.hasBacklog = l.hasBacklog || len(l.sockets.ready) > 0
}

func (l *Loop) startRound() {
	l.mayHaveBatch = false
	for _, batcher := range l.batchers {
		if batcher.StartRound(l.now) {
			l.roundStart = l.now
			l.isPending.Store(true)
		}
	}
}
