package scenario

import (
	"iter"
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
	// retryDelay is the part of latency before the last attempt of a retrier.
	retryDelay time.Duration
	// groups has the bit of each GroupID that a checkout needs. A local cluster has fewer than 64 groups.
	groups uint64
	// node received the first attempt, and hasFailed means that this attempt got no final answer.
	node      layout.NodeID
	hasFailed bool
	// isUnanswered means that a retrier has given up.
	isUnanswered bool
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

// selectSamples yields the samples that match all filters.
func (l *sampleLog) selectSamples(filters ...sampleFilter) iter.Seq[sample] {
	return func(yield func(sample) bool) {
		for i := range l {
			l[i].Lock()
			samples := l[i].samples
			l[i].Unlock()
			for _, s := range samples {
				isExcluded := slices.ContainsFunc(filters, func(matches sampleFilter) bool { return !matches(s) })
				if !isExcluded && !yield(s) {
					return
				}
			}
		}
	}
}

// summarize covers the samples that match all filters.
func (l *sampleLog) summarize(filters ...sampleFilter) (result summary) {
	var histogram bench.Histogram
	for s := range l.selectSamples(filters...) {
		histogram.Record(s.latency)
		if s.hasFailed {
			result.failedCount++
		}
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

// matchScheduled selects the requests that were scheduled from start until end.
func matchScheduled(start, end time.Duration) sampleFilter {
	return func(s sample) bool { return s.scheduledAt >= start && s.scheduledAt < end }
}

// listP99s returns the p99 of each whole second from start until end, and at least of one.
func (l *sampleLog) listP99s(start, end time.Duration, filters ...sampleFilter) (p99s []float64) {
	for ; start+time.Second <= end || len(p99s) == 0; start += time.Second {
		second := l.summarize(append(slices.Clip(filters), matchScheduled(start, start+time.Second))...)
		if second.count == 0 { // The generator was too late to send anything of this second.
			second.p99 = convertToMilliseconds(end - start)
		}
		p99s = append(p99s, second.p99)
	}
	return p99s
}

// findFirstAnswer returns the earliest time, from start on, at which a matching request was answered.
func (l *sampleLog) findFirstAnswer(start time.Duration, matches sampleFilter) time.Duration {
	first := start + progressTimeout
	for s := range l.selectSamples(matches) {
		if answeredAt := s.scheduledAt + s.latency; answeredAt >= start {
			first = min(first, answeredAt)
		}
	}
	return first
}
