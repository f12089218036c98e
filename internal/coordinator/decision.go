package coordinator

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/stream"
)

func (l *leader) concludeAttempt(a *attempt, code schema.Code) {
	a.phase, a.code = concluded, code
	l.advanceAttempts(a)
}

// advanceAttempts proposes first if it may be proposed, and then the attempts that waited for it.
func (l *leader) advanceAttempts(first *attempt) {
	l.ready = append(l.ready[:0], first)
	for i := 0; i < len(l.ready); i++ {
		a := l.ready[i]
		if a.phase == concluded && (a.code != schema.OK || a.predecessorCount == 0) {
			l.proposeDecision(a)
		}
		if a.phase >= proposed && a.predecessorCount == 0 && !a.isCleared {
			l.clearAttempt(a)
		}
	}
	clear(l.ready)
}

func (l *leader) clearAttempt(a *attempt) {
	a.isCleared = true
	for _, successor := range a.successors {
		if successor.predecessorCount--; successor.predecessorCount == 0 {
			l.ready = append(l.ready, successor)
		}
	}
	a.successors = nil
	for i := 0; i < len(a.legs) && a.legs[i].stream.isPayment; i++ {
		for _, change := range a.legs[i].changes {
			l.lastByCustomer.Remove(l.table.HashName(change.Name), a)
		}
	}
}

func (l *leader) proposeDecision(a *attempt) {
	if l.hold.Decisions {
		l.heldAttempts = append(l.heldAttempts, a)
		return
	}
	t := a.transaction
	if a.code == schema.OK {
		a.code, a.sku = l.checkEarlierOrders(a)
	}
	if a.code == abortAttempt {
		l.buffer = codec.AppendUint(append(l.buffer[:0], abortCommand), a.sequence)
	} else {
		record := schema.Record{Attempt: l.getAttemptID(a), Code: a.code, CreatedAt: a.createdAt, SKU: a.sku, Request: t.request}
		l.buffer, t.isDecided = record.Append(append(l.buffer[:0], recordCommand)), true
	}
	if a.code == schema.OK && (t.operation == schema.Checkout || t.operation == schema.Refund) {
		a.previousCommit = l.lastCommitByCustomer.Swap(t.ownerHash, a)
	}
	l.proposer.Propose(l.buffer)
	a.phase, t.attempt, l.proposed = proposed, nil, append(l.proposed, a)
}

func (l *leader) getAttemptID(a *attempt) schema.AttemptID {
	return schema.AttemptID{Term: l.term, Sequence: a.sequence}
}

// checkEarlierOrders applies the rules that depend on the customer's orders. It counts proposed decisions too:
// they precede this one in the log, so they commit if it does.
func (l *leader) checkEarlierOrders(a *attempt) (code schema.Code, sku []byte) {
	t := a.transaction
	if t.operation == schema.Refund {
		isRefunded := l.table.IsRefunded(t.refundedOrder)
		for earlier := l.lastCommitByCustomer.Find(t.ownerHash, nil); earlier != nil && earlier.phase == proposed; earlier = earlier.previousCommit {
			isRefunded = isRefunded || (earlier.transaction.operation == schema.Refund && earlier.transaction.refundedOrder == t.refundedOrder)
		}
		if isRefunded {
			return schema.AlreadyRefunded, nil
		}
	}
	if len(a.purchaseLimits) == 0 {
		return schema.OK, nil
	}
	customer := t.changes[0].Name
	purchases := l.table.GetPurchases(customer)
	for reader := codec.NewReader(a.purchaseLimits); reader.HasMore(); {
		sku, maxEarlierCount := stream.ReadPurchaseLimit(&reader)
		count := purchases[string(sku)]
		for earlier := l.lastCommitByCustomer.Find(t.ownerHash, nil); earlier != nil && earlier.phase == proposed; earlier = earlier.previousCommit {
			count = count.Add(earlier.transaction.countUnits(customer, sku))
		}
		if count.Exceeds(maxEarlierCount) {
			return schema.PurchaseLimitExceeded, sku
		}
	}
	return schema.OK, nil
}

// countUnits returns what a checkout adds to, or a refund removes from, a customer's purchases of a SKU.
func (t *transaction) countUnits(customer, sku []byte) int64 {
	for _, change := range t.changes[1:] {
		if bytes.Equal(change.Name, sku) && bytes.Equal(t.changes[0].Name, customer) {
			if t.operation == schema.Refund {
				return -change.Amount
			}
			return change.Amount
		}
	}
	return 0
}

// finishAttempt runs when a command of this term is applied. The commands are those of l.proposed, in order.
func (l *leader) finishAttempt(now time.Time, command []byte) {
	a := l.proposed[0]
	t := a.transaction
	l.proposed[0], l.proposed = nil, l.proposed[1:]
	a.phase, a.previousCommit, l.attempts[a.sequence-l.firstSequence] = applied, nil, nil
	l.attemptCount--
	for len(l.attempts) > 0 && l.attempts[0] == nil {
		l.attempts, l.firstSequence = l.attempts[1:], l.firstSequence+1
	}
	l.lastCommitByCustomer.Remove(t.ownerHash, a)
	if l.hold.Delivery {
		l.heldDeliveries = append(l.heldDeliveries, a)
	} else {
		l.deliverDecision(now, a)
	}
	switch {
	case a.code == abortAttempt:
		l.scheduleRetry(now, t)
	case t.operation == schema.CreateAccounts:
		l.responder.Respond(t.waiters[0].caller, schema.Response{Body: codec.AppendUint(nil, a.createdCount)})
		l.removeTransaction(t)
	default:
		l.answerWaiters(t, command[1:])
	}
}

// deliverDecision tells each participant that has, or may yet take, a reservation.
func (l *leader) deliverDecision(now time.Time, a *attempt) {
	for _, leg := range a.legs {
		if leg.isSent && (leg.verdict == 0 || leg.verdict == stream.Yes) {
			leg.stream.addDecision(now, l.getAttemptID(a), a.code == schema.OK)
		}
	}
}
