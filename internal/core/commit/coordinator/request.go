package coordinator

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxLoad bounds a leader's waiting requests, and with them its memory and its queueing delay.
const maxLoad = 100_000

// maxComparedWaiterCount keeps a key with very many duplicates from costing quadratic time. A resent request beyond it
// is answered twice, and its gateway ignores the second answer.
const maxComparedWaiterCount = 64

// requestChunkSize is the number of requests whose cache misses overlap.
const requestChunkSize = 32

func (l *leader) receiveRequests(now time.Time, from layout.NodeID, reader *codec.Reader) {
	for reader.HasMore() {
		l.received = l.received[:0]
		for request := range l.responder.AcceptRequests(now, from, reader) {
			l.prefetchKey(request.Body)
			l.received = append(l.received, waiter{request.Caller, request.Body})
			if len(l.received) == requestChunkSize {
				break
			}
		}
		for _, w := range l.received {
			l.receiveRequest(now, w.caller, w.request)
		}
	}
}

// prefetchKey starts to load what startKeyed looks up.
func (l *leader) prefetchKey(encoded []byte) {
	cpucache.PrefetchAhead(encoded)
	if operation, owner, key := schema.PeekKey(encoded); operation.IsKeyed() {
		ownerHash := l.table.HashName(owner)
		keyHash := l.table.HashKey(ownerHash, key)
		l.lastByCustomer.PrefetchSlot(ownerHash)
		l.transactions.PrefetchSlot(keyHash)
		l.table.PrefetchHash(state.KeyIndex, keyHash)
	}
}

func (l *leader) receiveRequest(now time.Time, caller rpc.Caller, encoded []byte) {
	request := &l.request
	switch operation := schema.PeekOperation(encoded); {
	case operation == schema.Ping:
		l.receivePing(now, caller)
	case !operation.IsKeyed() && operation != schema.CreateAccounts:
		l.confirmRead(caller, func(time.Time) { l.responder.Respond(caller, l.table.Read(encoded)) })
	case l.load >= maxLoad && !l.hold.isActive():
		l.responder.RespondCode(caller, schema.Overloaded)
	case request.Decode(encoded) != nil:
		l.responder.RespondCode(caller, schema.InvalidRequest)
	case operation == schema.CreateAccounts:
		l.startCreation(now, caller, request)
	case operation == schema.Refund:
		if !l.startRefund(now, caller, request) {
			// The order is absent here, which only a confirmed read may report.
			refund := schema.Request{Operation: schema.Refund, Key: request.Key, Order: request.Order, Restock: request.Restock}
			l.confirmRead(caller, func(now time.Time) {
				if !l.startRefund(now, caller, &refund) {
					l.responder.RespondCode(caller, schema.NotFound)
				}
			})
		}
	default:
		l.startKeyed(now, waiter{caller, encoded}, request, request)
	}
}

func (l *leader) confirmRead(caller rpc.Caller, serve func(now time.Time)) {
	l.proposer.ConfirmRead(func(now time.Time, isConfirmed bool) {
		if isConfirmed && l.leader == l {
			serve(now)
		} else {
			l.responder.RespondCode(caller, schema.NotLeader)
		}
	})
}

func (l *leader) isOwner(name []byte) bool {
	slot := layout.HashSlot(name)
	return l.group.FirstSlot <= slot && slot < l.group.EndSlot
}

// startRefund returns false if the order does not exist.
func (l *leader) startRefund(now time.Time, caller rpc.Caller, request *schema.Request) bool {
	record, err := schema.DecodeRecord(bytes.Clone(l.table.FindOrder(request.Order)))
	var checkout schema.Request
	if err != nil || checkout.Decode(record.Request) != nil {
		return false
	}
	request.Owner = checkout.Owner
	l.startKeyed(now, waiter{caller, request.Append(nil)}, request, &checkout)
	return true
}

// startKeyed joins the key's transaction, replays its outcome, or starts a transaction. checkout is the order of a refund.
func (l *leader) startKeyed(now time.Time, w waiter, request, checkout *schema.Request) {
	if !l.isOwner(request.Owner) {
		l.responder.RespondCode(w.caller, schema.InvalidRequest)
		return
	}
	ownerHash := l.table.HashName(request.Owner)
	keyHash := l.table.HashKey(ownerHash, request.Key)
	if t := l.transactions.Find(keyHash, func(t *transaction) bool { return orders.HaveSameKey(t.request, w.request) }); t != nil {
		l.joinTransaction(now, t, w)
		return
	}
	// A stored outcome never changes, so even a deposed leader may replay it.
	if stored := l.table.FindOutcome(keyHash, w.request); stored != nil {
		l.responder.Respond(w.caller, orders.Replay(w.request, stored))
		return
	}
	t := l.newTransaction(now, w, request.Operation)
	t.ownerHash, t.keyHash = ownerHash, keyHash
	l.transactions.Add(keyHash, t)
	l.planChanges(t, request, checkout)
	switch {
	case request.Operation == schema.Cancel:
		l.declineTransaction(now, t, schema.Cancelled, nil)
	case request.Operation == schema.Refund && l.table.IsRefunded(request.Order):
		l.declineTransaction(now, t, schema.AlreadyRefunded, nil)
	case !l.hold.isActive() && slices.ContainsFunc(t.changes, func(c plannedChange) bool { return c.stream.mustShed(now) }):
		l.responder.RespondCode(w.caller, schema.Overloaded)
		l.removeTransaction(t)
	default:
		l.startAttempt(now, t)
	}
}

func (l *leader) joinTransaction(now time.Time, t *transaction, w waiter) {
	t.deadline = now.Add(transactionTimeout)
	if slices.ContainsFunc(t.waiters[:min(len(t.waiters), maxComparedWaiterCount)], func(other waiter) bool { return other.caller == w.caller }) {
		return
	}
	t.waiters = append(t.waiters, w)
	l.load++
	if schema.PeekOperation(w.request) == schema.Cancel && t.operation == schema.Checkout && !t.isDecided {
		t.operation, t.request = schema.Cancel, w.request
		l.declineTransaction(now, t, schema.Cancelled, nil)
	}
}

func (l *leader) startCreation(now time.Time, caller rpc.Caller, request *schema.Request) {
	if len(request.Rows) == 0 || slices.ContainsFunc(request.Rows, func(row schema.Row) bool { return !l.isOwner(row.Name) }) {
		l.responder.RespondCode(caller, schema.InvalidRequest)
		return
	}
	if slices.ContainsFunc(l.creations, func(t *transaction) bool { return t.waiters[0].caller == caller }) {
		return
	}
	// The record only has to name the attempt; the payment database has the rows.
	record := schema.Request{Operation: schema.CreateAccounts}
	t := l.newTransaction(now, waiter{caller, record.Append(nil)}, schema.CreateAccounts)
	l.planChanges(t, request, nil)
	l.creations = append(l.creations, t)
	l.load += len(t.changes)
	l.startAttempt(now, t)
}
