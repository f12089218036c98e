package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// delta is one effect's change of a balance or a stock.
type delta struct {
	*effect
	amount int64
}

// rowRead is one response's view of an account or a SKU. row is nil if it was absent.
type rowRead struct {
	*Operation
	row *Row
}

// quantity is what accounts and SKUs have in common.
type quantity struct {
	deltas               []delta
	reads                []rowRead
	supplied, writtenOff int64
	// creation is the bulk creation. It is nil for an account that no bulk request names.
	creation *effect
	initial  int64
}

type account struct {
	quantity
	// opening is the earliest effect that proves its existence, and isCreated means that the bulk creation preceded all deposits.
	opening   *effect
	isCreated bool
}

// version is the state of a SKU's attributes between two patches.
type version struct {
	*effect
	Attributes
	etag string
}

type sku struct {
	quantity
	initialAttributes Attributes
	versions          []*version
}

func (a Attributes) isInSale(time int64) bool {
	return a.Sale != nil && parseTime(a.Sale.StartsAt) <= time && time < parseTime(a.Sale.EndsAt)
}

func (a Attributes) getOffer(time int64) (price int64, isOnSale bool) {
	if a.isInSale(time) {
		return a.Sale.Price, true
	}
	return a.Price, a.OnSale
}

// listTimes returns one time of each part into which the sale divides an interval.
func (a Attributes) listTimes(start, end int64) []int64 {
	times := []int64{start, end}
	if a.Sale != nil && start < parseTime(a.Sale.StartsAt) && parseTime(a.Sale.StartsAt) < end {
		times = append(times, parseTime(a.Sale.StartsAt))
	}
	return times
}

// predictCart judges the lines whose SKU is name.
func (a Attributes) predictCart(name string, lines []Line, time int64) (isOnSale, isPriceEqual bool) {
	price, isOnSale := a.getOffer(time)
	return isOnSale, !slices.ContainsFunc(lines, func(line Line) bool { return line.SKU == name && line.UnitPrice != price })
}

// equalsRow ignores the purchase limit of an availability, which has none.
func (a Attributes) equalsRow(row *Row) bool {
	if row.MinStock != nil {
		a.PurchaseLimit = row.PurchaseLimit
	}
	return bytes.Equal(encodeJSON(a), encodeJSON(row.Attributes))
}

func (a Attributes) applyPatch(patch *Request) Attributes {
	a.Price, a.OnSale = *cmp.Or(patch.Price, &a.Price), *cmp.Or(patch.OnSale, &a.OnSale)
	if patch.PurchaseLimit != nil {
		a.PurchaseLimit = nil
		_ = json.Unmarshal(patch.PurchaseLimit, &a.PurchaseLimit)
	}
	if patch.Sale != nil {
		a.Sale = nil
		_ = json.Unmarshal(patch.Sale, &a.Sale)
	}
	return a
}

func (c *checker) getAccount(name string) *account {
	if c.accounts[name] == nil {
		c.accounts[name] = new(account)
	}
	return c.accounts[name]
}

