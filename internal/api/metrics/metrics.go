// Package metrics counts requests, and writes the Prometheus text format.
package metrics

import (
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api/render"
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
	index    int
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
	// Holds and HoldArrivals are the same for holds.
	Holds        Operation
	HoldArrivals atomic.Uint64
	// AbandonedCheckouts counts the checkouts and holds that ended as unavailable after their clients had left.
	AbandonedCheckouts atomic.Uint64
	HotSKUs            HotSKUs
}

// AddOperation registers an endpoint. It must precede any concurrent use of r.
func (r *Registry) AddOperation(name string) *Operation {
	operation := &Operation{Name: name, index: len(r.Operations)}
	r.Operations = append(r.Operations, operation)
	return operation
}

// Tally sums the checkouts of one batch.
type Tally struct {
	outcomes    [render.OutcomeCount]uint16
	replayCount uint16
}

// GetCount returns the number of checkouts with outcome.
func (t *Tally) GetCount(outcome render.Outcome) uint64 { return uint64(t.outcomes[outcome]) }

// Add counts one checkout.
func (t *Tally) Add(outcome render.Outcome, isReplayed bool) {
	if isReplayed {
		t.replayCount++
	} else {
		t.outcomes[outcome]++
	}
}
