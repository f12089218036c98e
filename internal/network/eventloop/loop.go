// Package eventloop runs a node's sockets and state machines to completion, on as few threads as the load allows.
//
// Waking a thread costs more than most of the work that it would do, so all Loops of a Scheduler share one thread.
// Loops spread over more threads while that one is busy, and one that blocks gets its own. The functions of one Loop never run
// concurrently, but those of two Loops can, so Loops communicate only through Post and Wake.
//
// One iteration of a thread waits for events, runs its Loops until none has work, starts a round unless one is in
// progress (see message.Batcher), and then makes one write for each socket that has output.
package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// Loop is a single-threaded context. Unless stated otherwise, its methods may be called only from its own functions, or
// before Scheduler.Start.
type Loop struct {
	scheduler *Scheduler
	// index is that in scheduler.loops.
	index    int
	sockets  *poller
	flushers []func(now time.Time) time.Time
	batchers []message.Batcher
	buffers  bufferPool
	// now is the start of the current step. wakeAt and roundDeadline are as of the end of the last one.
	now, wakeAt, roundDeadline time.Time
	deferred, running          []func()
	// isGateOpen means that input on sockets will end the thread's wait. hasBacklog means that a read left input behind.
	isGateOpen, hasBacklog bool
	// mayHaveBatch means that the Loop has batchers, and has run since its last round started.
	mayHaveBatch bool
	// hasGate means that the thread's epoll instance has that of sockets.
	hasGate bool

	// thread has the Loop or is receiving it, and passes it on unless it is target.
	thread, target atomic.Pointer[thread]
	// isBlocked is set from the watchdog's takeover of the thread until the end of the step.
	isBlocked atomic.Bool
	isPending atomic.Bool
	busyTime  atomic.Int64
	mutex     sync.Mutex
	posted    []func()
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

// Defer runs function at the end of this iteration, after all Loops of the thread have produced their output.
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
	if !l.isPending.Swap(true) {
		l.thread.Load().wake()
	}
}

func (l *Loop) isDue(now time.Time) bool {
	return l.isPending.Load() || !l.wakeAt.IsZero() && !now.Before(l.wakeAt)
}

// The following methods are the steps that a thread runs.

func (l *Loop) runPending() {
	l.isPending.Store(false)
	l.mutex.Lock()
	l.running, l.posted = l.posted, l.running
	l.mutex.Unlock()
	l.runFunctions()
	l.wakeAt, l.roundDeadline, l.mayHaveBatch = time.Time{}, time.Time{}, len(l.batchers) > 0
	for _, flush := range l.flushers {
		l.wakeAt = message.GetEarlier(l.wakeAt, flush(l.now))
	}
	for _, batcher := range l.batchers {
		l.roundDeadline = message.GetLater(l.roundDeadline, batcher.GetRoundDeadline())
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
	l.sockets.wait(l.now, 0)
	l.handleEvents()
}

func (l *Loop) handleEvents() {
	l.hasBacklog = l.sockets.isTruncated()
	if l.sockets.dispatch() {
		l.isPending.Store(true)
	}
}

func (l *Loop) startRound() {
	l.mayHaveBatch = false
	for _, batcher := range l.batchers {
		if batcher.StartRound(l.now) {
			l.isPending.Store(true)
		}
	}
}