// buildRows assigns the effects and the reads to accounts and SKUs.
func (c *checker) buildRows() {
	observeCreation := func(q *quantity, name string, initial int64, o *Operation) {
		if q.creation == nil || o.Start < q.creation.requestedAt {
			previous := q.creation
			if q.creation, q.initial = newEffect("creation of "+name, o, o.Start), initial; previous != nil && previous.upperProof != nil {
				q.creation.observe(previous.upperProof, true)
			}
		}
		if o.Status == 200 {
			q.creation.observe(o, true)
		}
	}
	createdCounts := map[string]int{}
	for _, o := range c.operations {
		if !strings.HasPrefix(o.Kind, "create_") {
			continue
		}
		for _, row := range o.Request.SKUs {
			if c.skus[row.SKU] == nil {
				c.skus[row.SKU] = &sku{initialAttributes: row.Attributes}
			}
			observeCreation(&c.skus[row.SKU].quantity, row.SKU, row.Stock, o)
		}
		for _, row := range o.Request.Accounts {
			observeCreation(&c.getAccount(row.CustomerID).quantity, row.CustomerID, row.Balance, o)
		}
		response, request, rowCount := parseRow(o.Response), normalizeRequest(o), len(o.Request.SKUs)+len(o.Request.Accounts)
		if createdCounts[request] += response.Created; o.Status == 200 && (response.Created+response.Existing != rowCount || createdCounts[request] > rowCount) {
			c.reportViolation("creation", "the counts of equal requests exceed their %d rows: %v", rowCount, o)
		}
	}
	for _, w := range c.writes {
		if w.row.Code != "" {
			continue
		}
		if amount := w.getBalanceChange(); w.kind != "adjustment" && (amount != 0 || w.kind == "deposit") {
			a := c.getAccount(w.owner)
			if a.deltas = append(a.deltas, delta{w.effect, amount}); w.kind == "deposit" || w.kind == "withdrawal" {
				a.supplied += amount
			}
		}
		for name, amount := range w.listStockChanges() {
			s := c.skus[name]
			if w.kind == "refund" && !w.row.Restock {
				s.writtenOff += amount
			} else if s.deltas = append(s.deltas, delta{w.effect, amount}); w.kind == "adjustment" {
				s.supplied += amount
			} else if w.kind == "hold" && w.hold.usedBy == nil {
				s.deltas = append(s.deltas, delta{w.hold.end, -amount})
			}
		}
	}
	c.assignReads()
	for name, s := range c.skus {
		s.deltas = append(s.deltas, delta{s.creation, s.initial})
		c.buildVersions(name, s)
		c.checkCounters(name, &s.quantity, s.initial)
	}
	for name, a := range c.accounts {
		c.resolveOpening(name, a)
	}
}

// resolveOpening uses the final counter `supplied` to tell whether the bulk creation or a deposit has opened an account.
func (c *checker) resolveOpening(name string, a *account) {
	hasDeposit := false
	for _, d := range a.deltas {
		if d.source.Kind == "deposit" && (a.opening == nil || d.upper < a.opening.upper) {
			a.opening, hasDeposit = d.effect, true
		}
	}
	index := slices.IndexFunc(a.reads, func(r rowRead) bool { return r.IsFinal && r.row != nil })
	if a.isCreated = a.creation != nil && (!hasDeposit || a.initial <= 0 || index < 0 || a.reads[index].row.Supplied != a.supplied&maxAmount); a.isCreated {
		a.opening, a.deltas = a.creation, append(a.deltas, delta{a.creation, a.initial})
		c.checkCounters(name, &a.quantity, a.initial)
	} else {
		c.checkCounters(name, &a.quantity, 0)
	}
}

func (c *checker) checkCounters(name string, q *quantity, initial int64) {
	for _, r := range q.reads {
		if r.IsFinal && r.Kind != "get_sku" && r.row != nil && (r.row.Supplied != (initial+q.supplied)&maxAmount || r.row.WrittenOff != q.writtenOff) {
			c.reportViolation("counters", "%s: expected supplied %d and written_off %d, got %d and %d", name, initial+q.supplied, q.writtenOff, r.row.Supplied, r.row.WrittenOff)
		}
	}
}

// getBalanceChange is that of the commit, or of the request if it was declined.
func (w *write) getBalanceChange() int64 {
	switch {
	case w.kind == "deposit":
		return *w.request.Amount
	case w.kind == "withdrawal":
		return -*w.request.Amount
	case w.kind == "checkout" && w.request.Payment == nil:
		return -w.request.computeTotal()
	case w.kind == "refund" && w.order.checkout.request.Payment == nil:
		return w.row.Amount
	}
	return 0
}

// listStockChanges is as getBalanceChange. It includes the units of a refund without restock.
func (w *write) listStockChanges() map[string]int64 {
	switch {
	case w.kind == "adjustment":
		return map[string]int64{w.owner: w.request.Delta}
	case w.kind == "refund":
		return sumQuantities(w.row.Lines)
	case w.kind == "hold" || w.kind == "checkout" && w.request.HoldID == "":
		changes := sumQuantities(w.request.Lines)
		for name := range changes {
			changes[name] = -changes[name]
		}
		return changes
	}
	return nil
}

