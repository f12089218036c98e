package backup

import (
	"context"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestBatchIsSentAloneAfterFailure(t *testing.T) {
	var throttle batchThrottle
	checkExclusion := func(result error) (isExclusive bool) {
		_, _ = throttle.runRequest(func() error {
			if isExclusive = !throttle.mutex.TryRLock(); !isExclusive {
				throttle.mutex.RUnlock()
			}
			return result
		})
		return isExclusive
	}
	if checkExclusion(context.DeadlineExceeded) {
		t.Error("the first batch excluded other batches, expected concurrency")
	}
	if !checkExclusion(nil) {
		t.Error("the batch after a timeout admitted another batch, expected exclusion")
	}
}

func TestWindowOpensOnlyAfterFastBatch(t *testing.T) {
	var throttle batchThrottle
	for i, step := range []struct {
		expectedSize int
		result       error
	}{{1, nil}, {schema.ImportWindowSize, context.DeadlineExceeded}, {1, nil}} {
		if size := throttle.getWindowSize(); size != step.expectedSize {
			t.Errorf("the window before request %d is %d, expected %d", i, size, step.expectedSize)
		}
		_, _ = throttle.runRequest(func() error { return step.result })
	}
}
