// Package placement assigns event loops to threads by their load (journal/decisions/performance/thread-placement.md).
//
// Loops and threads are indexes, and loads are percentages of one thread's time. Loop 0 stays on thread 0, the shared thread.
package placement

import (
	"cmp"
	"slices"
	"time"
)

// Window spans several rounds, and is short enough for a step in load to find its threads within a client's timeout.
const Window = 25 * time.Millisecond

const (
	// A thread is split when its mean exceeds maxPercent, where queues start to grow, or one window saturatedPercent.
	// Two are merged if their sum stays below minPercent.
	saturatedPercent, maxPercent, minPercent = 90, 75, 50
	// maxClassPercent replaces minPercent for two threads of one Class.
	maxClassPercent = 60
	// meanWindowCount is the time constant of a mean.
	meanWindowCount = 4
	// sharedBiasPercent keeps the shared thread the least loaded, because every message and log write passes through it.
	sharedBiasPercent = 25
	// minGainPercent keeps noise from moving a loop back and forth.
	minGainPercent = 5
	// holdWindowCount lets a step in load reach the last loop of the pipeline, which is idle until then.
	holdWindowCount = 6
	// peakDecayDivisor makes a burst count against a merge for about that many windows.
	peakDecayDivisor = 8
)

// Class says with which others a loop is best placed.
type Class uint8

const (
	// Ordinary loops have no preference.
	Ordinary Class = iota
	// An Attached loop leaves the shared thread only after the others have.
	Attached
	// Client loops on one thread share their wake-ups, and their messages to each leader.
	Client
	// Background loops leave a thread first, and together. Nobody waits for them, so they are woken only once per tick.
	Background
)

type loop struct {
	class                Class
	thread               int
	percent, peakPercent int
	meanPercent          float64
	// heldWindowCount is the number of windows for which its thread is not merged.
	heldWindowCount int
	isBlocked       bool
}

// thread sums the loops of one thread.
type thread struct {
	loopCount, percent, peakPercent int
	// busyLoopCount counts the loops with a load. Each load is rounded down, by half a point on average.
	busyLoopCount int
	meanPercent   float64
	isHeld        bool
	// class is that of all its loops, or else Ordinary.
	class Class
}

// Planner is deterministic. Its zero value has no loops.
type Planner struct {
	// MaxThreadCount is exceeded only by IsolateLoop, for a few windows.
	MaxThreadCount int

	loops   []loop
	threads []thread
}

// AddLoop adds a loop to the shared thread.
func (p *Planner) AddLoop(class Class) {
	p.loops, p.threads = append(p.loops, loop{class: class}), append(p.threads, thread{})
	p.sumThreads()
}

// SetClass takes effect with the next Rebalance.
func (p *Planner) SetClass(loopIndex int, class Class) { p.loops[loopIndex].class = class }

// GetThread returns the thread of a loop, which is less than the number of loops.
func (p *Planner) GetThread(loopIndex int) int { return p.loops[loopIndex].thread }

// CountThreads returns the number of threads that have a loop.
func (p *Planner) CountThreads() (count int) {
	for _, t := range p.threads {
		count += min(t.loopCount, 1)
	}
	return count
}

// IsolateLoop gives a blocked loop a thread of its own. It counts as fully loaded in the current window.
func (p *Planner) IsolateLoop(loopIndex int) {
	l := &p.loops[loopIndex]
	if p.threads[l.thread].loopCount > 1 {
		l.thread = p.findFreeThread()
	}
	l.heldWindowCount, l.isBlocked = holdWindowCount, true
	p.sumThreads()
}

// Rebalance ends a Window. percents has the load of each loop in it, rounded down.
func (p *Planner) Rebalance(percents []int) {
	for i := range p.loops {
		l := &p.loops[i]
		l.percent, l.heldWindowCount = percents[i], max(l.heldWindowCount-1, 0)
		if l.isBlocked {
			l.percent, l.isBlocked = 100, false
		}
		l.peakPercent = max(l.percent, l.peakPercent*(peakDecayDivisor-1)/peakDecayDivisor)
		l.meanPercent += (float64(l.percent) - l.meanPercent) / meanWindowCount
	}
	p.gatherIfFits(func(*loop) bool { return true })
	if p.MaxThreadCount > 1 {
		p.gatherIfFits(func(l *loop) bool { return l.class != Background })
	}
	p.sumThreads()
	for index := range p.threads {
		if p.threads[index].isOverloaded() {
			p.moveBackgroundLoops(index)
		}
		if p.threads[index].isOverloaded() {
			p.splitThread(index)
		}
	}
	for index := len(p.threads) - 1; index > 0; index-- {
		p.mergeWithinClass(index)
	}
	for index := len(p.threads) - 1; index > 0; index-- {
		p.mergeThread(index, minPercent)
	}
	// A thread keeps its processor while it waits, so the runtime would have to preempt the surplus ones.
	for limit := minPercent; p.CountThreads() > p.MaxThreadCount && limit <= 100*len(p.loops); limit += minPercent / 2 {
		for index := len(p.threads) - 1; index > 0 && p.CountThreads() > p.MaxThreadCount; index-- {
			p.mergeThread(index, limit)
		}
	}
}

