package protocol

import "heathmoor.example/checkoutdb/internal/base/cpucache"

// maxFreeCount exceeds the requests that a thread has in progress, except during a failover.
const maxFreeCount = 16 << 10

// FreeList recycles the per-request values of one thread. Its zero value is empty.
type FreeList[T any] struct{ values []*T }

// Take returns a new or a used value. It prefetches the next one, which has usually left the CPU cache.
func (l *FreeList[T]) Take() *T {
	last := len(l.values) - 1
	if last < 0 {
		return new(T)
	}
	value := l.values[last]
	cpucache.PrefetchValue(l.values[max(last-1, 0)])
	l.values = l.values[:last]
	return value
}

// Put ends the use of value.
func (l *FreeList[T]) Put(value *T) {
	if len(l.values) < maxFreeCount {
		l.values = append(l.values, value)
	}
}
