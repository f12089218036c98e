//go:build !amd64

package cpucache

import "unsafe"

func prefetchRange(unsafe.Pointer, uintptr) {}
