package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minReleaseInterval limits the timer's wake-ups under load. It adds at most half its value to the mean delay.
	minReleaseInterval = 100 * time.Microsecond
	maxDelayedBytes    = 4 * maxQueuedBytes
)

// delayQueue holds frames for ZoneDelay. The delay is constant, so arrival order is release order.
type delayQueue struct {
	transport *Transport
	timer     *preciseTimer
	// byteCount includes frames that are being released.
	byteCount atomic.Int64

	mutex  sync.Mutex
	frames []routedFrame
	// armed is true while the timer is set or its callback will set it.
	armed bool
}

func (q *delayQueue) addFrames(frames []routedFrame) {
	t := q.transport
	q.mutex.Lock()
	defer q.mutex.Unlock()
	releaseTime := t.readClock() + t.options.ZoneDelay
	available, added := maxDelayedBytes-q.byteCount.Load(), int64(0)
	for i := range frames {
		f := &frames[i]
		if size := int64(f.getSize()); added+size <= available {
			added += size
			f.releaseTime = releaseTime
			q.frames = append(q.frames, *f)
		} else {
			t.counters.countDrop(&f.frame)
		}
	}
	q.byteCount.Add(added)
	if !q.armed {
		q.armed = true
		q.timer.reset(t.options.ZoneDelay)
	}
}

func (q *delayQueue) run() {
	var batch sendBatch
	q.timer.run(func() { q.releaseFrames(&batch) })
}

func (q *delayQueue) releaseFrames(batch *sendBatch) {
	q.mutex.Lock()
	now := q.transport.readClock()
	count, size := 0, 0
	for ; count < len(q.frames) && q.frames[count].releaseTime <= now; count++ {
		size += q.frames[count].getSize()
	}
	batch.immediate = append(batch.immediate, q.frames[:count]...)
	q.frames = removePrefix(q.frames, count)
	if q.armed = len(q.frames) > 0; q.armed {
		q.timer.reset(max(q.frames[0].releaseTime-now, minReleaseInterval))
	}
	q.mutex.Unlock()
	q.transport.sendBatch(batch)
	q.byteCount.Add(int64(-size))
}

// removePrefix removes count elements in amortized O(count) time, reusing the array when that is cheap.
func removePrefix[T any](elements []T, count int) []T {
	if remaining := len(elements) - count; remaining <= 16*count {
		copy(elements, elements[count:])
		clear(elements[remaining:])
		return elements[:remaining]
	}
	clear(elements[:count])
	return elements[count:]
}
