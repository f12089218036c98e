package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
)

const finalFeedReader = "final"

// effect is the moment at which a write takes effect. Responses bound it from both sides.
type effect struct {
	name   string
	source *Operation
	// requestedAt is the start of its first request.
	requestedAt int64
	// A request that started at lower has not seen it, and one that ended at upper has.
	lower, upper           int64
	lowerProof, upperProof *Operation
	createdAt              int64
}

func newEffect(name string, source *Operation, requestedAt int64) *effect {
	return &effect{name: name, source: source, requestedAt: requestedAt, lower: requestedAt, upper: math.MaxInt64, lowerProof: source}
}

func (e *effect) observe(o *Operation, isSeen bool) {
	if isSeen && o.End < e.upper {
		e.upper, e.upperProof = o.End, o
	} else if !isSeen && o.Start > e.lower {
		e.lower, e.lowerProof = o.Start, o
	}
}

// write is the stored outcome of one key.
type write struct {
	*effect
	kind, owner string
	request     *Request
	row         *Row
	// attempts has the requests that equal the stored one.
	attempts []*Operation
	// order is set for a committed checkout and for a refund, and hold for a committed hold or a checkout with its hold_id.
	order *order
	hold  *hold
	// previousEvent precedes it in its customer's feed.
	previousEvent *write
}

type order struct {
	checkout *write
	refunds  []*write // in feed order
}

func (o *order) getPurchaseTime() int64 {
	if hold := o.checkout.hold; hold != nil {
		return hold.creation.createdAt
	}
	return o.checkout.createdAt
}

type hold struct {
	creation    *write
	expiresAt   int64
	finalStatus string
	usedBy      *write
	end         *effect
}

type violation struct{ promise, message string }

type checker struct {
	options    *options
	operations []*Operation
	writes     []*write
	orders     map[string]*order
	holds      map[string]*hold
	refunds    map[string]*write
	// events has each customer's commits and refunds in feed order.
	events     map[string][]*write
	skus       map[string]*sku
	accounts   map[string]*account
	faults     []*Operation
	violations []violation
	counts     map[string]int
}

func (c *checker) reportViolation(promise, format string, arguments ...any) {
	c.violations = append(c.violations, violation{promise, fmt.Sprintf(format, arguments...)})
}

// isNearFault reports whether a fault overlaps an interval, or has ended up to 6 s before it.
func (c *checker) isNearFault(start, end int64) bool {
	return !c.options.checksDelays || slices.ContainsFunc(c.faults, func(fault *Operation) bool { return fault.Start <= end && start <= fault.End+6_000_000 })
}

func checkHistory(o *options, operations []*Operation) *checker {
	c := &checker{options: o, operations: operations, orders: map[string]*order{}, holds: map[string]*hold{}, refunds: map[string]*write{},
		events: map[string][]*write{}, skus: map[string]*sku{}, accounts: map[string]*account{}, counts: map[string]int{}}
	c.checkStatusCodes()
	c.checkKeys()
	c.linkWrites()
	c.checkFinalFeed()
	c.resolveHolds()
	c.buildRows()
	c.checkReads()
	c.checkConsumers()
	c.checkQuantities()
	c.checkDeclineCauses()
	c.checkScans()
	c.checkEffectBounds()
	c.checkLinearizability()
	return c
}

func (c *checker) checkStatusCodes() {
	c.faults = slices.DeleteFunc(slices.Clone(c.operations), func(o *Operation) bool { return o.Kind != "fault" })
	for _, o := range c.operations {
		var expected []int
		switch {
		case o.Kind == "fault":
			c.counts["faults"]++
			if c.counts["fault "+o.Key]++; strings.Contains(o.Path, "exit status") {
				c.counts["note: fault with a failed command: "+o.Key]++
			}
			continue
		case o.Kind == "failed_command":
			c.reportViolation("command", "%s failed after the end of all faults: %s", o.Path, o.Response)
			continue
		case isKeyedWrite(o.Kind):
			expected = []int{201, 402, 409, 422}
		case o.Kind == "cancel":
			expected = []int{200, 422}
		case strings.HasPrefix(o.Kind, "patch"):
			expected = []int{200, 412}
		case slices.Contains([]string{"get_key", "get_sku_key", "get_outcome", "get_sku", "get_availability", "get_account"}, o.Kind):
			expected = []int{200, 404}
		case strings.HasPrefix(o.Kind, "scan_") && o.Owner == "" && c.options.hasResizes():
			expected = []int{200, 410}
		default:
			expected = []int{200}
		}
		if o.Node == "haproxy" && !o.hasUnknownOutcome() {
			c.counts["requests answered through HAProxy"]++
		}
		if c.counts["requests"]++; o.hasUnknownOutcome() {
			c.counts[fmt.Sprint("requests with the status ", o.Status)]++
			if o.Status != 0 && !c.isNearFault(o.Start, o.End) {
				c.counts[fmt.Sprintf("note: %d without a fault: %s", o.Status, o.Kind)]++
			}
		} else if !slices.Contains(expected, o.Status) {
			c.reportViolation("status", "expected one of %v: %v", expected, o)
		}
	}
}

