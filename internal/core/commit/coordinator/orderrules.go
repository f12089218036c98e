package coordinator

import (
	"bytes"
	"iter"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Purchase limits and single refunds depend on the customer's orders. They are checked when a commit is next in its
// customer's order, against the store and the proposed commits, which precede it in the log and so commit if it does.
// The customer's later commits wait behind it while the store is read; other customers do not.

const (
	// minCachedCost is the cost of orders.View.CountPurchases from which repeating it would be slow.
	minCachedCost          = 8
	maxCachedPurchaseCount = 1 << 17
)

// purchaseCache has the counts of customers with many orders, by customer and SKU, including the proposed commits.
type purchaseCache struct {
	byCustomer map[string]map[string]*orders.Purchases
	entryCount int
}

func (c *purchaseCache) put(customer, sku []byte, purchases orders.Purchases) {
	if c.byCustomer == nil || c.entryCount == maxCachedPurchaseCount {
		*c = purchaseCache{byCustomer: map[string]map[string]*orders.Purchases{}}
	}
	if c.byCustomer[string(customer)] == nil {
		c.byCustomer[string(customer)] = map[string]*orders.Purchases{}
	}
	c.byCustomer[string(customer)][string(sku)] = &purchases
	c.entryCount++
}

// addCommit counts a proposed checkout or refund.
func (c *purchaseCache) addCommit(t *transaction) {
	customer := t.changes[0].Name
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

// limitCheck is one purchase limit of a cart that needs the store.
type limitCheck struct {
	sku             []byte
	maxEarlierCount int64
	proposedCount   orders.Count
	// purchases and cost are the results of the read.
	purchases orders.Purchases
	cost      int
}

// dependsOnEarlierOrders is also true of a refund that exceeds a limit, which the order's earlier refund may have caused.
func (a *attempt) dependsOnEarlierOrders() bool {
	return a.code == schema.OK || a.code == schema.LimitExceeded && a.transaction.operation == schema.Refund || a.mayHideUsedAuthorization()
}

// checkOrderRules may change a commit into a decline. It returns false while a read is running, and then advances a itself.
func (l *leader) checkOrderRules(a *attempt) (isChecked bool) {
	switch {
	case a.ruleCheck != unchecked:
	case a.transaction.operation == schema.Refund:
		l.checkRefund(a)
	case a.mayHideUsedAuthorization():
		l.checkAuthorization(a)
	case len(a.purchaseLimits) > 0:
		l.checkPurchaseLimits(a)
	}
	return a.ruleCheck != checking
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

func (l *leader) checkPurchaseLimits(a *attempt) {
	customer := a.transaction.changes[0].Name
	var checks []limitCheck
	for reader := codec.NewReader(a.purchaseLimits); reader.HasMore(); {
		var check limitCheck
		check.sku, check.maxEarlierCount = commit.ReadPurchaseLimit(&reader)
		switch cached := l.purchases.byCustomer[string(customer)][string(check.sku)]; {
		case cached != nil && cached.Exceeds(check.maxEarlierCount):
			a.code, a.sku = schema.PurchaseLimitExceeded, check.sku
			return
		case cached == nil || cached.IsLowerBound:
			for earlier := range l.listProposedCommits(a.transaction.ownerHash) {
				check.proposedCount = check.proposedCount.Add(earlier.countUnits(customer, check.sku))
			}
			checks = append(checks, check)
		}
	}
	if len(checks) == 0 {
		return
	}
	l.readForRules(a, func(reader state.Reader) {
		for i := range checks {
			c := &checks[i]
			c.purchases, c.cost = l.table.NewView(reader).CountPurchases(customer, c.sku, c.proposedCount, c.maxEarlierCount)
		}
	}, func() { l.applyLimitChecks(a, checks) })
}

func (l *leader) applyLimitChecks(a *attempt, checks []limitCheck) {
	for _, check := range checks {
		if check.cost >= minCachedCost {
			l.purchases.put(a.transaction.changes[0].Name, check.sku, check.purchases)
		}
	}
	if i := slices.IndexFunc(checks, func(check limitCheck) bool { return check.purchases.Exceeds(check.maxEarlierCount) }); i >= 0 {
		a.code, a.sku = schema.PurchaseLimitExceeded, checks[i].sku
	}
}

// readForRules runs evaluate after read, unless the attempt was cancelled or the term has ended meanwhile.
func (l *leader) readForRules(a *attempt, read func(state.Reader), evaluate func()) {
	isInline, code := true, a.code
	a.ruleCheck = checking
	l.store.StartRead(read, func(isComplete bool) {
		a.ruleCheck = checked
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
