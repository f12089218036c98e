package coordinator

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (l *leader) concludeAttempt(a *attempt, code schema.Code) {
	if a.phase >= proposed { // A second decision would let two attempts of one transaction commit.
		panic(fmt.Sprintf("group %s: attempt %v is concluded with %v after its proposal", l.group.Name, l.getAttemptID(a), code))
	}
	a.phase, a.code = concluded, code
	if l.exclusiveByCustomer.Remove(a.transaction.ownerHash, a) && !a.hasQueuedVote && code != abortAttempt {
		l.endExclusiveRetries(a.transaction.ownerHash)
	}
	l.dropDeferredPrepares(a)
	if a.predecessorCount > 0 && (a.needsConfirmation() || a.mayExceedPurchaseLimit()) {
		l.startConfirmation(a) // A customer's declines would otherwise take one round trip each.
	}
	l.advanceAttempts(a)
}

// advanceAttempts proposes first if it may be proposed, and then the attempts that waited for it.
func (l *leader) advanceAttempts(first *attempt) {
	l.ready = append(l.ready[:0], first)
	for i := 0; i < len(l.ready); i++ {
		a := l.ready[i]
		if a.phase == concluded && (!a.dependsOnEarlierOrders() || a.predecessorCount == 0 || failpoint.Active == failpoint.IgnoreCustomerOrder) {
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
		successor.predecessorCount--
		if successor.predecessorCount == 0 {
			l.ready = append(l.ready, successor)
		}
	}
	a.successors = nil
	for _, change := range a.transaction.listAccountChanges() {
		l.lastByCustomer.Remove(l.table.HashName(change.Name), a)
	}
}

func (l *leader) proposeDecision(a *attempt) {
	if l.isHoldingDecisions() {
		l.heldAttempts = append(l.heldAttempts, a)
		return
	}
	t := a.transaction
	if a.dependsOnEarlierOrders() && !l.checkOrderRules(a) {
		return
	}
	if a.code == schema.PurchaseLimitExceeded && !a.isLimitProven {
		l.abortUnprovenLimitDecline(a)
	}
	if a.needsConfirmation() && !l.confirmDecline(a) {
		return
	}
	if l.isLimitDeclineOutdated(a) || l.isShortageOutdated(a) {
		a.code, a.refusal = abortAttempt, schema.Expired // As without a confirmation, the gateways send the requests again.
	}
	if a.code == schema.OK && a.isDelivered { // releaseReservations has aborted it at the participants.
		a.code = abortAttempt
	}
	if a.code != abortAttempt {
		l.proposeTime(a.createdAt)
	}
	l.buffer = l.appendDecisionCommand(l.buffer[:0], a)
	t.isDecided = t.isDecided || a.code != abortAttempt
	if a.code == schema.OK && (t.operation == schema.Checkout || t.operation == schema.Refund) {
		a.previousCommit = l.lastCommitByCustomer.Swap(t.ownerHash, a)
		l.purchases.addCommit(t)
	}
	if a.code == schema.OK && (t.operation == schema.Deposit || t.operation == schema.Refund) {
		*l.getCreditCount(t)++
	}
	l.proposer.Propose(l.buffer)
	a.phase, t.attempt, l.proposed = proposed, nil, append(l.proposed, a)
}

func (l *leader) appendDecisionCommand(buffer []byte, a *attempt) []byte {
	switch a.code {
	case abortAttempt:
		return codec.AppendUint(append(buffer, command.Abort), a.sequence)
	case schema.OK:
		buffer = codec.AppendUint(append(buffer, command.Commit), uint64(len(a.legs)))
		for i := range a.legs {
			buffer = codec.AppendUint(buffer, uint64(a.legs[i].stream.group))
		}
	default:
		buffer = append(buffer, command.Record)
	}
	record := schema.Record{Attempt: l.getAttemptID(a), Code: a.code, CreatedAt: a.createdAt, SKU: a.sku, Request: a.transaction.request}
	return record.Append(buffer)
}

func (l *leader) getAttemptID(a *attempt) schema.AttemptID {
	return schema.AttemptID{Term: l.term, Sequence: a.sequence}
}

// finishAttempt runs when a decision of this term is applied. The decisions are those of l.proposed, in order.
func (l *leader) finishAttempt(now time.Time, record []byte) {
	l.prefetchAttempts(l.proposed)
	a := l.proposed[0]
	t := a.transaction
	l.proposed[0], l.proposed = nil, l.proposed[1:]
	a.phase, a.previousCommit, l.attempts[a.sequence-l.firstSequence] = applied, nil, nil
	l.attemptCount--
	for len(l.attempts) > 0 && l.attempts[0] == nil {
		l.attempts, l.firstSequence = l.attempts[1:], l.firstSequence+1
	}
	wasLastCommit := l.lastCommitByCustomer.Remove(t.ownerHash, a)
	if a.code == schema.OK && t.operation == schema.Checkout {
		*l.purchases.getCheckoutSequence(t) = l.getNextSequence()
	}
	if l.hold.Delivery {
		l.heldDeliveries = append(l.heldDeliveries, a)
	} else {
		l.deliverDecision(now, a)
	}
	switch {
	case a.code == abortAttempt && a.refusal != schema.OK:
		l.refuseTransaction(t, a.refusal)
	case a.code == abortAttempt:
		l.scheduleRetry(now, t)
	case t.operation == schema.CreateAccounts:
		l.responder.Respond(t.waiters[0].caller, rpc.EncodeCreatedCount(t.waiters[0].caller, a.createdCount))
		l.removeTransaction(t)
	default:
		l.answerWaiters(t, record)
	}
	// A first attempt that committed has left every queue, and a customer's last commit is no attempt's previousCommit.
	if wasLastCommit && a == &t.firstAttempt && !l.hold.Delivery {
		l.freeTransaction(t)
	}
}

// deliverDecision tells each participant that got a prepare. Its followers do not know whether it was refused.
func (l *leader) deliverDecision(now time.Time, a *attempt) {
	for _, leg := range a.legs {
		switch isCommit := a.code == schema.OK && a.phase == applied; {
		case !leg.isSent || a.isDelivered:
		case isCommit && a.transaction.operation == schema.Adjustment:
			leg.stream.deliverAdjustment(now, l.getAttemptID(a))
		default:
			leg.stream.addDecision(now, l.getAttemptID(a), isCommit)
		}
	}
	a.isDelivered = true
}
