package api

import (
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/core/pacing"
	"heathmoor.example/checkoutdb/internal/network/poller"
)

const (
	// maxTakeCount keeps one worker from taking a whole backlog of large requests.
	maxTakeCount = 8
	// workerDelay is the time after which a worker with a backlog starts another. Waking a thread costs several requests.
	workerDelay = time.Millisecond
	// batchedPerRequest is the number of checkouts in batches that count as one request for pacing.
	batchedPerRequest = 8
)

// workQueue has the connections with input or with an answered request, and runs as few workers as keep up with it.
type workQueue struct {
	server *Server
	// maxWorkerCount leaves half of the cores to replication, however many requests arrive.
	maxWorkerCount int
	// batchedCount is the checkouts in batches since the last poll.
	batchedCount atomic.Int64

	mutex       sync.Mutex
	connections []*connection
	takenCount  int
	workerCount int
	idleWorkers []*worker
}

// pollConnections feeds the queue until the poller closes. Under load it polls at intervals, so that one wake-up and
// one message to each leader serve many requests.
func (q *workQueue) pollConnections(p *poller.Poller) {
	pacer := pacing.NewRequestPacer()
	var ready []*poller.Socket
	for {
		var err error
		if ready, err = p.Wait(ready[:0]); err != nil {
			return
		}
		start := time.Now()
		q.mutex.Lock()
		for _, socket := range ready {
			q.connections = append(q.connections, socket.Owner.(*connection))
		}
		w := q.acquireWorker(1)
		q.mutex.Unlock()
		pacer.Count(start, len(ready)+int(q.batchedCount.Swap(0))/batchedPerRequest)
		if clear(ready); w != nil {
			q.runWorker(w, true)
		}
		p.Pause(max(pacer.GetInterval()-time.Since(start), q.server.backend.GetMinPause()))
	}
}

func (q *workQueue) addConnection(c *connection) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.connections = append(q.connections, c)
	q.startWorker(1)
}

// acquireWorker returns nil if limit workers are running, or nothing is queued. The caller holds the mutex.
func (q *workQueue) acquireWorker(limit int) *worker {
	if q.workerCount >= limit || len(q.connections) == 0 {
		return nil
	}
	q.workerCount++
	if last := len(q.idleWorkers) - 1; last >= 0 {
		w := q.idleWorkers[last]
		q.idleWorkers = q.idleWorkers[:last]
		return w
	}
	return newWorker(q.server)
}

func (q *workQueue) startWorker(limit int) {
	if w := q.acquireWorker(limit); w != nil {
		go q.runWorker(w, false)
	}
}

// runWorker serves the queue until it is empty. The polling goroutine hands w to another one after workerDelay.
func (q *workQueue) runWorker(w *worker, isPolling bool) {
	var buffer [maxTakeCount]*connection
	for start := time.Now(); ; {
		now := time.Now()
		isLate := now.Sub(start) >= workerDelay
		if isLate {
			if w.submitRequests(); isPolling {
				go q.runWorker(w, false)
			}
			start = now
		}
		q.mutex.Lock()
		if isLate {
			q.startWorker(q.maxWorkerCount)
		}
		if isLate && isPolling {
			q.mutex.Unlock()
			return
		}
		taken := q.takeConnections(buffer[:])
		if len(taken) == 0 && len(w.submissions) == 0 {
			q.workerCount, q.idleWorkers = q.workerCount-1, append(q.idleWorkers, w)
			q.mutex.Unlock()
			return
		}
		q.mutex.Unlock()
		if len(taken) == 0 {
			w.submitRequests()
		}
		for _, c := range taken {
			w.serveConnection(c, now)
		}
	}
}

// takeConnections moves the oldest connections to buffer. The caller holds the mutex.
func (q *workQueue) takeConnections(buffer []*connection) []*connection {
	count := copy(buffer, q.connections[q.takenCount:])
	if q.takenCount += count; 2*q.takenCount >= len(q.connections) {
		remainingCount := copy(q.connections, q.connections[q.takenCount:])
		clear(q.connections[remainingCount:])
		q.connections, q.takenCount = q.connections[:remainingCount], 0
	}
	return buffer[:count]
}
