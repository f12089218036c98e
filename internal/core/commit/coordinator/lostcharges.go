package coordinator

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A payment group that has lost a charge accepts its authorization again, so the orders before an accepted loss are searched too.
// The search ignores AcceptedLoss.From, because prepares do not arrive in sequence.

// getPaymentLossEnd returns an ID above every lost charge of a's customer, or zero if there is no loss.
func (l *leader) getPaymentLossEnd(a *attempt) (end schema.AttemptID) {
	for _, loss := range l.losses {
		if loss.Participant.Kind == layout.Payment && loss.ContainsSlot(layout.HashSlot(a.Plan.Owner)) && loss.To.Compare(end) > 0 {
			end = loss.To
		}
	}
	return end
}

// mayReuseLostAuthorization reports whether a's outcome rests on the Yes of a payment group with a loss.
func (l *leader) mayReuseLostAuthorization(a *attempt) bool {
	return a.Plan.HasAuthorization() && a.Code != twophase.AbortCode && !a.LacksAuthorizationVote() && l.getPaymentLossEnd(a) != schema.AttemptID{}
}

// searchLostCharges corrects the payment group's vote. A decline without a Yes then goes through checkAuthorization.
func (l *leader) searchLostCharges(a *attempt) {
	customer, authorization, end := a.Plan.Owner, a.Plan.Authorization, l.getPaymentLossEnd(a)
	isUsed := false
	l.StartRead(func(reader state.Reader) {
		isUsed = l.table.NewView(reader).IsAuthorizationUsed(customer, authorization, end)
	}, func(isComplete bool) {
		if a.GetPhase() != twophase.Concluded {
			return
		}
		verdict, code := commit.Yes, schema.OK
		if !isComplete {
			verdict, code = commit.Contended, twophase.AbortCode
		} else if isUsed {
			verdict, code = commit.No, schema.AuthorizationUsed
		}
		if a.Branches[0].Verdict = verdict; a.Code == schema.OK {
			a.Code = code
		}
		l.FinishCheck(&a.Attempt)
	})
}
