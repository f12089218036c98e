package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// The sequential models of a SKU and of a customer.

// The counters of a SKU after its stock. The version is 0 until its creation. The same counter is positive for an open account.
const versionCounter, openCounter = 1, 1

func newStep(start, end int64, describe func() string) *step {
	return &step{start: start, end: max(start, end), description: describe}
}

func newEffectStep(e *effect, start int64) *step {
	s := newStep(start, e.upper, func() string {
		return fmt.Sprintf("%s\n    first request: %v\n    first seen by: %v", e.name, e.source, e.upperProof)
	})
	s.createdAt = e.createdAt
	return s
}

func (s *step) requireRange(low, high int64) { s.hasRange, s.low, s.high = true, low, high }

// addQuantityChange must precede the other changes.
func (s *step) addQuantityChange(amount int64) {
	s.changes = append(s.changes, change{0, amount})
	s.requireRange(-amount, maxAmount-amount)
}

func (s *step) addCondition(condition func(state []int64) bool) {
	if earlier := s.isValid; earlier != nil {
		s.isValid = func(state []int64) bool { return earlier(state) && condition(state) }
	} else {
		s.isValid = condition
	}
}

// requireVersion allows the step in each version of the SKU that satisfies isAllowed.
func (s *step) requireVersion(row *sku, isAllowed func(*version) bool) {
	allowed := make([]bool, len(row.versions)+1)
	candidates := row.listVersions(s.start, s.end)
	for i, v := range row.versions {
		allowed[i+1] = slices.Contains(candidates, v) && isAllowed(v)
	}
	s.addCondition(func(state []int64) bool { return allowed[state[versionCounter]] })
	if len(s.changes) > 0 {
		s.class = fmt.Sprint(s.changes, slices.Collect(func(yield func(int) bool) {
			for i, v := range row.versions {
				if !isAllowed(v) && slices.Contains(candidates, v) && !yield(i) {
					return
				}
			}
		}))
	}
}

func allowAnyVersion(*version) bool { return true }

func isAbsent(state []int64) bool { return state[versionCounter] == 0 }

// listDeclineTimes returns the group times, within the request and after the patch to v, by which a decline may have been judged.
func (c *checker) listDeclineTimes(w *write, v *version) []int64 {
	return v.listTimes(max(w.requestedAt, v.requestedAt)-c.options.maxClockLag.Microseconds(), w.upper)
}

func (c *checker) buildSKUObject(name string, row *sku, writes []*write) *object {
	o := newObject("SKU " + name)
	o.getCounter("version")
	for i, v := range row.versions {
		s := newEffectStep(v.effect, v.requestedAt)
		if i == 0 {
			s.addQuantityChange(row.initial)
		}
		s.changes = append(s.changes, change{versionCounter, 1})
		s.addCondition(func(state []int64) bool { return state[versionCounter] == int64(i) })
		o.steps = append(o.steps, s)
	}
	for _, r := range row.reads {
		s := newStep(r.Start, r.End, r.String)
		if o.steps = append(o.steps, s); r.row == nil {
			s.addCondition(isAbsent)
			continue
		}
		s.requireVersion(row, func(v *version) bool { return (r.ETag == "" || r.ETag == v.etag) && v.equalsRow(r.row) })
		if r.row.Stock != nil {
			s.requireRange(*r.row.Stock, *r.row.Stock)
		} else if r.row.MinStock != nil {
			s.requireRange(*r.row.MinStock, *r.row.MaxStock)
		}
	}
	for _, patch := range c.operations {
		if patch.Status == 412 && patch.Owner == name {
			s := newStep(patch.Start, patch.End, patch.String)
			s.requireVersion(row, func(v *version) bool { return v.etag != patch.IfMatch })
			o.steps = append(o.steps, s)
		}
	}
	for _, w := range writes {
		// A cart is linearized at its vote, which the reads of other objects do not bound from below.
		s, amount := newEffectStep(w.effect, w.requestedAt), w.listStockChanges()[name]
		if w.kind == "adjustment" && c.options.hasStrictAdjustmentKeys {
			s.start = c.findLastAbsentKeyRead(w)
		}
		isCart := w.kind == "checkout" || w.kind == "hold"
		switch code := w.row.Code; code {
		case "":
			s.addQuantityChange(amount)
			s.requireVersion(row, func(v *version) bool {
				isOnSale, isPriceEqual := v.predictCart(name, w.request.Lines, w.createdAt)
				return !isCart || isOnSale && isPriceEqual
			})
		case "unknown_sku":
			s.addCondition(isAbsent)
		case "out_of_stock":
			s.requireRange(0, -amount-1)
			s.requireVersion(row, allowAnyVersion)
		case "limit_exceeded":
			s.requireRange(maxAmount-amount+1, maxAmount)
		case "not_on_sale", "price_changed":
			s.requireVersion(row, func(v *version) bool {
				return isCart && slices.ContainsFunc(c.listDeclineTimes(w, v), func(time int64) bool {
					isOnSale, isPriceEqual := v.predictCart(name, w.request.Lines, time)
					return code == "not_on_sale" && !isOnSale || code == "price_changed" && !isPriceEqual
				})
			})
		default:
			continue
		}
		if o.steps = append(o.steps, s); w.kind == "hold" && w.row.Code == "" && w.hold.usedBy == nil {
			end := newEffectStep(w.hold.end, w.hold.end.requestedAt)
			end.addQuantityChange(-amount)
			end.requireVersion(row, allowAnyVersion)
			o.steps = append(o.steps, end)
		}
	}
	return o
}

