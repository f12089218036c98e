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
// It sends several to each group only after a fast one.
type batchThrottle struct {
	mutex                    sync.RWMutex
	isCongested, isPipelined atomic.Bool
}

// getWindowSize returns how many batches may be pending in one group.
func (t *batchThrottle) getWindowSize() int {
	if t.isPipelined.Load() {
		return schema.ImportWindowSize
	}
	return 1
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
		t.isPipelined.Store(false)
	} else if latency < idleLatency {
		t.isCongested.Store(false)
		t.isPipelined.Store(true)
	}
	return latency, err
}

// pendingBatch has the result of its last request once done is closed.
type pendingBatch struct {
	importBatch
	number  uint64
	done    chan struct{}
	request *groupRequest
	state   schema.GroupState
	latency time.Duration
	err     error
}

func (r *restoreRun) sendBatch(ctx context.Context, group *layout.Group, b *pendingBatch) {
	if b.request == nil {
		action := schema.Maintenance{Action: schema.ImportItems, BackupID: r.backupID, Number: b.number, Section: b.section, Items: b.items}
		b.request = newGroupRequest(group, &schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)})
	}
	var body []byte
	b.latency, b.err = r.throttle.runRequest(func() (err error) {
		body, err = r.sendAttempt(ctx, b.request)
		return err
	})
	if b.err == nil {
		b.state, b.err = schema.DecodeGroupState(body)
	}
}

// finishBatch returns a state that includes b, given one that includes its predecessor. It repeats b only if the group's
// current state, which follows all proposed commands, does not include it.
func (r *restoreRun) finishBatch(ctx context.Context, group *layout.Group, b *pendingBatch, state schema.GroupState) (_ schema.GroupState, err error) {
	<-b.done
	for remaining, isRepeat := progressTimeout, false; state.ImportCount <= b.number; isRepeat = true {
		switch {
		case b.err == nil && b.state.ImportCount > b.number:
			return b.state, nil
		case b.err == nil && isRepeat:
			return state, newMissingBatchError(group, b.state, b.number+1)
		case b.err != nil && r.isFinalError(b.request, b.err):
			return state, b.err
		}
		if state, err = r.maintain(ctx, group, schema.Maintenance{Action: schema.GetState}); err != nil || state.ImportCount > b.number {
			return state, err
		}
		if remaining -= b.latency + retryInterval; remaining < 0 && b.err != nil {
			return state, b.err
		}
		time.Sleep(retryInterval)
		r.sendBatch(ctx, group, b)
	}
	return state, nil
}
