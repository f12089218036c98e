package metrics

import (
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Buffer collects the observations of one thread until Publish, so that a request writes no shared memory.
type Buffer struct {
	// ArrivalCount becomes a part of Registry.CheckoutArrivals, and HoldArrivalCount of Registry.HoldArrivals.
	ArrivalCount, HoldArrivalCount uint64
	registry                       *Registry
	checkouts, holds               operationCounts
	// operations corresponds to Registry.Operations. usedIndexes lists the elements that are not zero.
	operations  []operationCounts
	usedIndexes []int
}

// operationCounts is an increment of an Operation.
type operationCounts struct {
	isUsed                       bool
	replayCount, sumMicroseconds uint64
	outcomes                     [render.OutcomeCount]uint32
	buckets                      [len(LatencyBounds) + 1]uint32
}

// NewBuffer must follow all calls of AddOperation.
func (r *Registry) NewBuffer() Buffer {
	return Buffer{registry: r, operations: make([]operationCounts, len(r.Operations))}
}

// ObserveRequest counts a response.
func (b *Buffer) ObserveRequest(operation *Operation, outcome render.Outcome, isReplayed bool, latency time.Duration) {
	counts := b.useCounts(operation)
	counts.outcomes[outcome]++
	if isReplayed {
		counts.replayCount++
	}
	counts.observeLatency(latency, 1)
}

func (b *Buffer) useCounts(operation *Operation) *operationCounts {
	counts := &b.operations[operation.index]
	if !counts.isUsed {
		counts.isUsed, b.usedIndexes = true, append(b.usedIndexes, operation.index)
	}
	return counts
}

// ObserveShedCheckouts counts single checkouts that were refused as they arrived.
func (b *Buffer) ObserveShedCheckouts(operation *Operation, count uint32) {
	counts := b.useCounts(operation)
	counts.outcomes[schema.Overloaded] += count
	counts.observeLatency(0, count)
	b.ArrivalCount += uint64(count)
	b.ObserveCheckouts(render.Outcome(schema.Overloaded), false, 0, count)
}

// ObserveCheckouts counts checkouts with equal results.
func (b *Buffer) ObserveCheckouts(outcome render.Outcome, isReplayed bool, latency time.Duration, count uint32) {
	b.checkouts.observeResults(outcome, isReplayed, latency, count)
}

// ObserveHold counts the result of a request for a hold.
func (b *Buffer) ObserveHold(outcome render.Outcome, isReplayed bool, latency time.Duration) {
	b.holds.observeResults(outcome, isReplayed, latency, 1)
}

func (c *operationCounts) observeResults(outcome render.Outcome, isReplayed bool, latency time.Duration, count uint32) {
	c.isUsed = true
	if isReplayed {
		c.replayCount += uint64(count)
	} else {
		c.outcomes[outcome] += count
	}
	// An immediate refusal would make an overloaded node look fast.
	if outcome != render.Outcome(schema.Overloaded) && outcome != render.Outcome(schema.InvalidRequest) {
		c.observeLatency(latency, count)
	}
}

// ObserveBatch counts the checkouts of a batch that took latency.
func (b *Buffer) ObserveBatch(tally *Tally, latency time.Duration) {
	for outcome, count := range tally.outcomes {
		if count > 0 {
			b.ObserveCheckouts(render.Outcome(outcome), false, latency, uint32(count))
		}
	}
	b.ObserveCheckouts(render.Outcome(schema.OK), true, latency, uint32(tally.replayCount))
}

// Publish moves the observations to the Registry.
func (b *Buffer) Publish() {
	addIfPositive(&b.registry.CheckoutArrivals, b.ArrivalCount)
	if b.checkouts.isUsed {
		b.checkouts.publish(&b.registry.Checkouts)
	}
	addIfPositive(&b.registry.HoldArrivals, b.HoldArrivalCount)
	if b.holds.isUsed {
		b.holds.publish(&b.registry.Holds)
	}
	for _, index := range b.usedIndexes {
		b.operations[index].publish(b.registry.Operations[index])
	}
	b.ArrivalCount, b.HoldArrivalCount, b.usedIndexes = 0, 0, b.usedIndexes[:0]
}

func (c *operationCounts) observeLatency(latency time.Duration, count uint32) {
	index := 0
	for index < len(LatencyBounds) && latency > LatencyBounds[index] {
		index++
	}
	c.buckets[index] += count
	c.sumMicroseconds += uint64(max(latency.Microseconds(), 0)) * uint64(count)
}

func (c *operationCounts) publish(operation *Operation) {
	for i, count := range &c.outcomes {
		addIfPositive(&operation.Outcomes[i], uint64(count))
	}
	for i, count := range &c.buckets {
		addIfPositive(&operation.Latency.buckets[i], uint64(count))
	}
	addIfPositive(&operation.Replays, c.replayCount)
	addIfPositive(&operation.Latency.sumMicroseconds, c.sumMicroseconds)
	*c = operationCounts{}
}

func addIfPositive(counter *atomic.Uint64, increment uint64) {
	if increment > 0 {
		counter.Add(increment)
	}
}
