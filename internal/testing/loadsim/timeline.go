package loadsim

import (
	"container/heap"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// timelinesPerWorker keeps a small cluster in one goroutine, where a window has too few events to share.
const timelinesPerWorker = 20

type event struct {
	at       time.Duration
	sequence int
	execute  func()
}

type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// timeline is the virtual time of one machine or generator. Timelines interact only through the network, so they advance
// independently for the duration of its least delay. The result does not depend on the number of goroutines.
type timeline struct {
	now        time.Duration
	random     *rand.Rand
	events     eventHeap
	eventCount int
	outbound   []remoteEvent
}

type remoteEvent struct {
	target  *timeline
	at      time.Duration
	execute func()
}

func (t *timeline) schedule(at time.Duration, execute func()) {
	if at < t.now {
		panic("loadsim: an event is scheduled in the past")
	}
	t.eventCount++
	heap.Push(&t.events, event{at, t.eventCount, execute})
}

// scheduleRemote requires that at is at least half of Costs.LocalRoundTrip away.
func (t *timeline) scheduleRemote(target *timeline, at time.Duration, execute func()) {
	t.outbound = append(t.outbound, remoteEvent{target, at, execute})
}

func (t *timeline) advance(end time.Duration) {
	for len(t.events) > 0 && t.events[0].at < end {
		next := t.events[0]
		heap.Pop(&t.events)
		t.now = next.at
		next.execute()
	}
	t.now = end
}

// addJitter adds an exponential tail with a mean of a fifth of duration.
func (t *timeline) addJitter(duration time.Duration) time.Duration {
	return duration + time.Duration(t.random.ExpFloat64()*float64(duration)/5)
}

func advanceTimelines(timelines []*timeline, end time.Duration) {
	var nextIndex atomic.Int64
	work := func() {
		for i := nextIndex.Add(1) - 1; i < int64(len(timelines)); i = nextIndex.Add(1) - 1 {
			timelines[i].advance(end)
		}
	}
	var workers sync.WaitGroup
	for range min(len(timelines)/timelinesPerWorker, runtime.NumCPU()-1) {
		workers.Go(work)
	}
	work()
	workers.Wait()
	for _, t := range timelines {
		for _, e := range t.outbound {
			e.target.schedule(e.at, e.execute)
		}
		t.outbound = t.outbound[:0]
	}
}
