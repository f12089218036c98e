package salvage

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

var seedCount = flag.Uint64("seeds", 100, "number of histories in TestRandomHistoriesWithRandomCuts")

// generateHistory returns writes that a cluster could have made. The first legacyCount are from an earlier release.
// New leaders make those after the first failoverCount.
func generateHistory(random *rand.Rand, writeCount, legacyCount, failoverCount int) *history {
	h := &history{clusterID: "cluster", isServed: true}
	quantities, prices := map[string]int64{}, map[string]int64{}
	var unrefunded []*write
	for len(h.writes) < writeCount {
		if len(h.writes) == failoverCount {
			h.forkIndex, h.forkID = uint64(failoverCount+1), 1
		}
		customer, sku, key := fmt.Sprint("customer-", random.IntN(8)), fmt.Sprint("sku-", random.IntN(5)), fmt.Sprint("key-", len(h.writes))
		_, hasAccount := quantities[customer]
		amount, choice := 1+random.Int64N(20), random.IntN(12)
		var w *write
		switch {
		case prices[sku] == 0:
			w, quantities[sku], prices[sku] = h.createSKU(sku, amount), amount, 1
		case choice == 0:
			if w = h.createAccount(customer, amount); !hasAccount {
				quantities[customer] = amount
			}
		case choice <= 2:
			w = h.transfer(schema.Deposit, customer, key, amount)
			quantities[customer] += amount
		case choice == 3:
			if w = h.transfer(schema.Withdrawal, customer, key, amount); quantities[customer] < amount {
				w.code = schema.InsufficientFunds
			} else {
				quantities[customer] -= amount
			}
		case choice == 4:
			if amount > 15 && quantities[sku] > 0 {
				amount = -1 - random.Int64N(quantities[sku])
			}
			w = h.transfer(schema.Adjustment, sku, key, amount)
			quantities[sku] += amount
		case choice == 5:
			w, prices[sku] = h.patchPrice(sku, 1+amount%3), 1+amount%3
		case choice <= 7 && len(unrefunded) > 0:
			i := random.IntN(len(unrefunded))
			if w = h.refund(unrefunded[i], key, random.IntN(3) > 0); len(h.writes) > legacyCount {
				generatePart(random, h, w)
			}
			if !w.request.GetRefundProgress().IsOpen {
				unrefunded = slices.Delete(unrefunded, i, i+1)
			}
			addCart(quantities, w.getReturnedCart(), +1, w.request.Restock)
		default:
			w = generateCheckout(random, h, customer, key, quantities, prices)
			if w.code == schema.OK {
				addCart(quantities, w, -1, true)
				unrefunded = append(unrefunded, w)
			}
		}
		w.isLegacy = len(h.writes) <= legacyCount
	}
	return h
}

func generateCheckout(random *rand.Rand, h *history, customer, key string, quantities, prices map[string]int64) *write {
	w := h.add(schema.Request{Operation: schema.Checkout, Owner: []byte(customer), Key: []byte(key)})
	cart, skus, demand := &w.request.Cart, slices.Sorted(maps.Keys(prices)), map[string]int64{}
	for range 1 + random.IntN(3) {
		sku, quantity := skus[random.IntN(len(skus))], 1+random.Int64N(3)
		cart.Lines = append(cart.Lines, schema.Line{SKU: []byte(sku), Quantity: quantity, UnitPrice: prices[sku]})
		if demand[sku] += quantity; demand[sku] > quantities[sku] {
			w.code = schema.OutOfStock
		}
	}
	if random.IntN(3) == 0 {
		cart.Payment = schema.Payment{Authorization: []byte("authorization-" + key), Amount: cart.GetTotal()}
	} else if cart.GetTotal() > quantities[customer] {
		w.code = schema.InsufficientFunds
	}
	return w
}

func addCart(quantities map[string]int64, order *write, sign int64, changesStock bool) {
	cart := &order.request.Cart
	if !cart.Payment.IsCard() {
		quantities[string(order.request.Owner)] += sign * cart.GetTotal()
	}
	for _, line := range cart.Lines {
		if changesStock {
			quantities[string(line.SKU)] += sign * line.Quantity
		}
	}
}

