package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxComparedWaiterCount keeps a key with very many duplicates from costing quadratic time. A resent request beyond it
// is answered twice, and its gateway ignores the second answer.
const maxComparedWaiterCount = 64

// requestChunkSize is the number of requests whose cache misses overlap.
const requestChunkSize = 32

// addToChunk takes an admitted request.
func (l *leader) addToChunk(now time.Time, request rpc.Request) {
	l.prefetchKey(request.Body)
	l.received = append(l.received, newWaiter(now, &request))
	if len(l.received) == requestChunkSize {
		l.startChunk(now)
	}
}

func (l *leader) startChunk(now time.Time) {
	for _, w := range l.received {
		l.receiveRequest(now, w)
	}
	l.received = l.received[:0]
}

// prefetchKey starts to load what startKeyed looks up.
func (l *leader) prefetchKey(encoded []byte) {
	cpucache.PrefetchAhead(encoded)
	if operation, owner, key := schema.PeekKey(encoded); operation.IsKeyed() {
		ownerHash := l.table.HashName(owner)
		keyHash := l.table.HashKey(ownerHash, key)
		l.lastByCustomer.PrefetchSlot(ownerHash)
		l.transactions.PrefetchSlot(keyHash)
		l.store.PrefetchHash(state.KeyIndex, keyHash)
	}
}

func (l *leader) receiveRequest(now time.Time, w waiter) {
	w.arrivalSequence = l.getNextSequence()
	request, caller, encoded := &l.request, w.caller, w.request
	switch operation := schema.PeekOperation(encoded); {
	case operation.IsMaintenance() && request.Decode(encoded) == nil:
		l.receiveMaintenance(caller, request)
	case l.maintainer.Mode.IsInRestore():
		l.responder.RespondCode(caller, schema.Unavailable)
	case l.maintainer.Mode == schema.ReadOnly && (operation == schema.Ping || operation == schema.CreateAccounts):
		l.responder.RespondCode(caller, schema.WritesStopped)
	case operation == schema.Ping:
		l.receivePing(now, caller)
	case !operation.IsKeyed() && operation != schema.CreateAccounts:
		if failpoint.Active == failpoint.UnconfirmedCoordinatorRead {
			l.serveRead(caller, encoded)
			return
		}
		l.confirmRead(caller, func() { l.serveRead(caller, encoded) })
	case request.Decode(encoded) != nil:
		l.responder.RespondCode(caller, schema.InvalidRequest)
	case operation == schema.CreateAccounts:
		l.startCreation(now, w, request)
	case operation == schema.Refund:
		l.startRefund(w, *request, false)
	default:
		l.startKeyed(now, w, request, nil)
	}
}

func (l *leader) isOwner(name []byte) bool {
	slot := layout.HashSlot(name)
	return l.group.FirstSlot <= slot && slot < l.group.EndSlot
}

// startKeyed joins the key's transaction, replays its outcome, or starts a transaction. order is that of a refund.
func (l *leader) startKeyed(now time.Time, w waiter, request *schema.Request, order *schema.OrderView) {
	if !l.isOwner(request.Owner) {
		l.responder.RespondCode(w.caller, schema.InvalidRequest)
		return
	}
	ownerHash := l.table.HashName(request.Owner)
	keyHash := l.table.HashKey(ownerHash, request.Key)
	l.queryForUnstoredDecline(keyHash, w)
	if t := l.transactions.Find(keyHash, func(t *transaction) bool { return orders.HaveSameKey(t.request, w.request) }); t != nil {
		l.joinTransaction(now, t, w)
		return
	}
	t := l.newTransaction(now, w, request.Operation)
	t.ownerHash, t.keyHash = ownerHash, keyHash
	l.transactions.Add(keyHash, t)
	if l.store.MayContainHash(state.KeyIndex, keyHash) {
		l.lookUpOutcome(t, order)
	} else {
		l.startTransaction(now, t, request, order)
	}
}

// startTransaction runs a transaction whose key has no outcome.
func (l *leader) startTransaction(now time.Time, t *transaction, request *schema.Request, order *schema.OrderView) {
	l.planChanges(t, request, order)
	switch {
	case l.maintainer.Mode != schema.Serving:
		l.refuseStoppedWrite(t)
	case request.Operation == schema.Cancel:
		l.declineTransaction(now, t, pendingDecline{code: schema.Cancelled})
	case request.Operation == schema.Refund && order.IsRefunded:
		l.declineTransaction(now, t, pendingDecline{code: schema.AlreadyRefunded})
	default:
		l.startAttempt(now, t)
	}
}

func (l *leader) joinTransaction(now time.Time, t *transaction, w waiter) {
	if i := slices.IndexFunc(t.waiters[:min(len(t.waiters), maxComparedWaiterCount)], func(other waiter) bool { return other.caller.IsSame(w.caller) }); i >= 0 {
		w.caller.Discard()
		t.waiters[i].deadline = w.deadline
		l.extendDeadline(now, t, w, true)
		return
	}
	l.expireDuplicates(now, t)
	w.caller.Suspend() // A duplicate needs no work.
	t.waiters = append(t.waiters, w)
	if schema.PeekOperation(w.request) == schema.Cancel && !t.isLookingUp {
		l.cancelTransaction(now, t, w.request)
	}
	l.extendDeadline(now, t, w, false)
}

func (l *leader) cancelTransaction(now time.Time, t *transaction, cancel []byte) {
	if t.operation == schema.Checkout && !t.isDecided {
		t.operation, t.request = schema.Cancel, cancel
		l.cancelCount(t)
		l.declineTransaction(now, t, pendingDecline{code: schema.Cancelled})
	}
}

func (l *leader) startCreation(now time.Time, w waiter, request *schema.Request) {
	if len(request.Rows) == 0 || slices.ContainsFunc(request.Rows, func(row schema.Row) bool { return !l.isOwner(row.Name) }) {
		l.responder.RespondCode(w.caller, schema.InvalidRequest)
		return
	}
	if i := slices.IndexFunc(l.creations, func(t *transaction) bool { return t.waiters[0].caller.IsSame(w.caller) }); i >= 0 {
		w.caller.Discard()
		l.extendDeadline(now, l.creations[i], w, true)
		return
	}
	// The record only has to name the attempt; the payment database has the rows.
	record := schema.Request{Operation: schema.CreateAccounts}
	w.request = record.Append(nil)
	t := l.newTransaction(now, w, schema.CreateAccounts)
	l.planChanges(t, request, nil)
	l.creations = append(l.creations, t)
	l.startAttempt(now, t)
}
