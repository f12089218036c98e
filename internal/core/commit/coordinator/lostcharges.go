package coordinator

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A payment group that has lost a charge accepts its authorization again, so the orders before an accepted loss are searched too.
// The search ignores AcceptedLoss.From, because prepares do not arrive in sequence.

// These states come between unchecked and checking.
const (
	searchingLosses = checked + 1 + iota
	searchedLosses
)

// getPaymentLossEnd returns an ID above every lost charge of a's customer, or zero if there is no loss.
func (a *attempt) getPaymentLossEnd() (end schema.AttemptID) {
	change := &a.transaction.changes[0]
	for _, loss := range change.stream.leader.losses {
		if loss.Participant.Kind == layout.Payment && loss.ContainsSlot(layout.HashSlot(change.Name)) && loss.To.Compare(end) > 0 {
			end = loss.To
		}
	}
	return end
}

// mayReuseLostAuthorization reports whether a's outcome rests on the Yes of a payment group with a loss.
func (a *attempt) mayReuseLostAuthorization() bool {
	t := a.transaction
	return len(t.authorization) > 0 && a.code != abortAttempt && !t.lacksAuthorizationVote(a) && a.getPaymentLossEnd() != schema.AttemptID{}
}

// searchLostCharges corrects the payment group's vote. A decline without a Yes then goes through checkAuthorization.
func (l *leader) searchLostCharges(a *attempt) {
	customer, authorization, end := a.transaction.changes[0].Name, a.transaction.authorization, a.getPaymentLossEnd()
	isInline, isUsed := true, false
	a.ruleCheck = searchingLosses
	l.store.StartRead(func(reader state.Reader) {
		isUsed = l.table.NewView(reader).IsAuthorizationUsed(customer, authorization, end)
	}, func(isComplete bool) {
		a.ruleCheck = searchedLosses
		if l.leader != l || a.phase != concluded {
			return
		}
		verdict, code := commit.Yes, schema.OK
		if !isComplete {
			verdict, code = commit.Contended, abortAttempt
		} else if isUsed {
			verdict, code = commit.No, schema.AuthorizationUsed
		}
		if a.legs[0].verdict = verdict; a.code == schema.OK {
			a.code = code
		}
		if !isInline {
			l.advanceAttempts(a)
		}
	})
	isInline = false
}
