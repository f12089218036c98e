package api

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// A connection stays with its worker, and one HTTP/2 connection can fill a core. A count of connections would put two of
// them on one worker while another has only an idle one.

const (
	loadSampleInterval = 100 * time.Millisecond
	// loadStepPercent makes workers under light load equal, so that their counts of connections decide.
	loadStepPercent = 10
	// newConnectionStepCount is the assumed load of a connection that no sample has covered.
	newConnectionStepCount = 2
)

// workerLoad is what the listener knows about a worker.
type workerLoad struct {
	assignedCount atomic.Int64
	// stepCount is the utilization in the last sample, at whose start the worker had sampledCount connections.
	stepCount, sampledCount atomic.Int64

	// These are the values at the start of the current sample.
	startedAt     time.Time
	startBusyTime time.Duration
	startCount    int64
}

func (l *workerLoad) sampleLoad(now time.Time, busyTime time.Duration) {
	if elapsed := now.Sub(l.startedAt); elapsed >= loadSampleInterval {
		l.stepCount.Store(int64(100 * (busyTime - l.startBusyTime) / elapsed / loadStepPercent))
		l.sampledCount.Store(l.startCount)
		l.startedAt, l.startBusyTime, l.startCount = now, busyTime, l.assignedCount.Load()
	}
}

func (l *workerLoad) estimateLoad() int64 {
	count := l.assignedCount.Load()
	if count == 0 { // It takes no samples.
		return 0
	}
	return l.stepCount.Load() + newConnectionStepCount*max(count-l.sampledCount.Load(), 0)
}

func selectWorker(workers []*worker) *worker {
	return slices.MinFunc(workers, func(a, b *worker) int {
		return cmp.Or(cmp.Compare(a.estimateLoad(), b.estimateLoad()), cmp.Compare(a.assignedCount.Load(), b.assignedCount.Load()))
	})
}
