// Package freelist recycles the per-request values of one thread.
package freelist

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const (
	// maxFreeCount exceeds the requests that a thread has in progress, except during a failover.
	maxFreeCount = 16 << 10
	// trimInterval is a number of calls of Take that spans many rounds.
	trimInterval = 16 << 10
	// prefetchDistance is the number of values that are taken during one cache miss.
	prefetchDistance = 2
)

// List keeps only the values that recent load has needed, because the garbage collector scans the others in every cycle.
// Its zero value is empty.
type List[T any] struct {
	values []*T
	// values[:unusedCount] have not been taken in the last takeCount calls.
	unusedCount, takeCount int
}

// Take returns a new or a used value. It prefetches a later one, which has usually left the CPU cache.
func (l *List[T]) Take() *T {
	if l.takeCount++; l.takeCount == trimInterval {
		l.values = slices.Delete(l.values, 0, l.unusedCount/2)
		l.unusedCount, l.takeCount = len(l.values), 0
	}
	last := len(l.values) - 1
	if last < 0 {
		return new(T)
	}
	value := l.values[last]
	cpucache.PrefetchValue(l.values[max(last-prefetchDistance, 0)])
	l.values[last] = nil
	l.values, l.unusedCount = l.values[:last], min(l.unusedCount, last)
	return value
}

// Put ends the use of value.
func (l *List[T]) Put(value *T) {
	if len(l.values) < maxFreeCount {
		l.values = append(l.values, value)
	}
}
