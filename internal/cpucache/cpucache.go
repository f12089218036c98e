// Package cpucache starts loads into the CPU cache without waiting for them.
//
// A replica's goroutine wakes on any core with cold caches. A loop that prefetches a batch's objects overlaps their
// misses, which a loop that processes each object takes one after another.
package cpucache

import "unsafe"

// PrefetchValue starts to load *value. value may be nil.
func PrefetchValue[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchBytes starts to load data.
func PrefetchBytes(data []byte) {
	prefetchRange(unsafe.Pointer(unsafe.SliceData(data)), uintptr(len(data)))
}
