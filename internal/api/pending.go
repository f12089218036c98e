package api

import (
	"net/url"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// pendingRequest is what a request keeps from its head to its response. It is the request's protocol.Receiver.
// A typical checkout needs no memory outside of it while it waits. By then it has left the CPU cache, so it is small.
type pendingRequest struct {
	gateway.Submission
	worker *worker
	// poolIndex is that in worker.requests.
	poolIndex uint32
	requestState
	callArray [1]gateway.Call
	// textArray is the first array of requestInput.text.
	textArray [224]byte
}

// requestState is the part of a pendingRequest that is cleared for each request.
type requestState struct {
	// done is nil unless the request runs in a goroutine, which waits on it for the gateway.
	done       chan struct{}
	connection *connection
	stream     protocol.Stream
	route      *route
	startedAt  time.Time
	path       []byte
	// requestInput is nil once the route's start has run in the Loop, unless its finish needs it. See runInline.
	*requestInput
	reservedBytes int
	// isRouted means that the client took this node's address from cached routes.
	isRouted bool
	// resends503 and prefersMinimal are those of the protocol.Head.
	resends503, prefersMinimal bool
	// hasRetiredGroup and hasStoppedWrite are set by recordStoppedGroups.
	hasRetiredGroup, hasStoppedWrite bool
}

// requestInput has the head and the body. Consecutive short requests use the same one, which stays in the CPU cache.
type requestInput struct {
	// earliestArrival bounds the time at which the head reached the socket.
	earliestArrival time.Time
	// text holds path and ifMatch, and then the Request of each of Calls.
	text               []byte
	keyHeader, ifMatch []byte
	query              url.Values
	// owner (a customer or SKU), key and order are the path's parameters, and name is any other.
	owner, name, key []byte
	order            schema.OrderID
	// slot is that of the path's customer, SKU or order.
	slot           layout.Slot
	keyHeaderCount int32
	// unstartedWork is the request's share of worker.unstartedWork.
	unstartedWork int32

	// fullChunks and body are the body so far, unless all of it came at once. heldBytes is its share of connection.bodyBytes.
	body          []byte
	fullChunks    [][]byte
	contentLength int64
	heldBytes     int
	// itemErrors has one element for each item of a batch. Those that are nil correspond to Calls.
	itemErrors []error
	// authorization is the header of a feed request.
	authorization []byte
	// keyArray is the first array of keyHeader.
	keyArray [64]byte
}

func (w *worker) takeRequest() *pendingRequest {
	r, index := w.requests.Take()
	if r.worker == nil {
		r.worker, r.poolIndex, r.OnDone, r.ProbeClient = w, index, r.resume, r.probeClient
	}
	r.requestInput = w.freeInputs.Take()
	r.Calls, r.text, r.Timeout, r.startedAt = r.callArray[:0], r.textArray[:0], gateway.DefaultTimeout, w.loop.Now()
	return r
}

func (r *pendingRequest) releaseInput() {
	r.setHeldBytes(0)
	*r.requestInput = requestInput{}
	r.worker.freeInputs.Put(r.requestInput)
	r.requestInput = nil
}

func (r *pendingRequest) release() {
	if r.requestInput != nil {
		r.releaseInput()
	}
	r.reduceReservation(0)
	if r.IsCancelled.Load() {
		r.IsCancelled.Store(false)
	}
	r.requestState, r.Calls, r.callArray, r.IsUrgent, r.OnStart = requestState{}, nil, [1]gateway.Call{}, false, nil
	r.worker.requests.Release(r.poolIndex)
}

// copyText returns a copy, which is not nil. If that reallocates r.text, the earlier copies keep the previous array.
func (r *pendingRequest) copyText(text []byte) []byte {
	start := len(r.text)
	r.text = append(r.text, text...)
	return r.text[start:len(r.text):len(r.text)]
}

// StartRequest implements protocol.Handler. It refuses what it can before the body arrives.
func (c *connection) StartRequest(stream protocol.Stream, head *protocol.Head) protocol.Receiver {
	w := c.worker
	r := w.takeRequest()
	r.connection, r.stream, r.earliestArrival = c, stream, c.arrivals.getEarliest(c.session.GetState().QueuedBytes)
	e := w.exchange.bindRequest(r)
	if !e.acceptHead(head) {
		w.sendResponse(e, nil)
		return nil
	}
	return r
}

// ReceiveBody implements protocol.Receiver.
func (r *pendingRequest) ReceiveBody(part []byte, isLast bool) {
	w := r.worker
	e := w.exchange.bindRequest(r)
	switch {
	case !e.addBodyPart(part, isLast):
		w.sendResponse(e, nil)
	case !isLast:
	case e.needsProbe():
		w.addDelayedWrite(e)
	default:
		w.admitRequest(e)
	}
}

// admitRequest takes a request whose body is complete.
func (w *worker) admitRequest(e *exchange) {
	if e.isOrdinaryBatch() && (len(w.waitingBatches) > 0 || w.isFlooded()) {
		w.addWaitingBatch(e)
	} else {
		w.runRequest(e)
	}
}

func (w *worker) runRequest(e *exchange) {
	if e.route.class == bulkWrite && e.shedIfOverloaded(w.unstartedWork) { // Other requests have followed its head.
		w.sendResponse(e, nil)
		return
	}
	if e.isOrdinaryBatch() {
		e.addUnstartedWork()
	}
	if w.admitInline(e) {
		w.runInline(e)
	} else {
		w.startBackground(e)
	}
}

// admitInline reports whether the request is short enough to run in the Loop.
func (w *worker) admitInline(e *exchange) bool {
	if e.route.finish == nil || len(e.fullChunks) > 0 {
		return false
	}
	if e.route.class != bulkWrite {
		return true
	}
	w.inlineBatchBytes += len(e.content)
	return w.inlineBatchBytes <= maxInlineBatchBytes
}

func (w *worker) runInline(e *exchange) {
	e.runStep((*exchange).startHandler)
	e.body, e.content = nil, nil
	if !e.isWaiting() {
		w.sendResponse(e, nil)
		return
	}
	if e.route.class == bulkWrite {
		w.batchSubmissions = append(w.batchSubmissions, &e.Submission)
		return
	}
	w.submissions = append(w.submissions, &e.Submission)
	if e.route.class == write {
		*w.unsubmitted.findGroup(e.Calls[0].Group) += e.MeasureWork()
	}
	if e.ifMatch == nil {
		e.releaseInput()
	}
}

// Abort implements protocol.Receiver.
func (r *pendingRequest) Abort(refusal *protocol.Refusal) {
	e := r.worker.exchange.bindRequest(r)
	e.failRefusal(refusal)
	r.worker.sendResponse(e, nil)
}

// Cancel implements protocol.Receiver.
func (r *pendingRequest) Cancel() { r.IsCancelled.Store(true) }

// resume runs in the gateway.
func (r *pendingRequest) resume() {
	if r.done == nil {
		r.worker.addCompleted(r)
	} else {
		r.done <- struct{}{}
	}
}
