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

type loop struct {
	thread               int
	percent, peakPercent int
	meanPercent          float64
	// heldWindowCount is the number of windows for which its thread is not merged.
	heldWindowCount          int
	prefersShared, isBlocked bool
}

// thread sums the loops of one thread.
type thread struct {
	loopCount, percent, peakPercent int
	meanPercent                     float64
	isHeld                          bool
}

// Planner is deterministic. Its zero value has no loops.
type Planner struct {
	// MaxThreadCount is exceeded only by IsolateLoop, for a few windows.
	MaxThreadCount int

	loops   []loop
	threads []thread
}

// AddLoop adds a loop to the shared thread. With prefersShared, it leaves only after the others have.
func (p *Planner) AddLoop(prefersShared bool) {
	p.loops, p.threads = append(p.loops, loop{prefersShared: prefersShared}), append(p.threads, thread{})
	p.sumThreads()
}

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

// Rebalance ends a Window. percents has the load of each loop in it.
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
	if p.fitsOneThread() {
		for i := range p.loops {
			p.loops[i].thread = 0
		}
	}
	p.sumThreads()
	for index := range p.threads {
		if t := p.threads[index]; t.percent > saturatedPercent || t.percent > maxPercent && t.meanPercent > maxPercent {
			p.splitThread(index)
		}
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

// fitsOneThread needs no margin, because loops that share all rounds and need no wake-ups cost about a fifth less.
func (p *Planner) fitsOneThread() bool {
	percent, meanPercent := 0, 0.0
	for _, l := range p.loops {
		if l.heldWindowCount > 0 {
			return false
		}
		percent, meanPercent = percent+l.percent, meanPercent+l.meanPercent
	}
	return percent < maxPercent && meanPercent < maxPercent
}

func (p *Planner) sumThreads() {
	clear(p.threads)
	for _, l := range p.loops {
		t := &p.threads[l.thread]
		t.loopCount++
		t.percent += l.percent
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
		if l := &p.loops[i]; l.thread == source && l.prefersShared && source == 0 {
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

// mergeThread moves all loops of source to the first thread with which they stay below limitPercent.
func (p *Planner) mergeThread(source, limitPercent int) {
	merged := p.threads[source]
	if merged.loopCount == 0 || merged.isHeld {
		return
	}
	target := slices.IndexFunc(p.threads[:source], func(t thread) bool {
		return t.loopCount > 0 && !t.isHeld && t.peakPercent+merged.peakPercent < limitPercent
	})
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