func (c *checker) findLastAbsentKeyRead(w *write) int64 {
	start := w.requestedAt
	for _, o := range c.operations {
		if o.Status == 404 && o.Key == w.source.Key && o.Owner == w.owner {
			start = max(start, o.Start)
		}
	}
	return min(start, w.upper)
}

// customerModel builds the steps of one customer.
type customerModel struct {
	*checker
	*object
}

func (m customerModel) getPurchaseCounter(name string, sale *Sale) int {
	if sale == nil {
		return m.getCounter("units of " + name)
	}
	return m.getCounter("units of " + name + " from " + sale.StartsAt + " to " + sale.EndsAt)
}

// addPurchases counts lines for each SKU's own limit, and for that of every sale that it ever has around purchasedAt.
func (m customerModel) addPurchases(s *step, lines []Line, purchasedAt, sign int64) {
	for name, amount := range sumQuantities(lines) {
		counters := map[int]bool{m.getPurchaseCounter(name, nil): true}
		for _, v := range m.skus[name].versions {
			if v.isInSale(purchasedAt) && v.Sale.PurchaseLimit != nil {
				counters[m.getPurchaseCounter(name, v.Sale)] = true
			}
		}
		for counter := range counters {
			s.changes = append(s.changes, change{counter, sign * amount})
		}
	}
}

// newLimitTest returns a function that reports whether amount more units exceed a limit of v at time.
func (m customerModel) newLimitTest(name string, amount int64, v *version, time int64) func(state []int64) bool {
	maxCounts := map[int]int64{}
	if v.PurchaseLimit != nil {
		maxCounts[m.getPurchaseCounter(name, nil)] = *v.PurchaseLimit - amount
	}
	if v.isInSale(time) && v.Sale.PurchaseLimit != nil {
		maxCounts[m.getPurchaseCounter(name, v.Sale)] = *v.Sale.PurchaseLimit - amount
	}
	return func(state []int64) bool {
		for counter, maxCount := range maxCounts {
			if state[counter] > maxCount {
				return true
			}
		}
		return false
	}
}

// requireLimits needs, for each SKU, a possible version whose limits the cart respects.
func (m customerModel) requireLimits(s *step, w *write) {
	for name, amount := range sumQuantities(w.request.Lines) {
		var tests []func([]int64) bool
		for _, v := range m.skus[name].listVersions(w.requestedAt, w.upper) {
			if isOnSale, isPriceEqual := v.predictCart(name, w.request.Lines, w.createdAt); isOnSale && isPriceEqual {
				tests = append(tests, m.newLimitTest(name, amount, v, w.createdAt))
			}
		}
		s.addCondition(func(state []int64) bool {
			return slices.ContainsFunc(tests, func(isExceeded func([]int64) bool) bool { return !isExceeded(state) })
		})
	}
}

func (m customerModel) requireCounter(s *step, name string, low, high int64) {
	counter := m.getCounter(name)
	s.addCondition(func(state []int64) bool { return low <= state[counter] && state[counter] <= high })
}

