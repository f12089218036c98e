package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
)

const (
	// maxRetainedOrders bounds the memory of one scan that identifies unpaired rows.
	maxRetainedOrders = 1 << 20
	readConcurrency   = 128
)

// payment is what an order and its charge must agree on. The zero value is an absent row.
type payment struct {
	orderID, customerID, authorization string
	amount, refundedAmount             int64
	status                             client.Status
}

func (p payment) String() string {
	return fmt.Sprintf("customer %q, amount %d, refunded_amount %d, authorization %q, %s", p.customerID, p.amount, p.refundedAmount, p.authorization, p.status)
}

func getOrderPayment(order *client.Order) payment {
	return payment{order.OrderID, order.CustomerID, order.Payment.Authorization, order.Total, getRefundedAmount(order.Status, order.Total, order.RefundedAmount), order.Status}
}

func getChargePayment(charge *client.Charge) payment {
	return payment{charge.OrderID, charge.CustomerID, charge.Authorization, charge.Amount, getRefundedAmount(charge.Status, charge.Amount, charge.RefundedAmount), charge.Status}
}

type pair struct{ order, charge payment }

// recheckPairs lists the rows of the given buckets, and decides each differing pair with point reads.
func (a *auditor) recheckPairs(ctx context.Context, buckets []int, cutoff int64) error {
	ordersPerBucket := int(max(a.report.OrderCount, a.report.ChargeCount)/bucketCount) + 2
	for chunk := range slices.Chunk(buckets, max(1, maxRetainedOrders/ordersPerBucket)) {
		if a.hasEnoughMismatches() {
			break
		}
		pairs, err := a.collectPairs(ctx, chunk, cutoff)
		if err != nil {
			return err
		}
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(readConcurrency)
		for orderID, listed := range pairs {
			if listed.order != listed.charge && !a.hasEnoughMismatches() {
				readers.Go(func() error { return a.recheckPair(ctx, orderID, listed) })
			}
		}
		if err := readers.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) hasEnoughMismatches() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.report.IsTruncated
}

func (a *auditor) collectPairs(ctx context.Context, buckets []int, cutoff int64) (map[string]*pair, error) {
	isSelected := make([]bool, bucketCount)
	for _, bucket := range buckets {
		isSelected[bucket] = true
	}
	pairs := map[string]*pair{}
	var mutex sync.Mutex
	addRow := func(row payment, createdAt int64, table string) {
		if createdAt > cutoff || !isSelected[a.getBucket(row.orderID)] {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if pairs[row.orderID] == nil {
			pairs[row.orderID] = new(pair)
		}
		side := &pairs[row.orderID].order
		if table == "charge" {
			side = &pairs[row.orderID].charge
		}
		if *side != (payment{}) {
			a.addMismatch(DuplicateRow, "%s %s is listed twice", table, row.orderID)
		}
		*side = row
	}
	_, _, err := a.scanOrdersAndCharges(ctx,
		func(order *client.Order) { addRow(getOrderPayment(order), order.CreatedAt.UnixMilli(), "order") },
		func(charge *client.Charge) { addRow(getChargePayment(charge), charge.CreatedAt.UnixMilli(), "charge") })
	return pairs, err
}

// recheckPair reads again the side that is behind: a read that starts after an effect was seen must see it too.
// A side can be behind several times, by the commit and by each refund.
func (a *auditor) recheckPair(ctx context.Context, orderID string, p *pair) error {
	for p.order != p.charge {
		orderStage, chargeStage := p.order.getStage(), p.charge.getStage()
		if err := a.readOlderSide(ctx, orderID, p); err != nil {
			return fmt.Errorf("recheck order %s: %w", orderID, err)
		}
		switch {
		case p.charge.getStage() == 0:
			a.addMismatch(MissingCharge, "order %s (%v) has no charge", orderID, p.order)
			a.recordUnchargedOrder(p.order)
		case p.order.getStage() == 0:
			a.addMismatch(MissingOrder, "charge %s (%v) has no order", orderID, p.charge)
		case orderStage == chargeStage || min(p.order.getStage(), p.charge.getStage()) < max(orderStage, chargeStage):
			a.addMismatch(ChargeDiffers, "order %s has %v, but its charge has %v", orderID, p.order, p.charge)
		default:
			continue
		}
		break
	}
	return nil
}

// getStage orders the states absent, committed with each refunded amount, and refunded.
func (p payment) getStage() int64 {
	switch {
	case p.orderID == "":
		return 0
	case p.status != client.StatusRefunded:
		return 1 + max(p.refundedAmount, 0)
	}
	return math.MaxInt64
}

func (a *auditor) readOlderSide(ctx context.Context, orderID string, p *pair) (err error) {
	if p.order.getStage() < p.charge.getStage() {
		var order *client.Order
		if order, err = a.client.GetOrder(ctx, orderID); err == nil {
			p.order = getOrderPayment(order)
		}
	} else if p.charge.getStage() < p.order.getStage() {
		var charge *client.Charge
		if charge, err = a.client.GetCharge(ctx, orderID); err == nil {
			p.charge = getChargePayment(charge)
		}
	}
	if errors.Is(err, client.NotFound) {
		return nil
	}
	return err
}
