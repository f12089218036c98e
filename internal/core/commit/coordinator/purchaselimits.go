package coordinator

import (
	"bytes"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// minCachedCost is the cost of orders.View.CountPurchases from which repeating it would be slow.
	minCachedCost          = 8
	maxCachedPurchaseCount = 1 << 17
	// maxReservedCountTime bounds how long a count keeps a cart reserved, because reads of its SKUs wait meanwhile.
	maxReservedCountTime = 50 * time.Millisecond
)

// purchaseCache has the counts of customers with many orders, by customer and SKU, including the proposed commits.
type purchaseCache struct {
	byCustomer map[string]map[string]*orders.Purchases
	entryCount int
	// running has at most one count per customer. reserving has those that started with reservations, oldest first.
	running   map[string]*purchaseCount
	reserving []*purchaseCount
	// refundCounts counts the proposed refunds by customer hash. A collision costs only a retry.
	refundCounts [4096]uint32
	// excesses has the limitExcess of each transaction, by customer hash.
	excesses map[uint64][]*limitExcess
	// checkoutSequences has, by customer hash, the first attempt to start after the last applied checkout. A collision costs only a retry.
	checkoutSequences [4096]uint64
}

func (c *purchaseCache) getRefundCount(t *transaction) *uint32 {
	return &c.refundCounts[t.ownerHash%uint64(len(c.refundCounts))]
}

func (c *purchaseCache) getCheckoutSequence(t *transaction) *uint64 {
	return &c.checkoutSequences[t.ownerHash%uint64(len(c.checkoutSequences))]
}

func (c *purchaseCache) put(customer, sku []byte, purchases orders.Purchases) {
	if c.byCustomer == nil || c.entryCount == maxCachedPurchaseCount {
		c.byCustomer, c.entryCount = map[string]map[string]*orders.Purchases{}, 0
	}
	if c.byCustomer[string(customer)] == nil {
		c.byCustomer[string(customer)] = map[string]*orders.Purchases{}
	}
	c.byCustomer[string(customer)][string(sku)] = &purchases
	c.entryCount++
}

// addCommit counts a proposed checkout or refund.
func (c *purchaseCache) addCommit(t *transaction) {
	if t.operation == schema.Refund {
		*c.getRefundCount(t)++
	}
	for _, e := range c.excesses[t.ownerHash] {
		e.count = e.count.Add(t.countUnits(e.customer, e.sku))
		e.hasEnded = e.hasEnded || !e.count.Exceeds(e.maxEarlierCount)
	}
	customer := t.changes[0].Name
	if count := c.running[string(customer)]; count != nil {
		for i := range count.checks {
			check := &count.checks[i]
			check.laterCount = check.laterCount.Add(t.countUnits(customer, check.sku))
		}
	}
	bySKU := c.byCustomer[string(customer)]
	if bySKU == nil {
		return
	}
	for _, change := range t.changes[1:] {
		if purchases := bySKU[string(change.Name)]; purchases != nil {
			purchases.Count = purchases.Add(t.countUnits(customer, change.Name))
		}
	}
}

// purchaseLimit is the limit of one line of a cart. Its zero value means none.
type purchaseLimit struct {
	sku             []byte
	maxEarlierCount int64
	// count is set if the limit is exceeded, to a lower bound of the customer's purchases.
	count orders.Count
}

// limitCheck is one purchase limit of a cart that needs the store.
type limitCheck struct {
	purchaseLimit
	// countLimit is the sum beyond which the read stops.
	countLimit int64
	// proposedCount has the commits that are unapplied when the read starts, and laterCount those that are proposed during it.
	proposedCount, laterCount orders.Count
	// purchases and cost are the results of the read.
	purchases orders.Purchases
	cost      int
}

// purchaseCount is a read of one customer's orders. It can outlast its attempt, and then serves the retry through the cache.
type purchaseCount struct {
	customer []byte
	checks   []limitCheck
	// transaction is the one whose commit needs it, or nil.
	transaction *transaction
	// attempt is nil unless it waits for the result with its reservations.
	attempt   *attempt
	startedAt time.Time
	// isAwaited means that a retry needs the result.
	isAwaited, isFinished bool
}

