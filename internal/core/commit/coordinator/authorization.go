package coordinator

import (
	"bytes"
	"maps"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A storefront voids a card authorization after any decline but schema.AuthorizationUsed, so that one takes precedence.
// The payment group's vote normally settles it. Otherwise the customer's orders do, since a cancellation does not
// wait for a vote.

// mayHideUsedAuthorization reports whether a declines a card checkout without a verdict on its authorization.
func (a *attempt) mayHideUsedAuthorization() bool {
	return a.LacksAuthorizationVote() && a.Code != twophase.AbortCode && a.Code != schema.AuthorizationUsed
}

// authorizationSearch is a read of one customer's orders that did not finish at once.
type authorizationSearch struct {
	attempt   *attempt
	startedAt time.Time
}

// listUncheckedDeclines returns first and the declines of its customer that need the same search, because no commit is between them.
func listUncheckedDeclines(first *attempt) []*attempt {
	declines := []*attempt{first}
	for successor := range first.ListSuccessors() {
		switch a := getAttempt(successor); {
		case a.GetPhase() == twophase.Voting || a.Code == schema.OK:
			return declines
		case a.GetPhase() == twophase.Concluded && a.mayHideUsedAuthorization() && bytes.Equal(a.Plan.Owner, first.Plan.Owner):
			declines = append(declines, a)
		}
	}
	return declines
}

func (l *leader) checkAuthorization(first *attempt) {
	declines, customer := listUncheckedDeclines(first), first.Plan.Owner
	isProposed := map[string]bool{}
	for _, a := range declines {
		a.transaction.MarkDecided()
		a.refusal, isProposed[string(a.Plan.Authorization)] = schema.Unavailable, false
	}
	isStored := maps.Clone(isProposed)
	for earlier := range l.attempts.ListProposedCommits(first.Plan.OwnerHash) {
		if bytes.Equal(earlier.Owner, customer) {
			isProposed[string(earlier.Authorization)] = true
		}
	}
	l.readForCheck(first, func(reader state.Reader) { l.table.NewView(reader).MarkUsedAuthorizations(customer, isStored) }, func() {
		for _, a := range declines {
			a.startedChecks |= authorizationCheck
			if isProposed[string(a.Plan.Authorization)] || isStored[string(a.Plan.Authorization)] {
				a.Code, a.SKU = schema.AuthorizationUsed, nil
				a.Plan.ReplaceRequest(a.transaction.ListWaiters()[0].Request) // A cancellation may have replaced it.
			}
		}
	})
	if first.runningCheck == authorizationCheck {
		l.searches = append(l.searches, authorizationSearch{first, l.now})
	}
}

// abortAttemptsBehindSlowSearches releases the reservations that wait for a search. Their retries wait for its decision without any.
func (l *leader) abortAttemptsBehindSlowSearches(now time.Time) {
	for len(l.searches) > 0 && now.Sub(l.searches[0].startedAt) >= twophase.MaxReservedWait {
		searcher := l.searches[0].attempt
		l.searches[0], l.searches = authorizationSearch{}, l.searches[1:]
		if searcher.runningCheck != authorizationCheck {
			continue
		}
		l.scheduler.BlockCustomer(&searcher.transaction.Transaction)
		for _, a := range l.attempts.ListFrom(&searcher.Attempt) {
			switch {
			case a == nil || a.Plan.OwnerHash != searcher.Plan.OwnerHash || a.GetPhase() > twophase.Concluded:
			case a.GetPhase() == twophase.Voting || a.Code == schema.OK:
				l.ConcludeAttempt(now, a, twophase.AbortCode)
			case !l.failpoint.isActive(): // No leader can commit a declined attempt, so its abort need not wait for the log.
				l.attempts.Deliver(now, a)
			}
		}
	}
}
