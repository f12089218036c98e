package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// This file has the requests that read the store. A read can finish later than its request, and after the term.

// storedBytesPerWork are written and checkpointed in the time of one unit of admission.Work.
const storedBytesPerWork = 16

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

func (l *leader) serveRead(now time.Time, caller rpc.Caller, encoded []byte) {
	l.now = now
	r := l.idleRead
	if l.idleRead = nil; r == nil {
		r = &storeRead{leader: l}
		r.runFunction, r.finishFunction = r.run, r.finish
	}
	switch r.caller = caller; {
	case r.request.Decode(encoded) != nil:
		l.responder.RespondCode(caller, schema.InvalidRequest)
	case r.request.Operation == schema.WatchEvents:
		l.startFeedWatch(caller, r.request.Cursor)
	case r.request.Operation != schema.GetAdjustment || !l.deferKeyRead(r, encoded):
		l.resolveFeedPosition(&r.request)
		r.start()
	}
}

// storeRead is a confirmed read. It is reused with its bound methods, because most reads end before they return.
type storeRead struct {
	leader         *leader
	caller         rpc.Caller
	request        schema.Request
	runFunction    commit.ReadFunc
	finishFunction func(schema.Response)
}

func (r *storeRead) start() { r.leader.reads.Start(r.request.Limit, r.runFunction, r.finishFunction) }

func (r *storeRead) run(reader state.Reader) schema.Response {
	return r.leader.table.NewView(reader).Read(&r.request)
}

func (r *storeRead) finish(response schema.Response) {
	l, caller, operation := r.leader, r.caller, r.request.Operation
	switch {
	case response.Code == schema.OK && (operation == schema.GetOutcome || operation == schema.GetAdjustment):
		l.respondWithOutcome(caller, response.Body, response)
	case response.Code == schema.OK && operation == schema.GetHold:
		l.gate.Respond(l.now, l.findUnwitnessedHoldIndex(r.request.Order, response.Body), caller, response, schema.NotLeader)
	case response.Code == schema.OK && operation == schema.ListHolds:
		l.gate.Respond(l.now, l.gate.FindListedWrite(), caller, response, schema.NotLeader)
	default:
		l.responder.Respond(caller, response)
	}
	l.idleRead = r
}

// findUnwitnessedHoldIndex returns the index that must be witnessed before an encoded schema.HoldView is revealed, or 0.
func (l *leader) findUnwitnessedHoldIndex(id schema.OrderID, view []byte) uint64 {
	reader := codec.NewReader(view)
	return max(l.gate.FindWrite(getGateSubject(id.Attempt)), l.gate.FindWrite(getGateSubject(schema.ReadHoldState(&reader).EndedBy)))
}

// lookUpSubject reads the row that a request acts on, which completes the request.
func (l *leader) lookUpSubject(w scheduler.Waiter, spec *operation.Spec, request schema.Request, isConfirmed bool) {
	read := func(reader state.Reader) schema.Response {
		return schema.NewResponse(spec.FindSubject(l.table.NewView(reader), &request))
	}
	l.reads.Start(0, read, func(subject schema.Response) {
		switch {
		case l.leader != l:
			l.responder.RespondCode(w.Caller, schema.NotLeader)
		case subject.Code == schema.NotFound && !isConfirmed: // Only a confirmed read may report an absent row.
			l.confirmRead(w.Caller, func() { l.lookUpSubject(w, spec, request, true) })
		case subject.Code != schema.OK:
			l.responder.Respond(w.Caller, subject)
		default:
			spec.Resolve(&request, subject.Body)
			w.Request = request.Encode()
			w.Caller.SetHiddenWork(measureSubjectWork(&request, w.Request, subject.Body))
			l.startKeyed(l.now, &w, spec, &request, subject.Body)
		}
	})
}

// measureSubjectWork takes a resolved request with its encoding. That of a release has its hold's lines.
func measureSubjectWork(request *schema.Request, encoded, subject []byte) admission.Work {
	if request.Operation != schema.Refund {
		return admission.MeasureCartWork(encoded)
	}
	order, _ := schema.DecodeOrderView(subject) // The read has just encoded it.
	lineCount, size := 0, len(order.Record.Request)
	if request.Refunded != nil {
		lineCount, size = len(request.Refunded.Lines), len(encoded)
	} else {
		for range schema.PeekLines(order.Record.Request) {
			lineCount++
		}
	}
	// Inventory stores a schema.Transfer with the whole refund for each line.
	return admission.MeasureCartWork(order.Record.Request) + admission.Work(lineCount*size/storedBytesPerWork)
}

// lookUpOutcome replays the stored outcome of a new transaction's key, or else starts the transaction.
// A stored outcome never changes, so even a deposed leader may replay it.
func (l *leader) lookUpOutcome(t *transaction, subject []byte) {
	keyHash, request := t.Plan.KeyHash, t.Plan.Request
	read := func(reader state.Reader) schema.Response {
		return schema.NewResponse(l.table.NewView(reader).FindOutcome(keyHash, request))
	}
	l.reads.Start(0, read, func(outcome schema.Response) {
		switch {
		case l.leader != l:
		case outcome.Code == schema.NotFound:
			l.startAfterLookup(t, subject)
		case outcome.Code == schema.OK:
			for _, w := range t.ListWaiters() {
				l.respondWithOutcome(w.Caller, outcome.Body, orders.Replay(w.Request, outcome.Body))
			}
			l.removeTransaction(t)
		default:
			l.refuseTransaction(t, outcome.Code)
		}
	})
}

func (l *leader) startAfterLookup(t *transaction, subject []byte) {
	_ = l.request.Decode(t.Plan.Request) // It was decoded on arrival.
	l.startTransaction(l.now, t, &l.request, subject)
	if cancel := t.findCancellation(); cancel != nil {
		l.cancelTransaction(l.now, t, cancel)
	}
}
