package main

import "slices"

// checkDeclineCauses requires the cause of a decline to have been possible while one of its requests was open.
// The models allow any moment from the first request on.
func (c *checker) checkDeclineCauses() {
	commits := map[string][]*write{}
	for _, w := range c.writes {
		if w.row.Code == "" {
			commits[w.owner] = append(commits[w.owner], w)
		}
	}
	for _, w := range c.writes {
		if w.row.Code != "" && !slices.ContainsFunc(w.attempts, func(o *Operation) bool {
			return o.Start <= w.upper && c.isCausePossible(w, commits[w.owner], o.Start, min(o.End+c.options.maxCloseDelay.Microseconds(), w.upper))
		}) {
			c.reportViolation("false decline", "the cause of %s held during none of its requests: %v", w.name, w.attempts)
		}
	}
}

// isCausePossible takes the commits of the customer of w. It returns true for a permanent cause.
func (c *checker) isCausePossible(w *write, commits []*write, start, end int64) bool {
	name, code := w.row.SKU, w.row.Code
	row, amount := c.skus[name], -w.listStockChanges()[name]
	switch {
	case code == "insufficient_funds":
		low, _ := c.getAccount(w.owner).computeRange(start, end)
		return low < -w.getBalanceChange()
	case code == "limit_exceeded" && w.kind == "hold":
		var activeHolds quantity
		for _, commit := range commits {
			if commit.kind == "hold" {
				activeHolds.deltas = append(activeHolds.deltas, delta{commit.effect, +1}, delta{commit.hold.end, -1})
			}
		}
		_, high := activeHolds.computeRange(start, end)
		return high >= maxActiveHoldCount
	case row == nil || code == "limit_exceeded":
		return true
	case code == "out_of_stock":
		low, _ := row.computeRange(start, end)
		return low < amount
	case code == "unknown_sku":
		return start <= row.creation.upper
	}
	exceedsLimit := func(limit *int64, isCounted func(int64) bool) bool {
		return limit != nil && computeMaxPurchases(commits, name, isCounted, start, end)+amount > *limit
	}
	return slices.ContainsFunc(row.listVersions(start, end), func(v *version) bool {
		return slices.ContainsFunc(v.listTimes(start-c.options.maxClockLag.Microseconds(), end), func(time int64) bool {
			if code == "purchase_limit_exceeded" {
				return exceedsLimit(v.PurchaseLimit, func(int64) bool { return true }) || v.isInSale(time) && exceedsLimit(v.Sale.PurchaseLimit, v.isInSale)
			}
			isOnSale, isPriceEqual := v.predictCart(name, w.request.Lines, time)
			return code == "not_on_sale" && !isOnSale || code == "price_changed" && !isPriceEqual
		})
	})
}

// computeMaxPurchases returns an upper bound, within an interval, of the units of a SKU whose time of purchase satisfies isCounted.
func computeMaxPurchases(commits []*write, name string, isCounted func(int64) bool, start, end int64) int64 {
	var units quantity
	for _, w := range commits {
		if !slices.ContainsFunc(w.row.Lines, func(line Line) bool { return line.SKU == name }) {
			continue
		}
		switch amount := -w.listStockChanges()[name]; {
		case w.kind == "refund" && isCounted(w.order.getPurchaseTime()), w.kind == "checkout" && isCounted(w.createdAt):
			units.deltas = append(units.deltas, delta{w.effect, amount})
		case w.kind == "hold" && isCounted(w.createdAt):
			if units.deltas = append(units.deltas, delta{w.effect, amount}); w.hold.usedBy == nil {
				units.deltas = append(units.deltas, delta{w.hold.end, -amount})
			}
		}
	}
	_, high := units.computeRange(start, end)
	return high
}
