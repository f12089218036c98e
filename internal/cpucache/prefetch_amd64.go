package cpucache

import "unsafe"

//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
