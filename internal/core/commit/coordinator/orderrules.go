package coordinator

import (
	"iter"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Purchase limits and single refunds depend on the customer's orders. They are checked when a commit is next in its
// customer's order, against the store and the proposed commits, which precede it in the log and so commit if it does.
// The customer's later commits wait behind it while the store is read; other customers do not.

// dependsOnEarlierOrders is also true of a refund that exceeds a limit, which the order's earlier refund may have caused.
func (a *attempt) dependsOnEarlierOrders() bool {
	return a.code == schema.OK || a.code == schema.LimitExceeded && a.transaction.operation == schema.Refund ||
		a.mayHideUsedAuthorization() || a.mayReuseLostAuthorization()
}

// checkOrderRules may change a commit into a decline. It returns false while a read is running, and then advances a itself.
func (l *leader) checkOrderRules(a *attempt) (isChecked bool) {
	if a.ruleCheck == unchecked && a.mayReuseLostAuthorization() {
		l.searchLostCharges(a)
	}
	switch {
	case a.ruleCheck != unchecked && a.ruleCheck != searchedLosses:
	case a.transaction.operation == schema.Refund:
		l.checkRefund(a)
	case a.mayHideUsedAuthorization():
		l.checkAuthorization(a)
	case a.code == schema.OK && len(a.purchaseLimits) > 0:
		l.checkPurchaseLimits(a)
	}
	return a.ruleCheck != checking && a.ruleCheck != searchingLosses
}

func (l *leader) listProposedCommits(customerHash uint64) iter.Seq[*transaction] {
	return func(yield func(*transaction) bool) {
		for a := l.lastCommitByCustomer.Find(customerHash, nil); a != nil && a.phase == proposed; a = a.previousCommit {
			if !yield(a.transaction) {
				return
			}
		}
	}
}

func (l *leader) checkRefund(a *attempt) {
	order := a.transaction.refundedOrder
	for earlier := range l.listProposedCommits(a.transaction.ownerHash) {
		if earlier.operation == schema.Refund && earlier.refundedOrder == order {
			a.code, a.sku = schema.AlreadyRefunded, nil
			return
		}
	}
	var status schema.RefundStatus
	l.readForRules(a, func(reader state.Reader) { status = index.GetRefundStatus(reader, order) }, func() {
		if status.IsRefunded {
			a.code, a.sku = schema.AlreadyRefunded, nil
		}
	})
}

// readForRules runs evaluate after read, unless the attempt was cancelled or the term has ended meanwhile.
func (l *leader) readForRules(a *attempt, read func(state.Reader), evaluate func()) {
	isInline, code := true, a.code
	a.ruleCheck = checking
	l.store.StartRead(read, func(isComplete bool) {
		a.ruleCheck = checked
		l.searchersByCustomer.Remove(a.transaction.ownerHash, a)
		if l.leader != l || a.code != code {
			return
		}
		if isComplete {
			evaluate()
		} else {
			a.code = abortAttempt
		}
		if !isInline {
			l.advanceAttempts(a)
		}
	})
	isInline = false
}