func (c *checker) assignReads() {
	for _, o := range c.operations {
		rows := map[string]*Row{}
		switch isAccount := strings.Contains(o.Kind, "account"); {
		case o.Status != 200 && o.Status != 404:
		case slices.Contains([]string{"get_sku", "get_availability", "get_account", "patch", "patch_minimal"}, o.Kind):
			if rows[o.Owner] = nil; o.Status == 200 {
				rows[o.Owner] = parseRow(o.Response)
			}
		case strings.HasPrefix(o.Kind, "lookup_") || o.Kind == "scan_skus" || o.Kind == "scan_accounts":
			for _, name := range cmp.Or(o.Request, new(Request)).Names {
				rows[name] = nil
			}
			for _, item := range parseRow(o.Response).Data {
				row := parseRow(item)
				name := map[bool]string{true: row.CustomerID, false: row.SKU}[isAccount]
				if previous, isNamed := rows[name]; previous != nil || o.Request != nil && !isNamed {
					c.reportViolation("lookup", "row %s is repeated or was not requested: %v", name, o)
				}
				rows[name] = row
			}
		}
		for name, row := range rows {
			if strings.Contains(o.Kind, "account") {
				c.getAccount(name).reads = append(c.getAccount(name).reads, rowRead{o, row})
			} else if s := c.skus[name]; s != nil {
				s.reads = append(s.reads, rowRead{o, row})
			} else if row != nil {
				c.reportViolation("unknown row", "SKU %s was never created: %v", name, o)
			}
		}
	}
}

