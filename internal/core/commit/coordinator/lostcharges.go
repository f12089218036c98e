package coordinator

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A payment group that has lost a charge accepts its authorization again, so the orders of each accepted loss are searched too.

// These states come between unchecked and checking.
const (
	searchingLosses = checked + 1 + iota
	searchedLosses
)

// listPaymentLosses returns the losses that may include charges of a's customer.
func (a *attempt) listPaymentLosses() (losses []schema.AcceptedLoss) {
	change := &a.transaction.changes[0]
	for _, loss := range change.stream.leader.losses {
		if loss.Participant.Kind == layout.Payment && loss.ContainsSlot(layout.HashSlot(change.Name)) {
			losses = append(losses, loss)
		}
	}
	return losses
}

// mayReuseLostAuthorization reports whether a's outcome rests on the Yes of a payment group with a loss.
func (a *attempt) mayReuseLostAuthorization() bool {
	t := a.transaction
	return len(t.authorization) > 0 && a.code != abortAttempt && !t.lacksAuthorizationVote(a) && a.listPaymentLosses() != nil
}

// searchLostCharges corrects the payment group's vote. A decline without a Yes then goes through checkAuthorization.
func (l *leader) searchLostCharges(a *attempt) {
	customer, authorization, losses := a.transaction.changes[0].Name, a.transaction.authorization, a.listPaymentLosses()
	isInline, isUsed := true, false
	a.ruleCheck = searchingLosses
	l.store.StartRead(func(reader state.Reader) {
		for _, loss := range losses {
			isUsed = isUsed || l.table.NewView(reader).IsAuthorizationUsed(customer, authorization, loss.From, loss.To)
		}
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
