package cpucache

func prefetchRange(start, size uintptr)

func prefetchRangeForWrite(start, size uintptr)
