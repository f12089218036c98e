package audit

import (
	"context"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
)

// ShardReport covers every ShardCount-th group of each kind in an idle cluster. Its checksums are linear in the rows,
// so each residual sums to zero over all shards if its invariant holds for every row. A residual does not name the row.
type ShardReport struct {
	Report
	ShardIndex int `json:"shard_index"`
	ShardCount int `json:"shard_count"`
	// OrderChecksum is the wrapping sum of the XXH3 hashes of the order IDs.
	OrderChecksum uint64 `json:"order_checksum,string"`
	PairResidual  uint64 `json:"pair_residual,string"`
	StockResidual uint64 `json:"stock_residual,string"`
	MoneyResidual uint64 `json:"money_residual,string"`
}

// weighQuantity multiplies by an odd hash of name, so that one row's imbalance is never zero modulo 2^53.
func weighQuantity(name string, quantity int64) uint64 {
	return (xxh3.HashString(name) | 1) * uint64(quantity)
}

func (p payment) getFingerprint() uint64 {
	hash := uint64(p.amount) ^ bits.RotateLeft64(uint64(p.refundedAmount), 32)
	for _, text := range []string{p.authorization, string(p.status), p.customerID, p.orderID} {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return hash
}

// RunShard scans one shard's groups. No write may run until all shards have finished.
func RunShard(ctx context.Context, c *client.Client, shardIndex, shardCount int) (*ShardReport, error) {
	startedAt := time.Now()
	a, err := newAuditor(ctx, c, Options{})
	if err != nil {
		return nil, err
	}
	for kind, groups := range a.groups {
		a.groups[kind] = nil
		for i := shardIndex; i < len(groups); i += shardCount {
			a.groups[kind] = append(a.groups[kind], groups[i])
		}
	}
	var orderChecksum, pairs, stock, money atomic.Uint64
	var refundedCount atomic.Int64
	addUnits := func(sku string, sold, refunded int64) { stock.Add(weighQuantity(sku, refunded-sold)) }
	scans, ctx := errgroup.WithContext(ctx)
	scans.Go(func() (err error) {
		a.report.HoldCount, err = a.scanHolds(ctx, true, addUnits)
		return err
	})
	scans.Go(func() (err error) {
		a.report.OrderCount, a.report.ChargeCount, err = a.scanOrdersAndCharges(ctx, func(order *client.Order) {
			a.checkOrder(ctx, order)
			orderChecksum.Add(xxh3.HashString(order.OrderID))
			pairs.Add(getOrderPayment(order).getFingerprint())
			if order.Status == client.StatusRefunded {
				refundedCount.Add(1)
			}
			visitUnits(order, addUnits)
		}, func(charge *client.Charge) {
			a.recordAuthorization(charge)
			pairs.Add(-getChargePayment(charge).getFingerprint())
			if charge.Authorization == "" {
				money.Add(-weighQuantity(charge.CustomerID, charge.Amount-getChargePayment(charge).refundedAmount))
			}
		})
		if err != nil {
			return err
		}
		return a.reportReusedAuthorizations(ctx)
	})
	scans.Go(func() error {
		return a.visitRows(ctx,
			func(sku string, units int64) { stock.Add(weighQuantity(sku, units)) },
			func(customerID string, amount int64) { money.Add(weighQuantity(customerID, amount)) })
	})
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	a.report.RefundedCount, a.report.Seconds = refundedCount.Load(), time.Since(startedAt).Seconds()
	return &ShardReport{a.report, shardIndex, shardCount, orderChecksum.Load(), pairs.Load(), stock.Load(), money.Load()}, nil
}

// MergeShards sums the reports of all shards, and adds a mismatch for each residual that is not zero.
func MergeShards(shards []*ShardReport) (*ShardReport, error) {
	merged := &ShardReport{Report: Report{IsExact: true, Mismatches: []Mismatch{}}, ShardCount: 1}
	isPresent := map[int]bool{}
	for _, s := range shards {
		if s.ShardCount != len(shards) || s.ShardIndex < 0 || s.ShardIndex >= s.ShardCount || isPresent[s.ShardIndex] {
			return nil, fmt.Errorf("got shard %d/%d among %d reports; expected each shard of audit --json --shard once", s.ShardIndex, s.ShardCount, len(shards))
		}
		isPresent[s.ShardIndex] = true
		merged.OrderCount += s.OrderCount
		merged.ChargeCount += s.ChargeCount
		merged.RefundedCount += s.RefundedCount
		merged.HoldCount += s.HoldCount
		merged.SKUCount += s.SKUCount
		merged.AccountCount += s.AccountCount
		merged.OrderChecksum += s.OrderChecksum
		merged.PairResidual += s.PairResidual
		merged.StockResidual += s.StockResidual
		merged.MoneyResidual += s.MoneyResidual
		merged.Seconds = max(merged.Seconds, s.Seconds)
		for _, mismatch := range s.Mismatches {
			merged.AddMismatch(mismatch.Kind, "%s", mismatch.Detail)
		}
	}
	const advice = "; an audit without --shard names the rows, and tolerates concurrent writes"
	if merged.PairResidual != 0 {
		merged.AddMismatch(ChargeDiffers, "the orders and the charges differ"+advice)
	}
	if merged.StockResidual&counterMask != 0 {
		merged.AddMismatch(StockImbalance, "stock differs from the unrefunded orders and active holds"+advice)
	}
	if merged.MoneyResidual&counterMask != 0 {
		merged.AddMismatch(MoneyImbalance, "balances differ from the unrefunded charges"+advice)
	}
	return merged, nil
}
