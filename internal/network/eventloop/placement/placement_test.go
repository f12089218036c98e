package placement

import (
	"slices"
	"testing"
)

// newPlanner returns a Planner whose loop 1 prefers the shared thread, as a node's log does.
func newPlanner(maxThreadCount, loopCount int) *Planner {
	p := &Planner{MaxThreadCount: maxThreadCount}
	for index := range loopCount {
		p.AddLoop(Ordinary)
		if index == 1 {
			p.SetClass(index, Attached)
		}
	}
	return p
}

// runWindows returns the demand on each thread. The loops of a saturated thread get equal fractions of their demands.
func runWindows(p *Planner, windowCount int, demands []int) (threadDemands []int) {
	sumDemands := func() []int {
		sums := make([]int, len(demands))
		for index, demand := range demands {
			sums[p.GetThread(index)] += demand
		}
		return sums
	}
	for range windowCount {
		sums, percents := sumDemands(), make([]int, len(demands))
		for index, demand := range demands {
			percents[index] = demand * 100 / max(sums[p.GetThread(index)], 100)
		}
		p.Rebalance(percents)
	}
	return sumDemands()
}

func listThreads(p *Planner) (threads []int) {
	for index := range p.loops {
		threads = append(threads, p.GetThread(index))
	}
	return threads
}

func TestLoopsShareThreadsWhenCoresAreFew(t *testing.T) {
	demands := []int{15, 5, 35, 35, 35, 35, 22, 22, 22, 22, 20}
	p := newPlanner(5, len(demands))
	threadDemands := runWindows(p, 3, demands)
	if slices.Max(threadDemands) > 80 || threadDemands[0] > 50 || p.GetThread(1) != 0 || p.CountThreads() != 5 {
		t.Fatalf("the threads %v have the demands %v; expected 5 of at most 80, and the log on a shared one of at most 50", listThreads(p), threadDemands)
	}
	runWindows(p, 20, demands)
	settled := listThreads(p)
	for range 100 {
		if runWindows(p, 1, demands); !slices.Equal(listThreads(p), settled) {
			t.Fatalf("a steady load moved the loops from the threads %v to %v", settled, listThreads(p))
		}
	}
}

// The loads are rounded down from 7.75% and 6.75%, and so sum to 90% instead of 100%.
func TestSaturatedThreadWithManyLoopsSplitsAfterOneWindow(t *testing.T) {
	p := newPlanner(4, 13)
	if p.Rebalance(append(slices.Repeat([]int{7}, 12), 6)); p.CountThreads() != 4 {
		t.Errorf("the threads are %v, expected 4", listThreads(p))
	}
}

func TestSmallLoopsAreMergedAndReturnWhenIdle(t *testing.T) {
	demands := []int{30, 10, 10, 10, 10, 10, 10, 10, 10, 10}
	p := newPlanner(16, len(demands))
	if runWindows(p, 1, demands); p.CountThreads() != 9 {
		t.Errorf("the threads after a step are %v, expected one for each loop but the log", listThreads(p))
	}
	if runWindows(p, 20, demands); p.CountThreads() != 3 {
		t.Errorf("the threads under a steady load are %v, expected 3", listThreads(p))
	}
	if runWindows(p, 20, make([]int, len(demands))); p.CountThreads() != 1 {
		t.Errorf("the threads without load are %v, expected 1", listThreads(p))
	}
}

func TestOnlyIsolationExceedsThreadLimit(t *testing.T) {
	p := newPlanner(1, 3)
	if runWindows(p, 10, []int{50, 50, 50}); p.CountThreads() != 1 {
		t.Errorf("the threads are %v, expected 1", listThreads(p))
	}
	for range 20 {
		p.IsolateLoop(1)
		if runWindows(p, 1, []int{50, 100, 50}); !slices.Equal(listThreads(p), []int{0, 1, 0}) {
			t.Fatalf("the threads are %v, expected the blocked loop 1 alone", listThreads(p))
		}
	}
	if runWindows(p, holdWindowCount, []int{50, 50, 50}); p.CountThreads() != 1 {
		t.Errorf("the threads after the block are %v, expected 1", listThreads(p))
	}
}

func TestBurstDoesNotKeepModerateLoadOnSeveralThreads(t *testing.T) {
	demands := []int{25, 5, 20, 10, 10}
	p := newPlanner(16, len(demands))
	runWindows(p, 20, []int{25, 5, 10, 10, 10})
	if runWindows(p, 1, []int{25, 5, 35, 10, 10}); p.CountThreads() != 1 {
		t.Errorf("the threads after one busy window are %v, expected 1", listThreads(p))
	}
	if runWindows(p, 1, []int{25, 5, 90, 10, 10}); p.CountThreads() == 1 {
		t.Error("a saturated thread was not split")
	}
	if runWindows(p, 20, demands); p.CountThreads() != 1 {
		t.Errorf("the threads after the burst are %v, expected 1", listThreads(p))
	}
}

// newFollowerPlanner has four Client loops from index 2, and four Background loops after them.
func newFollowerPlanner() *Planner {
	p := newPlanner(16, 10)
	for index := range 4 {
		p.SetClass(2+index, Client)
		p.SetClass(6+index, Background)
	}
	return p
}

func TestBackgroundLoopsLeaveFirstAndTogether(t *testing.T) {
	p, expected := newFollowerPlanner(), []int{0, 0, 0, 0, 0, 0, 1, 1, 1, 1}
	for range 50 {
		if runWindows(p, 1, []int{15, 5, 10, 10, 10, 10, 12, 12, 12, 12}); !slices.Equal(listThreads(p), expected) {
			t.Fatalf("the threads are %v, expected %v", listThreads(p), expected)
		}
	}
	if runWindows(p, 20, []int{15, 5, 5, 5, 5, 5, 5, 5, 5, 5}); p.CountThreads() != 1 {
		t.Errorf("the threads under a lower load are %v, expected 1", listThreads(p))
	}
}

func TestClientLoopsRejoinAfterBurst(t *testing.T) {
	for peerPercent, expectedCount := range map[int]int{10: 2, 40: 3} {
		p := newFollowerPlanner()
		runWindows(p, 5, []int{peerPercent, 5, 60, 60, 60, 60, 12, 12, 12, 12})
		runWindows(p, 20, []int{peerPercent, 5, 13, 13, 13, 13, 12, 12, 12, 12})
		if threads := listThreads(p); len(slices.Compact(threads[2:6])) != 1 || p.CountThreads() != expectedCount {
			t.Errorf("with peers at %d%% the threads are %v, expected %d with one for all clients", peerPercent, listThreads(p), expectedCount)
		}
	}
}
