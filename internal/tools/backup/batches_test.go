package backup

import (
	"context"
	"testing"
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
