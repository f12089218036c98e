// Package concurrent runs a function for many items, a bounded number at a time.
package concurrent

import (
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
)

// RunForEach calls run for each item, at most limit at a time. The first error cancels the other calls, and is returned.
func RunForEach[T any](ctx context.Context, items iter.Seq[T], limit int, run func(context.Context, T) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(limit)
	for item := range items {
		calls.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return run(ctx, item)
		})
	}
	return calls.Wait()
}