// expectation is what salvage must make of a history whose groups survive up to different writes.
type expectation struct {
	kept                                     []*write
	quantities, supplied, writtenOff, prices map[string]int64
}

// computeExpectation takes the number of writes that each group's most advanced source has.
func computeExpectation(h *history, writeCounts map[layout.GroupID]int) *expectation {
	e := &expectation{quantities: map[string]int64{}, supplied: map[string]int64{}, writtenOff: map[string]int64{}, prices: map[string]int64{}}
	isOpened := map[string]bool{}
	for index, w := range h.writes {
		survives := func(kind layout.Kind, name []byte) bool {
			return index < writeCounts[testLayout.FindGroup(kind, layout.HashSlot(name))]
		}
		request, owner := &w.request, string(w.request.Owner)
		isKept, amount := survives(layout.Order, request.Owner), request.Amount
		switch isCommit := w.code == schema.OK; request.Operation {
		case schema.CreateSKUs, schema.PatchSKU:
			if isKept = false; survives(layout.Inventory, request.Owner) && request.Operation == schema.PatchSKU {
				e.prices[owner] = request.Patch.Price
			} else if survives(layout.Inventory, request.Owner) {
				e.addSupply(owner, request.Rows[0].Quantity)
				e.prices[owner] = 1
			}
		case schema.CreateAccounts:
			if survives(layout.Payment, request.Owner) && !isOpened[owner] {
				e.addSupply(owner, request.Rows[0].Quantity)
			}
			isKept, isOpened[owner] = false, true
		case schema.Deposit, schema.Withdrawal, schema.Adjustment:
			kind := layout.Payment
			switch request.Operation {
			case schema.Adjustment:
				kind = layout.Inventory
			case schema.Withdrawal:
				amount = -amount
			}
			if isKept = isKept || isCommit && survives(kind, request.Owner); isKept && isCommit {
				e.addSupply(owner, amount)
			}
			isOpened[owner] = isOpened[owner] || isCommit
		case schema.Checkout:
			if isKept && isCommit {
				addCart(e.quantities, w, -1, true)
			}
		case schema.Refund:
			lines := w.getReturnedCart().request.Cart.Lines
			isKept = isKept || survives(layout.Payment, request.Owner) || slices.ContainsFunc(lines, func(line schema.Line) bool { return survives(layout.Inventory, line.SKU) })
			if isKept = isKept && slices.Contains(e.kept, w.order); isKept {
				e.addRefund(w)
			}
		}
		if isKept {
			e.kept = append(e.kept, w)
		}
	}
	return e
}

func (e *expectation) addSupply(name string, amount int64) {
	e.quantities[name] += amount
	e.supplied[name] += amount
}

func (e *expectation) addRefund(w *write) {
	addCart(e.quantities, w.getReturnedCart(), +1, w.request.Restock)
	for _, line := range w.getReturnedCart().request.Cart.Lines {
		if !w.request.Restock {
			e.writtenOff[string(line.SKU)] += line.Quantity
		}
	}
}

func (e *expectation) checkRows(t *testing.T, h *history, r *result) (compensationCount int) {
	t.Helper()
	if names, expected := slices.Sorted(maps.Keys(r.rows)), slices.Sorted(maps.Keys(e.quantities)); !slices.Equal(names, expected) {
		t.Fatalf("the rows are %q, expected %q", names, expected)
	}
	for name, quantity := range e.quantities {
		row, compensation := r.rows[name], max(-quantity, 0)
		if row.Quantity != quantity+compensation || row.Supplied != e.supplied[name]+compensation || row.WrittenOff != e.writtenOff[name] {
			t.Errorf("%s is %+v, expected the quantity %d, %d supplied and %d written off before a compensation of %d", name, row, quantity, e.supplied[name], e.writtenOff[name], compensation)
		}
		if price, hasPrice := e.prices[name]; hasPrice && row.Price != price || row.OnSale != hasPrice {
			t.Errorf("%s is %+v, expected the price %d and on_sale %t", name, row, price, hasPrice)
		}
		if slices.ContainsFunc(h.writes, func(w *write) bool { return schema.Version(w.attempt.Sequence) == row.Version }) {
			t.Errorf("%s repeats the version %d", name, row.Version)
		}
		if compensation > 0 {
			compensationCount++
			if !slices.ContainsFunc(r.corrections[Compensation], func(c Correction) bool { return c.CustomerID+c.SKU == name && c.Amount == compensation }) {
				t.Errorf("the compensation of %d for %s is not among %v", compensation, name, r.corrections[Compensation])
			}
		}
	}
	return compensationCount
}

