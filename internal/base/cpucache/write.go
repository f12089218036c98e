package cpucache

import "unsafe"

// PrefetchForWrite is PrefetchValue that also takes *value out of other cores' caches, as a write must.
func PrefetchForWrite[T any](value *T) {
	prefetchRangeForWrite(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
