package eventloop

import (
	"cmp"
	"slices"
	"time"
)

const (
	// loadWindow spans several rounds, and is short enough for a step in load to find its threads within a client's timeout.
	loadWindow = 25 * time.Millisecond
	// A Loop leaves the shared thread above maxSharedPercent of utilization, where queues start to grow, and returns if
	// the sum stays below minSharedPercent.
	maxSharedPercent, minSharedPercent = 75, 50
	// minDedicatedTime lets a step in load reach the last Loop of the pipeline, which is idle until then.
	minDedicatedTime = 6 * loadWindow
)

func (t *thread) startWindow() {
	t.windowStart = t.now
	for _, l := range t.loops {
		l.windowBusyTime = l.GetBusyTime()
	}
}

func (t *thread) getBusyPercent(l *Loop) int64 {
	return int64(100 * (l.GetBusyTime() - l.windowBusyTime) / t.now.Sub(t.windowStart))
}

// balanceLoad ends a load window. It returns false if the thread has given up its Loop.
func (t *thread) balanceLoad() bool {
	s, percent := t.scheduler, int64(0)
	for _, l := range t.loops {
		percent += t.getBusyPercent(l)
	}
	switch {
	case t.isShared():
		// A saturated thread hides how much more its Loops need, so nearly all leave, and the small ones return.
		isSaturated := percent > maxSharedPercent
		hasCorePerLoop := s.maxThreadCount >= len(s.loops)
		for (hasCorePerLoop || percent > minSharedPercent/2) && isSaturated && len(t.loops) > 1 && s.CountThreads() < s.maxThreadCount {
			busiest := slices.MaxFunc(t.loops[1:], func(a, b *Loop) int { return cmp.Compare(t.getBusyPercent(a), t.getBusyPercent(b)) })
			percent -= t.getBusyPercent(busiest)
			t.removeLoop(busiest)
			s.goroutines.Go(s.threads[busiest.index].adoptLoop)
		}
		s.sharedPercent.Store(percent)
	case s.sharedPercent.Load()+percent < minSharedPercent && t.now.After(t.returnAt):
		s.sharedPercent.Add(percent)
		s.GetPrimaryLoop().Post(func() { s.threads[0].insertLoop(t.loops[0]) })
		return false
	}
	t.startWindow()
	return true
}

// removeLoop and insertLoop copy t.loops, over which a caller may be iterating.
func (t *thread) removeLoop(l *Loop) {
	t.loops = slices.DeleteFunc(slices.Clone(t.loops), func(other *Loop) bool { return other == l })
	t.scheduler.threadCount.Add(1)
}

func (t *thread) insertLoop(l *Loop) {
	t.loops = append(slices.Clone(t.loops), l)
	slices.SortFunc(t.loops, func(a, b *Loop) int { return cmp.Compare(a.index, b.index) })
	t.scheduler.threadCount.Add(-1)
	t.bindLoop(l)
}

// adoptLoop runs the thread's own Loop, which has left the shared thread.
func (t *thread) adoptLoop() {
	t.returnAt = time.Now().Add(minDedicatedTime)
	t.bindLoop(t.loops[0])
	t.run()
}

// bindLoop marks the Loop as pending, because a Wake may have gone to its previous thread.
func (t *thread) bindLoop(l *Loop) {
	l.isGateOpen, l.windowBusyTime = false, l.GetBusyTime()
	l.thread.Store(t)
	l.isPending.Store(true)
}