// checkItems compares the records, and what derives from them, with a replay of the kept writes.
func (e *expectation) checkItems(t *testing.T, r *result, compensationCount int) {
	t.Helper()
	expected := map[schema.Section][][]byte{}
	for i, w := range e.kept {
		w = renumberRefund(w, e.kept[:i])
		record := w.getRecord()
		expected[schema.RecordSection] = append(expected[schema.RecordSection], record.Append(nil))
		if entry, hasEvent := schema.NewFeedEntry(&record); hasEvent {
			expected[schema.EventSection] = append(expected[schema.EventSection], entry.Append(nil))
			payments := &groupState{rows: map[string]*schema.Row{string(w.request.Owner): {}}, items: expected, streams: map[layout.GroupID]*participant.StreamSummary{}}
			payments.applyToAccount(w)
		}
	}
	records := slices.DeleteFunc(slices.Clone(r.items[layout.Order][schema.RecordSection]), func(item []byte) bool { return bytes.Contains(item, []byte("salvage-")) })
	if actual := len(r.items[layout.Order][schema.RecordSection]) - len(records); actual != compensationCount {
		t.Errorf("the backup has %d compensating records, expected %d", actual, compensationCount)
	}
	for section, actual := range map[schema.Section][][]byte{
		schema.RecordSection: records, schema.ChargeSection: r.items[layout.Payment][schema.ChargeSection], schema.RefundSection: r.items[layout.Payment][schema.RefundSection],
	} {
		if !slices.EqualFunc(slices.SortedFunc(slices.Values(actual), bytes.Compare), slices.SortedFunc(slices.Values(expected[section]), bytes.Compare), bytes.Equal) {
			t.Errorf("section %d has %d items, which differ from the expected %d", section, len(actual), len(expected[section]))
		}
	}
	// The backup has the feed of each order group in turn.
	slices.SortStableFunc(expected[schema.EventSection], func(a, b []byte) int { return int(findFeedGroup(a)) - int(findFeedGroup(b)) })
	if actual := r.items[layout.Order][schema.EventSection]; !slices.EqualFunc(actual, expected[schema.EventSection], bytes.Equal) {
		t.Errorf("the feed has %d events, which differ from the expected %d or are in another order", len(actual), len(expected[schema.EventSection]))
	}
}

func findFeedGroup(item []byte) layout.GroupID {
	entry, _ := schema.DecodeFeedEntry(item)
	return testLayout.FindGroup(layout.Order, entry.Order.Slot)
}

// removeItems damages a random table of a group.
func removeItems(random *rand.Rand, g *groupState, replica *dump.Group) {
	section := schema.RecordSection
	if g.group.Kind != layout.Order {
		section = []schema.Section{schema.RowSection, schema.ChargeSection}[random.IntN(int(g.group.Kind))]
	}
	delete(g.items, schema.EventSection)
	g.items[section] = slices.DeleteFunc(g.items[section], func([]byte) bool { return random.IntN(3) == 0 })
	replica.Damage, replica.DamagedSections = []string{"bad block"}, []schema.Section{section}
}

