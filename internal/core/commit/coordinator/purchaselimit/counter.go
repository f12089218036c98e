// Package purchaselimit enforces the limits that inventory's votes put on a customer's purchases of a SKU.
//
// A cart is checked when its commit is next in its customer's order, against the store and the proposed commits, which precede
// it in the log and so commit if it does. The customer's later commits wait behind it while the store is read.
package purchaselimit

import (
	"bytes"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// minCachedCost is the cost of orders.View.CountPurchases from which repeating it would be slow.
	minCachedCost          = 8
	maxCachedPurchaseCount = 1 << 17
)

// Host reads the store, and continues the attempts that have waited for a count. A Counter may call it before its own method returns.
type Host interface {
	// StartRead is that of state.Store, but does not call done after the term.
	StartRead(read func(state.Reader), done func(isComplete bool))
	// FinishCheck follows each CheckCommit that is not abandoned. The attempt's Code has the result.
	FinishCheck(a *twophase.Attempt)
	// ContinueVoting follows the decline of a voting attempt.
	ContinueVoting(a *twophase.Attempt)
}

// Counter has one term's counts of purchases.
type Counter struct {
	attempts *twophase.Manager
	host     Host
	hasher   index.Hasher

	// cache has the counts of customers with many orders, by customer and SKU, including the proposed commits.
	cache       map[string]map[string][]cachedPurchases
	cachedCount int
	// running has at most one count per customer. reserving has those that started with reservations, oldest first.
	running   map[string]*purchaseCount
	reserving []*purchaseCount
	// excesses has the excess of each Cart, by customer hash.
	excesses map[uint64][]*limitExcess
	// refundCounts counts the proposed returns by customer hash. A collision costs only a retry.
	refundCounts [4096]uint32
	// purchaseSequences has, by customer hash, the first attempt to start after the last applied purchase. A collision costs only a retry.
	purchaseSequences [4096]uint64
}

// NewCounter returns a Counter for the attempts of a Manager.
func NewCounter(attempts *twophase.Manager, host Host, hasher index.Hasher) *Counter {
	return &Counter{attempts: attempts, host: host, hasher: hasher, running: map[string]*purchaseCount{}, excesses: map[uint64][]*limitExcess{}}
}

// GetRefundCount changes with each proposed return of a customer.
func (c *Counter) GetRefundCount(customerHash uint64) uint32 {
	return c.refundCounts[customerHash%uint64(len(c.refundCounts))]
}

func (c *Counter) getPurchaseSequence(plan *operation.Plan) *uint64 {
	return &c.purchaseSequences[plan.OwnerHash%uint64(len(c.purchaseSequences))]
}

// ObserveProposedCommit counts the purchases or returns of any plan.
func (c *Counter) ObserveProposedCommit(plan *operation.Plan) {
	if plan.Spec.Purchases == operation.RemovesPurchases {
		c.refundCounts[plan.OwnerHash%uint64(len(c.refundCounts))]++
	}
	if len(c.excesses)+len(c.running)+len(c.cache) == 0 || plan.Spec.Purchases == 0 {
		return
	}
	for _, e := range c.excesses[plan.OwnerHash] {
		e.count = e.count.Add(plan.CountPurchasedUnits(e.customer, e.sku, e.interval))
		e.hasEnded = e.hasEnded || !e.count.Exceeds(e.maxEarlierCount)
	}
	if count := c.running[string(plan.Owner)]; count != nil {
		for i := range count.lines {
			line := &count.lines[i]
			line.laterCount = line.laterCount.Add(plan.CountPurchasedUnits(plan.Owner, line.sku, line.interval))
		}
	}
	if bySKU := c.cache[string(plan.Owner)]; bySKU != nil {
		for _, line := range plan.ListLines() {
			for _, cached := range bySKU[string(line.Name)] {
				cached.Count = cached.Add(plan.CountPurchasedUnits(plan.Owner, line.Name, cached.interval))
			}
		}
	}
}

// ObserveAppliedCommit takes any plan.
func (c *Counter) ObserveAppliedCommit(plan *operation.Plan) {
	if plan.IsCart() {
		*c.getPurchaseSequence(plan) = c.attempts.GetNextSequence()
	}
}

// cachedPurchases is one count of a SKU: for its own limit, or for that of a sale.
type cachedPurchases struct {
	*orders.Purchases
	interval schema.Interval
}

func (c *Counter) findCachedPurchases(customer []byte, limit *lineLimit) *orders.Purchases {
	for _, cached := range c.cache[string(customer)][string(limit.sku)] {
		if cached.interval == limit.interval {
			return cached.Purchases
		}
	}
	return nil
}

func (c *Counter) cachePurchases(customer []byte, limit *lineLimit, purchases orders.Purchases) {
	if cached := c.findCachedPurchases(customer, limit); cached != nil {
		*cached = purchases
		return
	}
	if c.cache == nil || c.cachedCount == maxCachedPurchaseCount {
		c.cache, c.cachedCount = map[string]map[string][]cachedPurchases{}, 0
	}
	if c.cache[string(customer)] == nil {
		c.cache[string(customer)] = map[string][]cachedPurchases{}
	}
	bySKU := c.cache[string(customer)]
	bySKU[string(limit.sku)] = append(bySKU[string(limit.sku)], cachedPurchases{&purchases, limit.interval})
	c.cachedCount++
}

