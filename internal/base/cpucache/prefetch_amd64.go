package cpucache

func prefetchRange(start, size uintptr)
