package api

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"heathmoor.example/checkoutdb/internal/api/http1"
	"heathmoor.example/checkoutdb/internal/api/http2"
	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/base/freelist"
	"heathmoor.example/checkoutdb/internal/base/objectpool"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

// sweepStepCount is the number of steps in which a worker checks all of its connections for timeouts, and also
// the number of those sweeps in the shortest timeout.
const sweepStepCount = 10

// worker serves the connections of one Loop. In each iteration it submits all new requests together, takes all
// completed ones together, and leaves one write per connection to the Loop. Workers share no memory that a request writes.
type worker struct {
	server *Server
	loop   *eventloop.Loop
	// index is that of loop in Options.Loops.
	index int
	// gatewayIndex is that of the Loop whose gateway gets submissions. See selectGateway.
	gatewayIndex int
	http1Pool    *http1.Pool
	http2Pool    *http2.Pool
	// exchange is the scratch space of every step that runs in the Loop, so it stays in the CPU cache.
	exchange   exchange
	response   protocol.Response
	metrics    metrics.Buffer
	requests   objectpool.Pool[pendingRequest]
	freeInputs freelist.List[requestInput]
	// batchSubmissions go to the gateway of loop, whose credit and flood state they share with waitingBatches.
	submissions, batchSubmissions []*gateway.Submission
	finishing                     []*pendingRequest
	unsubmitted                   unsubmittedWork
	// waitingBatches are not yet decoded.
	waitingBatches []*pendingRequest
	delayedWrites  []delayedWrite
	// delayedWritesDueAt is the earliest time of their next check.
	delayedWritesDueAt time.Time
	// probedConnections have a probe, whose next check is at probesDueAt.
	probedConnections []*connection
	probesDueAt       time.Time
	backlog           admission.InputBacklog
	// unstartedWork estimates the batches that are being decoded, or wait in the gateway's mailbox.
	unstartedWork admission.Work
	// shedCount requests have got shedResponse since the last flush.
	shedCount    uint32
	shedResponse protocol.Response

	connections []*connection
	// adoptionSlots has an element for each posted adoption, and for the adoptedCount that await releaseAdoptionSlots.
	adoptionSlots chan struct{}
	adoptedCount  int
	// scheduled has the connections that await updateState, and updating is its spare array.
	scheduled, updating []*connection
	// deferredCount counts the scheduled calls of updateConnections, which updateFunction binds once.
	deferredCount  int
	updateFunction func()
	sweepIndex     int
	sweepAt        time.Time
	date           string
	dateSecond     int64
	writeDelay     writeDelay
	loopLimits

	// The remaining fields are for other threads too.
	_ cpu.CacheLinePad
	workerLoad
	mutex     sync.Mutex
	completed []*pendingRequest
}

// unsubmittedWork is that of the single writes in worker.submissions, which the gateway has not counted yet.
// It has more elements than a node has order groups, whose IDs are consecutive. Other groups can share one.
type unsubmittedWork [16]admission.Work

func (u *unsubmittedWork) findGroup(group layout.GroupID) *admission.Work {
	return &u[int(group)%len(u)]
}

func newWorker(s *Server, loop *eventloop.Loop, limits protocol.Limits) *worker {
	w := &worker{server: s, loop: loop, http1Pool: http1.NewPool(limits), http2Pool: http2.NewPool(limits), index: slices.Index(s.loops, loop)}
	w.gatewayIndex, w.adoptionSlots = w.index, make(chan struct{}, maxAdoptionCount)
	w.exchange.server, w.updateFunction = s, w.updateConnections
	w.authenticatedMemory.nodeLimit, w.anonymousMemory.nodeLimit = maxHeldBytes, maxAnonymousBytes
	w.metrics = s.metrics.NewBuffer()
	w.uploads = readThrottle{bytesPerSecond: uploadBytesPerSecond, burstBytes: largeRequestBytes}
	w.discards = readThrottle{bytesPerSecond: discardBytesPerSecond, burstBytes: largeRequestBytes}
	w.refusals = readThrottle{bytesPerSecond: refusalBytesPerSecond, burstBytes: refusalBytesPerSecond / 25, resumesNewest: true}
	return w
}

// addCompleted runs in the gateway.
func (w *worker) addCompleted(r *pendingRequest) {
	w.mutex.Lock()
	isFirst := len(w.completed) == 0
	w.completed = append(w.completed, r)
	w.mutex.Unlock()
	if isFirst {
		w.loop.Wake()
	}
}

// flush is the Loop's flusher.
func (w *worker) flush(now time.Time) time.Time {
	pollAt := message.GetEarlier(w.runDelayedWrites(now), w.runClientProbes(now))
	w.runWaitingBatches(now)
	if len(w.submissions) > 0 {
		w.submit(w.gatewayIndex, &w.submissions)
		w.unsubmitted = unsubmittedWork{}
	}
	if len(w.batchSubmissions) > 0 {
		w.submit(w.index, &w.batchSubmissions)
	}
	w.selectGateway()
	w.finishCompleted()
	if !now.Before(w.sweepAt) {
		w.sweepConnections(now)
		w.sampleLoad(now, w.loop.GetBusyTime())
		w.writeDelay.sampleDelay(now)
	}
	if w.shedCount > 0 {
		w.metrics.ObserveShedCheckouts(w.server.checkoutMetrics, w.shedCount)
		w.shedCount = 0
	}
	w.metrics.Publish()
	w.inlineBatchBytes = 0
	w.closeExcessDiscards(now)
	resumeAt := message.GetEarlier(message.GetEarlier(w.uploads.resumeNext(now), w.discards.resumeNext(now)), w.refusals.resumeNext(now))
	if len(w.scheduled) > 0 {
		w.deferredCount++
		w.loop.Defer(w.updateFunction)
	}
	if len(w.connections) == 0 && len(w.delayedWrites)+len(w.probedConnections) == 0 {
		return time.Time{}
	}
	return message.GetEarlier(w.sweepAt, message.GetEarlier(resumeAt, pollAt))
}

