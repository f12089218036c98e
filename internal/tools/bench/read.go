package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"
	"unsafe"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

// read is a point read in flight. A ring reuses it with its buffers and its bound OnReply.
type read struct {
	client.Read
	generator   *generator
	isInFlight  *atomic.Bool
	scheduledAt time.Duration
	// order is the acknowledged order whose effect is read, or nil.
	order      *sample
	skuIndex   int
	inlineName [32]byte
}

func (g *generator) initializeRead(r *read, isInFlight *atomic.Bool) {
	r.generator, r.isInFlight, r.OnReply = g, isInFlight, r.handleReply
}

// setName takes a name that may be in r.inlineName.
func (r *read) setName(name []byte) { r.Name = unsafe.String(unsafe.SliceData(name), len(name)) }

// sendRead starts a read of a random kind, and gives up r.
func (g *generator) sendRead(r *read, scheduledAt time.Duration) {
	o := g.options
	kind := o.ReadKinds[rand.IntN(len(o.ReadKinds))]
	r.scheduledAt, r.order = scheduledAt, nil
	switch kind {
	case "sku", "hot-sku", "availability":
		rank := 0
		if kind != "hot-sku" && rand.Float64() >= o.HotSKUShare {
			rank = 1 + g.ranks.draw(rand.Uint64())
		}
		r.Kind, r.skuIndex = client.ReadSKU, g.getSKUIndex(rank, scheduledAt)
		if kind == "availability" {
			r.Kind = client.ReadAvailability
		}
		r.setName(o.appendSKUName(r.inlineName[:0], r.skuIndex))
		g.taskClient.SubmitRead(&r.Read)
		return
	}
	s := g.drawOrder()
	cpucache.PrefetchValue(s)
	switch r.order = s; {
	case s == nil:
		r.Kind = client.ReadAccount
		r.setName(o.appendAccountName(r.inlineName[:0], rand.IntN(o.Accounts)))
	case kind == "account":
		r.Kind, r.Name = client.ReadAccount, s.customerID
	case kind == "order":
		r.Kind, r.Name = client.ReadOrder, s.orderID
	case kind == "charge":
		r.Kind, r.Name = client.ReadCharge, s.orderID
	case kind == "outcome":
		r.Kind, r.Name, r.Key = client.ReadOutcome, s.customerID, s.key
	default:
		r.isInFlight.Store(false)
		g.runBlockingTask(func() { g.finishTask(scheduledAt, false, g.readList(kind, s)) })
		return
	}
	g.taskClient.SubmitRead(&r.Read)
}

// drawOrder returns nil before the first commit. Half of its results are the order that was just acknowledged, which is
// where a stale read would show.
func (g *generator) drawOrder() *sample {
	if rand.IntN(2) == 0 {
		return g.orders.drawSample()
	}
	return g.latestOrder.Load()
}

func (r *read) handleReply(reply client.Reply) {
	cpucache.PrefetchValue(r.order)
	g, scheduledAt, err := r.generator, r.scheduledAt, r.checkReply(&reply)
	r.isInFlight.Store(false)
	g.finishTask(scheduledAt, false, err)
}

// checkReply returns errWrongAnswer for an impossible row.
func (r *read) checkReply(reply *client.Reply) error {
	if reply.Err == nil && reply.StatusCode == http.StatusOK && r.isUsualRow(reply.Body) {
		return nil
	}
	return r.checkDecodedRow(reply)
}

func (r *read) checkDecodedRow(reply *client.Reply) error {
	s := r.order
	switch r.Kind {
	case client.ReadSKU:
		sku := new(client.SKU)
		return checkRow(sku, reply.DecodeRow(sku), func() bool { return r.isPossibleSKU(sku.SKU, sku.Price, sku.Stock, sku.Stock) })
	case client.ReadAvailability:
		bounds := new(client.Availability)
		return checkRow(bounds, reply.DecodeRow(bounds), func() bool { return r.isPossibleSKU(bounds.SKU, bounds.Price, bounds.MinStock, bounds.MaxStock) })
	case client.ReadOrder:
		order := new(client.Order)
		return checkRow(order, reply.DecodeRow(order), func() bool {
			return s.isPossibleSale(order.CustomerID, order.Payment.Authorization, order.Total, order.Status, order.RefundedAt)
		})
	case client.ReadCharge:
		charge := new(client.Charge)
		return checkRow(charge, reply.DecodeRow(charge), func() bool {
			return s.isPossibleSale(charge.CustomerID, charge.Authorization, charge.Amount, charge.Status, charge.RefundedAt)
		})
	case client.ReadOutcome:
		outcome := new(client.Outcome)
		return checkRow(outcome, reply.DecodeRow(outcome), func() bool { return outcome.OrderID == s.orderID })
	default:
		return r.checkAccount(reply)
	}
}

func (r *read) checkAccount(reply *client.Reply) error {
	s := r.order
	if s != nil && s.authorization != "" && reply.Err == nil && reply.StatusCode == http.StatusNotFound && isUsualNotFound(reply.Body, s.customerID) {
		return nil
	}
	account := new(client.Account)
	err := reply.DecodeRow(account)
	if s == nil {
		return checkRow(account, err, func() bool { return account.CustomerID == r.Name && account.Balance > 0 })
	}
	if s.authorization != "" && errors.Is(err, client.NotFound) {
		return nil
	}
	return checkRow(account, err, func() bool { return account.CustomerID == s.customerID && s.isPossibleBalance(account.Balance) })
}

func (s *sample) isPossibleBalance(balance int64) bool {
	return s.authorization == "" && balance >= 0 && (balance <= initialBalance-s.total || s.isRefunded)
}

func (r *read) isPossibleSKU(name string, price, minStock, maxStock int64) bool {
	return name == r.Name && price == getPrice(r.skuIndex) && r.isPossibleStock(minStock, maxStock)
}

func (r *read) isPossibleStock(minStock, maxStock int64) bool {
	return 0 <= minStock && minStock <= maxStock && minStock <= r.generator.options.getInitialStock(r.skuIndex)
}

func (s *sample) isPossibleSale(customerID, authorization string, total int64, status client.Status, refundedAt time.Time) bool {
	isCommitted := status == client.StatusCommitted
	return customerID == s.customerID && authorization == s.authorization && total == s.total &&
		(isCommitted || s.isRefunded) && (!isCommitted || refundedAt.IsZero())
}

// readList reads the list of kind, which must have the acknowledged order s.
func (g *generator) readList(kind string, s *sample) error {
	ctx, options := context.Background(), client.ListOptions{PageSize: listPageSize}
	if kind == "orders" {
		return findInFirstPage(g.taskClient.ListCustomerOrders(ctx, s.customerID, options), s, func(order *client.Order) string { return order.OrderID })
	}
	return findInFirstPage(g.taskClient.ListCustomerCharges(ctx, s.customerID, options), s, func(charge *client.Charge) string { return charge.OrderID })
}

const listPageSize = 100

// findInFirstPage accepts a list that contains the order of s or is longer than a page.
func findInFirstPage[T any](rows iter.Seq2[T, error], s *sample, getOrderID func(*T) string) error {
	rowCount := 0
	for row, err := range rows {
		rowCount++
		if err != nil || getOrderID(&row) == s.orderID || rowCount == listPageSize {
			return err
		}
	}
	return fmt.Errorf("%w: the list of customer %s lacks order %s", errWrongAnswer, s.customerID, s.orderID)
}
