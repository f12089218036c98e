package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/liveness"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// ConcludeAttempt implements scheduler.Host. Every decision passes through it.
func (l *leader) ConcludeAttempt(now time.Time, concluded *twophase.Attempt, code schema.Code) {
	a := getAttempt(concluded)
	l.scheduler.ObserveConclusion(&a.transaction.Transaction, code)
	l.attempts.Conclude(now, concluded, code)
	if a.HasPredecessor() && (liveness.IsRequired(code) || code == schema.OK && a.limitCheck.HasLimits()) {
		l.liveness.Start(now, concluded) // A customer's declines would otherwise take one round trip each.
	}
	l.attempts.Advance(concluded)
}

// Decide implements twophase.Decider. Each step may change the decision, or make it wait for a later Advance.
func (l *leader) Decide(concluded *twophase.Attempt) {
	a := getAttempt(concluded)
	t := a.transaction
	if l.isHoldingDecisions() {
		l.heldAttempts = append(l.heldAttempts, a)
		return
	}
	if l.DependsOnPredecessors(concluded) && !l.runChecks(a) {
		return
	}
	if a.Plan.Spec.ActiveHolds < 0 {
		l.abortInvalidHoldEnd(a)
	}
	if a.Code == schema.PurchaseLimitExceeded && !l.limits.ProveDecline(&a.limitCheck) {
		a.abortUnprovenDecline()
	}
	if liveness.IsRequired(a.Code) {
		t.MarkDecided() // No other attempt may be in the log when an abort removes the transaction.
		result := l.liveness.ConfirmDecline(l.now, concluded)
		if result == liveness.Pending {
			return
		}
		if result == liveness.Unconfirmed || l.limits.IsDeclineOutdated(&a.limitCheck) || l.scheduler.IsShortageOutdated(&t.Transaction) {
			a.Code, a.refusal = twophase.AbortCode, schema.Expired // The gateways send the requests again.
		}
	}
	if a.Code == schema.OK && a.IsDelivered() { // Its reservations were released while it waited.
		a.Code = twophase.AbortCode
	}
	l.proposeDecision(a)
}

// abortUnprovenDecline retries a cart, which holds no reservation and no other cart until then.
func (a *attempt) abortUnprovenDecline() {
	// A finished checkAuthorization has decided the transaction. A cancellation that has arrived since needs a new one.
	if t := a.transaction; t.findCancellation() != nil {
		t.MarkDecided()
		a.Code, a.refusal = twophase.AbortCode, schema.Expired
	} else {
		t.Reopen()
		a.Code, a.refusal = twophase.AbortCode, schema.OK
	}
}

func (l *leader) proposeDecision(a *attempt) {
	if a.Code != twophase.AbortCode {
		l.proposeTime(a.CreatedAt)
	}
	if a.Code == schema.OK {
		l.limits.ObserveProposedCommit(a.Plan)
	}
	l.scheduler.ObserveProposal(&a.transaction.Transaction)
	l.buffer = l.attempts.AppendProposal(l.buffer[:0], &a.Attempt)
	if id := l.outbox.Recorder.SampleRequest(a.Plan.Request); id != 0 {
		l.outbox.Recorder.Record(trace.Event{Kind: trace.DecisionProposed, CheckoutID: id, Group: l.group.ID})
	}
	l.proposer.Propose(l.buffer)
}

// finishAttempt runs when a decision of this term is applied. record is nil for an abort.
func (l *leader) finishAttempt(now time.Time, record []byte) {
	l.prefetchAttempts(l.attempts.ListProposed())
	applied, isReusable := l.attempts.FinishOldestProposal()
	a := getAttempt(applied)
	t := a.transaction
	if a.Code == schema.OK {
		l.limits.ObserveAppliedCommit(a.Plan)
		if a.Plan.Spec.ActiveHolds != 0 {
			l.observeHoldCommit(now, &a.Attempt)
		}
	}
	if l.failpoint.Delivery {
		l.heldDeliveries = append(l.heldDeliveries, a)
	} else {
		l.deliverDecision(now, a)
	}
	switch {
	case a.Code != twophase.AbortCode:
		l.answerWaiters(a, record)
	case a.refusal != schema.OK:
		l.refuseTransaction(t, a.refusal)
	case a.boundaryWait != nil:
		l.scheduler.ScheduleRetry(now, &t.Transaction, a.boundaryWait, t.cart.HasExcess())
	default:
		l.scheduler.ScheduleRetry(now, &t.Transaction, &t.cart, t.cart.HasExcess())
	}
	if a.isReusable = isReusable && a == &t.firstAttempt; a.isReusable && a.IsDelivered() {
		l.freeTransaction(t)
	}
}

// deliverDecision takes an applied attempt.
func (l *leader) deliverDecision(now time.Time, a *attempt) {
	if a.Code == schema.OK && a.Plan.Spec.IsInventoryOnly {
		l.deliverWhenWitnessed(now, l.attempts.GetID(&a.Attempt), func(now time.Time) {
			if l.attempts.Deliver(now, &a.Attempt); a.isReusable {
				l.freeTransaction(a.transaction)
			}
		})
	} else {
		l.attempts.Deliver(now, &a.Attempt)
	}
}