func (m customerModel) addChange(s *step, name string, amount int64) {
	s.changes = append(s.changes, change{m.getCounter(name), amount})
}

// The counter of a hold is 1 while it is active, and 2 after its end.
func getHoldCounter(h *hold) string { return "hold " + h.creation.row.HoldID }

func (m customerModel) addHoldEnd(s *step, h *hold) {
	m.requireCounter(s, getHoldCounter(h), 1, 1)
	m.addChange(s, getHoldCounter(h), 1)
	m.addChange(s, "active holds", -1)
}

func (m customerModel) addCommit(s *step, w *write) {
	s.addQuantityChange(w.getBalanceChange())
	s.rank = w.createdAt
	switch w.kind {
	case "deposit":
		m.addChange(s, "open", 1)
	case "withdrawal":
		m.requireCounter(s, "open", 1, math.MaxInt64)
	case "refund":
		m.addChange(s, "refunds of "+w.source.ID, 1)
		m.addPurchases(s, w.row.Lines, w.order.getPurchaseTime(), -1)
	case "hold":
		m.requireCounter(s, "active holds", 0, maxActiveHoldCount-1)
		m.addChange(s, "active holds", 1)
		m.addChange(s, getHoldCounter(w.hold), 1)
	case "checkout":
		if payment := w.request.Payment; payment == nil {
			m.requireCounter(s, "open", 1, math.MaxInt64)
		} else {
			m.requireCounter(s, payment.Authorization, 0, 0)
			m.addChange(s, payment.Authorization, 1)
		}
		if w.hold != nil {
			m.addHoldEnd(s, w.hold)
		}
	}
	if w.kind == "hold" || w.kind == "checkout" && w.request.HoldID == "" {
		m.requireLimits(s, w)
		m.addPurchases(s, w.request.Lines, w.createdAt, +1)
	}
}

func (m customerModel) addDecline(s *step, w *write) {
	code := w.row.Code
	if w.kind == "checkout" && w.request.Payment != nil && code != "authorization_used" {
		m.requireCounter(s, w.request.Payment.Authorization, 0, 0)
	}
	if w.hold != nil && (code == "insufficient_funds" || code == "unknown_account") {
		m.requireCounter(s, getHoldCounter(w.hold), 1, 1)
	}
	isCart := w.kind == "hold" || w.kind == "checkout" && w.request.HoldID == ""
	switch {
	case code == "insufficient_funds":
		s.requireRange(0, -w.getBalanceChange()-1)
		m.requireCounter(s, "open", 1, math.MaxInt64)
	case code == "unknown_account" && (w.kind == "withdrawal" || w.kind == "checkout" && w.request.Payment == nil):
		m.requireCounter(s, "open", 0, 0)
	case code == "authorization_used" && w.kind == "checkout" && w.request.Payment != nil:
		m.requireCounter(s, w.request.Payment.Authorization, 1, 1)
	case code == "hold_not_active" && w.hold != nil:
		m.requireCounter(s, getHoldCounter(w.hold), 2, 2)
	case code == "limit_exceeded" && w.kind == "hold":
		m.requireCounter(s, "active holds", maxActiveHoldCount, maxActiveHoldCount)
	case code == "limit_exceeded" && w.kind == "deposit":
		s.requireRange(maxAmount-w.getBalanceChange()+1, maxAmount)
	case code == "limit_exceeded" && w.kind == "refund":
		// Only the SKUs and accounts that start near maxAmount can overflow.
		if !strings.HasSuffix(w.owner, "-rich") && !strings.HasSuffix(w.row.SKU, "-full") {
			s.requireRange(1, 0)
		}
	case w.kind == "refund":
		counter := m.getCounter("refunds of " + w.source.ID)
		s.addCondition(func(state []int64) bool {
			return w.order.predictRefund(w.request, min(int(state[counter]), len(w.order.refunds))) == code
		})
	case code == "purchase_limit_exceeded" && isCart && m.skus[w.row.SKU] != nil:
		var tests []func([]int64) bool
		for _, v := range m.skus[w.row.SKU].listVersions(w.requestedAt, w.upper) {
			for _, time := range m.listDeclineTimes(w, v) {
				tests = append(tests, m.newLimitTest(w.row.SKU, sumQuantities(w.request.Lines)[w.row.SKU], v, time))
			}
		}
		s.addCondition(func(state []int64) bool {
			return slices.ContainsFunc(tests, func(isExceeded func([]int64) bool) bool { return isExceeded(state) })
		})
	case code == "cancelled" || code == "hold_mismatch" && w.request.HoldID != "":
	case isCart && sumQuantities(w.request.Lines)[w.row.SKU] > 0 && slices.Contains([]string{"out_of_stock", "unknown_sku", "price_changed", "not_on_sale"}, code):
	default:
		s.requireRange(1, 0) // The decline cannot apply to this request.
	}
}

