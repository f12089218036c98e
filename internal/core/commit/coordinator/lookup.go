package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// This file has the requests that read the store. A read can finish later than its request, and after the term.

func (l *leader) confirmRead(caller rpc.Caller, serve func()) {
	l.proposer.ConfirmRead(func(now time.Time, isConfirmed bool) {
		l.now = now
		if isConfirmed {
			serve()
		} else {
			l.responder.RespondCode(caller, schema.NotLeader)
		}
	})
}

func (l *leader) serveRead(caller rpc.Caller, encoded []byte) {
	request := new(schema.Request)
	if request.Decode(encoded) != nil {
		l.responder.RespondCode(caller, schema.InvalidRequest)
		return
	}
	if request.Operation != schema.GetAdjustment || !l.deferKeyRead(caller, request, encoded) {
		l.serveFromStore(caller, request)
	}
}

func (l *leader) serveFromStore(caller rpc.Caller, request *schema.Request) {
	read := func(reader state.Reader) schema.Response { return l.table.NewView(reader).Read(request) }
	l.reads.Start(request.Limit, read, func(response schema.Response) {
		if response.Code == schema.OK && (request.Operation == schema.GetOutcome || request.Operation == schema.GetAdjustment) {
			l.respondWithOutcome(caller, response.Body, response)
		} else {
			l.responder.Respond(caller, response)
		}
	})
}

// startRefund reads the order, which has the refund's customer and cart.
func (l *leader) startRefund(w waiter, refund schema.Request, isConfirmed bool) {
	read := func(reader state.Reader) schema.Response {
		return l.table.NewView(reader).Read(&schema.Request{Operation: schema.GetOrder, Order: refund.Order})
	}
	l.reads.Start(0, read, func(order schema.Response) {
		switch {
		case l.leader != l:
			l.responder.RespondCode(w.caller, schema.NotLeader)
		case order.Code == schema.NotFound && !isConfirmed: // Only a confirmed read may report an absent order.
			l.confirmRead(w.caller, func() { l.startRefund(w, refund, true) })
		case order.Code != schema.OK:
			l.responder.Respond(w.caller, order)
		default:
			view, _ := schema.DecodeOrderView(order.Body) // The read has just encoded it.
			_ = refund.ResolveRefund(&view.Record)        // Its request was decoded before it was stored.
			w.request = refund.Append(nil)
			l.startKeyed(l.now, w, &refund, &view)
		}
	})
}

// lookUpOutcome replays the stored outcome of a new transaction's key, or else starts the transaction.
// A stored outcome never changes, so even a deposed leader may replay it.
func (l *leader) lookUpOutcome(t *transaction, order *schema.OrderView) {
	keyHash, request := t.keyHash, t.request
	read := func(reader state.Reader) schema.Response {
		return schema.NewResponse(l.table.NewView(reader).FindOutcome(keyHash, request))
	}
	t.isLookingUp = true
	l.reads.Start(0, read, func(outcome schema.Response) {
		t.isLookingUp = false
		switch {
		case l.leader != l:
		case outcome.Code == schema.NotFound:
			l.startAfterLookup(t, order)
		case outcome.Code == schema.OK:
			for _, w := range t.waiters {
				l.respondWithOutcome(w.caller, outcome.Body, orders.Replay(w.request, outcome.Body))
			}
			l.removeTransaction(t)
		default:
			l.refuseTransaction(t, outcome.Code)
		}
	})
}

func (l *leader) startAfterLookup(t *transaction, order *schema.OrderView) {
	_ = l.request.Decode(t.request) // It was decoded on arrival.
	l.startTransaction(l.now, t, &l.request, order)
	isCancel := func(w waiter) bool { return schema.PeekOperation(w.request) == schema.Cancel }
	if i := slices.IndexFunc(t.waiters, isCancel); i >= 0 {
		l.cancelTransaction(l.now, t, t.waiters[i].request)
	}
}