// listLimitChecks returns the limits that need the store, or else one that a cached count exceeds.
func (l *leader) listLimitChecks(t *transaction, limits []byte) (checks []limitCheck, exceeded purchaseLimit) {
	customer := t.changes[0].Name
	for reader := codec.NewReader(limits); reader.HasMore(); {
		var check limitCheck
		check.sku, check.maxEarlierCount = commit.ReadPurchaseLimit(&reader)
		check.countLimit = check.maxEarlierCount
		if e := t.limitExcess; e != nil && e.hasEnded && bytes.Equal(e.sku, check.sku) {
			check.countLimit = schema.MaxAmount // One refund can end an excess whose count has stopped just beyond the limit.
		}
		switch cached := l.purchases.byCustomer[string(customer)][string(check.sku)]; {
		case cached != nil && cached.Exceeds(check.maxEarlierCount) && (!cached.IsLowerBound || cached.Exceeds(check.countLimit)):
			check.count = cached.Count
			return nil, check.purchaseLimit
		case cached == nil || cached.IsLowerBound:
			for earlier := range l.listProposedCommits(t.ownerHash) {
				check.proposedCount = check.proposedCount.Add(earlier.countUnits(customer, check.sku))
			}
			checks = append(checks, check)
		}
	}
	return checks, purchaseLimit{}
}

func (a *attempt) declineIfExceeded(limit purchaseLimit) {
	if limit.sku != nil {
		a.code, a.sku, a.exceededLimit = schema.PurchaseLimitExceeded, limit.sku, limit
	}
}

func (l *leader) checkPurchaseLimits(a *attempt) {
	checks, exceeded := l.listLimitChecks(a.transaction, a.purchaseLimits)
	if len(checks) == 0 {
		a.declineIfExceeded(exceeded)
		return
	}
	customer := a.transaction.changes[0].Name
	if running := l.purchases.running[string(customer)]; running != nil {
		a.code, a.transaction.awaitedCount, running.isAwaited = abortAttempt, running, true
		return
	}
	count, isInline := &purchaseCount{customer: customer, checks: checks, transaction: a.transaction, attempt: a, startedAt: l.now}, true
	a.ruleCheck = checking
	l.startCount(count, func(exceeded purchaseLimit, isComplete bool) {
		if count.attempt == nil {
			return
		}
		a.ruleCheck = checked
		a.declineIfExceeded(exceeded)
		if !isComplete {
			a.code = abortAttempt
		}
		if !isInline {
			l.advanceAttempts(a)
		}
	})
	isInline = false
	if !count.isFinished {
		l.purchases.reserving = append(l.purchases.reserving, count)
	}
}

// checkQueuedPurchase declines a cart that exceeds a limit before it gets the stock or the funds, which such carts would
// otherwise hold one after the other. The customer's undecided attempts are concurrent with the decline, so they need not count.
func (l *leader) checkQueuedPurchase(a *attempt, limits []byte) {
	if !a.hasQueuedCheck {
		a.hasQueuedCheck, a.refundCount = true, *l.purchases.getRefundCount(a.transaction)
	}
	checks, exceeded := l.listLimitChecks(a.transaction, limits)
	a.declineIfExceeded(exceeded)
	customer, sequence, isInline := a.transaction.changes[0].Name, a.sequence, true
	if len(checks) == 0 || l.purchases.running[string(customer)] != nil {
		return
	}
	l.startCount(&purchaseCount{customer: customer, checks: checks}, func(exceeded purchaseLimit, _ bool) {
		if exceeded.sku != nil && l.findVotingAttempt(sequence) != nil {
			a.declineIfExceeded(exceeded)
			if !isInline {
				l.advanceVoting(l.now, a)
			}
		}
	})
	isInline = false
}

// limitExcess is a limit that the customer's orders exceeded at an aborted attempt. addCommit keeps its count current.
type limitExcess struct {
	purchaseLimit
	customer []byte
	// hasEnded means that the count has not exceeded the limit after some commit since then.
	hasEnded bool
}

func (c *purchaseCache) setExcess(t *transaction, limit purchaseLimit) {
	if c.excesses == nil {
		c.excesses = map[uint64][]*limitExcess{}
	}
	if t.limitExcess == nil {
		t.limitExcess = new(limitExcess)
		c.excesses[t.ownerHash] = append(c.excesses[t.ownerHash], t.limitExcess)
	}
	*t.limitExcess = limitExcess{purchaseLimit: limit, customer: t.changes[0].Name}
}

func (c *purchaseCache) removeExcess(t *transaction) {
	if t.limitExcess == nil {
		return
	}
	c.excesses[t.ownerHash] = slices.DeleteFunc(c.excesses[t.ownerHash], func(e *limitExcess) bool { return e == t.limitExcess })
	if len(c.excesses[t.ownerHash]) == 0 {
		delete(c.excesses, t.ownerHash)
	}
	t.limitExcess = nil
}

