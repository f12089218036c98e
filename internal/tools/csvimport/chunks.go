package csvimport

import (
	"context"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/concurrent"
)

const (
	bulkConcurrency = 8
	// targetChunkDuration is far below the timeouts of the client and the nodes, which concurrent requests on a slow link reach together.
	targetChunkDuration = 4 * time.Second
	initialChunkSize    = 250
	maxChunkGrowth      = 4
)

// runForChunks calls send for consecutive parts of rows, bulkConcurrency at a time. Their size, at most maxSize, follows the measured throughput.
func runForChunks[T any](ctx context.Context, rows []T, maxSize int, send func(context.Context, []T) error) error {
	var nextSize atomic.Int64
	nextSize.Store(initialChunkSize)
	chunks := func(yield func([]T) bool) {
		for len(rows) > 0 {
			size := min(int(nextSize.Load()), maxSize, len(rows))
			if !yield(rows[:size]) {
				return
			}
			rows = rows[size:]
		}
	}
	return concurrent.RunForEach(ctx, chunks, bulkConcurrency, func(ctx context.Context, chunk []T) error {
		start := time.Now()
		err := send(ctx, chunk)
		growth := min(float64(targetChunkDuration)/float64(time.Since(start)), maxChunkGrowth)
		nextSize.Store(max(int64(growth*float64(len(chunk))), initialChunkSize))
		return err
	})
}
