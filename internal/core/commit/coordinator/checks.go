package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Some decisions depend on the customer's earlier commits. They are checked when the attempt is next in its customer's
// order, against the store and the proposed commits. The customer's later commits wait behind it while the store is read;
// other customers do not.

// checkKind is a bit. Each kind runs at most once per attempt.
type checkKind uint8

const noCheck checkKind = 0

const (
	operationCheck checkKind = 1 << iota
	authorizationCheck
	purchaseLimitCheck
)

// DependsOnPredecessors implements twophase.Decider.
func (l *leader) DependsOnPredecessors(concluded *twophase.Attempt) bool {
	a := getAttempt(concluded)
	return a.Code == schema.OK || a.mayHideUsedAuthorization()
}

func (a *attempt) needsOperationCheck() bool {
	return a.Plan.Spec.Check != nil && a.Code == schema.OK
}

// runChecks may change the decision. It returns false while a check is running, whose finishCheck advances a.
func (l *leader) runChecks(a *attempt) (isFinished bool) {
	for a.runningCheck == noCheck {
		switch {
		case a.needsOperationCheck() && a.startCheck(operationCheck):
			l.checkOperation(a)
		case a.mayHideUsedAuthorization() && a.startCheck(authorizationCheck):
			l.checkAuthorization(a)
		case a.Code == schema.OK && a.limitCheck.HasLimits() && a.startCheck(purchaseLimitCheck):
			l.limits.CheckCommit(l.now, &a.limitCheck)
		default:
			return true
		}
	}
	return false
}

// startCheck returns false if the check has already run.
func (a *attempt) startCheck(kind checkKind) bool {
	if a.startedChecks&kind != 0 {
		return false
	}
	a.runningCheck, a.startedChecks = kind, a.startedChecks|kind
	return true
}

// FinishCheck ends the running check of an attempt. It also implements purchaselimit.Host.
func (l *leader) FinishCheck(a *twophase.Attempt) {
	getAttempt(a).runningCheck = noCheck
	l.attempts.Advance(a)
}

// readForCheck finishes the running check after read. It runs evaluate first, unless the decision has changed meanwhile.
func (l *leader) readForCheck(a *attempt, read func(state.Reader), evaluate func()) {
	code := a.Code
	l.StartRead(read, func(isComplete bool) {
		l.scheduler.UnblockCustomer(&a.transaction.Transaction)
		switch {
		case a.Code != code: // The new decision has been advanced, and needs no check.
			a.runningCheck = noCheck
			return
		case isComplete:
			evaluate()
		default:
			a.Code = twophase.AbortCode
		}
		l.FinishCheck(&a.Attempt)
	})
}

// checkOperation runs operation.Spec.Check.
func (l *leader) checkOperation(a *attempt) {
	if l.isBelowHoldLimit(a.Plan) {
		l.FinishCheck(&a.Attempt)
		return
	}
	code, checkStore := a.Plan.Spec.Check(a.Plan, l.attempts.ListProposedCommits(a.Plan.OwnerHash))
	evaluate := func() {
		if code != schema.OK {
			a.Code, a.SKU = code, nil
			a.livenessCheck.Reset() // The cause can be newer than the votes.
		}
	}
	if checkStore != nil {
		l.readForCheck(a, func(reader state.Reader) { code = checkStore(reader) }, evaluate)
		return
	}
	evaluate()
	l.FinishCheck(&a.Attempt)
}

// isBelowHoldLimit is true for most holds whose check would pass, and reads no row.
func (l *leader) isBelowHoldLimit(plan *operation.Plan) bool {
	if plan.Spec.Operation != schema.Hold {
		return false
	}
	limit := schema.MaxActiveHoldCount
	for range l.attempts.ListProposedCommits(plan.OwnerHash) {
		limit--
	}
	return l.table.Holds.HasFewerActive(plan.OwnerHash, limit)
}

// abortSlowLimitChecks releases the reservations that wait for a count.
func (l *leader) abortSlowLimitChecks(now time.Time) {
	l.limits.AbandonSlowChecks(now, func(a *twophase.Attempt) {
		getAttempt(a).runningCheck = noCheck // A cancellation can still replace the abort.
		l.ConcludeAttempt(now, a, twophase.AbortCode)
	})
}
