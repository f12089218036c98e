package store

import "time"

// budget is one store's share of the node's resources. Sizes are in bytes.
type budget struct {
	bufferSize, rowCacheSize int
	// nodeFilterSize is shared by all stores.
	nodeFilterSize int64
	// lastRoundSize is the size of a snapshot's round that needs no further one.
	lastRoundSize int64
	// verificationRate is in bytes per second, and verificationInterval separates passes.
	verificationRate     float64
	verificationInterval time.Duration
}

func newBudget(groupCount, memoryPercent int) budget {
	groupCount = max(groupCount, 1)
	scaleSize := func(size int) int { return size * memoryPercent / 100 }
	return budget{
		bufferSize:           scaleSize(min(112<<20/groupCount, 48<<20)),
		rowCacheSize:         scaleSize(960 << 20 / groupCount),
		nodeFilterSize:       int64(scaleSize(768 << 20)),
		lastRoundSize:        64 << 20,
		verificationRate:     4 << 20 / float64(groupCount),
		verificationInterval: 10 * time.Second,
	}
}
