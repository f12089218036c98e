package coordinator

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A storefront voids a card authorization after any decline but schema.AuthorizationUsed, so that one takes precedence.
// The payment group's vote normally settles it. Otherwise the customer's orders do, since a cancellation must not
// need the payment group.

// isAwaitingAuthorization reports whether a is a card checkout whose payment vote has yet to arrive.
func (a *attempt) isAwaitingAuthorization() bool {
	return len(a.transaction.authorization) > 0 && a.legs[0].verdict == 0
}

// mayHideUsedAuthorization reports whether a declines a card checkout without a verdict on its authorization.
func (a *attempt) mayHideUsedAuthorization() bool {
	if len(a.transaction.authorization) == 0 || a.code == abortAttempt || a.code == schema.AuthorizationUsed {
		return false
	}
	return len(a.legs) == 0 || a.legs[0].verdict != commit.Yes
}

func (l *leader) checkAuthorization(a *attempt) {
	t := a.transaction
	t.isDecided, a.isLast = true, true
	customer, authorization := t.changes[0].Name, t.authorization
	replaceDecline := func() {
		a.code, a.sku = schema.AuthorizationUsed, nil
		t.operation, t.request = schema.Checkout, t.waiters[0].request // A cancellation may have replaced them.
	}
	for earlier := range l.listProposedCommits(t.ownerHash) {
		if bytes.Equal(earlier.authorization, authorization) && bytes.Equal(earlier.changes[0].Name, customer) {
			replaceDecline()
			return
		}
	}
	var isUsed bool
	l.readForRules(a, func(reader state.Reader) {
		isUsed = l.table.NewView(reader).IsAuthorizationUsed(customer, authorization)
	}, func() {
		if isUsed {
			replaceDecline()
		}
	})
}