func normalizeRequest(o *Operation) string {
	if o.Request == nil {
		return o.Kind
	}
	request := *o.Request
	request.Lines = sortLines(request.Lines)
	return o.Kind + o.ID + string(encodeJSON(request))
}

func (c *checker) checkKeys() {
	byKey := map[string][]*Operation{}
	for _, o := range c.operations {
		if o.Key != "" && o.Kind != "fault" {
			name := o.Owner + "/" + o.Key
			byKey[name] = append(byKey[name], o)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byKey)) {
		c.checkKey(name, byKey[name])
	}
}

// checkKey compares every response that concerns one key with its final outcome.
func (c *checker) checkKey(name string, operations []*Operation) {
	finalIndex := slices.IndexFunc(operations, func(o *Operation) bool { return o.IsFinal && !o.hasUnknownOutcome() })
	if finalIndex < 0 {
		c.reportViolation("record", "key %s has no final read", name)
		return
	}
	final, stored := operations[finalIndex], parseRow(operations[finalIndex].Response)
	if final.Status == 404 {
		for _, o := range operations {
			if !o.hasUnknownOutcome() && o.Status != 404 {
				c.reportViolation("lost outcome", "key %s has no outcome at the end, after %v", name, o)
			}
		}
		return
	}
	row, normalized := parseRow(stored.Body), "cancel"
	if stored.Operation != "cancel" {
		index := slices.IndexFunc(operations, func(o *Operation) bool { return o.hasStoredOutcome() })
		if index < 0 {
			c.reportViolation("replay", "no request of key %s gets its outcome: %v", name, final)
			return
		}
		normalized = normalizeRequest(operations[index])
	}
	w := &write{kind: stored.Operation, owner: final.Owner, row: row}
	for _, o := range operations {
		if (isKeyedWrite(o.Kind) || o.Kind == "cancel") && normalizeRequest(o) == normalized {
			w.attempts = append(w.attempts, o)
		}
	}
	if len(w.attempts) == 0 || w.attempts[0].Kind != stored.Operation || (row.Code == "cancelled") != (w.kind == "cancel") {
		c.reportViolation("stored operation", "key %s: the stored operation matches no request: %v", name, final)
		return
	}
	first := slices.MinFunc(w.attempts, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	w.effect, w.request = newEffect(fmt.Sprintf("%s %s (%s)", w.kind, name, cmp.Or(row.Code, "committed")), first, first.Start), first.Request
	isCancellable := w.kind == "checkout" || w.kind == "hold" || w.kind == "cancel"
	originalCount := 0
	for _, o := range operations {
		if o.hasUnknownOutcome() {
			continue
		}
		isValid, response := false, parseRow(o.Response)
		switch {
		case o.Kind == "get_outcome" && !isCancellable:
			if o.Status == 404 {
				continue
			}
		case o.Status == 404:
			isValid = !isKeyedWrite(o.Kind)
		case o.Kind == "cancel" && !isCancellable:
			isValid = o.Status == 422
		case o.Kind == "cancel" || o.Kind == "get_outcome":
			isValid = o.Status == 200 && response.Code == row.Code && response.OrderID == row.OrderID && (w.kind != "hold" || response.HoldID == row.HoldID) &&
				(response.Status == "committed") == (row.Code == "")
		case !isKeyedWrite(o.Kind):
			isValid = bytes.Equal(o.Response, final.Response)
		case normalizeRequest(o) == normalized || w.kind == "cancel" && (o.Kind == "checkout" || o.Kind == "hold"):
			if isValid = o.Status == stored.StatusCode && bytes.Equal(o.Response, stored.Body); !o.IsReplayed {
				originalCount++
			}
		default:
			isValid = o.Status == 422 && response.Code == "idempotency_key_reused"
		}
		if w.observe(o, o.Status != 404); !isValid {
			c.reportViolation("key outcome", "response differs from the stored outcome:\n  %v\n  %v\n  stored request: %v", o, final, first)
		}
	}
	for _, o := range w.attempts {
		if o.hasStoredOutcome() && !o.IsReplayed && (o.Start > w.upper || originalCount > 1) {
			c.reportViolation("replay header", "expected Idempotent-Replayed: %v\n  after %v", o, w.upperProof)
		}
	}
	c.counts["outcome "+w.kind+" "+cmp.Or(row.Code, "committed")]++
	c.writes = append(c.writes, w)
	if row.Code == "" {
		w.createdAt = parseTime(row.CreatedAt)
		c.checkCommitBody(w)
	}
}

func haveSameLines(a, b []Line) bool { return slices.Equal(sortLines(a), sortLines(b)) }

// checkCommitBody compares a 201 with its request, and registers its order, hold or refund.
func (c *checker) checkCommitBody(w *write) {
	row, request, isRepeated := w.row, w.request, false
	isValid := cmp.Or(row.CustomerID, row.SKU) == w.owner && (w.kind == "hold" || row.IdempotencyKey == w.source.Key)
	switch w.kind {
	case "checkout":
		isValid = isValid && haveSameLines(row.Lines, request.Lines) && row.Total == request.computeTotal() && row.Tax == request.Tax && row.Shipping == request.Shipping &&
			row.Discount == request.Discount && maps.Equal(row.Metadata, request.Metadata) && reflect.DeepEqual(row.Payment, request.Payment) &&
			row.HoldID == request.HoldID && row.Status == "committed"
		w.order, isRepeated = &order{checkout: w}, c.orders[row.OrderID] != nil
		c.orders[row.OrderID] = w.order
	case "hold":
		w.hold, isRepeated = &hold{creation: w, expiresAt: parseTime(row.ExpiresAt)}, c.holds[row.HoldID] != nil
		isValid = isValid && haveSameLines(row.Lines, request.Lines) && row.Status == "active" && w.hold.expiresAt == w.createdAt+request.TTLSeconds*1_000_000
		c.holds[row.HoldID] = w.hold
	case "refund":
		isValid = isValid && row.OrderID == w.source.ID && row.Restock == *request.Restock &&
			(request.Amount == nil || row.Amount == *request.Amount && haveSameLines(row.Lines, request.Lines))
		isRepeated, c.refunds[row.RefundID] = c.refunds[row.RefundID] != nil, w
	case "adjustment":
		isValid = isValid && row.Delta == request.Delta
	default:
		isValid = isValid && row.Amount == *request.Amount
	}
	if !isValid || isRepeated {
		c.reportViolation("body", "the 201 of %s differs from its request or repeats an ID: %v\n  %v", w.name, w.source, w.upperProof)
	}
}

func (c *checker) linkWrites() {
	c.writes = slices.DeleteFunc(c.writes, func(w *write) bool {
		if w.kind == "refund" {
			if w.order = c.orders[w.source.ID]; w.order == nil {
				c.reportViolation("lost order", "no key has the order of %v", w.source)
				return true
			}
		}
		if w.kind != "checkout" || w.request.HoldID == "" {
			return false
		}
		h := c.holds[w.request.HoldID]
		isMatch := h != nil && h.creation.owner == w.owner && haveSameLines(h.creation.request.Lines, w.request.Lines)
		if isMatch {
			w.hold = h
		}
		switch code := w.row.Code; {
		case code != "authorization_used" && isMatch == (code == "hold_mismatch"):
			c.reportViolation("hold_mismatch", "%s, although matching its hold is %t: %v", w.name, isMatch, w.source)
		case code == "" && (h.usedBy != nil || w.createdAt >= h.expiresAt || w.createdAt < h.creation.createdAt):
			c.reportViolation("hold use", "%s uses its hold a second time or outside its lifetime: %v", w.name, w.upperProof)
		case code == "":
			h.usedBy = w
		}
		return false
	})
}

// listFinalRows returns the rows of a final scan, or the events of the final read of the feed.
func (c *checker) listFinalRows(kind string) (rows []*Row) {
	for _, o := range c.operations {
		if o.IsFinal && o.Kind == kind && o.Status == 200 && (kind != "feed" || o.Reader == finalFeedReader) {
			for _, item := range parseRow(o.Response).Data {
				rows = append(rows, parseRow(item))
			}
		}
	}
	return rows
}

func (c *checker) findEventWrite(event *Row) *write {
	if event.Refund != nil {
		return c.refunds[event.Refund.RefundID]
	}
	if o := c.orders[event.OrderID]; o != nil {
		return o.checkout
	}
	return nil
}

// computeRefunded returns the sums of the first refundCount refunds. isClosed means that nothing remains.
func (o *order) computeRefunded(refundCount int) (amount int64, quantities map[string]int64, isClosed bool) {
	var lines []Line
	for _, refund := range o.refunds[:refundCount] {
		amount, lines = amount+refund.row.Amount, append(lines, refund.row.Lines...)
	}
	quantities = sumQuantities(lines)
	return amount, quantities, refundCount > 0 && amount == o.checkout.row.Total && maps.Equal(quantities, sumQuantities(o.checkout.row.Lines))
}

// predictRefund returns the decline of a refund that follows refundCount others, or "".
func (o *order) predictRefund(request *Request, refundCount int) string {
	amount, quantities, isClosed := o.computeRefunded(refundCount)
	if isClosed {
		return "already_refunded"
	}
	isExceeded := request.Amount != nil && amount+*request.Amount > o.checkout.row.Total
	for name, quantity := range sumQuantities(request.Lines) {
		isExceeded = isExceeded || quantities[name]+quantity > sumQuantities(o.checkout.row.Lines)[name]
	}
	if isExceeded {
		return "refund_exceeds_order"
	}
	return ""
}

// matchesRow reports whether row is the order, or its charge, after refundCount refunds.
func (o *order) matchesRow(row *Row, refundCount int, isCharge bool) bool {
	original := o.checkout.row
	amount, quantities, isClosed := o.computeRefunded(refundCount)
	status, refundedAt, authorization := "committed", "", ""
	if isClosed {
		status, refundedAt, quantities = "refunded", o.refunds[refundCount-1].row.CreatedAt, nil
	}
	if original.Payment != nil {
		authorization = original.Payment.Authorization
	}
	if row.OrderID != original.OrderID || row.CustomerID != original.CustomerID || row.CreatedAt != original.CreatedAt || row.Status != status ||
		row.RefundedAt != refundedAt || row.RefundedAmount != amount {
		return false
	}
	if isCharge {
		return row.Amount == original.Total && row.Authorization == authorization
	}
	return maps.Equal(sumQuantities(row.RefundedLines), quantities) && slices.Equal(row.Lines, original.Lines) && row.Total == original.Total &&
		row.IdempotencyKey == original.IdempotencyKey && row.HoldID == original.HoldID && reflect.DeepEqual(row.Payment, original.Payment) && maps.Equal(row.Metadata, original.Metadata)
}

// checkFinalFeed requires each commit and refund exactly once, and derives each order's sequence of refunds.
func (c *checker) checkFinalFeed() {
	seenWrites, seenIDs := map[*write]bool{}, map[string]bool{}
	for _, event := range c.listFinalRows("feed") {
		w := c.findEventWrite(event)
		if w == nil || event.Order == nil || seenWrites[w] || seenIDs[event.EventID] || w.kind == "refund" && (w.order == nil || !seenWrites[w.order.checkout]) {
			c.reportViolation("feed", "event %s is repeated, precedes its order, or belongs to no committed key", event.EventID)
			continue
		}
		seenWrites[w], seenIDs[event.EventID] = true, true
		o, eventType := w.order, "order.committed"
		if w.kind == "refund" {
			code := o.predictRefund(w.request, len(o.refunds))
			o.refunds, eventType = append(o.refunds, w), "order.partially_refunded"
			_, _, isClosed := o.computeRefunded(len(o.refunds))
			if isClosed && len(o.refunds) == 1 {
				eventType = "order.refunded"
			}
			if code != "" || w.request.Amount == nil && !isClosed {
				c.reportViolation("refund", "%s: expected %s: %v", w.name, cmp.Or(code, "the exact remainder"), w.upperProof)
			}
			if event.Refund.Amount != w.row.Amount || event.Refund.Restock != w.row.Restock || !slices.Equal(event.Refund.Lines, w.row.Lines) {
				c.reportViolation("event", "event %s differs from %v", event.EventID, w.upperProof)
			}
		}
		if event.Type != eventType || !o.matchesRow(event.Order, len(o.refunds), false) {
			c.reportViolation("event", "event %s: expected type %s and the order after %d refunds, got %s %s", event.EventID, eventType, len(o.refunds), event.Type, encodeJSON(event.Order))
		}
		if earlier := c.events[w.owner]; len(earlier) > 0 {
			if w.previousEvent = earlier[len(earlier)-1]; w.previousEvent.createdAt > w.createdAt {
				c.reportViolation("order", "event %s follows one with a later created_at", event.EventID)
			}
		}
		c.events[w.owner] = append(c.events[w.owner], w)
	}
	for _, w := range c.writes {
		if w.order != nil && w.row.Code == "" && !seenWrites[w] {
			c.reportViolation("feed", "%s has no event", w.name)
		}
	}
}

// resolveHolds determines how and within which interval each hold has ended.
func (c *checker) resolveHolds() {
	firstReleases := map[string]*Operation{}
	for _, o := range c.operations {
		if first := firstReleases[o.ID]; o.Kind == "release" && (first == nil || o.Start < first.Start) {
			firstReleases[o.ID] = o
		}
	}
	for _, row := range c.listFinalRows("scan_holds") {
		if h := c.holds[row.HoldID]; h != nil {
			h.finalStatus = fmt.Sprint(row.Status)
		}
	}
	for id, h := range c.holds {
		c.counts["holds "+h.finalStatus]++
		h.end = newEffect(fmt.Sprintf("end of hold %s (%s, expires at %s)", id, h.finalStatus, formatClock(h.expiresAt)), h.creation.source, h.expiresAt)
		switch release := firstReleases[id]; {
		case h.finalStatus == "used" && h.usedBy != nil:
			h.end = h.usedBy.effect
		case h.finalStatus == "released" && h.usedBy == nil && release != nil:
			if h.end = newEffect(h.end.name, release, release.Start); release.Start > h.expiresAt+c.options.maxClockLag.Microseconds() {
				c.reportViolation("clock lag", "%s: the first release started %d ms after expires_at: %v", h.end.name, (release.Start-h.expiresAt)/1000, release)
			}
		case h.finalStatus != "expired" || h.usedBy != nil:
			c.reportViolation("hold end", "hold %s has the final status %q, and being used by an order is %t", id, h.finalStatus, h.usedBy != nil)
		}
	}
}

func (c *checker) observeHold(o *Operation, row *Row) {
	h := c.holds[row.HoldID]
	if h == nil || o.ID != "" && o.ID != row.HoldID {
		c.reportViolation("unknown row", "hold %s belongs to no committed key: %v", row.HoldID, o)
		return
	}
	original, isActive := h.creation.row, row.Status == "active"
	if row.CustomerID != original.CustomerID || row.ExpiresAt != original.ExpiresAt || row.CreatedAt != original.CreatedAt || !slices.Equal(row.Lines, original.Lines) ||
		isActive && o.Kind == "release" || !isActive && row.Status != h.finalStatus || row.Status == "used" && (h.usedBy == nil || row.OrderID != h.usedBy.row.OrderID) {
		c.reportViolation("hold", "hold %s with the final status %s: %v", row.HoldID, h.finalStatus, o)
	}
	h.creation.observe(o, true)
	if h.end.observe(o, !isActive); isActive && o.Start > h.expiresAt+1_000_000 && !c.isNearFault(h.expiresAt, o.Start) {
		c.reportViolation("late expiry", "hold %s is active %d ms after expires_at, without a fault: %v", row.HoldID, (o.Start-h.expiresAt)/1000, o)
	}
}

// observeOrder returns the range of refund counts that explain row. That of a charge can have several.
func (c *checker) observeOrder(o *Operation, row *Row, isCharge bool) (first, last int, isValid bool) {
	found := c.orders[row.OrderID]
	if found == nil || o.ID != "" && o.ID != row.OrderID || o.Owner != "" && o.Kind != "feed" && o.Owner != row.CustomerID {
		c.reportViolation("unknown row", "order %s belongs to no committed key of that customer: %v", row.OrderID, o)
		return 0, 0, false
	}
	for count := range len(found.refunds) + 1 {
		if found.matchesRow(row, count, isCharge) {
			if last = count; !isValid {
				first, isValid = count, true
			}
		}
	}
	if !isValid {
		c.reportViolation("order", "no prefix of the refunds of order %s explains %s in %v", row.OrderID, encodeJSON(row), o)
		return 0, 0, false
	}
	found.checkout.observe(o, true)
	for i, refund := range found.refunds {
		if i < first || i >= last {
			refund.observe(o, i < first)
		}
	}
	return first, last, true
}

// checkCustomerList requires a complete single page to be the state after a prefix of its customer's events.
func (c *checker) checkCustomerList(o *Operation, page *Row) {
	type countRange struct{ first, last int }
	ranges, events := map[*order]countRange{}, c.events[o.Owner]
	checkouts := slices.DeleteFunc(slices.Clone(events), func(w *write) bool { return w.kind != "checkout" })
	for i, item := range page.Data {
		row := parseRow(item)
		first, last, isValid := c.observeOrder(o, row, o.Kind == "list_charges")
		if !isValid {
			return
		}
		if i >= len(checkouts) || checkouts[i].row.OrderID != row.OrderID {
			c.reportViolation("list order", "row %d (%s) differs from the customer's order in the feed: %v", i, row.OrderID, o)
			return
		}
		ranges[checkouts[i].order] = countRange{first, last}
	}
	if page.NextCursor != nil {
		return
	}
	var unseen *write
	counts := map[*order]int{}
	for _, w := range events {
		r, isListed := ranges[w.order]
		if w.kind == "refund" {
			counts[w.order]++
		}
		if !isListed || counts[w.order] > r.last {
			w.observe(o, false)
			unseen = cmp.Or(unseen, w)
		} else if counts[w.order] <= r.first && unseen != nil {
			c.reportViolation("list snapshot", "the list has %s without the earlier %s: %v", w.name, unseen.name, o)
			return
		}
	}
}

func (c *checker) checkReads() {
	for _, o := range c.operations {
		if o.Status != 200 {
			continue
		}
		switch o.Kind {
		case "get_order", "get_charge":
			c.observeOrder(o, parseRow(o.Response), o.Kind == "get_charge")
		case "get_hold", "release":
			c.observeHold(o, parseRow(o.Response))
		case "list_orders", "list_charges":
			c.checkCustomerList(o, parseRow(o.Response))
		case "scan_orders", "scan_charges", "scan_holds", "feed":
			for _, item := range parseRow(o.Response).Data {
				if row := parseRow(item); o.Kind == "scan_holds" {
					c.observeHold(o, row)
				} else if o.Kind != "feed" {
					c.observeOrder(o, row, o.Kind == "scan_charges")
				} else if w := c.findEventWrite(row); w != nil {
					w.observe(o, true)
				}
			}
		}
	}
}

func (c *checker) listEffects() (effects []*effect) {
	for _, w := range c.writes {
		effects = append(effects, w.effect)
	}
	for _, h := range c.holds {
		if h.usedBy == nil {
			effects = append(effects, h.end)
		}
	}
	return effects
}

// checkEffectBounds finds stale reads, effects before their requests, and timestamps that contradict real time.
func (c *checker) checkEffectBounds() {
	byCustomer := map[string][]*write{}
	for _, e := range c.listEffects() {
		if e.upper < e.lower {
			c.reportViolation("stale read", "%s was seen by %v\n  but not by the later (or first requested by) %v", e.name, e.upperProof, e.lowerProof)
			e.lower, e.upper = min(e.requestedAt, e.upper), e.lower
		}
	}
	for _, w := range c.writes {
		if w.createdAt == 0 {
			continue
		}
		lag := w.requestedAt/1000*1000 - w.createdAt // Timestamps are in whole milliseconds.
		c.counts["max lag of created_at, ms"] = max(c.counts["max lag of created_at, ms"], int(lag/1000))
		if w.createdAt > w.upper+1000 {
			c.reportViolation("timestamp", "created_at of %s is in the future: %v", w.name, w.upperProof)
		} else if lag > c.options.maxClockLag.Microseconds() {
			c.reportViolation("clock lag", "created_at of %s precedes its first request by %d ms: %v", w.name, lag/1000, w.source)
		}
		if w.kind != "adjustment" { // Concurrent adjustments of one SKU need not commit in the order of their attempts.
			byCustomer[w.owner] = append(byCustomer[w.owner], w)
		}
	}
	for _, writes := range byCustomer {
		slices.SortFunc(writes, func(a, b *write) int {
			return cmp.Or(cmp.Compare(a.createdAt, b.createdAt), cmp.Compare(a.lower, b.lower))
		})
		latest := writes[0]
		for _, w := range writes {
			if w.upper < latest.lower {
				c.reportViolation("timestamp", "%s follows %s, but has an earlier created_at:\n  %v\n  %v", latest.name, w.name, latest.lowerProof, w.upperProof)
			} else if w.lower > latest.lower {
				latest = w
			}
		}
	}
}
