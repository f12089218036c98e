package api

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// maxBackgroundCount bounds the goroutines of each endpoint, so that one endpoint's clients cannot lock out another's.
	maxBackgroundCount = 1024
	// retryAfter is the value of the header field Retry-After.
	retryAfter = time.Second
	// minPartBytes keeps each part of a large submission at the priority admission.Bulk.
	minPartBytes = int(admission.MaxBatchWork)
)

// cpuSlots are the semaphores that keep bulk writes, lists and TLS handshakes from taking the Loops' cores. Small and large
// requests have separate ones, so that a customer's list does not wait behind pages of the event feed.
type cpuSlots struct{ small, large, handshakes chan struct{} }

func newCPUSlots(coreCount int) cpuSlots {
	count := max(coreCount/4, 1)
	return cpuSlots{make(chan struct{}, count), make(chan struct{}, count), make(chan struct{}, count)}
}

// startBackground moves a request that may block or take long from the Loop's exchange to a goroutine.
func (w *worker) startBackground(inline *exchange) {
	if inline.route.backgroundCount.Load() >= maxBackgroundCount {
		inline.failCode(schema.Overloaded)
		w.sendResponse(inline, nil)
		return
	}
	if !inline.reserveBytes(bodyCopyCount * len(inline.content)) {
		w.sendResponse(inline, nil)
		return
	}
	e := (&exchange{server: w.server}).bindRequest(inline.pendingRequest)
	e.content = inline.content
	if e.body == nil {
		e.content = bytes.Clone(e.content)
	}
	e.body, inline.content, e.done = nil, nil, make(chan struct{}, 1)
	e.route.backgroundCount.Add(1)
	go e.runBackground()
}

func (e *exchange) runBackground() {
	e.acquireCPU()
	if e.IsCancelled.Load() {
		e.failCode(schema.Unavailable)
	} else if !e.shedIfOverloaded(0) { // The requests ahead of this one may have used the credit.
		e.joinChunks()
		e.runStep((*exchange).startHandler)
	}
	if e.isWaiting() {
		e.releaseScratch()
		e.executeCalls()
		e.runStep(e.route.finish)
	}
	e.releaseCPU()
	e.releaseScratch()
	e.Calls, e.text = nil, nil
	e.reduceReservation(cap(e.output))
	e.route.backgroundCount.Add(-1)
	e.worker.loop.Post(e.finishBackground)
}

// releaseScratch drops everything that aliases the body or the calls.
func (e *exchange) releaseScratch() { e.scratch = scratch{} }

// finishBackground keeps a reservation until the response is sent. Any other unsent response counts as held bytes.
func (e *exchange) finishBackground() {
	if e.reservedBytes > 0 {
		e.worker.sendResponse(e, e.release)
	} else {
		e.worker.sendResponse(e, nil)
	}
}

// executeCalls blocks until every call has its Response, so only a request in a goroutine may use it.
//
// Megabytes of calls go in consecutive parts. At once, they would stall every Loop that copies them, and fill the peer
// connections ahead of the heartbeats.
func (e *exchange) executeCalls() {
	if len(cutPart(e.Calls)) < len(e.Calls) {
		e.executeParts()
	} else if len(e.Calls) > 0 {
		e.submitAndWait()
		e.observeShedCalls(e.Calls)
	}
	e.recordStoppedGroups()
	e.acquireCPU()
}

// executeParts lets a part wait for the previous one only so long that all start within half of the timeout. One call that
// waits for a row would otherwise use up the time of the later parts.
func (e *exchange) executeParts() {
	var parts [][]gateway.Call
	for rest := e.Calls; len(rest) > 0; rest = rest[len(parts[len(parts)-1]):] {
		parts = append(parts, cutPart(rest))
	}
	e.releaseCPU()
	start, completed, completedCount := time.Now(), make(chan int, len(parts)), 0
	awaitPart := func(timeout <-chan time.Time) (index int) {
		select {
		case index = <-completed:
			completedCount++
			e.observeShedCalls(parts[index])
			return index
		case <-timeout:
			return -1
		}
	}
	for index, calls := range parts {
		e.server.backend.Submit(e.worker.index, &gateway.Submission{
			Calls: calls, Timeout: e.Timeout - time.Since(start), Parent: &e.Submission, IsUrgent: e.IsUrgent, FollowsBacklog: e.FollowsBacklog,
			OnStart: e.OnStart, ProbeClient: e.ProbeClient, OnDone: func() { completed <- index },
		})
		timeout := time.After((e.Timeout/2 - time.Since(start)) / time.Duration(max(len(parts)-1-index, 1)))
		for awaited := awaitPart(timeout); awaited != index && awaited >= 0; {
			awaited = awaitPart(timeout)
		}
	}
	for completedCount < len(parts) {
		awaitPart(nil)
	}
}

// observeShedCalls keeps the node from decoding megabytes continually, of which the leaders accept only a few calls.
func (e *exchange) observeShedCalls(calls []gateway.Call) {
	isShed := func(call gateway.Call) bool { return call.Response.Code == schema.Overloaded }
	if e.contentLength > largeRequestBytes && slices.ContainsFunc(calls, isShed) {
		e.server.bulkShedUntil.Store(int64(time.Since(e.server.startedAt) + retryAfter))
	}
}

// cutPart returns the first calls that have minPartBytes, or all of them if the rest would have less.
func cutPart(calls []gateway.Call) []gateway.Call {
	partCount, size := 0, 0
	for i := range calls {
		size += len(calls[i].Request)
		switch {
		case size < minPartBytes:
		case partCount > 0:
			return calls[:partCount]
		default:
			partCount, size = i+1, 0
		}
	}
	return calls
}

func (e *exchange) submitAndWait() {
	e.server.backend.Submit(e.worker.index, &e.Submission)
	e.releaseCPU()
	<-e.done
}

func (e *exchange) acquireCPU() {
	switch {
	case e.route.class != bulkWrite && e.route.class != bulkRead:
		return
	case e.reservedBytes > largeRequestBytes:
		e.cpuSlot = e.server.cpuSlots.large
	default:
		e.cpuSlot = e.server.cpuSlots.small
	}
	e.cpuSlot <- struct{}{}
}

func (e *exchange) releaseCPU() {
	if e.cpuSlot != nil {
		<-e.cpuSlot
		e.cpuSlot = nil
	}
}
