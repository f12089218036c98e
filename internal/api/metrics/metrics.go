// Package metrics counts requests with a few atomic additions each, and writes the Prometheus text format.
package metrics

import (
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// LatencyBounds are the inclusive upper bounds of a Histogram's buckets. One more bucket follows them.
var LatencyBounds = [...]time.Duration{
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond,
	25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2500 * time.Millisecond, 5 * time.Second,
}

// BucketCounts has the count, not cumulative, of each bucket.
type BucketCounts = [len(LatencyBounds) + 1]uint64

// Histogram is a concurrent latency histogram.
type Histogram struct {
	buckets         [len(LatencyBounds) + 1]atomic.Uint64
	sumMicroseconds atomic.Uint64
}

// Observe adds count observations of latency.
func (h *Histogram) Observe(latency time.Duration, count uint64) {
	index := 0
	for index < len(LatencyBounds) && latency > LatencyBounds[index] {
		index++
	}
	h.buckets[index].Add(count)
	h.sumMicroseconds.Add(uint64(latency.Microseconds()) * count)
}

// LoadBuckets returns the current counts.
func (h *Histogram) LoadBuckets() (counts BucketCounts) {
	for i := range counts {
		counts[i] = h.buckets[i].Load()
	}
	return counts
}

// Operation has the metrics of one endpoint.
type Operation struct {
	Name     string
	Outcomes [render.OutcomeCount]atomic.Uint64
	// Replays counts the responses, included in Outcomes, that repeated a stored outcome.
	Replays atomic.Uint64
	Latency Histogram
}

// Registry has the metrics of one node's HTTP API.
type Registry struct {
	Operations []*Operation
	// Checkouts counts single checkouts and batch items alike. Its Outcomes exclude replays, so that "ok" counts orders.
	Checkouts Operation
	// CheckoutArrivals counts the same checkouts before they are answered, which in an outage is seconds later.
	CheckoutArrivals atomic.Uint64
	HotSKUs          HotSKUs
}

// AddOperation registers an endpoint. It must precede any concurrent use of r.
func (r *Registry) AddOperation(name string) *Operation {
	operation := &Operation{Name: name}
	r.Operations = append(r.Operations, operation)
	return operation
}

// Tally sums the checkouts of one request, so that a batch costs as few atomic additions as a single checkout.
type Tally struct {
	outcomes           [render.OutcomeCount]uint16
	replayCount, count uint16
}

// Add counts one checkout.
func (t *Tally) Add(outcome render.Outcome, isReplayed bool) {
	if t.count++; isReplayed {
		t.replayCount++
	} else {
		t.outcomes[outcome]++
	}
}

// ObserveCheckouts adds the checkouts of a request that took latency.
func (r *Registry) ObserveCheckouts(tally *Tally, latency time.Duration) {
	if tally.count == 0 {
		return
	}
	for outcome, count := range tally.outcomes {
		if count > 0 {
			r.Checkouts.Outcomes[outcome].Add(uint64(count))
		}
	}
	if tally.replayCount > 0 {
		r.Checkouts.Replays.Add(uint64(tally.replayCount))
	}
	// An immediate refusal would make an overloaded node look fast.
	refusedCount := tally.outcomes[schema.Overloaded] + tally.outcomes[schema.InvalidRequest]
	r.Checkouts.Latency.Observe(latency, uint64(tally.count-refusedCount))
}
