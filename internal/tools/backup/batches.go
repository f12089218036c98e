package backup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A batch that takes over congestedLatency shows congestion, and one that takes under idleLatency shows its end.
const (
	congestedLatency = 2 * time.Second
	idleLatency      = 250 * time.Millisecond
)

// batchThrottle sends one batch at a time while the links are congested, because concurrent ones could all time out.
type batchThrottle struct {
	mutex       sync.RWMutex
	isCongested atomic.Bool
}

// runRequest returns the duration of send, without the wait for other batches.
func (t *batchThrottle) runRequest(send func() error) (time.Duration, error) {
	lock := t.mutex.RLocker()
	if t.isCongested.Load() {
		lock = &t.mutex
	}
	lock.Lock()
	defer lock.Unlock()
	start := time.Now()
	err := send()
	latency := time.Since(start)
	if err != nil || latency > congestedLatency {
		t.isCongested.Store(true)
	} else if latency < idleLatency {
		t.isCongested.Store(false)
	}
	return latency, err
}

// sendBatch repeats a batch only if the group's state, which follows all proposed commands, does not include it.
func (r *restoreRun) sendBatch(ctx context.Context, group *layout.Group, action schema.Maintenance) (schema.GroupState, error) {
	request := newGroupRequest(group, &schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)})
	for remaining := progressTimeout; ; time.Sleep(retryInterval) {
		var body []byte
		latency, err := r.throttle.runRequest(func() (err error) {
			body, err = r.sendAttempt(ctx, request)
			return err
		})
		if err == nil {
			return schema.DecodeGroupState(body)
		}
		if r.isFinalError(request, err) {
			return schema.GroupState{}, err
		}
		state, stateErr := r.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
		if stateErr != nil || state.ImportCount != action.Number {
			return state, stateErr
		}
		if remaining -= latency + retryInterval; remaining < 0 {
			return state, err
		}
	}
}
