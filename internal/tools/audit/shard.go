package audit

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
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
	// Activity is from before and after the scan.
	Activity [2]Activity `json:"activity"`
	// hasConcurrentWrites is set by MergeShards.
	hasConcurrentWrites bool
}

// Activity covers all groups, and is constant in an idle cluster. A log index is not, because idle groups log too.
type Activity struct {
	CommitCount uint64 `json:"commit_count"`
	// StockChecksum follows holds and their ends, which the CommitCount of 67b5aa4f's nodes omits.
	StockChecksum uint64 `json:"stock_checksum,string"`
}

// CommitCounter returns a number that each of the cluster's commits raises.
type CommitCounter func(context.Context) (uint64, error)

func readActivity(ctx context.Context, c *client.Client, inventoryGroups []string, countCommits CommitCounter) (Activity, error) {
	// The list comes first, because it waits until the inventory groups have applied all decided commits.
	var checksum atomic.Uint64
	if _, err := scanList(ctx, inventoryGroups, c.ListSKUs, func(sku *client.SKU) { checksum.Add(weighQuantity(sku.SKU, countConsumedUnits(sku))) }); err != nil {
		return Activity{}, err
	}
	commitCount, err := countCommits(ctx)
	if err != nil {
		return Activity{}, fmt.Errorf("count the commits: %w", err)
	}
	return Activity{commitCount, checksum.Load() & counterMask}, nil
}

// AddDifference is AddMismatch for a comparison of a merged report's sums. It reports NotIdle instead if writes can explain it.
func (r *ShardReport) AddDifference(kind, format string, arguments ...any) {
	switch {
	case !r.hasConcurrentWrites:
		r.AddMismatch(kind, format, arguments...)
	case !slices.ContainsFunc(r.Mismatches, func(m Mismatch) bool { return m.Kind == NotIdle }):
		r.AddMismatch(NotIdle, "writes committed during or between the shards' scans, so their sums cannot be compared; repeat them on an idle cluster, or audit without --shard")
	}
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

// RunShard scans one shard's groups. No write may run from the start of the first shard to the end of the last.
func RunShard(ctx context.Context, c *client.Client, countCommits CommitCounter, shardIndex, shardCount int) (*ShardReport, error) {
	startedAt := time.Now()
	a, err := newAuditor(ctx, c, Options{})
	if err != nil {
		return nil, err
	}
	inventoryGroups := a.groups["inventory"]
	before, err := readActivity(ctx, c, inventoryGroups, countCommits)
	if err != nil {
		return nil, err
	}
	report, err := a.scanShard(ctx, shardIndex, shardCount)
	if err != nil {
		return nil, err
	}
	after, err := readActivity(ctx, c, inventoryGroups, countCommits)
	if err != nil {
		return nil, err
	}
	report.Activity, report.Seconds = [2]Activity{before, after}, time.Since(startedAt).Seconds()
	return report, nil
}

func (a *auditor) scanShard(ctx context.Context, shardIndex, shardCount int) (*ShardReport, error) {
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
	a.report.RefundedCount = refundedCount.Load()
	return &ShardReport{
		Report: a.report, ShardIndex: shardIndex, ShardCount: shardCount,
		OrderChecksum: orderChecksum.Load(), PairResidual: pairs.Load(), StockResidual: stock.Load(), MoneyResidual: money.Load(),
	}, nil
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
		if first := shards[0].Activity[0]; s.Activity != [2]Activity{first, first} {
			merged.hasConcurrentWrites = true
		}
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
		merged.AddDifference(ChargeDiffers, "the orders and the charges differ"+advice)
	}
	if merged.StockResidual&counterMask != 0 {
		merged.AddDifference(StockImbalance, "stock differs from the unrefunded orders and active holds"+advice)
	}
	if merged.MoneyResidual&counterMask != 0 {
		merged.AddDifference(MoneyImbalance, "balances differ from the unrefunded charges"+advice)
	}
	return merged, nil
}
