package concurrent

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	bulkConcurrency = 8
	// targetChunkDuration is far below the timeouts of the client and the nodes, which concurrent requests on a slow link reach together.
	targetChunkDuration = 4 * time.Second
	initialChunkSize    = 250
	maxChunkGrowth      = 4
)

// RunForChunks calls send for consecutive ranges of [0, rowCount), bulkConcurrency at a time. Their size, at most maxSize,
// follows the measured throughput.
func RunForChunks(ctx context.Context, rowCount, maxSize int, send func(ctx context.Context, first, end int) error) error {
	type chunk struct{ first, end int }
	var nextSize atomic.Int64
	nextSize.Store(initialChunkSize)
	chunks := func(yield func(chunk) bool) {
		for first := 0; first < rowCount; {
			end := min(first+min(int(nextSize.Load()), maxSize), rowCount)
			if !yield(chunk{first, end}) {
				return
			}
			first = end
		}
	}
	return RunForEach(ctx, chunks, bulkConcurrency, func(ctx context.Context, c chunk) error {
		start := time.Now()
		err := send(ctx, c.first, c.end)
		growth := min(float64(targetChunkDuration)/float64(time.Since(start)), maxChunkGrowth)
		nextSize.Store(max(int64(growth*float64(c.end-c.first)), initialChunkSize))
		return err
	})
}