// abortUnprovenLimitDecline retries a cart unless its count already held at its vote, the only moment at which the limit is
// known. The retry starts after all counted commits are applied, and holds no reservation and no other cart until then.
func (l *leader) abortUnprovenLimitDecline(a *attempt) {
	t := a.transaction
	if l.lastCommitByCustomer.Find(t.ownerHash, nil) == nil && *l.purchases.getCheckoutSequence(t) <= a.sequence {
		a.isLimitProven = true
		return
	}
	// An excess that has lasted since before the vote suffices, so that continuous checkouts and refunds cannot starve the decline.
	if e := t.limitExcess; e != nil && !e.hasEnded && bytes.Equal(e.sku, a.sku) && a.exceededLimit.maxEarlierCount <= e.maxEarlierCount {
		a.isLimitProven = true
		return
	}
	if !l.isLimitDeclineOutdated(a) {
		l.purchases.setExcess(t, a.exceededLimit)
	}
	a.code = abortAttempt
	// A finished checkAuthorization has set isDecided and refusal. A cancellation that has arrived since needs a new transaction.
	if slices.ContainsFunc(t.waiters, func(w waiter) bool { return schema.PeekOperation(w.request) == schema.Cancel }) {
		t.isDecided, a.refusal = true, schema.Expired
	} else {
		t.isDecided, a.refusal = false, schema.OK
	}
}

// isLimitDeclineOutdated reports whether a refund that checkQueuedPurchase did not count may precede the decline in the log.
func (l *leader) isLimitDeclineOutdated(a *attempt) bool {
	return a.code == schema.PurchaseLimitExceeded && a.hasQueuedCheck && a.refundCount != *l.purchases.getRefundCount(a.transaction)
}

// awaitQueuedCount takes an attempt that yields during a count. Its retry needs the result, and every group's limits
// before it waits, so it does not take the participants' order yet.
func (l *leader) awaitQueuedCount(a *attempt) {
	t := a.transaction
	if running := l.purchases.running[string(t.changes[0].Name)]; running != nil && len(a.purchaseLimits) > 0 && t.retryCount < exclusiveRetryCount {
		t.hasYielded, t.awaitedCount, running.isAwaited = false, running, true
	}
}

// startCount calls done unless the term ends or the count is cancelled first.
func (l *leader) startCount(count *purchaseCount, done func(exceeded purchaseLimit, isComplete bool)) {
	if l.purchases.running == nil {
		l.purchases.running = map[string]*purchaseCount{}
	}
	l.purchases.running[string(count.customer)] = count
	customer, results := count.customer, slices.Clone(count.checks)
	l.store.StartRead(func(reader state.Reader) {
		for i := range results {
			c := &results[i]
			c.purchases, c.cost = l.table.NewView(reader).CountPurchases(customer, c.sku, c.proposedCount, c.countLimit)
		}
	}, func(isComplete bool) {
		if l.leader != l || count.isFinished {
			return
		}
		l.purchases.finishCount(count)
		var exceeded purchaseLimit
		for i := 0; i < len(results) && isComplete; i++ {
			result := &results[i]
			if exceeded.sku == nil && result.purchases.Exceeds(result.maxEarlierCount) {
				exceeded = purchaseLimit{result.sku, result.maxEarlierCount, result.purchases.Count}
			}
			if result.cost >= minCachedCost || count.isAwaited {
				result.purchases.Count = result.purchases.AddCount(count.checks[i].laterCount)
				l.purchases.put(customer, result.sku, result.purchases)
			}
		}
		done(exceeded, isComplete)
	})
}

func (c *purchaseCache) finishCount(count *purchaseCount) {
	count.isFinished = true
	delete(c.running, string(count.customer))
}

// cancelCount abandons the count that a checkout has started, if any, so that it delays no other checkout.
func (l *leader) cancelCount(t *transaction) {
	if count := l.purchases.running[string(t.changes[0].Name)]; count != nil && count.transaction == t {
		l.purchases.finishCount(count)
		if count.attempt != nil { // Its callback no longer runs.
			count.attempt.ruleCheck = checked
		}
	}
}

// abortSlowCounts releases the reservations of the attempts whose count has taken maxReservedCountTime.
func (l *leader) abortSlowCounts(now time.Time) {
	for c := &l.purchases; len(c.reserving) > 0 && now.Sub(c.reserving[0].startedAt) >= maxReservedCountTime; {
		count := c.reserving[0]
		c.reserving[0], c.reserving = nil, c.reserving[1:]
		if a := count.attempt; !count.isFinished {
			count.attempt, count.isAwaited, a.transaction.awaitedCount = nil, true, count
			a.ruleCheck = checked // A cancellation can still replace the abort.
			l.concludeAttempt(a, abortAttempt)
		}
	}
}

// countUnits returns what a checkout adds to, or a refund removes from, a customer's purchases of a SKU.
func (t *transaction) countUnits(customer, sku []byte) int64 {
	for _, change := range t.changes[1:] {
		if bytes.Equal(change.Name, sku) && bytes.Equal(t.changes[0].Name, customer) {
			if t.operation == schema.Refund {
				return -change.Amount
			}
			return change.Amount
		}
	}
	return 0
}
