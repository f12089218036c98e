//go:build !amd64

package cpucache

func prefetchRange(_, _ uintptr) {}

func prefetchRangeForWrite(_, _ uintptr) {}