// generateTail returns the history of a leader of group that was deposed at the failover of h, with writes that it never replicated.
// Salvage can tell that from lost writes only if some source is from after the failover: a copy of the group, or the participant of
// a commit. dumpCounts has the highest number of writes in the dumps of each group.
func generateTail(random *rand.Rand, h *history, group *layout.Group, dumpCounts map[layout.GroupID]int, backupCount int) *history {
	failoverCount := int(h.forkIndex - 1)
	deposed := &history{writes: slices.Clone(h.writes[:failoverCount]), clusterID: h.clusterID, isServed: true}
	hasSuccessor := max(dumpCounts[group.ID], backupCount) > failoverCount
	for i := range 6 {
		earlier, key, kind := deposed.writes[random.IntN(failoverCount)], fmt.Sprint("key-", failoverCount+i), layout.Payment
		owner := earlier.request.Owner
		isRefunded := slices.ContainsFunc(deposed.writes, func(w *write) bool { return w.order == earlier })
		isOfSKU := earlier.isCatalogWrite() || earlier.request.Operation == schema.Adjustment
		if isOfSKU {
			kind = layout.Inventory
		}
		switch {
		case !ownsName(group, owner):
		case group.Kind == layout.Inventory:
			if isOfSKU && dumpCounts[group.ID] > failoverCount {
				deposed.patchPrice(string(owner), 99)
			}
		case !hasSuccessor && dumpCounts[testLayout.FindGroup(kind, layout.HashSlot(owner))] <= failoverCount:
		case isOfSKU:
			deposed.transfer(schema.Adjustment, string(owner), key, 7)
		case hasSuccessor && i == 0:
			deposed.transfer(schema.Withdrawal, string(owner), key, 1000).code = schema.InsufficientFunds
		case earlier.request.Operation != schema.Checkout:
			deposed.transfer([]schema.Operation{schema.Deposit, schema.Withdrawal}[i%2], string(owner), key, 1)
		case earlier.code == schema.OK && !isRefunded && i%2 == 0:
			deposed.refund(earlier, key, true)
		default:
			deposed.sell(string(owner), key, string(earlier.request.Cart.Lines[0].SKU), 1)
		}
	}
	return deposed
}

func TestRandomHistoriesWithRandomCuts(t *testing.T) {
	const writeCount = 150
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			legacyCount := random.IntN(2) * random.IntN(writeCount)
			failoverCount := max(legacyCount, 1+random.IntN(writeCount-1), random.IntN(2)*(writeCount-1-random.IntN(5)))
			h := generateHistory(random, writeCount, legacyCount, failoverCount)
			var sources []string
			surviving := map[layout.GroupID]int{}
			for dumpIndex := range 1 + random.IntN(3) {
				writeCounts := map[layout.GroupID]int{}
				for _, group := range testLayout.Groups {
					writeCounts[group.ID] = min(random.IntN(writeCount+20), writeCount)
					if group.Kind == layout.Order && dumpIndex == 0 { // No participant could identify an earlier release's transfer.
						writeCounts[group.ID] = max(writeCounts[group.ID], legacyCount)
					}
					surviving[group.ID] = max(surviving[group.ID], writeCounts[group.ID])
				}
				sources = append(sources, h.writeDump(t, writeCounts, nil))
				if random.IntN(3) == 0 {
					sources = append(sources, h.writeDump(t, writeCounts, func(g *groupState, replica *dump.Group) { removeItems(random, g, replica) }))
				}
			}
			dumpCounts, backupCount := maps.Clone(surviving), 0
			for range random.IntN(3) {
				count := 1 + random.IntN(writeCount)
				sources, backupCount = append(sources, h.writeBackup(t, count)), max(backupCount, count)
			}
			for i := range testLayout.Groups {
				group := &testLayout.Groups[i]
				surviving[group.ID] = max(surviving[group.ID], backupCount)
				if group.Kind != layout.Payment && random.IntN(2) == 0 {
					deposed := generateTail(random, h, group, dumpCounts, backupCount)
					sources = append(sources, deposed.writeDump(t, map[layout.GroupID]int{group.ID: len(deposed.writes)}, deposed.markUncommitted(failoverCount)))
					surviving[group.ID] = max(surviving[group.ID], failoverCount)
				}
			}
			random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
			r, e := requireSalvage(t, sources...), computeExpectation(h, surviving)
			e.checkItems(t, r, e.checkRows(t, h, r))
			if r.needsConsent && legacyCount == 0 {
				t.Errorf("salvage refused sources without data of an earlier release: %v", r.corrections)
			}
			for _, kind := range []Kind{UnidentifiedSupply, UnverifiedTransfer, ReusedAuthorization} {
				if len(r.corrections[kind]) > 0 {
					t.Errorf("the report has %v", r.corrections[kind])
				}
			}
			if repeated := requireSalvage(t, r.path); len(repeated.corrections) > 0 {
				t.Errorf("the result needs the corrections %v", repeated.corrections)
			}
		})
	}
}
