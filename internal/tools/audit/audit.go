// Package audit reconciles a running cluster through its API, in constant memory plus 8 bytes per card payment.
//
// Lists are not snapshots, so the checks rely only on an order's state being monotonic: absent, committed, refunded in ever larger parts.
// An idle, consistent cluster needs one scan of orders and charges. A difference leads to a second scan, which
// separates concurrent writes from mismatches, and to further ones only to identify the rows.
package audit

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
)

const (
	// Rows are summed into hash buckets. The seed is new for each audit, so errors that cancel out do not do so twice.
	bucketCount = 1 << 20
	// maxMismatches limits the mismatches that are identified and listed.
	maxMismatches   = 1_000_000
	listConcurrency = 32
)

// The values of Mismatch.Kind.
const (
	MissingCharge       = "missing_charge"
	MissingOrder        = "missing_order"
	ChargeDiffers       = "charge_differs"
	DuplicateRow        = "duplicate_row"
	ReusedAuthorization = "authorization_reused"
	InvalidRow          = "invalid_row"
	StockImbalance      = "stock_not_conserved"
	MoneyImbalance      = "money_not_conserved"
	NotIdle             = "not_idle"
)

// Mismatch is one violated invariant.
type Mismatch struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}

// Report is the result of an audit.
type Report struct {
	OrderCount    int64 `json:"orders"`
	ChargeCount   int64 `json:"charges"`
	RefundedCount int64 `json:"refunded_orders"`
	HoldCount     int64 `json:"holds"`
	SKUCount      int64 `json:"skus"`
	AccountCount  int64 `json:"accounts"`
	// IsExact is false if concurrent checkouts, holds or refunds left only bounds for some stock or balances.
	IsExact    bool       `json:"exact"`
	Seconds    float64    `json:"seconds"`
	Mismatches []Mismatch `json:"mismatches"`
	// IsTruncated means that Mismatches has reached its limit, so that there may be more.
	IsTruncated bool `json:"truncated"`
}

// IsClean reports whether no mismatch was found.
func (r *Report) IsClean() bool { return len(r.Mismatches) == 0 }

