package scheduler

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// TransactionState says what a Transaction waits for.
type TransactionState uint8

const (
	// LookingUp is the first state. It lasts until the store has shown that the key has no outcome.
	LookingUp TransactionState = iota
	// Running means that it has an attempt whose decision is not applied.
	Running
	// BackingOff follows an applied abort.
	BackingOff
	// DelayedBehindDebit is the state of a credit while an earlier debit of its row is contended.
	DelayedBehindDebit
	// Blocked means that it waits for another attempt or a read of its customer, or for the members' clocks.
	Blocked
	// Parked means that a participant is unreachable.
	Parked
	// Suspended means that its deadline has passed, and that it waits for another copy of a request.
	Suspended
	// Decided means that it starts no further attempt. Any state can change to it, and a wait list drops it on its next visit.
	Decided
)

func (s TransactionState) String() string {
	return [...]string{"LookingUp", "Running", "BackingOff", "DelayedBehindDebit", "Blocked", "Parked", "Suspended", "Decided"}[s]
}

// RetryReason says why a Transaction needs another start. Its next attempt resets it.
type RetryReason uint8

const (
	// NoContention covers the first start, a timeout, and an abort by the coordinator.
	NoContention RetryReason = iota
	// CreditDelayExpired means that it has been DelayedBehindDebit for as long as it may.
	CreditDelayExpired
	// PaymentContendedDuringCount is PaymentContended while its purchases were being counted, whose result it needs first.
	PaymentContendedDuringCount
	// PaymentContended means that the payment group voted commit.Contended, and that no branch was queued.
	PaymentContended
	// Contended is any other contention that calls for no exclusive attempt.
	Contended
	// LeftQueue means that a branch was queued, and that its attempt was not allowed to wait.
	LeftQueue
)

// isContention reports whether the retry must prepare one participant at a time, so that it may wait in any queue.
func (r RetryReason) isContention() bool { return r >= PaymentContended }

func (r RetryReason) isPaymentContention() bool {
	return r == PaymentContended || r == PaymentContendedDuringCount
}

// Retry is the history of a Transaction that affects its next attempt.
type Retry struct {
	Count int32
	// QueuedBranchIndex is that of its last contended attempt, or -1 if no branch was queued.
	QueuedBranchIndex int16
	Reason            RetryReason
	// IsProvingLimit means that an earlier attempt has exceeded a purchase limit, which only a new vote can prove.
	IsProvingLimit bool
}

// Waiter is a request that waits for the outcome of a Transaction.
type Waiter struct {
	Caller  rpc.Caller
	Request []byte
	// Deadline is that of the request's latest copy.
	Deadline time.Time
	// ArrivalSequence is that of the first attempt, of any transaction, to start after the request arrived.
	ArrivalSequence uint64
}

// Blocker is something that an attempt waits for.
type Blocker interface{ IsBlocking() bool }

// Transaction is a request that has no outcome yet, with its duplicates. It has at most one unproposed attempt.
// It must not be copied after Init.
type Transaction struct {
	// Owner is the caller's state for the transaction.
	Owner any
	// Plan is the caller's to build, before Scheduler.Start.
	Plan operation.Plan

	state TransactionState
	// isKeyAwaited means that a different request with its key has joined it.
	isKeyAwaited bool
	// creditCount is the customer's when the vote of another attempt has declined this transaction.
	creditCount         uint32
	retry               Retry
	attempt             *twophase.Attempt
	waiters             []Waiter
	arrivedAt, deadline time.Time
	retryAt             time.Time
	// arrivalSequence is that of the first attempt, of any transaction, to start after this one arrived.
	arrivalSequence uint64
	// keyReadSequence is that of the first attempt to start after the last ObserveKeyRead, or 0.
	keyReadSequence uint64
	contendedRows   []*contendedRow
	// pendingDecline is for its next attempt, or nil.
	pendingDecline *Decline
	blocker        Blocker

	firstWaiter [1]Waiter
}

// Init prepares the zero value for its first request.
func (s *Scheduler) Init(now time.Time, t *Transaction, first *Waiter) {
	t.arrivedAt, t.deadline, t.arrivalSequence = now, first.Deadline, s.attempts.GetNextSequence()
	t.waiters = append(t.firstWaiter[:0], *first)
}

// GetState returns what t waits for.
func (t *Transaction) GetState() TransactionState { return t.state }

// GetRetryCount returns the number of its applied aborts.
func (t *Transaction) GetRetryCount() int { return int(t.retry.Count) }

// ListWaiters returns at least the first request. The caller must not modify the result.
func (t *Transaction) ListWaiters() []Waiter { return t.waiters }

// SetBlocker makes the first attempt of t wait for blocker.
func (t *Transaction) SetBlocker(blocker Blocker) { t.blocker = blocker }

// MarkDecided keeps t from starting another attempt, and from being declined or cancelled.
func (t *Transaction) MarkDecided() { t.state = Decided }

// Reopen undoes MarkDecided for a transaction whose attempt is about to abort.
func (t *Transaction) Reopen() { t.state = Running }

func (t *Transaction) isCreation() bool {
	return t.Plan.Spec.Operation == schema.CreateAccounts
}

// ReleaseAdmission makes room for other requests while t waits for something other than capacity, and reports whether it could.
func (t *Transaction) ReleaseAdmission() bool { return t.waiters[0].Caller.Suspend() }

func (t *Transaction) isReturn() bool {
	return t.Plan.Spec.Operation == schema.Refund || t.Plan.Spec.Operation == schema.ReleaseHold
}

// IsReusable reports whether the Scheduler will not refer to t after its first attempt has committed.
func (t *Transaction) IsReusable() bool { return t.contendedRows == nil }