// buildVersions orders the ETags by their first response. That is their true order, because a patch needs its predecessor's ETag.
func (c *checker) buildVersions(name string, s *sku) {
	patches := map[string][]*Operation{}
	for _, o := range c.operations {
		if o.IfMatch != "" && o.Owner == name {
			patches[o.IfMatch] = append(patches[o.IfMatch], o)
		}
	}
	slices.SortFunc(s.reads, func(a, b rowRead) int { return cmp.Compare(a.End, b.End) })
	for _, r := range s.reads {
		if r.ETag == "" || s.findVersion(r.ETag) >= 0 {
			continue
		}
		v := &version{effect: s.creation, Attributes: s.initialAttributes, etag: r.ETag}
		if len(s.versions) > 0 {
			previous := s.versions[len(s.versions)-1]
			// A read with the purchase limit tells apart the patches with unknown outcomes.
			full := slices.IndexFunc(s.reads, func(other rowRead) bool { return other.ETag == r.ETag && other.row.MinStock == nil })
			row := r.row
			if full >= 0 {
				row = s.reads[full].row
			}
			candidates := slices.DeleteFunc(slices.Clone(patches[previous.etag]), func(o *Operation) bool {
				return o.Status == 412 || o.Status == 200 && o.ETag != r.ETag || !previous.applyPatch(o.Request).equalsRow(row)
			})
			if index := slices.IndexFunc(candidates, func(o *Operation) bool { return o.Status == 200 }); index >= 0 {
				candidates = candidates[index : index+1]
			}
			if len(candidates) == 0 {
				c.reportViolation("patch", "%s: no patch of version %s explains %v", name, previous.etag, r.Operation)
				candidates = []*Operation{{Start: previous.requestedAt, Request: &Request{Price: &row.Price, OnSale: &row.OnSale, PurchaseLimit: encodeJSON(row.PurchaseLimit), Sale: encodeJSON(row.Sale)}}}
			}
			first := slices.MinFunc(candidates, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
			if slices.ContainsFunc(candidates, func(o *Operation) bool {
				return !bytes.Equal(encodeJSON(previous.applyPatch(o.Request)), encodeJSON(previous.applyPatch(first.Request)))
			}) {
				c.counts["note: SKUs whose purchase limit is ambiguous"]++
			}
			v.effect, v.Attributes = newEffect(fmt.Sprintf("patch of %s to %s", name, r.ETag), first, first.Start), previous.applyPatch(first.Request)
			c.counts["applied patches"]++
		}
		v.observe(r.Operation, true)
		s.versions = append(s.versions, v)
	}
	for etag, operations := range patches {
		applied := slices.DeleteFunc(operations, func(o *Operation) bool { return o.Status != 200 })
		if len(applied) > 1 || len(applied) == 1 && s.findVersion(applied[0].ETag) != s.findVersion(etag)+1 {
			c.reportViolation("patch", "%s: version %s has %d successful patches, or its successor is not new: %v", name, etag, len(applied), applied)
		}
	}
}

func (s *sku) findVersion(etag string) int {
	return slices.IndexFunc(s.versions, func(v *version) bool { return v.etag == etag })
}

// listVersions returns those that may have been current within an interval.
func (s *sku) listVersions(start, end int64) (versions []*version) {
	for i, v := range s.versions {
		if v.requestedAt <= end && (i+1 == len(s.versions) || s.versions[i+1].upper >= start) {
			versions = append(versions, v)
		}
	}
	return versions
}

// splitDeltas returns the sum of the effects that precede an interval, and those that may fall within it.
func (q *quantity) splitDeltas(start, end int64) (sum int64, concurrent []delta) {
	for _, d := range q.deltas {
		if d.upper < start {
			sum += d.amount
		} else if d.lower <= end && d.amount != 0 {
			concurrent = append(concurrent, d)
		}
	}
	return sum, concurrent
}

func (q *quantity) computeRange(start, end int64) (low, high int64) {
	sum, concurrent := q.splitDeltas(start, end)
	low, high = sum, sum
	for _, d := range concurrent {
		low, high = low+min(d.amount, 0), high+max(d.amount, 0)
	}
	return low, high
}

// checkQuantities explains each exact read by a subset of the concurrent effects. An effect that is in all such subsets was
// seen, and one that is in none was not. The reads of all other objects must agree with that.
func (c *checker) checkQuantities() {
	const passCount = 2
	for pass := range passCount {
		for _, name := range slices.Sorted(maps.Keys(c.skus)) {
			for _, r := range c.skus[name].reads {
				if r.row != nil && r.row.Stock != nil {
					c.explainRead(name, &c.skus[name].quantity, r, *r.row.Stock, pass == passCount-1)
				} else if r.row != nil && r.row.MinStock != nil && pass == passCount-1 {
					if low, high := c.skus[name].computeRange(r.Start, r.End); *r.row.MinStock > high || *r.row.MaxStock < low || *r.row.MinStock < 0 {
						c.reportViolation("availability", "%s had a stock of %d to %d during %v", name, low, high, r.Operation)
					}
				}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(c.accounts)) {
			for _, r := range c.accounts[name].reads {
				if r.row != nil {
					c.explainRead(name, &c.accounts[name].quantity, r, r.row.Balance, pass == passCount-1)
				}
			}
		}
	}
}

func (c *checker) explainRead(name string, q *quantity, r rowRead, value int64, isLastPass bool) {
	const maxEnumeratedCount = 9
	sum, concurrent := q.splitDeltas(r.Start, r.End)
	inAll, inAny, isExplained := math.MaxInt, 0, false
	if len(concurrent) > maxEnumeratedCount {
		low, high := q.computeRange(r.Start, r.End)
		isExplained, concurrent = low <= value && value <= high, nil
	} else {
		sums := []int64{sum}
		for _, d := range concurrent {
			for _, s := range sums {
				sums = append(sums, s+d.amount)
			}
		}
		for subset, s := range sums {
			if s == value {
				inAll, inAny, isExplained = inAll&subset, inAny|subset, true
			}
		}
	}
	if !isExplained || value < 0 {
		if isLastPass {
			var descriptions []string
			for _, d := range concurrent {
				descriptions = append(descriptions, fmt.Sprintf("%+d by %s", d.amount, d.name))
			}
			c.reportViolation("quantity", "%s reads %d, but was %d with any of %q: %v", name, value, sum, descriptions, r.Operation)
		}
		return
	}
	for i, d := range concurrent {
		if isSeen := inAll>>i&1 == 1; isSeen || inAny>>i&1 == 0 {
			d.observe(r.Operation, isSeen)
		}
	}
	if isLastPass {
		c.counts["exact quantity reads"]++
	}
}