func (t *thread) isOverloaded() bool {
	return t.percent+t.busyLoopCount/2 > saturatedPercent || t.percent > maxPercent && t.meanPercent > maxPercent
}

// gatherIfFits moves the selected loops to the shared thread. It needs no margin, because loops that share all rounds and
// need no wake-ups cost about a fifth less.
func (p *Planner) gatherIfFits(isSelected func(*loop) bool) {
	percent, meanPercent := 0, 0.0
	for i := range p.loops {
		if l := &p.loops[i]; isSelected(l) && l.heldWindowCount > 0 {
			return
		} else if isSelected(l) || l.thread == 0 {
			percent, meanPercent = percent+l.percent, meanPercent+l.meanPercent
		}
	}
	for i := range p.loops {
		if l := &p.loops[i]; isSelected(l) && percent < maxPercent && meanPercent < maxPercent {
			l.thread = 0
		}
	}
}

// moveBackgroundLoops gives those of source one free thread, if source has other loops too.
func (p *Planner) moveBackgroundLoops(source int) {
	if p.threads[source].class == Background || p.CountThreads() >= p.MaxThreadCount {
		return
	}
	target := p.findFreeThread()
	for i := range p.loops {
		if l := &p.loops[i]; l.thread == source && l.class == Background {
			l.thread, l.heldWindowCount = target, holdWindowCount
		}
	}
	p.sumThreads()
}

func (p *Planner) sumThreads() {
	clear(p.threads)
	for _, l := range p.loops {
		t := &p.threads[l.thread]
		if t.loopCount++; t.loopCount == 1 {
			t.class = l.class
		} else if t.class != l.class {
			t.class = Ordinary
		}
		t.percent += l.percent
		t.busyLoopCount += min(l.percent, 1)
		t.peakPercent += l.peakPercent
		t.meanPercent += l.meanPercent
		t.isHeld = t.isHeld || l.heldWindowCount > 0
	}
}

func (p *Planner) findFreeThread() int {
	return slices.IndexFunc(p.threads, func(t thread) bool { return t.loopCount == 0 })
}

// splitThread moves the busiest loops first. A saturated thread hides how much more its loops need, so they take all free
// threads, and the small ones are merged again.
func (p *Planner) splitThread(source int) {
	var candidates, preferring []*loop
	for i := 1; i < len(p.loops); i++ {
		if l := &p.loops[i]; l.thread == source && l.class == Attached && source == 0 {
			preferring = append(preferring, l)
		} else if l.thread == source {
			candidates = append(candidates, l)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *loop) int { return cmp.Compare(b.percent, a.percent) })
	for _, l := range candidates {
		p.moveLoop(l)
	}
	for _, l := range preferring {
		if p.threads[source].percent > maxPercent {
			p.moveLoop(l)
		}
	}
}

// moveLoop gives l a free thread, or else the least loaded one if that lowers the higher load of the two.
func (p *Planner) moveLoop(l *loop) {
	target := l.thread
	switch {
	case p.threads[l.thread].loopCount == 1:
		return
	case p.CountThreads() < p.MaxThreadCount:
		target = p.findFreeThread()
	default:
		for index, t := range p.threads {
			if t.loopCount > 0 && p.getBiasedPercent(index) < p.getBiasedPercent(target) {
				target = index
			}
		}
		if p.getBiasedPercent(target)+l.percent+minGainPercent > p.getBiasedPercent(l.thread) {
			return
		}
	}
	if l.thread = target; p.CountThreads() <= p.MaxThreadCount {
		l.heldWindowCount = holdWindowCount
	}
	p.sumThreads()
}

func (p *Planner) getBiasedPercent(index int) int {
	if index == 0 {
		return p.threads[0].percent + sharedBiasPercent
	}
	return p.threads[index].percent
}

// mergeWithinClass judges by the means, because the peaks of many small loops rarely coincide.
func (p *Planner) mergeWithinClass(source int) {
	if merged := p.threads[source]; merged.class == Client || merged.class == Background {
		p.mergeIntoFirst(source, func(t thread) bool {
			return t.class == merged.class && t.meanPercent+merged.meanPercent < maxClassPercent && t.percent+merged.percent < maxClassPercent
		})
	}
}

// mergeThread moves all loops of source to the first thread with which they stay below limitPercent.
func (p *Planner) mergeThread(source, limitPercent int) {
	p.mergeIntoFirst(source, func(t thread) bool { return t.peakPercent+p.threads[source].peakPercent < limitPercent })
}

func (p *Planner) mergeIntoFirst(source int, hasRoom func(thread) bool) {
	if merged := p.threads[source]; merged.loopCount == 0 || merged.isHeld {
		return
	}
	target := slices.IndexFunc(p.threads[:source], func(t thread) bool { return t.loopCount > 0 && !t.isHeld && hasRoom(t) })
	if target < 0 {
		return
	}
	for i := range p.loops {
		if l := &p.loops[i]; l.thread == source {
			l.thread = target
		}
	}
	p.sumThreads()
}
