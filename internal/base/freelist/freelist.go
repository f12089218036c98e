// Package freelist recycles the per-request values of one thread.
package freelist

import (
	"slices"
	"unsafe"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const (
	// maxFreeCount exceeds the requests that a thread has in progress, except during a failover.
	maxFreeCount = 16 << 10
	// trimInterval is a number of calls of Take that spans many rounds.
	trimInterval = 16 << 10
	// prefetchDistance is the number of values that are taken during one cache miss.
	prefetchDistance = 2
	// minSortedCount values are worth a sort.
	minSortedCount = 16
)

// List keeps only the values that recent load has needed, because the garbage collector scans the others in every cycle.
// It prefers low addresses, so that values which are taken together share pages (see package objectpool). Its zero value is empty.
type List[T any] struct {
	values []*T
	// values[:unusedCount] have not been taken in the last takeCount calls.
	unusedCount, takeCount int
	// values[:sortedCount] is in descending order of address.
	sortedCount int
	// Scratch space.
	unsorted []*T
	keys     []uint64
}

// Take returns a new or a used value. It prefetches a later one, which has usually left the CPU cache.
func (l *List[T]) Take() *T {
	if l.takeCount++; l.takeCount == trimInterval {
		l.values, l.sortedCount = slices.Delete(l.values, 0, l.unusedCount/2), max(l.sortedCount-l.unusedCount/2, 0)
		l.unusedCount, l.takeCount = len(l.values), 0
	}
	if len(l.values)-l.sortedCount >= minSortedCount {
		l.sortValues()
	}
	last := len(l.values) - 1
	if last < 0 {
		return new(T)
	}
	value := l.values[last]
	cpucache.PrefetchValue(l.values[max(last-prefetchDistance, 0)])
	l.values[last] = nil
	l.values, l.unusedCount, l.sortedCount = l.values[:last], min(l.unusedCount, last), min(l.sortedCount, last)
	return value
}

func getAddress[T any](value *T) uint64 { return uint64(uintptr(unsafe.Pointer(value))) }

// sortValues merges the values that were put since its last call into the others.
func (l *List[T]) sortValues() {
	l.unsorted, l.keys = append(l.unsorted[:0], l.values[l.sortedCount:]...), l.keys[:0]
	for index, value := range l.unsorted {
		l.keys = append(l.keys, getAddress(value)*maxFreeCount+uint64(index)) // An address has at most 48 bits.
	}
	slices.Sort(l.keys)
	sourceEnd, targetEnd := l.sortedCount, len(l.values)
	for _, key := range l.keys {
		for ; sourceEnd > 0 && getAddress(l.values[sourceEnd-1]) < key/maxFreeCount; sourceEnd, targetEnd = sourceEnd-1, targetEnd-1 {
			l.values[targetEnd-1] = l.values[sourceEnd-1]
		}
		targetEnd--
		l.values[targetEnd] = l.unsorted[key%maxFreeCount]
	}
	clear(l.unsorted)
	l.sortedCount = len(l.values)
}

// Put ends the use of value.
func (l *List[T]) Put(value *T) {
	if len(l.values) < maxFreeCount {
		l.values = append(l.values, value)
	}
}
