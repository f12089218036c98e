package api

import (
	"slices"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The log of a replaced group has ended before any retirement of the cluster. A page of only such groups therefore also reads
// an active group, whose outage must not delay it much.

// maxSuccessorWait is how long after its start pages wait for a successorRead.
const maxSuccessorWait = 500 * time.Millisecond

type successorState struct {
	// overdueRead has exceeded maxSuccessorWait. Until it completes, pages share it instead of starting their own.
	overdueRead atomic.Pointer[successorRead]
	// wasRetired is the result of the last completed read. It substitutes for that of an overdue one.
	wasRetired atomic.Bool
}

type successorRead struct {
	gateway.Submission
	state   *successorState
	waitEnd time.Time
	done    chan struct{}
}

func (r *successorRead) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (r *successorRead) isRetired() bool { return r.Calls[0].Response.Code == schema.ClusterRetired }

// startSuccessorRead returns nil if one of e.Calls is for an active group.
func (e *exchange) startSuccessorRead() *successorRead {
	l := e.server.getLayout()
	if slices.ContainsFunc(e.Calls, func(call gateway.Call) bool { return l.Groups[call.Group].State == layout.ActiveGroup }) {
		return nil
	}
	group := l.FindGroup(layout.Order, l.Groups[e.Calls[0].Group].FirstSlot)
	value, _ := e.server.successors.LoadOrStore(group, &successorState{})
	state := value.(*successorState)
	if overdue := state.overdueRead.Load(); overdue != nil && !overdue.isDone() {
		return overdue
	}
	r := &successorRead{state: state, waitEnd: time.Now().Add(maxSuccessorWait), done: make(chan struct{})}
	request := schema.Request{Operation: schema.ListOrders, Limit: 1}
	r.Calls, r.Timeout = []gateway.Call{{Group: group, Request: request.Append(nil)}}, gateway.DefaultTimeout
	r.OnDone = func() {
		state.wasRetired.Store(r.isRetired())
		close(r.done)
	}
	e.server.backend.Submit(e.worker.index, &r.Submission)
	return r
}

// awaitSuccessorRead records whether the cluster is retired, and ignores any other failure of r.
func (e *exchange) awaitSuccessorRead(r *successorRead) {
	if r == nil {
		return
	}
	if !r.isDone() {
		e.releaseCPU()
		select {
		case <-r.done:
		case <-time.After(time.Until(r.waitEnd)):
		}
		e.acquireCPU()
	}
	if r.isDone() {
		e.hasRetiredGroup = e.hasRetiredGroup || r.isRetired()
		return
	}
	r.state.overdueRead.Store(r)
	e.hasRetiredGroup = e.hasRetiredGroup || r.state.wasRetired.Load()
}
