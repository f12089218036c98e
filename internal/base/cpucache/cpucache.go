// Package cpucache starts loads into the CPU cache without waiting for them.
//
// A replica's goroutine wakes on any core with cold caches. A loop that prefetches a batch's objects overlaps their
// misses, which a loop that processes each object takes one after another.
package cpucache

import "unsafe"

// aheadDistance is about what a sequential pass processes during one cache miss.
const aheadDistance = 512

// PrefetchValue starts to load *value. value may be nil.
func PrefetchValue[T any](value *T) {
	prefetchRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// PrefetchFrom starts to load size bytes from the address of value on. That memory need not exist.
func PrefetchFrom[T any](value *T, size uintptr) { prefetchRange(uintptr(unsafe.Pointer(value)), size) }

// PrefetchClosure starts to load the variables that function has captured.
func PrefetchClosure(function func()) { Hint(*(*uintptr)(unsafe.Pointer(&function))).Prefetch() }

// Hint is an address that is about to be read. It keeps no memory alive, and may be 0.
type Hint uintptr

// NewClosureHint returns the Hint of the variables that function has captured.
func NewClosureHint[T any](function func(T)) Hint { return *(*Hint)(unsafe.Pointer(&function)) }

// Prefetch starts to load one cache line.
func (h Hint) Prefetch() { prefetchRange(uintptr(h), 1) }

// PrefetchString starts to load text.
func PrefetchString(text string) { PrefetchFrom(unsafe.StringData(text), uintptr(len(text))) }

// PrefetchBytes starts to load data.
func PrefetchBytes(data []byte) { prefetchRange(getAddress(data), uintptr(len(data))) }

// PrefetchAhead starts to load what a sequential pass that is at data will reach soon. That memory need not exist.
// The hardware's own prefetcher stops at the end of each page.
func PrefetchAhead(data []byte) {
	prefetchRange(getAddress(data)+aheadDistance, uintptr(min(len(data), aheadDistance)))
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }
