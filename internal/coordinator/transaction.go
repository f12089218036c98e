package coordinator

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/order"
	"heathmoor.example/checkoutdb/internal/rpc"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/stream"
)

const (
	firstRetryBackoff    = 2 * time.Millisecond
	maxRetryBackoffShift = 2
	// backoffPerRetry bounds the rate of retries, however many transactions wait.
	backoffPerRetry = 50 * time.Microsecond
	// conflictingPrices stands for one SKU at two prices in a cart. No SKU has this price.
	conflictingPrices = -1
)

type waiter struct {
	caller  rpc.Caller
	request []byte
}

// plannedChange is a change with the stream to its participant.
type plannedChange struct {
	stream.Change
	stream *outgoingStream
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
	// changes has each participant's changes together, payment first.
	changes       []plannedChange
	refundedOrder schema.OrderID
	attempt       *attempt
	// isDecided is set once the outcome is fixed, at the latest when it is proposed.
	isDecided    bool
	retryCount   int
	retryAt      time.Time
	contendedRow *contendedRow
	// isReleased marks a credit that has waited for maxCreditDelay.
	isReleased bool

	// These arrays back the slices above, so that a typical checkout is one allocation.
	firstWaiter  [1]waiter
	firstChanges [3]plannedChange
	firstAttempt attempt
}

func (l *leader) newTransaction(now time.Time, w waiter, operation schema.Operation) *transaction {
	t := &transaction{operation: operation, request: w.request, arrivedAt: now, deadline: now.Add(transactionTimeout), arrivalSequence: l.getNextSequence()}
	t.waiters, t.changes = append(t.firstWaiter[:0], w), t.firstChanges[:0]
	l.load++
	return t
}

// planChanges translates a request into changes of accounts and SKUs. checkout is the order of a refund.
func (l *leader) planChanges(t *transaction, request, checkout *schema.Request) {
	addChange := func(kind layout.Kind, change stream.Change) {
		t.changes = append(t.changes, plannedChange{change, l.findStream(kind, change.Name)})
	}
	addCart := func(paymentKind, inventoryKind stream.ChangeKind) {
		addChange(layout.Payment, stream.Change{Kind: paymentKind, Name: request.Owner, Amount: checkout.Cart.GetTotal()})
		for _, line := range checkout.Cart.Lines {
			addChange(layout.Inventory, stream.Change{Kind: inventoryKind, Name: line.SKU, Amount: line.Quantity, Price: line.UnitPrice})
		}
		t.changes = t.changes[:1+len(mergeLines(t.changes[1:]))]
	}
	switch request.Operation {
	case schema.Checkout:
		addCart(stream.Purchase, stream.Purchase)
	case schema.Refund:
		if t.refundedOrder = request.Order; request.Restock {
			addCart(stream.Return, stream.Return)
		} else {
			addCart(stream.Return, stream.WriteOff)
		}
	case schema.Deposit:
		addChange(layout.Payment, stream.Change{Kind: stream.Supply, Name: request.Owner, Amount: request.Amount})
	case schema.Withdrawal:
		addChange(layout.Payment, stream.Change{Kind: stream.Withdraw, Name: request.Owner, Amount: request.Amount})
	case schema.Adjustment:
		if request.Amount > 0 {
			addChange(layout.Inventory, stream.Change{Kind: stream.Supply, Name: request.Owner, Amount: request.Amount})
		} else {
			addChange(layout.Inventory, stream.Change{Kind: stream.Withdraw, Name: request.Owner, Amount: -request.Amount})
		}
	case schema.CreateAccounts:
		t.changes = make([]plannedChange, 0, len(request.Rows))
		for _, row := range request.Rows {
			addChange(layout.Payment, stream.Change{Kind: stream.Create, Name: row.Name, Amount: row.Quantity})
		}
		slices.SortStableFunc(t.changes, compareParticipants)
	}
}

func compareParticipants(a, b plannedChange) int { return cmp.Compare(a.stream.group, b.stream.group) }

// mergeLines sorts lines by participant and sums those of one SKU, in place.
func mergeLines(lines []plannedChange) []plannedChange {
	if len(lines) < 2 {
		return lines
	}
	slices.SortFunc(lines, func(a, b plannedChange) int { return cmp.Or(compareParticipants(a, b), bytes.Compare(a.Name, b.Name)) })
	merged := lines[:1]
	for _, line := range lines[1:] {
		last := &merged[len(merged)-1]
		if !bytes.Equal(last.Name, line.Name) {
			merged = append(merged, line)
			continue
		}
		if last.Amount += line.Amount; last.Price != line.Price {
			last.Price = conflictingPrices
		}
	}
	return merged
}

// scheduleRetry follows an applied abort. The random backoff separates carts that keep contending with each other.
func (l *leader) scheduleRetry(now time.Time, t *transaction) {
	backoff := max(firstRetryBackoff<<min(t.retryCount, maxRetryBackoffShift), time.Duration(len(l.retries))*backoffPerRetry)
	t.retryCount++
	if t.retryAt = now.Add(time.Duration(l.random.Int64N(int64(backoff)))); len(l.retries) == 0 || t.retryAt.Before(l.retryAt) {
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

// answerWaiters ends a transaction whose record is applied.
func (l *leader) answerWaiters(t *transaction, record []byte) {
	for i, w := range t.waiters {
		if i == 0 && schema.PeekOperation(w.request) == t.operation {
			l.responder.Respond(w.caller, schema.Response{Body: record})
		} else {
			l.responder.Respond(w.caller, order.Replay(w.request, record))
		}
	}
	l.removeTransaction(t)
}

// expireTransaction ends a transaction that has no attempt, if its deadline has passed. It reports whether t has ended.
func (l *leader) expireTransaction(now time.Time, t *transaction) bool {
	if !t.isDecided && now.After(t.deadline) && !l.hold.isActive() {
		for _, w := range t.waiters {
			l.responder.RespondCode(w.caller, schema.Unavailable)
		}
		t.isDecided = true
		l.removeTransaction(t)
	}
	return t.isDecided
}

func (l *leader) removeTransaction(t *transaction) {
	l.load -= len(t.waiters)
	if t.operation == schema.CreateAccounts {
		l.load -= len(t.changes)
		l.creations = slices.DeleteFunc(l.creations, func(other *transaction) bool { return other == t })
		return
	}
	l.transactions.Remove(t.keyHash, t)
}