func (w *worker) submit(gatewayIndex int, submissions *[]*gateway.Submission) {
	w.server.backend.Submit(gatewayIndex, *submissions...)
	clear(*submissions)
	*submissions = (*submissions)[:0]
}

// selectGateway lets the workers of one thread share a gateway. Each gateway in use costs a message to every leader, and one
// back, in each round (journal/decisions/performance/forwarding.md).
func (w *worker) selectGateway() {
	w.gatewayIndex = w.index
	if index := slices.IndexFunc(w.server.loops[:w.index], w.loop.SharesThread); index >= 0 {
		w.gatewayIndex = index
	}
}

func (w *worker) finishCompleted() {
	w.mutex.Lock()
	w.finishing, w.completed = w.completed, w.finishing[:0]
	w.mutex.Unlock()
	for i, r := range w.finishing {
		prefetchRequests(w.finishing[i:])
		e := w.exchange.bindRequest(r)
		e.runStep(r.route.finish)
		w.sendResponse(e, nil)
	}
	clear(w.finishing)
}

// prefetchRequests overlaps the cache misses of the next requests, which another core has written since they started.
func prefetchRequests(requests []*pendingRequest) {
	const requestDistance, responseDistance = 2, 1
	if len(requests) > requestDistance {
		cpucache.PrefetchValue(requests[requestDistance])
	}
	if len(requests) > responseDistance {
		r := requests[responseDistance]
		r.stream.Prefetch()
		cpucache.PrefetchValue(r.connection)
		cpucache.PrefetchBytes(r.Calls[0].Response.Body)
	}
}

// sendResponse ends a request. onRelease, if set, lets the session keep e.output until it calls that function.
func (w *worker) sendResponse(e *exchange, onRelease func()) {
	r, now := e.pendingRequest, w.loop.Now()
	if r.requestInput != nil {
		r.removeUnstartedWork()
	}
	e.reportStoppedGroups()
	e.observeRequest(&w.metrics, now.Sub(r.startedAt))
	if _, isHTTP1 := r.stream.(*http1.Session); isHTTP1 && e.route.class == write && len(e.Calls) > 0 {
		w.writeDelay.observeWrite(now.Sub(r.startedAt), e.Calls[0].Response.Code == schema.OK, e.IsCancelled.Load())
	}
	if w.server.recorder.IsActive() {
		r.recordCheckouts(w.server.recorder)
	}
	e.addField("Date", w.getDate())
	e.fillResponse(&w.response)
	w.response.OnRelease = onRelease
	r.connection.markActive()
	r.stream.Respond(&w.response)
	w.response.Body, w.response.OnRelease = nil, nil
	if onRelease == nil {
		r.release()
	}
}

func (w *worker) getDate() string {
	if now := w.loop.Now(); now.Unix() != w.dateSecond {
		w.date, w.dateSecond = now.UTC().Format(http.TimeFormat), now.Unix()
	}
	return w.date
}

// updateConnections acts only in its last call of an iteration, which follows all of the Loop's writes.
func (w *worker) updateConnections() {
	w.deferredCount--
	if w.deferredCount > 0 {
		return
	}
	w.updating, w.scheduled = w.scheduled, w.updating[:0]
	for _, c := range w.updating {
		c.updateState(w.loop.Now())
	}
	clear(w.updating)
	if len(w.scheduled) > 0 || len(w.submissions)+len(w.batchSubmissions) > 0 {
		w.loop.Wake()
	}
}

func (w *worker) addConnection(c *connection) {
	c.index = len(w.connections)
	w.connections = append(w.connections, c)
}

func (w *worker) removeConnection(c *connection) {
	lastIndex := len(w.connections) - 1
	last := w.connections[lastIndex]
	w.connections[c.index], last.index = last, c.index
	w.connections[lastIndex], w.connections = nil, w.connections[:lastIndex]
	c.setHeldBytes(0)
}

// sweepConnections walks backwards, so that removeConnection cannot move an unvisited connection behind it.
func (w *worker) sweepConnections(now time.Time) {
	timeouts := &w.server.timeouts
	w.sweepAt = now.Add(min(timeouts.idle, timeouts.read, timeouts.transfer, lingerTimeout) / (sweepStepCount * sweepStepCount))
	for count := len(w.connections)/sweepStepCount + 1; count > 0 && len(w.connections) > 0; count-- {
		if w.sweepIndex == 0 || w.sweepIndex > len(w.connections) {
			w.sweepIndex = len(w.connections)
		}
		w.sweepIndex--
		w.connections[w.sweepIndex].checkTimeouts(now, false)
	}
}

// visitConnections runs in the Loop, and waits for that. visit may close its connection.
func (w *worker) visitConnections(visit func(*connection)) {
	w.loop.Call(func() {
		for _, c := range slices.Backward(w.connections) {
			visit(c)
		}
	})
}
