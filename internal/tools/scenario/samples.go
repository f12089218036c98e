package scenario

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

// sample is one request. It has no pointers, so the garbage collector does not scan millions of them.
type sample struct {
	// scheduledAt counts from runner.startedAt.
	scheduledAt, latency time.Duration
	// groups has the bit of each GroupID that a checkout needs. A local cluster has fewer than 64 groups.
	groups uint64
	// node received the first attempt, and hasFailed means that this attempt got no final answer.
	node      layout.NodeID
	hasFailed bool
}

// sampleLog is safe for concurrent use. Its stripes keep the reply handlers from contending.
type sampleLog [32]struct {
	sync.Mutex
	samples []sample
}

func (l *sampleLog) add(s sample) {
	stripe := &l[rand.IntN(len(l))]
	stripe.Lock()
	defer stripe.Unlock()
	stripe.samples = append(stripe.samples, s)
}

// summary describes some samples. Latencies are in milliseconds.
type summary struct {
	count, failedCount, p50, p99, longest float64
}

// summarize covers the samples that match all filters.
func (l *sampleLog) summarize(filters ...sampleFilter) (result summary) {
	var histogram bench.Histogram
	for i := range l {
		l[i].Lock()
		for _, s := range l[i].samples {
			if slices.ContainsFunc(filters, func(matches sampleFilter) bool { return !matches(s) }) {
				continue
			}
			if histogram.Record(s.latency); s.hasFailed {
				result.failedCount++
			}
		}
		l[i].Unlock()
	}
	result.count, result.longest = float64(histogram.GetCount()), float64(histogram.MaxMicroseconds)/1000
	result.p50, result.p99 = histogram.GetPercentile(50), histogram.GetPercentile(99)
	return result
}

type sampleFilter func(sample) bool

// matchInterval selects the requests that were scheduled before end and were still unanswered at start.
func matchInterval(start, end time.Duration) sampleFilter {
	return func(s sample) bool { return s.scheduledAt+s.latency >= start && s.scheduledAt < end }
}

// matchOtherNodes selects the requests that were not first sent to one of the named nodes.
func (r *runner) matchOtherNodes(names ...string) sampleFilter {
	var isOther []bool
	for _, name := range r.ListNodes() {
		isOther = append(isOther, !slices.Contains(names, name))
	}
	return func(s sample) bool { return isOther[s.node] }
}
