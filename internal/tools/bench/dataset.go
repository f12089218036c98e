package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/concurrent"
)

const (
	// No run can exhaust these, so a decline for such a row is a wrong answer.
	initialStock   = 1_000_000_000_000
	initialBalance = 1_000_000_000_000_000

	// The separator cannot occur in a prefix, so one prefix never matches another's rows.
	skuInfix, accountInfix, guestInfix = ".s", ".c", ".g"
)

// getAccountCount includes the unfunded accounts, which follow the funded ones.
func (d *Dataset) getAccountCount() int { return d.Accounts + d.Accounts/100 + 1 }

func (d *Dataset) getSKUName(index int) string { return string(d.appendSKUName(nil, index)) }

func (d *Dataset) appendSKUName(buffer []byte, index int) []byte {
	return strconv.AppendInt(append(append(buffer, d.Prefix...), skuInfix...), int64(index), 10)
}

// appendAccountName takes a negative index for a guest, who has no account.
func (d *Dataset) appendAccountName(buffer []byte, index int) []byte {
	if index < 0 {
		return strconv.AppendInt(append(append(buffer, d.Prefix...), guestInfix...), int64(^index), 32)
	}
	return strconv.AppendInt(append(append(buffer, d.Prefix...), accountInfix...), int64(index), 10)
}

// parseIndex returns the index of a row of this dataset, or -1.
func (d *Dataset) parseIndex(name, infix string) int {
	rest, hasPrefix := strings.CutPrefix(name, d.Prefix)
	digits, hasInfix := strings.CutPrefix(rest, infix)
	if index, err := strconv.Atoi(digits); hasPrefix && hasInfix && err == nil {
		return index
	}
	return -1
}

func getPrice(skuIndex int) int64 { return 100 + int64(skuIndex)*7919%9900 }

func (d *Dataset) getInitialStock(skuIndex int) int64 {
	if skuIndex < d.SelloutSKUs {
		return d.SelloutStock
	}
	return initialStock
}

func (d *Dataset) getInitialBalance(accountIndex int) int64 {
	if accountIndex >= d.Accounts {
		return 0
	}
	return initialBalance
}

// rowCreator is the part of client.Client that load uses.
type rowCreator interface {
	CreateSKUs(context.Context, []client.NewSKU) (client.CreateCounts, error)
	CreateAccounts(context.Context, []client.NewAccount) (client.CreateCounts, error)
}

// load creates the shard's part of the rows.
func (d *Dataset) load(ctx context.Context, c rowCreator, shard Shard, loadedCount *atomic.Int64) error {
	loadRows := func(noun string, rowCount int, create func(ctx context.Context, first, count int) (client.CreateCounts, error)) error {
		shardFirst, shardEnd := rowCount*shard.Index/shard.getCount(), rowCount*(shard.Index+1)/shard.getCount()
		return concurrent.RunForChunks(ctx, shardEnd-shardFirst, client.MaxBulkRows, func(ctx context.Context, first, end int) error {
			counts, err := create(ctx, shardFirst+first, end-first)
			if err != nil {
				return fmt.Errorf("create %s: %w", noun, err)
			}
			loadedCount.Add(int64(counts.Created + counts.Existing))
			return nil
		})
	}
	err := loadRows("SKUs", d.SKUs, func(ctx context.Context, first, count int) (client.CreateCounts, error) {
		skus := make([]client.NewSKU, count)
		for i := range skus {
			skus[i] = client.NewSKU{SKU: d.getSKUName(first + i), Price: getPrice(first + i), Stock: d.getInitialStock(first + i)}
			if now := time.Now(); d.Sale {
				skus[i].OnSale, skus[i].Sale = new(false), &client.Sale{Price: skus[i].Price, StartsAt: now.Add(-time.Hour), EndsAt: now.AddDate(1, 0, 0)}
			}
		}
		return c.CreateSKUs(ctx, skus)
	})
	if err != nil {
		return err
	}
	return loadRows("accounts", d.getAccountCount(), func(ctx context.Context, first, count int) (client.CreateCounts, error) {
		accounts := make([]client.NewAccount, count)
		for i := range accounts {
			accounts[i] = client.NewAccount{CustomerID: string(d.appendAccountName(nil, first+i)), Balance: d.getInitialBalance(first + i)}
		}
		return c.CreateAccounts(ctx, accounts)
	})
}
