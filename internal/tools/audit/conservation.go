package audit

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"heathmoor.example/checkoutdb/client"
)

// counterMask reduces a sum modulo 2^53, as the server does with supplied and written_off.
const counterMask = 1<<53 - 1

// sums has one wrapping sum per bucket.
type sums []atomic.Int64

// ledger holds the units or money of all orders, and of their refunds. Both only grow over time.
type ledger struct{ sold, refunded sums }

func newLedger() ledger {
	return ledger{sold: make(sums, bucketCount), refunded: make(sums, bucketCount)}
}

func (l ledger) add(bucket int, sold, refunded int64) {
	l.sold[bucket].Add(sold)
	if refunded != 0 {
		l.refunded[bucket].Add(refunded)
	}
}

func (l ledger) equals(other ledger) bool {
	for bucket := range bucketCount {
		if l.sold[bucket].Load() != other.sold[bucket].Load() || l.refunded[bucket].Load() != other.refunded[bucket].Load() {
			return false
		}
	}
	return true
}

// sales is one scan of all orders and charges.
type sales struct {
	// units is by SKU, from orders and holds; amounts is by customer, from the charges to balances.
	units, amounts ledger
	// pairs is by order ID: the orders' fingerprints minus the charges'.
	pairs          sums
	latestCreation atomic.Int64
}