// AddMismatch records a mismatch, up to a limit. It is not safe for concurrent use.
func (r *Report) AddMismatch(kind, format string, arguments ...any) {
	if len(r.Mismatches) < maxMismatches {
		r.Mismatches = append(r.Mismatches, Mismatch{Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
	}
	r.IsTruncated = len(r.Mismatches) == maxMismatches
}

// FormatText renders the report for a terminal.
func (r *Report) FormatText() string {
	output := new(strings.Builder)
	verdict := "clean"
	if !r.IsClean() {
		verdict = "FAILED"
	}
	fmt.Fprintf(output, "audit: %s: %d orders (%d refunded), %d charges, %d holds, %d SKUs, %d accounts in %.1f s\n",
		verdict, r.OrderCount, r.RefundedCount, r.ChargeCount, r.HoldCount, r.SKUCount, r.AccountCount, r.Seconds)
	if !r.IsExact {
		fmt.Fprintln(output, "  Stock and balances that changed during the audit were checked against bounds.")
	}
	for _, mismatch := range r.Mismatches {
		fmt.Fprintf(output, "  %s: %s\n", mismatch.Kind, mismatch.Detail)
	}
	if r.IsTruncated {
		fmt.Fprintf(output, "  Only the first %d mismatches are listed.\n", maxMismatches)
	}
	return output.String()
}

// Options adds a caller's own checks. Each function sees every listed row once, and is called concurrently.
type Options struct {
	OnOrder   func(*client.Order)
	OnSKU     func(*client.SKU)
	OnAccount func(*client.Account)
}

type auditor struct {
	client  *client.Client
	options Options
	// groups holds the group names by kind.
	groups map[string][]string
	seed   maphash.Seed
	mutex  sync.Mutex
	report Report

	keys           *keyChecker
	authorizations authorizationHashes
	// unchargedOrders has the card orders without a charge.
	unchargedOrders []*client.Charge
}

func newAuditor(ctx context.Context, c *client.Client, options Options) (*auditor, error) {
	routing, err := c.GetRouting(ctx)
	if err != nil {
		return nil, fmt.Errorf("get the list of groups: %w", err)
	}
	a := &auditor{client: c, options: options, groups: map[string][]string{}, seed: maphash.MakeSeed(), report: Report{IsExact: true}}
	a.keys = a.newKeyChecker()
	for _, group := range routing.Groups {
		a.groups[group.Kind] = append(a.groups[group.Kind], group.Group)
	}
	return a, nil
}

// Run audits the cluster. c needs the admin token. An error means that the audit could not finish.
func Run(ctx context.Context, c *client.Client, options Options) (*Report, error) {
	startedAt := time.Now()
	a, err := newAuditor(ctx, c, options)
	if err != nil {
		return nil, err
	}
	if err := a.reconcile(ctx); err != nil {
		return nil, err
	}
	if err := a.reportReusedAuthorizations(ctx); err != nil {
		return nil, err
	}
	a.report.Seconds = time.Since(startedAt).Seconds()
	a.report.Mismatches = append([]Mismatch{}, a.report.Mismatches...)
	return &a.report, nil
}

func (a *auditor) reconcile(ctx context.Context) error {
	first, err := a.scanSales(ctx, math.MaxInt64, true)
	if err != nil {
		return err
	}
	stock, money, err := a.scanRows(ctx)
	if err != nil {
		return err
	}
	if len(first.listUnpairedBuckets()) == 0 &&
		len(findImbalances(stock, first.units, first.units))+len(findImbalances(money, first.amounts, first.amounts)) == 0 {
		return nil
	}
	cutoff := first.latestCreation.Load()
	second, err := a.scanSales(ctx, cutoff, false)
	if err != nil {
		return err
	}
	a.report.IsExact = first.units.equals(second.units) && first.amounts.equals(second.amounts)
	if err := a.reportStockImbalances(ctx, findImbalances(stock, first.units, second.units)); err != nil {
		return err
	}
	if err := a.reportMoneyImbalances(ctx, findImbalances(money, first.amounts, second.amounts)); err != nil {
		return err
	}
	return a.recheckPairs(ctx, second.listUnpairedBuckets(), cutoff)
}

func (a *auditor) addMismatch(kind, format string, arguments ...any) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.report.AddMismatch(kind, format, arguments...)
}

func (a *auditor) getBucket(name string) int { return int(maphash.String(a.seed, name) % bucketCount) }

// scanList visits every row of a whole-database list, reading the groups in parallel, and returns the row count.
func scanList[T any](
	ctx context.Context, groups []string, list func(context.Context, client.ListOptions) iter.Seq2[T, error], visit func(*T),
) (int64, error) {
	var rowCount atomic.Int64
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(listConcurrency)
	for _, group := range groups {
		readers.Go(func() error {
			var current T
			var groupRowCount int64
			for row, err := range list(ctx, client.ListOptions{Group: group, PageSize: client.MaxPageSize}) {
				if err != nil {
					return fmt.Errorf("list group %s: %w", group, err)
				}
				current = row
				visit(&current)
				groupRowCount++
			}
			rowCount.Add(groupRowCount)
			return nil
		})
	}
	err := readers.Wait()
	return rowCount.Load(), err
}

func (a *auditor) scanOrdersAndCharges(
	ctx context.Context, visitOrder func(*client.Order), visitCharge func(*client.Charge),
) (orderCount, chargeCount int64, err error) {
	lists, ctx := errgroup.WithContext(ctx)
	lists.Go(func() (err error) {
		orderCount, err = scanList(ctx, a.groups["order"], a.client.ListOrders, visitOrder)
		return err
	})
	lists.Go(func() (err error) {
		chargeCount, err = scanList(ctx, a.groups["payment"], a.client.ListCharges, visitCharge)
		return err
	})
	err = cmp.Or(lists.Wait(), a.keys.readers.Wait())
	return orderCount, chargeCount, err
}
