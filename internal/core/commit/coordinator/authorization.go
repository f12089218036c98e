package coordinator

import (
	"bytes"
	"maps"
	"time"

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

// lacksAuthorizationVote reports whether t is a card checkout whose authorization the payment group has not accepted for a, which may be nil.
func (t *transaction) lacksAuthorizationVote(a *attempt) bool {
	return len(t.authorization) > 0 && (a == nil || len(a.legs) == 0 || a.legs[0].verdict != commit.Yes)
}

// mayHideUsedAuthorization reports whether a declines a card checkout without a verdict on its authorization.
func (a *attempt) mayHideUsedAuthorization() bool {
	return a.code != abortAttempt && a.code != schema.AuthorizationUsed && a.transaction.lacksAuthorizationVote(a)
}

// authorizationSearch is a read of one customer's orders that did not finish at once.
type authorizationSearch struct {
	attempt   *attempt
	startedAt time.Time
}

// listUncheckedDeclines returns first and the declines of its customer that need the same search, because no commit is between them.
func listUncheckedDeclines(first *attempt) []*attempt {
	declines := []*attempt{first}
	for a := first; len(a.successors) == 1; {
		a = a.successors[0]
		switch {
		case a.phase == voting || a.code == schema.OK:
			return declines
		case a.phase == concluded && a.mayHideUsedAuthorization() && bytes.Equal(a.transaction.changes[0].Name, first.transaction.changes[0].Name):
			declines = append(declines, a)
		}
	}
	return declines
}

func (l *leader) checkAuthorization(first *attempt) {
	declines, customer := listUncheckedDeclines(first), first.transaction.changes[0].Name
	isProposed := map[string]bool{}
	for _, a := range declines {
		a.transaction.isDecided, a.refusal, isProposed[string(a.transaction.authorization)] = true, schema.Unavailable, false
	}
	isStored := maps.Clone(isProposed)
	for earlier := range l.listProposedCommits(first.transaction.ownerHash) {
		if bytes.Equal(earlier.changes[0].Name, customer) {
			isProposed[string(earlier.authorization)] = true
		}
	}
	l.readForRules(first, func(reader state.Reader) { l.table.NewView(reader).MarkUsedAuthorizations(customer, isStored) }, func() {
		for _, a := range declines {
			a.ruleCheck = checked
			if t := a.transaction; isProposed[string(t.authorization)] || isStored[string(t.authorization)] {
				a.code, a.sku = schema.AuthorizationUsed, nil
				t.operation, t.request = schema.Checkout, t.waiters[0].request // A cancellation may have replaced them.
			}
		}
	})
	if first.ruleCheck == checking {
		l.searches = append(l.searches, authorizationSearch{first, l.now})
	}
}

// abortAttemptsBehindSlowSearches releases the reservations that wait for a search. Their retries wait for its decision without any.
func (l *leader) abortAttemptsBehindSlowSearches(now time.Time) {
	for len(l.searches) > 0 && now.Sub(l.searches[0].startedAt) >= maxReservedCountTime {
		searcher := l.searches[0].attempt
		l.searches[0], l.searches = authorizationSearch{}, l.searches[1:]
		if searcher.ruleCheck != checking {
			continue
		}
		ownerHash := searcher.transaction.ownerHash
		l.searchersByCustomer.Add(ownerHash, searcher)
		for _, a := range l.attempts[searcher.sequence-l.firstSequence:] {
			switch {
			case a == nil || a.transaction.ownerHash != ownerHash || a.phase > concluded:
			case a.phase == voting || a.code == schema.OK:
				l.concludeAttempt(a, abortAttempt)
			case !l.hold.isActive(): // No leader can commit a declined attempt, so its abort need not wait for the log.
				l.deliverDecision(now, a)
			}
		}
	}
}