func (c *checker) buildCustomerObject(name string, writes []*write) *object {
	m, row := customerModel{c, newObject("customer " + name)}, c.getAccount(name)
	m.getCounter("open")
	if row.isCreated {
		s := newEffectStep(row.creation, row.creation.requestedAt)
		s.addQuantityChange(row.initial)
		if m.addChange(s, "open", 1); row.initial > 0 {
			m.requireCounter(s, "open", 0, 0)
		}
		m.steps = append(m.steps, s)
	}
	for _, r := range row.reads {
		s := newStep(r.Start, r.End, r.String)
		if m.steps = append(m.steps, s); r.row == nil {
			m.requireCounter(s, "open", 0, 0)
		} else {
			m.requireCounter(s, "open", 1, math.MaxInt64)
			s.requireRange(r.row.Balance, r.row.Balance)
		}
	}
	steps := map[*write]*step{}
	for _, w := range writes {
		s := newEffectStep(w.effect, w.lower)
		if steps[w], m.steps = s, append(m.steps, s); w.row.Code != "" {
			m.addDecline(s, w)
			continue
		}
		if m.addCommit(s, w); w.kind == "hold" && w.hold.usedBy == nil {
			end := newEffectStep(w.hold.end, w.hold.end.lower)
			m.addHoldEnd(end, w.hold)
			m.addPurchases(end, w.request.Lines, w.createdAt, -1)
			m.steps = append(m.steps, end)
		}
	}
	for _, w := range writes {
		steps[w].predecessor = steps[w.previousEvent]
	}
	return m.object
}

func (c *checker) checkLinearizability() {
	skuWrites, customerWrites := map[string][]*write{}, map[string][]*write{}
	for name := range c.accounts {
		customerWrites[name] = nil
	}
	for _, w := range c.writes {
		if w.kind != "adjustment" {
			customerWrites[w.owner] = append(customerWrites[w.owner], w)
		}
		for name := range w.listStockChanges() {
			if w.row.Code == "" && (w.kind != "refund" || w.row.Restock) || w.row.Code != "" && (w.row.SKU == name || w.kind == "adjustment") {
				skuWrites[name] = append(skuWrites[name], w)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.skus)) {
		c.checkObject(c.buildSKUObject(name, c.skus[name], skuWrites[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(customerWrites)) {
		c.checkObject(c.buildCustomerObject(name, customerWrites[name]))
	}
}

func (c *checker) checkObject(o *object) {
	switch isFound, isConclusive := o.findLinearization(); {
	case isFound:
		c.counts["linearizable objects"]++
		c.counts["linearized steps"] += len(o.steps)
	case !isConclusive:
		c.counts["note: inconclusive objects"]++
	default:
		var state, concurrent []string
		for name, counter := range o.counters {
			if value := o.blockedState[counter]; counter <= versionCounter || value != 0 && (strings.HasPrefix(name, "units") || name == "active holds") {
				state = append(state, fmt.Sprintf("%s=%d", name, value))
			}
		}
		for _, s := range o.steps {
			if s != o.blocked && s.start <= o.blocked.end && s.end >= o.blocked.start && len(s.changes) > 0 && len(concurrent) < 12 {
				name, _, _ := strings.Cut(s.description(), "\n")
				concurrent = append(concurrent, fmt.Sprintf("[%s, %s] %+d %s", formatClock(s.start), formatClock(s.end), s.changes[0].delta, name))
			}
		}
		slices.Sort(state)
		c.reportViolation("linearizability", "%s: no order explains [%s, %s] %s\n  state: %v\n  concurrent writes:\n    %s", o.name,
			formatClock(o.blocked.start), formatClock(o.blocked.end), o.blocked.description(), state, strings.Join(concurrent, "\n    "))
	}
}
