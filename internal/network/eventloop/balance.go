package eventloop

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// balancer sets each Loop's target. The thread that has a Loop hands it over between two iterations.
type balancer struct {
	// mutex guards planner, which the watchdog uses too. The other fields belong to the shared thread.
	mutex       sync.Mutex
	planner     placement.Planner
	windowStart time.Time
	// busyTimes has that of each Loop at windowStart.
	busyTimes []time.Duration
	percents  []int
}

// balanceLoad ends the load window, if it is over.
func (s *Scheduler) balanceLoad(now time.Time) {
	b := &s.balancer
	elapsed := now.Sub(b.windowStart)
	if elapsed < placement.Window {
		return
	}
	b.windowStart, b.percents = now, b.percents[:0]
	for index, l := range s.loops {
		busyTime := l.GetBusyTime()
		b.percents, b.busyTimes[index] = append(b.percents, min(int(100*(busyTime-b.busyTimes[index])/elapsed), 100)), busyTime
		if l.expectsBurst.Swap(false) {
			b.percents[index] = 100
		}
	}
	s.changePlacement(func(planner *placement.Planner) {
		for index, l := range s.loops {
			planner.SetClass(index, l.getClass())
			if l.isBlocked.Load() {
				planner.IsolateLoop(index)
			}
		}
		planner.Rebalance(b.percents)
	})
}

func (l *Loop) getClass() placement.Class {
	if l.isBackground.Load() {
		return placement.Background
	}
	return l.class
}

func (s *Scheduler) changePlacement(change func(*placement.Planner)) {
	b := &s.balancer
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change(&b.planner)
	s.threadCount.Store(int64(b.planner.CountThreads()))
	for index, l := range s.loops {
		if target := s.threads[b.planner.GetThread(index)]; l.target.Swap(target) != target {
			l.thread.Load().notifyMove()
		}
	}
}

// handover is the part of a thread through which it receives Loops.
type handover struct {
	// hasMoves means that a Loop is incoming, or has another target.
	hasMoves  atomic.Bool
	mutex     sync.Mutex
	incoming  []*Loop
	isRunning bool
}

func (t *thread) notifyMove() {
	t.hasMoves.Store(true)
	t.wake()
}

// sendToTarget takes a Loop that no thread has.
func (l *Loop) sendToTarget() {
	t := l.target.Load()
	l.thread.Store(t)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.incoming = append(t.incoming, l)
	t.notifyMove()
	if !t.isRunning {
		t.isRunning = true
		t.scheduler.goroutines.Go(t.run)
	}
}

// moveLoops returns false if the thread has no Loop left, and must end.
func (t *thread) moveLoops() bool {
	if !t.hasMoves.Load() {
		return true
	}
	t.hasMoves.Store(false)
	t.mutex.Lock()
	for _, l := range t.incoming {
		l.isPending.Store(true) // A Wake may have gone to its previous thread.
	}
	t.loops, t.incoming = append(t.loops, t.incoming...), nil
	t.mutex.Unlock()
	slices.SortFunc(t.loops, func(a, b *Loop) int { return cmp.Compare(a.index, b.index) })
	for _, l := range t.loops {
		if l.target.Load() != t {
			t.removeLoop(l)
			l.sendToTarget()
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRunning = len(t.loops) > 0 || len(t.incoming) > 0
	return t.isRunning
}

// removeLoop copies t.loops, over which a caller may be iterating.
func (t *thread) removeLoop(l *Loop) {
	t.loops = slices.DeleteFunc(slices.Clone(t.loops), func(other *Loop) bool { return other == l })
	if l.hasGate {
		t.waiter.remove(l.sockets.descriptor)
	}
	l.hasGate, l.isGateOpen = false, false
}
