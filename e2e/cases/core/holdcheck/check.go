package main

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"time"
)

type report struct {
	counts         map[string]int
	violationCount int
}

func (r *report) addViolation(kind, format string, arguments ...any) {
	const maxExampleCount = 3
	r.violationCount++
	if r.counts["VIOLATION "+kind]++; r.counts["VIOLATION "+kind] <= maxExampleCount {
		fmt.Printf("VIOLATION %s: %s\n", kind, fmt.Sprintf(format, arguments...))
	}
}

func (r *report) addDelay(kind, format string, arguments ...any) {
	if r.counts[kind]++; *checksDelays {
		r.addViolation(kind, format, arguments...)
	}
}

// timeline is a number of units over time. Each step has a change until accumulateSteps, and then a sum.
type timeline []step

type step struct {
	at        time.Time
	unitCount int
}

// addInterval takes a zero end for units that never return.
func (t *timeline) addInterval(start, end time.Time, unitCount int) {
	if end.IsZero() {
		*t = append(*t, step{start, unitCount})
	} else if start.Before(end) {
		*t = append(*t, step{start, unitCount}, step{end, -unitCount})
	}
}

func (t timeline) accumulateSteps() {
	slices.SortFunc(t, func(a, b step) int { return cmp.Or(a.at.Compare(b.at), a.unitCount-b.unitCount) })
	for i := 1; i < len(t); i++ {
		t[i].unitCount += t[i-1].unitCount
	}
}

func (t timeline) findMaximum(start, end time.Time) (unitCount int) {
	for i := max(sort.Search(len(t), func(i int) bool { return t[i].at.After(start) })-1, 0); i < len(t) && !t[i].at.After(end); i++ {
		unitCount = max(unitCount, t[i].unitCount)
	}
	return unitCount
}

// scope is a SKU's stock if customer is empty, and otherwise that customer's purchase limit.
type scope struct{ customer, sku string }

// usage has the units that the responses prove to be taken, and those that they allow to be.
type usage struct{ certain, possible timeline }

func (h *holdRecord) isUsed() bool {
	return h.checkout != nil && h.checkout.statusCode == http.StatusCreated
}

// getReturnBounds returns zero times if the units stay sold.
func (h *holdRecord) getReturnBounds() (earliest, latest time.Time) {
	switch {
	case h.refund != nil:
		return h.refund.startedAt, h.refund.endedAt
	case h.isUsed():
		return earliest, latest
	}
	earliest, latest = h.creation.ExpiresAt, h.end.endedAt
	if h.end.Status == "released" && h.release != nil {
		earliest = h.release.startedAt
	}
	for _, proof := range []*response{h.release, h.checkout} {
		if proof != nil && proof.endedAt.Before(latest) {
			latest = proof.endedAt
		}
	}
	return earliest, latest
}

func (r *report) checkLatencies(h *holdRecord) {
	for kind, answer := range map[string]*response{"hold": h.creation, "checkout": h.checkout, "release": h.release, "refund": h.refund} {
		if answer == nil {
			continue
		}
		if latency := answer.endedAt.Sub(answer.startedAt); latency > time.Second {
			r.counts["longest "+kind+", ms"] = max(r.counts["longest "+kind+", ms"], int(latency.Milliseconds()))
			r.addDelay(kind+" over 1 s", "the %s of %v got %d after %v", kind, h.lines, answer.statusCode, latency)
		}
	}
}

