package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// requestChunkSize is the number of requests whose cache misses overlap.
const requestChunkSize = 32

// addToChunk takes an admitted request.
func (l *leader) addToChunk(now time.Time, request rpc.Request) {
	l.prefetchKey(request.Body)
	l.received = append(l.received, scheduler.NewWaiter(now, &request))
	if len(l.received) == requestChunkSize {
		l.startChunk(now)
	}
}

func (l *leader) startChunk(now time.Time) {
	for i := range l.received {
		l.receiveRequest(now, &l.received[i])
	}
	l.received = l.received[:0]
}

func (l *leader) receiveRequest(now time.Time, w *scheduler.Waiter) {
	w.ArrivalSequence = l.attempts.GetNextSequence()
	request, caller, encoded := &l.request, w.Caller, w.Request
	requested := schema.PeekOperation(encoded)
	switch spec := operation.FindSpec(requested); {
	case requested.IsMaintenance() && request.Decode(encoded) == nil:
		l.receiveMaintenance(caller, request)
	case l.maintainer.Mode.GetRefusal() != schema.OK:
		l.responder.RespondCode(caller, l.maintainer.Mode.GetRefusal())
	case l.maintainer.Mode == schema.ReadOnly && requested == schema.Ping:
		l.responder.RespondCode(caller, schema.WritesStopped)
	case spec != nil && !spec.IsKeyed() && l.getWriteRefusal() != schema.OK:
		l.responder.RespondCode(caller, l.getWriteRefusal())
	case requested == schema.Ping:
		l.receivePing(now, caller)
	case spec == nil:
		if failpoint.Active == failpoint.UnconfirmedCoordinatorRead {
			l.serveRead(l.now, caller, encoded)
			return
		}
		l.unconfirmedReads.Add(caller, encoded)
	case request.Decode(encoded) != nil:
		l.responder.RespondCode(caller, schema.InvalidRequest)
	case !spec.IsKeyed():
		l.startCreation(now, w, spec, request)
	case spec.Resolve != nil:
		l.lookUpSubject(*w, spec, *request, false)
		*request = schema.Request{} // The lookup keeps its slices.
	default:
		l.startKeyed(now, w, spec.Refine(request), request, nil)
	}
}

func (l *leader) isOwner(name []byte) bool {
	slot := layout.HashSlot(name)
	return l.group.FirstSlot <= slot && slot < l.group.EndSlot
}

// startKeyed joins the key's transaction, replays its outcome, or starts a transaction. subject is that of spec.FindSubject.
func (l *leader) startKeyed(now time.Time, w *scheduler.Waiter, spec *operation.Spec, request *schema.Request, subject []byte) {
	if !l.isOwner(request.Owner) {
		l.responder.RespondCode(w.Caller, schema.InvalidRequest)
		return
	}
	ownerHash := l.table.HashName(request.Owner)
	keyHash := l.table.HashKey(ownerHash, request.Key)
	l.liveness.ObserveRequest(now, keyHash, w)
	if t := l.findTransaction(keyHash, w.Request); t != nil {
		l.joinTransaction(now, t, w)
		return
	}
	t := l.addKeyedTransaction(now, w, spec, request.Owner, ownerHash, keyHash)
	if l.store.MayContainHash(state.KeyIndex, keyHash) {
		l.lookUpOutcome(t, subject)
	} else {
		l.startTransaction(now, t, request, subject)
	}
}

func (l *leader) addKeyedTransaction(now time.Time, w *scheduler.Waiter, spec *operation.Spec, owner []byte, ownerHash, keyHash uint64) *transaction {
	t := l.newTransaction(now, w, spec)
	t.Plan.Owner, t.Plan.OwnerHash, t.Plan.KeyHash = owner, ownerHash, keyHash
	l.transactions.Add(keyHash, t)
	return t
}

// startTransaction runs a transaction whose key has no outcome.
func (l *leader) startTransaction(now time.Time, t *transaction, request *schema.Request, subject []byte) {
	if t.Plan.Spec.LocksOrder {
		l.startWithOrderLock(t, request.Order)
	} else {
		l.planTransaction(now, t, request, subject)
	}
}

func (l *leader) planTransaction(now time.Time, t *transaction, request *schema.Request, subject []byte) {
	t.Plan.Build(l.layout, request, subject)
	switch {
	case l.getWriteRefusal() != schema.OK:
		l.refuseStoppedWrite(t, l.getWriteRefusal())
	case l.awaitsVerification(&t.Plan):
		l.refuseTransaction(t, schema.NotLeader) // The gateway asks again.
	case t.Plan.Spec.ActiveHolds > 0 && !l.clock.IsAccurate(now): // Its expires_at could be too early.
		l.refuseTransaction(t, schema.Expired)
	case t.Plan.HoldExpiry != 0 && l.deferLateCheckout(now, t, subject):
	case t.Plan.Decline != schema.OK:
		l.scheduler.Decline(now, &t.Transaction, scheduler.Decline{Code: t.Plan.Decline})
	default:
		if request.Operation == schema.ReleaseHold {
			if wait := l.checkExpiry(&t.Plan, l.timestamps.PeekTimestamp(now)); wait != nil {
				t.SetBlocker(wait)
			}
		}
		l.scheduler.Start(now, &t.Transaction)
	}
}

func (l *leader) joinTransaction(now time.Time, t *transaction, w *scheduler.Waiter) {
	isResent := l.scheduler.Join(now, &t.Transaction, *w)
	if !isResent && schema.PeekOperation(w.Request) == schema.Cancel {
		l.cancelTransaction(now, t, w.Request)
	}
	l.scheduler.ExtendDeadline(now, &t.Transaction, *w, isResent)
}

func (l *leader) startCreation(now time.Time, w *scheduler.Waiter, spec *operation.Spec, request *schema.Request) {
	if len(request.Rows) == 0 || slices.ContainsFunc(request.Rows, func(row schema.Row) bool { return !l.isOwner(row.Name) }) {
		l.responder.RespondCode(w.Caller, schema.InvalidRequest)
		return
	}
	if i := slices.IndexFunc(l.creations, func(t *transaction) bool { return t.ListWaiters()[0].Caller.IsSame(w.Caller) }); i >= 0 {
		l.joinTransaction(now, l.creations[i], w)
		return
	}
	t := l.newTransaction(now, w, spec)
	t.Plan.Build(l.layout, request, nil)
	l.creations = append(l.creations, t)
	l.scheduler.Start(now, &t.Transaction)
}
