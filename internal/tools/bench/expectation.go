package bench

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/audit"
)

// The kinds of mismatch that only a generator can find.
const (
	acknowledgedDiffers = "acknowledged_differs"
	datasetDiffers      = "dataset_differs"
	falseDecline        = "false_decline"
)

// Expectation summarizes, in constant space, what the answers say the database must contain.
type Expectation struct {
	// RunIDs are the generators' key prefixes.
	RunIDs []string `json:"run_ids"`
	// OrderChecksum is the wrapping sum of the hashes of the order IDs.
	Orders        int64  `json:"orders"`
	OrderChecksum uint64 `json:"order_checksum,string"`
	Refunds       int64  `json:"refunds"`
	// The unknown ones may or may not have taken effect.
	UnknownOrders  int64 `json:"unknown_orders"`
	UnknownRefunds int64 `json:"unknown_refunds"`
	// SoldOut holds, by SKU index, the smallest quantity that was declined as out of stock.
	SoldOut map[int]int64 `json:"sold_out"`
}

func (e *Expectation) addOrder(orderID []byte) {
	e.Orders++
	e.OrderChecksum += xxh3.Hash(orderID)
}

func (e *Expectation) addSoldOut(skuIndex int, quantity int64) {
	if smallest, exists := e.SoldOut[skuIndex]; !exists || quantity < smallest {
		e.SoldOut[skuIndex] = quantity
	}
}

// Merge adds the expectation of another run on the same dataset.
func (e *Expectation) Merge(other *Expectation) {
	e.RunIDs = append(e.RunIDs, other.RunIDs...)
	e.Orders += other.Orders
	e.OrderChecksum += other.OrderChecksum
	e.Refunds += other.Refunds
	e.UnknownOrders += other.UnknownOrders
	e.UnknownRefunds += other.UnknownRefunds
	for skuIndex, quantity := range other.SoldOut {
		e.addSoldOut(skuIndex, quantity)
	}
}

// RunAudit sets r.Audit: the general audit, plus a comparison with the run's answers and initial values.
func (r *Result) RunAudit(ctx context.Context, target client.Config) error {
	return audit.RestartAtCutovers(func() error { return r.runAuditOnce(ctx, target) })
}

func (r *Result) runAuditOnce(ctx context.Context, target client.Config) error {
	c, err := client.New(target)
	if err != nil {
		return err
	}
	defer c.Close()
	dataset, expected := &r.Options.Dataset, &r.Expected
	isOwnRun := map[string]bool{}
	for _, runID := range expected.RunIDs {
		isOwnRun[runID] = true
	}
	var orders, refunds, skus, accounts atomic.Int64
	var checksum atomic.Uint64
	var own audit.Report
	var mutex sync.Mutex
	addMismatch := func(kind, format string, arguments ...any) {
		mutex.Lock()
		defer mutex.Unlock()
		own.AddMismatch(kind, format, arguments...)
	}
	report, err := audit.Run(ctx, c, audit.Options{
		OnOrder: func(order *client.Order) {
			if runID, _, _ := strings.Cut(order.IdempotencyKey, "-"); isOwnRun[runID] {
				orders.Add(1)
				checksum.Add(xxh3.HashString(order.OrderID))
				if order.Status == client.StatusRefunded {
					refunds.Add(1)
				}
			}
		},
		OnSKU: func(sku *client.SKU) {
			index := dataset.parseIndex(sku.SKU, skuInfix)
			if index < 0 || index >= dataset.SKUs {
				return
			}
			skus.Add(1)
			if sku.Supplied != dataset.getInitialStock(index) {
				addMismatch(datasetDiffers, "SKU %q has supplied %d, expected %d", sku.SKU, sku.Supplied, dataset.getInitialStock(index))
			}
			if quantity, exists := expected.SoldOut[index]; exists && sku.Stock >= quantity && r.Options.Refunds+r.Options.Holds == 0 {
				addMismatch(falseDecline, "SKU %q has stock %d, but quantity %d was declined as out of stock", sku.SKU, sku.Stock, quantity)
			}
		},
		OnAccount: func(account *client.Account) {
			index := dataset.parseIndex(account.CustomerID, accountInfix)
			if index < 0 || index >= dataset.getAccountCount() {
				return
			}
			accounts.Add(1)
			if balance := dataset.getInitialBalance(index); account.Supplied != balance {
				addMismatch(datasetDiffers, "account %q has supplied %d, expected %d", account.CustomerID, account.Supplied, balance)
			}
		},
	})
	if err != nil {
		return err
	}
	checkCount := func(kind, noun string, actual, minimum, unknown int64) {
		if actual < minimum || actual > minimum+unknown {
			report.AddMismatch(kind, "found %d %s of this run, expected %d and up to %d with unknown outcome", actual, noun, minimum, unknown)
		}
	}
	checkCount(acknowledgedDiffers, "orders", orders.Load(), expected.Orders, expected.UnknownOrders)
	checkCount(acknowledgedDiffers, "refunds", refunds.Load(), expected.Refunds, expected.UnknownRefunds)
	checkCount(datasetDiffers, "SKUs", skus.Load(), int64(dataset.SKUs), 0)
	checkCount(datasetDiffers, "accounts", accounts.Load(), int64(dataset.getAccountCount()), 0)
	if orders.Load() == expected.Orders && checksum.Load() != expected.OrderChecksum {
		report.AddMismatch(acknowledgedDiffers, "the IDs of the %d stored orders are not those that were acknowledged", expected.Orders)
	}
	for _, mismatch := range own.Mismatches {
		report.AddMismatch(mismatch.Kind, "%s", mismatch.Detail)
	}
	r.Audit = report
	return nil
}

// CompareAllOrders adds a mismatch to a merged audit unless the cluster's orders are those that e expects.
func (e *Expectation) CompareAllOrders(report *audit.ShardReport) {
	switch {
	case report.OrderCount < e.Orders || report.OrderCount > e.Orders+e.UnknownOrders:
		report.AddDifference(acknowledgedDiffers, "found %d orders, expected %d and up to %d with unknown outcome", report.OrderCount, e.Orders, e.UnknownOrders)
	case report.OrderCount == e.Orders && report.OrderChecksum != e.OrderChecksum:
		report.AddDifference(acknowledgedDiffers, "the IDs of the %d stored orders are not those that were acknowledged", e.Orders)
	}
}
