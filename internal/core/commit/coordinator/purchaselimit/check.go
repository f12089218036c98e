package purchaselimit

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Cart is the state that lasts from one attempt of a transaction to the next. Its zero value is ready.
type Cart struct {
	// awaitedCount has aborted its last attempt, or is nil.
	awaitedCount *purchaseCount
	// excess is from its last attempt that ProveDecline refused, or nil.
	excess *limitExcess
}

// IsBlocking reports whether a retry would wait for a count with its reservations.
func (c *Cart) IsBlocking() bool { return c.awaitedCount != nil && !c.awaitedCount.isFinished }

// HasExcess reports whether an earlier attempt has exceeded a limit without a proof.
func (c *Cart) HasExcess() bool { return c.excess != nil }

func (c *Cart) awaitCount(count *purchaseCount) { c.awaitedCount, count.isAwaited = count, true }

// Check is the state of one attempt.
type Check struct {
	attempt *twophase.Attempt
	cart    *Cart
	// limits joins the details of inventory's Yes votes.
	limits []byte
	// exceeded is set with schema.PurchaseLimitExceeded, and isProven once it is known to have been exceeded at the vote.
	exceeded *lineLimit
	// hasEarlyCheck means that checkEarly has run. refundCount is the customer's from before its first run.
	refundCount             uint32
	hasEarlyCheck, isProven bool
}

// Init prepares the zero value for an attempt of cart.
func (c *Check) Init(a *twophase.Attempt, cart *Cart) { c.attempt, c.cart = a, cart }

// HasLimits reports whether a commit needs CheckCommit.
func (c *Check) HasLimits() bool { return len(c.limits) > 0 }

// HasEarlyCheck reports whether a decline may rest on a count from before the last vote, which a refund can follow.
func (c *Check) HasEarlyCheck() bool { return c.hasEarlyCheck }

func (c *Check) declineIfExceeded(exceeded *lineLimit) {
	if exceeded != nil {
		c.attempt.Code, c.attempt.SKU, c.exceeded = schema.PurchaseLimitExceeded, exceeded.sku, exceeded
	}
}

// ObserveVote follows twophase.Attempt.RecordVote for a cart, and may decline it.
func (c *Counter) ObserveVote(check *Check, vote *commit.Vote) {
	switch {
	case vote.Verdict == commit.Queued:
		c.checkEarly(check, slices.Concat(check.limits, vote.PurchaseLimits))
	case vote.Verdict == commit.Contended:
		c.checkEarly(check, check.limits)
	case vote.Verdict == commit.Yes && len(vote.Detail) > 0:
		check.limits = append(check.limits, vote.Detail...)
		if check.attempt.IsQueued() || check.attempt.IsContended() {
			c.checkEarly(check, vote.Detail)
		}
	}
}

// checkEarly declines a cart that exceeds a limit before it gets the stock or the funds, which such carts would otherwise
// hold one after the other. The customer's undecided attempts are concurrent with the decline, so they need not count.
func (c *Counter) checkEarly(check *Check, limits []byte) {
	a := check.attempt
	if !check.hasEarlyCheck {
		check.hasEarlyCheck, check.refundCount = true, c.GetRefundCount(a.Plan.OwnerHash)
	}
	lines, exceeded := c.listUncountedLines(check, limits)
	check.declineIfExceeded(exceeded)
	if len(lines) == 0 || c.running[string(a.Plan.Owner)] != nil {
		return
	}
	sequence := a.Sequence // The memory of a is reused after its commit.
	c.startCount(&purchaseCount{customer: a.Plan.Owner, lines: lines}, func(exceeded *lineLimit, _ bool) {
		if exceeded != nil && c.attempts.FindVoting(sequence) != nil {
			check.declineIfExceeded(exceeded)
			c.host.ContinueVoting(a)
		}
	})
}

// AwaitRunningCount makes the retry of a contended attempt wait for its customer's count, and reports whether there is one.
func (c *Counter) AwaitRunningCount(check *Check) bool {
	running := c.running[string(check.attempt.Plan.Owner)]
	if running == nil || !check.HasLimits() {
		return false
	}
	check.cart.awaitCount(running)
	return true
}

// CheckCommit may change a commit that has no predecessor into a decline or an abort.
func (c *Counter) CheckCommit(now time.Time, check *Check) {
	a := check.attempt
	lines, exceeded := c.listUncountedLines(check, check.limits)
	switch {
	case len(lines) == 0:
		check.declineIfExceeded(exceeded)
	case c.AwaitRunningCount(check):
		a.Code = twophase.AbortCode
	default:
		c.startCommitCount(check, &purchaseCount{customer: a.Plan.Owner, lines: lines, cart: check.cart, attempt: a, startedAt: now})
		return
	}
	c.host.FinishCheck(a)
}

func (c *Counter) startCommitCount(check *Check, count *purchaseCount) {
	c.startCount(count, func(exceeded *lineLimit, isComplete bool) {
		if count.attempt == nil {
			return
		}
		if check.declineIfExceeded(exceeded); !isComplete {
			count.attempt.Code = twophase.AbortCode
		}
		c.host.FinishCheck(count.attempt)
	})
	if !count.isFinished {
		c.reserving = append(c.reserving, count)
	}
}

// limitExcess is a limit that the customer's orders exceeded at an aborted attempt. ObserveProposedCommit keeps its count current.
type limitExcess struct {
	lineLimit
	customer []byte
	// hasEnded means that the count has not exceeded the limit after some commit since then.
	hasEnded bool
}

// ProveDecline reports whether the count of a schema.PurchaseLimitExceeded already held at its vote, the only moment at which
// the limit is known. Otherwise the attempt must abort. Its retry starts after all counted commits are applied.
func (c *Counter) ProveDecline(check *Check) bool {
	a, e := check.attempt, check.cart.excess
	check.isProven = check.isProven || !c.attempts.HasProposedCommit(a.Plan.OwnerHash) && *c.getPurchaseSequence(a.Plan) <= a.Sequence ||
		// An excess that has lasted since before the vote suffices, so that continuous checkouts and refunds cannot starve the decline.
		e != nil && !e.hasEnded && e.hasScopeOf(check.exceeded) && check.exceeded.maxEarlierCount <= e.maxEarlierCount
	if !check.isProven && !c.IsDeclineOutdated(check) {
		c.setExcess(check.cart, a.Plan, *check.exceeded)
	}
	return check.isProven
}

// IsDeclineOutdated reports whether a refund that an early check did not count may precede the decline in the log.
func (c *Counter) IsDeclineOutdated(check *Check) bool {
	a := check.attempt
	return a.Code == schema.PurchaseLimitExceeded && check.hasEarlyCheck && check.refundCount != c.GetRefundCount(a.Plan.OwnerHash)
}

func (c *Counter) setExcess(cart *Cart, plan *operation.Plan, limit lineLimit) {
	if cart.excess == nil {
		cart.excess = new(limitExcess)
		c.excesses[plan.OwnerHash] = append(c.excesses[plan.OwnerHash], cart.excess)
	}
	*cart.excess = limitExcess{lineLimit: limit, customer: plan.Owner}
}

// RemoveCart follows the end of its transaction.
func (c *Counter) RemoveCart(cart *Cart, customerHash uint64) {
	if cart.excess == nil {
		return
	}
	c.excesses[customerHash] = slices.DeleteFunc(c.excesses[customerHash], func(e *limitExcess) bool { return e == cart.excess })
	if len(c.excesses[customerHash]) == 0 {
		delete(c.excesses, customerHash)
	}
	cart.excess = nil
}
