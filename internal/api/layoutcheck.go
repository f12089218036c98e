package api

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A request that is ahead of the node's layout waits for layoutTimeout.
const layoutTimeout, layoutPollInterval = 800 * time.Millisecond, 5 * time.Millisecond

// awaitLayout reports whether the node's layout satisfies condition in time. Another node, or this one's gateway, can have
// learned of a cutover a moment earlier.
func (e *exchange) awaitLayout(condition func(*layout.Layout) bool) (isSatisfied bool) {
	for deadline := time.Now().Add(layoutTimeout); !condition(e.server.getLayout()); time.Sleep(layoutPollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// confirmLayout reports whether l has the current groups of kind, so that a request which names a later one is wrong.
// Otherwise it has set 503. A source retires before any node learns of its successors, so one read of each group decides,
// without the metadata group.
func (e *exchange) confirmLayout(l *layout.Layout, kind layout.Kind) (isCurrent bool) {
	request := schema.Request{Operation: schema.ListRows, Limit: 1}
	if kind == layout.Order {
		request.Operation = schema.ListOrders
	}
	e.resetCalls()
	for _, group := range l.ListGroups(kind) {
		e.Calls = append(e.Calls, gateway.Call{Group: group.ID, Request: request.Append(nil)})
	}
	e.executeCalls()
	if slices.ContainsFunc(e.Calls, func(call gateway.Call) bool { return call.Response.Code != schema.OK }) {
		e.failCode(schema.Unavailable)
		return false
	}
	return true
}