func (r *report) checkHoldEnd(h *holdRecord) {
	id, expiresAt := h.creation.HoldID, h.creation.ExpiresAt
	r.counts["holds "+h.end.Status]++
	switch {
	case h.isUsed() != (h.end.Status == "used") || h.isUsed() && h.end.OrderID != h.checkout.OrderID || h.end.Status == "active":
		r.addViolation("wrong end", "hold %s reads %+v, and its checkout got %+v", id, h.end, h.checkout)
	case h.release != nil && h.release.Status != h.end.Status || h.release == nil && h.end.Status == "released":
		r.addViolation("wrong release", "hold %s reads %+v, and its release got %+v", id, h.end, h.release)
	case h.checkout != nil && !h.isUsed() && h.checkout.Code != "hold_not_active", h.refund != nil && h.refund.statusCode != http.StatusCreated:
		r.addViolation("wrong decline", "hold %s has the checkout %+v and the refund %+v", id, h.checkout, h.refund)
	case h.isUsed() && h.checkout.startedAt.After(expiresAt.Add(50*time.Millisecond)):
		r.addViolation("late purchase", "hold %s was bought %v after expires_at", id, h.checkout.startedAt.Sub(expiresAt))
	}
	if _, latest := h.getReturnBounds(); h.end.Status == "expired" && latest.Before(expiresAt) {
		r.addViolation("early expiry", "hold %s had ended %v before expires_at", id, expiresAt.Sub(latest))
	}
	if h.deadline.Status == "active" {
		r.counts["longest expiry, ms"] = max(r.counts["longest expiry, ms"], int(h.end.startedAt.Sub(expiresAt).Milliseconds()))
		r.addDelay("late expiry", "hold %s of %v was first seen ended %v after expires_at", id, h.lines, h.end.startedAt.Sub(expiresAt))
	}
	if h.isTimely && !h.isUsed() && expiresAt.Sub(h.checkout.startedAt) > *checkoutMargin*9/10 {
		r.addDelay("declined timely checkout", "that of hold %s was sent %v before expires_at, and took %v", id, expiresAt.Sub(h.checkout.startedAt), h.checkout.endedAt.Sub(h.checkout.startedAt))
	}
}

func (r *report) checkDecline(h *holdRecord, usages map[scope]*usage) {
	d, s, capacity := h.creation, scope{sku: h.creation.SKU}, *initialStock
	switch r.counts["declines "+d.Code]++; d.Code {
	case "purchase_limit_exceeded":
		s.customer, capacity = h.customer, *purchaseLimit
	case "limit_exceeded":
		return
	}
	index, takenCount := slices.IndexFunc(h.lines, func(l line) bool { return l.SKU == d.SKU }), 0
	if u := usages[s]; u != nil {
		takenCount = u.possible.findMaximum(d.startedAt, d.endedAt)
	}
	if index < 0 || takenCount+h.lines[index].Quantity <= capacity {
		r.addViolation("false decline", "%v of %s got %+v while at most %d of %d units were taken", h.lines, h.customer, d, takenCount, capacity)
	}
}

func checkRecords(records []*holdRecord, finalStocks map[string]int) *report {
	r, usages, soldCounts := &report{counts: map[string]int{}}, map[scope]*usage{}, map[string]int{}
	r.counts["requested holds"] = len(records)
	for _, h := range records {
		r.checkLatencies(h)
		if h.end == nil {
			continue
		}
		r.checkHoldEnd(h)
		earliest, latest := h.getReturnBounds()
		for _, l := range h.lines {
			for _, s := range []scope{{sku: l.SKU}, {h.customer, l.SKU}} {
				usages[s] = cmp.Or(usages[s], new(usage))
				usages[s].certain.addInterval(h.creation.endedAt, earliest, l.Quantity)
				usages[s].possible.addInterval(h.creation.startedAt, latest, l.Quantity)
			}
			if latest.IsZero() {
				soldCounts[l.SKU] += l.Quantity
			}
		}
	}
	for s, u := range usages {
		u.certain.accumulateSteps()
		u.possible.accumulateSteps()
		capacity := *initialStock
		if s.customer != "" {
			capacity = cmp.Or(*purchaseLimit, capacity)
		}
		if takenCount := u.certain.findMaximum(time.Time{}, time.Now()); takenCount > capacity {
			r.addViolation("excess", "%+v had %d of %d units taken at once", s, takenCount, capacity)
		}
	}
	for _, h := range records {
		if h.end == nil {
			r.checkDecline(h, usages)
		}
	}
	for sku, stock := range finalStocks {
		if expected := *initialStock - soldCounts[sku]; stock != expected {
			r.addViolation("final stock", "%s has %d units, expected %d", sku, stock, expected)
		}
	}
	return r
}
