package reconcile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// lossyReader abandons a read at any of lostRows. It implements state.DamageSkipper.
type lossyReader struct {
	state.Reader
	lostRows map[lostRow]bool
}

type lostRow struct {
	table state.Table
	key   string
}

func (r lossyReader) abandonIfLost(table state.Table, key []byte) {
	if row := (lostRow{table, string(key)}); r.lostRows[row] {
		panic(row)
	}
}

func (r lossyReader) Get(table state.Table, key []byte) ([]byte, bool) {
	r.abandonIfLost(table, key)
	return r.Reader.Get(table, key)
}

func (r lossyReader) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(table, start, func(key, value []byte) bool {
		r.abandonIfLost(table, key)
		return visit(key, value)
	})
}

func (r lossyReader) ScanIntact(table state.Table, start []byte, visit func(key, value []byte) bool) bool {
	r.Reader.Scan(table, start, func(key, value []byte) bool { return r.lostRows[lostRow{table, string(key)}] || visit(key, value) })
	return false
}

func (lossyReader) ReadIfIntact(read func()) (isComplete bool) {
	defer func() {
		value := recover()
		if _, isLost := value.(lostRow); value != nil && !isLost {
			panic(value)
		}
	}()
	read()
	return true
}

// loseRows returns a reader of store that lacks each row for which isLost returns true.
func loseRows(store *state.MemoryStore, isLost func() bool) lossyReader {
	r := lossyReader{store, map[lostRow]bool{}}
	for _, table := range []state.Table{state.Outcomes, state.Charges, state.Refunds, state.Rows} {
		store.Scan(table, nil, func(key, _ []byte) bool {
			r.lostRows[lostRow{table, string(key)}] = isLost()
			return true
		})
	}
	return r
}

// comparePartially does the work of all leaders, and returns whether the payments and the stock pass.
func (s *testStores) comparePartially(readers map[layout.GroupID]lossyReader) (arePaymentsEqual, isStockCovered bool) {
	runScan := func(group layout.GroupID, createScan func(StartReadFunc) *SalesScan) *SalesScan {
		scan := createScan(func(read func(state.Reader), done func(bool)) { read(readers[group]); done(true) })
		scan.Resume()
		return scan
	}
	decodeValue := func(row *schema.Row, value []byte) { *row, _ = schema.DecodeRow(value) }
	stock := runScan(inventory, func(start StartReadFunc) *SalesScan {
		return NewStockScan(s.layout, decodeValue, start).Exclude(Gaps{})
	}).Partial
	arePaymentsEqual = true
	var units []*UnitCounts
	for _, coordinator := range []layout.GroupID{firstOrder, secondOrder} {
		for gaps := stock.Found; ; {
			orders := runScan(coordinator, func(start StartReadFunc) *SalesScan { return NewPartialOrderScan(s.layout, endTerm, gaps, start) })
			found, areEqual := orders.Partial.Found, true
			for _, payment := range []layout.GroupID{firstPayment, secondPayment} {
				charges := runScan(payment, func(start StartReadFunc) *SalesScan {
					return NewChargeScan(s.layout, coordinator, endTerm, start).Exclude(gaps)
				})
				found, areEqual = found.Merge(charges.Partial.Found), areEqual && *orders.Digests.GetDigest(payment) == *charges.Digests.GetDigest(payment)
			}
			if gaps.Covers(found) {
				arePaymentsEqual, units = arePaymentsEqual && areEqual, append(units, orders.Partial.GetUnits(inventory))
				break
			}
			encoded := codec.NewReader(gaps.Merge(found).Append(nil))
			gaps = ReadGaps(&encoded)
		}
	}
	return arePaymentsEqual, stock.GetUnits(inventory).CoversOrders(slices.Values(units))
}

// addSales adds 200 orders of two SKUs each, of which every third is refunded, and the 40 SKUs. excessCount units of sku-7 are also in stock.
func (s *testStores) addSales(excessCount int64) {
	s.byGroup[inventory] = state.NewMemoryStore()
	soldCounts := map[string]int64{"sku-7": -excessCount}
	for i := range 200 {
		cart := schema.Cart{Lines: []schema.Line{{SKU: fmt.Append(nil, "sku-", i%40), Quantity: 2}, {SKU: fmt.Append(nil, "sku-", i%7), Quantity: 1}}}
		customer := fmt.Append(nil, "customer-", i)
		s.isRestored = i%2 == 0
		if order := s.addWrite(1, schema.Request{Operation: schema.Checkout, Owner: customer, Cart: cart}, schema.OK, bothSides); i%3 == 0 {
			s.addWrite(2, schema.Request{Operation: schema.Refund, Owner: customer, Order: order}, schema.OK, bothSides)
			continue
		}
		for _, line := range cart.Lines {
			soldCounts[string(line.SKU)] += line.Quantity
		}
	}
	for sku, count := range soldCounts {
		s.byGroup[inventory].Put(state.Rows, []byte(sku), (&schema.Row{Supplied: 1000, Quantity: 1000 - count}).Append(nil))
	}
}

func TestLostRowsAloneNeverFailPartialComparison(t *testing.T) {
	s := newTestStores()
	s.addSales(0)
	for seed := range uint64(200) {
		random, readers := rand.New(rand.NewPCG(seed, 0)), map[layout.GroupID]lossyReader{}
		for _, group := range s.layout.Groups {
			lostPercent := []int{0, 2, 20, 100}[random.IntN(4)]
			readers[group.ID] = loseRows(s.byGroup[group.ID], func() bool { return random.IntN(100) < lostPercent })
		}
		if arePaymentsEqual, isStockCovered := s.comparePartially(readers); !arePaymentsEqual || !isStockCovered {
			t.Errorf("seed %d: the results for the payments and the stock are %t and %t, expected true", seed, arePaymentsEqual, isStockCovered)
		}
	}
}

func TestPartialComparisonFindsLossOutsideLostRows(t *testing.T) {
	for name, test := range map[string]struct {
		excessCount int64
		addWrite    func(*testStores)
	}{
		"lost sale of stock":           {excessCount: 1},
		"lost charge":                  {addWrite: func(s *testStores) { s.addCheckout(2, "a", sides{hasOrder: true}) }},
		"lost order":                   {addWrite: func(s *testStores) { s.addCheckout(2, "a", sides{hasPayment: true}) }},
		"refund lost by payment group": {addWrite: func(s *testStores) { s.addRefundedCheckout(2, "a", sides{hasOrder: true}) }},
		"refund lost by order group":   {addWrite: func(s *testStores) { s.addRefundedCheckout(2, "a", sides{hasPayment: true}) }},
	} {
		s := newTestStores()
		if s.addSales(test.excessCount); test.addWrite != nil {
			test.addWrite(s)
		}
		readers := map[layout.GroupID]lossyReader{}
		for _, group := range s.layout.Groups {
			rowCount := 0
			readers[group.ID] = loseRows(s.byGroup[group.ID], func() bool { rowCount++; return rowCount == 1 })
		}
		if arePaymentsEqual, isStockCovered := s.comparePartially(readers); arePaymentsEqual != (test.addWrite == nil) || isStockCovered != (test.excessCount == 0) {
			t.Errorf("%s: the results for the payments and the stock are %t and %t", name, arePaymentsEqual, isStockCovered)
		}
	}
}