// lineLimit is one limit of one line of a cart.
type lineLimit struct {
	sku             []byte
	interval        schema.Interval
	maxEarlierCount int64
	// count is set if the limit is exceeded, to a lower bound of the customer's purchases.
	count orders.Count
}

func (l *lineLimit) hasScopeOf(other *lineLimit) bool {
	return bytes.Equal(l.sku, other.sku) && l.interval == other.interval
}

// countedLine is one limit of a cart that needs the store.
type countedLine struct {
	lineLimit
	// countLimit is the sum beyond which the read stops.
	countLimit int64
	// proposedCount has the commits that are unapplied when the read starts, and laterCount those that are proposed during it.
	proposedCount, laterCount orders.Count
}

// purchaseCount is a read of one customer's orders. It can outlast its attempt, and then serves the retry through the cache.
type purchaseCount struct {
	customer []byte
	lines    []countedLine
	// cart is the one whose commit needs it, or nil.
	cart *Cart
	// attempt is nil unless it waits for the result with its reservations.
	attempt   *twophase.Attempt
	startedAt time.Time
	// isAwaited means that a retry needs the result.
	isAwaited, isFinished bool
	// isCancelled stops the read, which may run in another goroutine.
	isCancelled atomic.Bool
}

// listUncountedLines returns the limits that need the store, or else one that a cached count exceeds.
func (c *Counter) listUncountedLines(check *Check, limits []byte) (lines []countedLine, exceeded *lineLimit) {
	plan := check.attempt.Plan
	for reader := codec.NewReader(limits); reader.HasMore(); {
		var line countedLine
		line.sku, line.maxEarlierCount, line.interval = commit.ReadPurchaseLimit(&reader)
		line.countLimit = line.maxEarlierCount
		if e := check.cart.excess; e != nil && e.hasEnded && e.hasScopeOf(&line.lineLimit) {
			line.countLimit = schema.MaxAmount // One refund can end an excess whose count has stopped just beyond the limit.
		}
		switch cached := c.findCachedPurchases(plan.Owner, &line.lineLimit); {
		case cached != nil && cached.Exceeds(line.maxEarlierCount) && (!cached.IsLowerBound || cached.Exceeds(line.countLimit)):
			return nil, &lineLimit{line.sku, line.interval, line.maxEarlierCount, cached.Count}
		case cached == nil || cached.IsLowerBound:
			for earlier := range c.attempts.ListProposedCommits(plan.OwnerHash) {
				line.proposedCount = line.proposedCount.Add(earlier.CountPurchasedUnits(plan.Owner, line.sku, line.interval))
			}
			lines = append(lines, line)
		}
	}
	return lines, nil
}

// startCount calls done unless the term ends or the count is cancelled first. exceeded may be nil.
func (c *Counter) startCount(count *purchaseCount, done func(exceeded *lineLimit, isComplete bool)) {
	c.running[string(count.customer)] = count
	customer, results, hasher, cost := count.customer, make([]orders.PurchaseQuery, len(count.lines)), c.hasher, 0
	c.host.StartRead(func(reader state.Reader) {
		for i := range results {
			line := &count.lines[i] // Only its laterCount changes during the read.
			results[i] = orders.PurchaseQuery{SKU: line.sku, Interval: line.interval, Limit: line.countLimit, Purchases: orders.Purchases{Count: line.proposedCount}}
		}
		cost = orders.View{Reader: reader, Hasher: hasher}.CountPurchases(customer, results, &count.isCancelled)
	}, func(isComplete bool) {
		if count.isFinished {
			return
		}
		c.finishCount(count)
		var exceeded *lineLimit
		for i := 0; i < len(results) && isComplete; i++ {
			line, purchases := &count.lines[i], results[i].Purchases
			if exceeded == nil && purchases.Exceeds(line.maxEarlierCount) {
				exceeded = &lineLimit{line.sku, line.interval, line.maxEarlierCount, purchases.Count}
			}
			if cost >= minCachedCost || count.isAwaited {
				purchases.Count = purchases.AddCount(line.laterCount)
				c.cachePurchases(customer, &line.lineLimit, purchases)
			}
		}
		done(exceeded, isComplete)
	})
}

func (c *Counter) finishCount(count *purchaseCount) {
	count.isFinished = true
	delete(c.running, string(count.customer))
}

// CancelCount abandons the count that a cart has started, if any, so that it delays no other cart. It returns the attempt
// whose CheckCommit that abandons, or nil.
func (c *Counter) CancelCount(cart *Cart, customer []byte) *twophase.Attempt {
	count := c.running[string(customer)]
	if count == nil || count.cart != cart {
		return nil
	}
	c.finishCount(count)
	count.isCancelled.Store(true)
	return count.attempt
}

// AbandonSlowChecks passes abort each attempt whose CheckCommit has taken twophase.MaxReservedWait. Its retry waits for the count.
func (c *Counter) AbandonSlowChecks(now time.Time, abort func(*twophase.Attempt)) {
	for len(c.reserving) > 0 && now.Sub(c.reserving[0].startedAt) >= twophase.MaxReservedWait {
		count := c.reserving[0]
		c.reserving[0], c.reserving = nil, c.reserving[1:]
		if a := count.attempt; !count.isFinished {
			count.attempt = nil
			count.cart.awaitCount(count)
			abort(a)
		}
	}
}
