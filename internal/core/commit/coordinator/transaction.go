package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/purchaselimit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// transaction joins each package's state for a request that has no outcome yet. A typical checkout needs no other memory.
type transaction struct {
	scheduler.Transaction
	cart purchaselimit.Cart
	// lastSequence is that of its latest attempt, or 0.
	lastSequence uint64
	// fullSKUs has the SKUs that have refused the units of a release in its latest consecutive attempts.
	fullSKUs     [][]byte
	firstAttempt attempt
}

func getTransaction(t *scheduler.Transaction) *transaction { return t.Owner.(*transaction) }

func (l *leader) newTransaction(now time.Time, w *scheduler.Waiter, spec *operation.Spec) *transaction {
	t := l.freeTransactions.Take()
	t.Owner, t.Plan.Spec, t.Plan.Request = t, spec, w.Request
	l.scheduler.Init(now, &t.Transaction, w)
	return t
}

// freeTransaction requires that only the scheduler may refer to t. Transactions are half of what a leader would otherwise allocate.
func (l *leader) freeTransaction(t *transaction) {
	if t.IsReusable() {
		*t = transaction{}
		l.freeTransactions.Put(t)
	}
}

// findTransaction returns the one with the key of an encoded request, or nil.
func (l *leader) findTransaction(keyHash uint64, request []byte) *transaction {
	return l.transactions.Find(keyHash, func(t *transaction) bool { return orders.HaveSameKey(t.Plan.Request, request) })
}

// answerWaiters ends a transaction whose record is applied.
func (l *leader) answerWaiters(a *attempt, record []byte) {
	t := a.transaction
	for i := range t.ListWaiters() {
		switch w := &t.ListWaiters()[i]; {
		case !t.Plan.Spec.IsKeyed():
			l.responder.Respond(w.Caller, rpc.EncodeCreatedCount(w.Caller, a.createdCount))
		case i == 0 && schema.PeekOperation(w.Request) == t.Plan.Spec.Operation:
			l.respondWithOutcome(w.Caller, record, schema.Response{Body: record})
		default:
			l.respondWithOutcome(w.Caller, record, orders.Replay(w.Request, record))
		}
	}
	l.removeTransaction(t)
}

// refuseTransaction ends a transaction that has no attempt, without an outcome.
func (l *leader) refuseTransaction(t *transaction, code schema.Code) {
	for _, w := range t.ListWaiters() {
		l.responder.RespondCode(w.Caller, code)
	}
	l.removeTransaction(t)
}

// ExpireTransaction implements scheduler.Host.
func (l *leader) ExpireTransaction(t *scheduler.Transaction) {
	l.refuseTransaction(getTransaction(t), schema.Expired)
}

// ShedTransaction implements scheduler.Host.
func (l *leader) ShedTransaction(t *scheduler.Transaction) {
	l.refuseTransaction(getTransaction(t), schema.Throttled)
}

// ExpireWaiter implements scheduler.Host.
func (l *leader) ExpireWaiter(w scheduler.Waiter) { l.responder.RespondCode(w.Caller, schema.Expired) }

func (l *leader) removeTransaction(t *transaction) {
	t.MarkDecided()
	if !t.Plan.Spec.IsKeyed() {
		l.creations = slices.DeleteFunc(l.creations, func(other *transaction) bool { return other == t })
		return
	}
	l.orderLocks.release(t)
	l.limits.RemoveCart(&t.cart, t.Plan.OwnerHash)
	l.transactions.Remove(t.Plan.KeyHash, t)
}

// findCancellation returns the first schema.Cancel that waits for t, or nil.
func (t *transaction) findCancellation() []byte {
	for _, w := range t.ListWaiters() {
		if schema.PeekOperation(w.Request) == schema.Cancel {
			return w.Request
		}
	}
	return nil
}

// cancelTransaction does nothing once the outcome is fixed, and the cancellation then gets that.
func (l *leader) cancelTransaction(now time.Time, t *transaction, cancel []byte) {
	if !t.Plan.Spec.IsCancellable || t.GetState() == scheduler.LookingUp || t.GetState() == scheduler.Decided {
		return
	}
	t.Plan.ReplaceRequest(cancel)
	if a := l.limits.CancelCount(&t.cart, t.Plan.Owner); a != nil {
		getAttempt(a).runningCheck = noCheck
	}
	l.scheduler.Decline(now, &t.Transaction, scheduler.Decline{Code: schema.Cancelled})
}