func (s *sales) listUnpairedBuckets() (buckets []int) {
	for bucket := range s.pairs {
		if s.pairs[bucket].Load() != 0 {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// scanSales leaves rows created after cutoff, in Unix milliseconds, out of the pairs: under load they
// are in only one of the two lists.
func (a *auditor) scanSales(ctx context.Context, cutoff int64, isFirst bool) (*sales, error) {
	s := &sales{units: newLedger(), amounts: newLedger(), pairs: make(sums, bucketCount)}
	addPair := func(p payment, createdAt, sign int64) {
		if createdAt <= cutoff {
			s.pairs[a.getBucket(p.orderID)].Add(sign * int64(maphash.Comparable(a.seed, p)))
		}
		for latest := s.latestCreation.Load(); createdAt > latest && !s.latestCreation.CompareAndSwap(latest, createdAt); {
			latest = s.latestCreation.Load()
		}
	}
	addUnits := func(sku string, sold, refunded int64) { s.units.add(a.getBucket(sku), sold, refunded) }
	var refundedCount atomic.Int64
	orderCount, chargeCount, err := a.scanOrdersAndCharges(ctx, func(order *client.Order) {
		addPair(getOrderPayment(order), order.CreatedAt.UnixMilli(), 1)
		visitUnits(order, addUnits)
		if order.Status == client.StatusRefunded {
			refundedCount.Add(1)
		}
		if isFirst {
			a.checkOrder(ctx, order)
		}
	}, func(charge *client.Charge) {
		addPair(getChargePayment(charge), charge.CreatedAt.UnixMilli(), -1)
		if charge.Authorization == "" {
			s.amounts.add(a.getBucket(charge.CustomerID), charge.Amount, getChargePayment(charge).refundedAmount)
		}
		if isFirst {
			a.recordAuthorization(charge)
		}
	})
	if err != nil {
		return nil, err
	}
	holdCount, err := a.scanHolds(ctx, isFirst, addUnits)
	if isFirst {
		a.report.OrderCount, a.report.ChargeCount, a.report.RefundedCount, a.report.HoldCount = orderCount, chargeCount, refundedCount.Load(), holdCount
	}
	return s, err
}

func (a *auditor) checkOrder(ctx context.Context, order *client.Order) {
	a.keys.checkKey(ctx, order)
	total, smallest := order.Tax+order.Shipping-order.Discount, min(order.Total, order.Tax, order.Shipping, order.Discount)
	for _, line := range order.Lines {
		total, smallest = total+line.Quantity*line.UnitPrice, min(smallest, line.Quantity, line.UnitPrice)
	}
	switch {
	case smallest < 0:
		a.addMismatch(InvalidRow, "order %s has the negative value %d", order.OrderID, smallest)
	case total != order.Total:
		a.addMismatch(InvalidRow, "order %s has total %d, but its parts sum to %d", order.OrderID, order.Total, total)
	case order.Payment != (client.Payment{}) && order.Payment.Amount < order.Total:
		a.addMismatch(InvalidRow, "order %s has total %d, but only %d was authorized", order.OrderID, order.Total, order.Payment.Amount)
	case !areRefundsValid(order):
		a.addMismatch(InvalidRow, "order %s has status %q, total %d, refunded_amount %d and refunded_lines %v", order.OrderID, order.Status, order.Total, order.RefundedAmount, order.RefundedLines)
	case order.Status == client.StatusCommitted && !order.RefundedAt.IsZero():
		a.addMismatch(InvalidRow, "order %s has status %q and refunded_at %v", order.OrderID, order.Status, order.RefundedAt)
	case order.Status != client.StatusCommitted && order.Status != client.StatusRefunded:
		a.addMismatch(InvalidRow, "order %s has status %q", order.OrderID, order.Status)
	}
	if a.options.OnOrder != nil {
		a.options.OnOrder(order)
	}
}

// scanRows returns what has left the SKUs and the accounts, which unrefunded orders must account for.
func (a *auditor) scanRows(ctx context.Context) (stock, money sums, err error) {
	stock, money = make(sums, bucketCount), make(sums, bucketCount)
	return stock, money, a.visitRows(ctx,
		func(sku string, units int64) { stock[a.getBucket(sku)].Add(units) },
		func(customerID string, amount int64) { money[a.getBucket(customerID)].Add(amount) })
}

func countConsumedUnits(sku *client.SKU) int64 { return sku.Supplied - sku.WrittenOff - sku.Stock }

// visitRows checks every SKU and account, and reports what has left it.
func (a *auditor) visitRows(ctx context.Context, addStock, addMoney func(name string, consumed int64)) (err error) {
	a.report.SKUCount, err = scanList(ctx, a.groups["inventory"], a.client.ListSKUs, func(sku *client.SKU) {
		addStock(sku.SKU, countConsumedUnits(sku))
		if sku.Stock < 0 || sku.Price < 0 {
			a.addMismatch(InvalidRow, "SKU %q has stock %d and price %d", sku.SKU, sku.Stock, sku.Price)
		}
		if a.options.OnSKU != nil {
			a.options.OnSKU(sku)
		}
	})
	if err != nil {
		return err
	}
	a.report.AccountCount, err = scanList(ctx, a.groups["payment"], a.client.ListAccounts, func(account *client.Account) {
		addMoney(account.CustomerID, account.Supplied-account.Balance)
		if account.Balance < 0 {
			a.addMismatch(InvalidRow, "account %q has balance %d", account.CustomerID, account.Balance)
		}
		if a.options.OnAccount != nil {
			a.options.OnAccount(account)
		}
	})
	return err
}

type imbalance struct {
	consumed, minimum, maximum int64
	names                      []string
}

// findImbalances returns, by bucket, where consumed is outside what scans before and after it allow.
func findImbalances(consumed sums, before, after ledger) map[int]*imbalance {
	imbalances := map[int]*imbalance{}
	for bucket := range bucketCount {
		minimum := before.sold[bucket].Load() - after.refunded[bucket].Load()
		maximum := after.sold[bucket].Load() - before.refunded[bucket].Load()
		if value := consumed[bucket].Load(); (value-minimum)&counterMask > maximum-minimum {
			imbalances[bucket] = &imbalance{consumed: value, minimum: minimum, maximum: maximum}
		}
	}
	return imbalances
}

func (a *auditor) reportStockImbalances(ctx context.Context, imbalances map[int]*imbalance) error {
	const format = "SKU %q: supplied - written_off - stock is %d, but unrefunded orders and active holds have %d to %d units"
	return a.reportImbalances(imbalances, StockImbalance, format, func(addName func(string)) (int64, error) {
		return scanList(ctx, a.groups["inventory"], a.client.ListSKUs, func(sku *client.SKU) { addName(sku.SKU) })
	})
}

func (a *auditor) reportMoneyImbalances(ctx context.Context, imbalances map[int]*imbalance) error {
	const format = "account %q: supplied - balance is %d, but unrefunded charges sum to %d to %d"
	return a.reportImbalances(imbalances, MoneyImbalance, format, func(addName func(string)) (int64, error) {
		return scanList(ctx, a.groups["payment"], a.client.ListAccounts, func(account *client.Account) { addName(account.CustomerID) })
	})
}

// reportImbalances names all the rows of each bucket. An empty list means that the row itself is missing.
func (a *auditor) reportImbalances(imbalances map[int]*imbalance, kind, format string, scanNames func(func(string)) (int64, error)) error {
	if len(imbalances) == 0 {
		return nil
	}
	var mutex sync.Mutex
	_, err := scanNames(func(name string) {
		if found := imbalances[a.getBucket(name)]; found != nil {
			mutex.Lock()
			defer mutex.Unlock()
			found.names = append(found.names, name)
		}
	})
	for _, bucket := range slices.Sorted(maps.Keys(imbalances)) {
		found := imbalances[bucket]
		a.addMismatch(kind, format, found.names, found.consumed, found.minimum, found.maximum)
	}
	return err
}
