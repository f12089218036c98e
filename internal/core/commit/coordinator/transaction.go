package coordinator

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	firstRetryBackoff    = 2 * time.Millisecond
	maxRetryBackoffShift = 2
	// backoffPerRetry bounds the rate of retries, however many transactions wait.
	backoffPerRetry         = 50 * time.Microsecond
	maxFreeTransactionCount = 8192
)

type waiter struct {
	caller  rpc.Caller
	request []byte
	// deadline is that of the request's latest copy.
	deadline time.Time
	// arrivalSequence is that of the first attempt, of any transaction, to start after the request arrived.
	arrivalSequence uint64
}

// transaction is a request that has no outcome yet, with its duplicates. It has at most one undecided attempt.
type transaction struct {
	operation           schema.Operation
	request             []byte
	ownerHash, keyHash  uint64
	waiters             []waiter
	arrivedAt, deadline time.Time
	// arrivalSequence is that of the first attempt, of any transaction, to start after this one arrived.
	arrivalSequence uint64
	// keyReadSequence is that of the first attempt to start after the last deferKeyRead of its key, or 0.
	keyReadSequence uint64
	// lastSequence is that of its latest attempt, or 0.
	lastSequence uint64
	// changes has each participant's changes together, payment first.
	changes       []plannedChange
	refundedOrder schema.OrderID
	// minCreatedAt is the time of the refunded order, which the group's time can precede if that is inherited.
	minCreatedAt  int64
	authorization []byte
	attempt       *attempt
	// isLookingUp is set until the store has shown that the key has no outcome.
	isLookingUp bool
	// isDecided is set once the outcome is fixed, at the latest when it is proposed.
	isDecided    bool
	retryCount   int
	retryAt      time.Time
	contendedRow *contendedRow
	// pendingDecline is for its next attempt, or nil.
	pendingDecline *pendingDecline
	// hasYielded means that contention, and not a timeout, has aborted its last attempt, and wasQueued that it was for a SKU.
	hasYielded, wasQueued bool
	// queuedLegIndex is then the result of that attempt's findQueuedLeg.
	queuedLegIndex int
	// wasPaymentContended is set with hasYielded if the payment vote was Contended and no leg was queued.
	wasPaymentContended bool
	// awaitedCount is the count of purchases that has aborted its last attempt, or nil.
	awaitedCount *purchaseCount
	// limitExcess is from its last attempt that abortUnprovenLimitDecline aborted, or nil.
	limitExcess *limitExcess
	// isReleased marks a credit that has waited for maxCreditDelay.
	isReleased bool
	// isSuspended is set while it waits for a copy of a request.
	isSuspended bool

	// These arrays back the slices above, so that a typical checkout is one allocation.
	firstWaiter  [1]waiter
	firstChanges [3]plannedChange
	firstAttempt attempt
}

func (l *leader) newTransaction(now time.Time, w waiter, operation schema.Operation) *transaction {
	t := l.allocateTransaction()
	t.operation, t.request, t.arrivedAt, t.deadline, t.arrivalSequence = operation, w.request, now, w.deadline, l.getNextSequence()
	t.waiters, t.changes = append(t.firstWaiter[:0], w), t.firstChanges[:0]
	return t
}

func (l *leader) allocateTransaction() *transaction {
	last := len(l.freeTransactions) - 1
	if last < 0 {
		return new(transaction)
	}
	t := l.freeTransactions[last]
	cpucache.PrefetchValue(l.freeTransactions[max(last-2, 0)])
	l.freeTransactions = l.freeTransactions[:last]
	return t
}

// freeTransaction requires that nothing but t.contendedRow refers to t. Transactions are half of what a leader would otherwise allocate.
func (l *leader) freeTransaction(t *transaction) {
	if len(l.freeTransactions) < maxFreeTransactionCount && t.contendedRow == nil {
		*t = transaction{}
		l.freeTransactions = append(l.freeTransactions, t)
	}
}

// scheduleRetry follows an applied abort. The random backoff separates carts that keep contending with each other.
func (l *leader) scheduleRetry(now time.Time, t *transaction) {
	backoff := max(firstRetryBackoff<<min(t.retryCount, maxRetryBackoffShift), time.Duration(len(l.retries))*backoffPerRetry)
	t.retryCount++
	t.waiters[0].caller.Suspend() // It waits for a row or a participant, and not for capacity.
	t.retryAt = now.Add(time.Duration(l.random.Int64N(int64(backoff))))
	if len(l.retries) == 0 || t.retryAt.Before(l.retryAt) {
		l.retryAt = t.retryAt
	}
	l.retries = append(l.retries, t)
}

func (l *leader) startRetries(now time.Time) {
	l.retryAt = now.Add(firstRetryBackoff / 2)
	l.retries = slices.DeleteFunc(l.retries, func(t *transaction) bool {
		isDue := !now.Before(t.retryAt)
		if isDue {
			l.startAttempt(now, t)
		}
		return isDue
	})
}

// parkTransaction makes room for other requests only if they can finish, which nearly all need a payment group for.
// Otherwise they stay in the admission queue, where they expire or are shed.
func (l *leader) parkTransaction(now time.Time, unreachable *outgoingStream, t *transaction) {
	unreachable.parked = append(unreachable.parked, t)
	if l.findUnreachableWitness(now) == nil {
		t.waiters[0].caller.Suspend()
	}
}

// answerWaiters ends a transaction whose record is applied.
func (l *leader) answerWaiters(t *transaction, record []byte) {
	for i, w := range t.waiters {
		if i == 0 && schema.PeekOperation(w.request) == t.operation {
			l.respondWithOutcome(w.caller, record, schema.Response{Body: record})
		} else {
			l.respondWithOutcome(w.caller, record, orders.Replay(w.request, record))
		}
	}
	l.removeTransaction(t)
}

// refuseTransaction ends a transaction that has no attempt, without an outcome.
func (l *leader) refuseTransaction(t *transaction, code schema.Code) {
	for _, w := range t.waiters {
		l.responder.RespondCode(w.caller, code)
	}
	t.isDecided = true
	l.removeTransaction(t)
}

func (l *leader) removeTransaction(t *transaction) {
	if t.operation == schema.CreateAccounts {
		l.creations = slices.DeleteFunc(l.creations, func(other *transaction) bool { return other == t })
		return
	}
	l.purchases.removeExcess(t)
	l.transactions.Remove(t.keyHash, t)
}
