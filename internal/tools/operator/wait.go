package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	maxConcurrency = 128
	pollInterval   = 50 * time.Millisecond
)

// RunInParallel calls run for each item with bounded concurrency, and joins the errors in item order.
func RunInParallel[T any](items []T, run func(T) error) error {
	errs := make([]error, len(items))
	semaphore := make(chan struct{}, maxConcurrency)
	var calls sync.WaitGroup
	for i, item := range items {
		semaphore <- struct{}{}
		calls.Go(func() {
			errs[i] = run(item)
			<-semaphore
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// WaitUntil polls check until it returns nil. If ctx ends first, the error includes the last complete check's error.
func WaitUntil(ctx context.Context, check func() error) error {
	var lastErr error
	for {
		start := time.Now()
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		// Slow checks run less often, so polling 1,000 nodes leaves them CPU time.
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		case <-time.After(pollInterval + min(time.Since(start), time.Second)):
		}
	}
}
