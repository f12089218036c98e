package api

import (
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
)

// pendingRequest is what a request keeps while the gateway has its calls.
type pendingRequest struct {
	gateway.Submission
	connection *connection
	route      *route
	startedAt  time.Time
	// isQueued means that a worker continues the request. Otherwise its goroutine waits for done.
	isQueued bool
	done     chan struct{}
	path     []byte
	// encoded holds the Request of each of Calls.
	encoded []byte
	// itemErrors has one element for each item of a batch. Those that are nil correspond to Calls.
	itemErrors []error
}

var pendingRequestPool sync.Pool

func newPendingRequest(c *connection, now time.Time) *pendingRequest {
	r, isPooled := pendingRequestPool.Get().(*pendingRequest)
	if !isPooled {
		r = &pendingRequest{done: make(chan struct{}, 1)}
		r.OnDone = r.resume
	}
	r.connection, r.startedAt, r.Timeout = c, now, gateway.DefaultTimeout
	return r
}

// resume runs in the gateway.
func (r *pendingRequest) resume() {
	if r.isQueued {
		r.connection.listener.server.queue.addConnection(r.connection)
	} else {
		r.done <- struct{}{}
	}
}

// executeCalls blocks until every call has its Response.
func (r *pendingRequest) executeCalls(backend Backend) {
	backend.Submit(&r.Submission)
	<-r.done
}

func (r *pendingRequest) resetCalls() {
	clear(r.Calls)
	r.Calls, r.encoded = r.Calls[:0], r.encoded[:0]
}

func (r *pendingRequest) release() {
	if cap(r.encoded) > maxPooledBufferSize {
		return
	}
	r.resetCalls()
	clear(r.itemErrors)
	r.connection, r.itemErrors, r.isQueued, r.IsUrgent = nil, r.itemErrors[:0], false, false
	pendingRequestPool.Put(r)
}
