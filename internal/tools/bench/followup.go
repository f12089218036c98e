package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const (
	sampleCapacity = 1 << 16
	sampleStride   = 15
	// maxTasksInFlight bounds the goroutines of reads and refunds.
	maxTasksInFlight = 50_000
)

var errWrongAnswer = errors.New("wrong answer")

// sample is an answered checkout that later replays and reads refer to.
type sample struct {
	index, total             int64
	hash                     uint64
	orderID, customerID, key string
	// authorization is empty unless a guest paid by card.
	authorization string
	isRefunded    bool
}

// reservoir is an approximately uniform sample of a whole run, so replays also reach its oldest keys.
type reservoir struct {
	seenCount atomic.Int64
	samples   [sampleCapacity]atomic.Pointer[sample]
}

func (r *reservoir) add(s *sample) {
	index := r.seenCount.Add(1) - 1
	if index >= sampleCapacity {
		index = rand.Int64N(index + 1)
	}
	if index < sampleCapacity {
		r.samples[index].Store(s)
	}
}

// drawSample returns nil while the reservoir is empty.
func (r *reservoir) drawSample() *sample {
	return r.samples[rand.Int64N(max(1, min(r.seenCount.Load(), sampleCapacity)))].Load()
}

// followUp samples a checked answer, and starts its refund if it is to have one.
func (g *generator) followUp(c *checkout, reply *client.Reply, a *answer, now time.Duration) {
	isRefunded := a.decline == "" && g.options.Refunds > 0 && rand.Float64() < g.options.Refunds
	isSampled := c.index < sampleCapacity || c.index%sampleStride == 0
	if !isRefunded && !isSampled {
		return
	}
	s := &sample{
		index: c.index, total: c.total, hash: hashReply(reply), orderID: string(a.orderID),
		customerID: strings.Clone(c.Request.CustomerID), key: strings.Clone(c.Request.IdempotencyKey),
		authorization: strings.Clone(c.Request.Payment.Authorization), isRefunded: isRefunded,
	}
	if isSampled {
		g.answers.add(s)
		if a.decline == "" {
			g.orders.add(s)
			g.latestOrder.Store(s)
		}
	}
	if isRefunded {
		g.startTask(task{scheduledAt: now, refunded: s})
	}
}

// task is a read or, if refunded is set, a refund.
type task struct {
	scheduledAt time.Duration
	refunded    *sample
}

// startTask reuses an idle goroutine if there is one, because growing a new stack costs more than the request.
func (g *generator) startTask(t task) {
	if g.tasksInFlight.Add(1) > maxTasksInFlight {
		g.tasksInFlight.Add(-1)
		g.recordNotSent(t.scheduledAt)
		return
	}
	select {
	case g.tasks <- t:
	default:
		go func() {
			for isOpen := true; isOpen; t, isOpen = <-g.tasks {
				g.runTask(t)
				g.tasksInFlight.Add(-1)
			}
		}()
	}
}

// runTask passes no cancellation, which costs allocations; closing the client ends the requests.
func (g *generator) runTask(t task) {
	var err error
	if s := t.refunded; s != nil {
		var receipt *client.Receipt
		receipt, err = g.taskClient.RefundOrder(context.Background(), s.orderID, s.key+"-refund", s.index%2 == 0)
		err = checkRow(receipt, err, func() bool { return receipt.OrderID == s.orderID })
	} else {
		err = g.readRow(context.Background(), g.options.ReadKinds[rand.IntN(len(g.options.ReadKinds))], t.scheduledAt)
	}
	latency := g.getElapsed() - t.scheduledAt
	r := g.getSharedRecorder()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count, histogram, noun := &r.Reads, &r.ReadLatency.Histogram, "read"
	if t.refunded != nil {
		count, histogram, noun = &r.Refunds, &r.RefundLatency.Histogram, "refund"
		if err == nil {
			r.Expected.Refunds++
		} else {
			r.Expected.UnknownRefunds++
		}
	}
	*count++
	if t.scheduledAt >= g.options.Warmup {
		histogram.Record(latency)
	}
	if err == nil {
		return
	}
	if r.addMessage(noun + ": " + err.Error()); errors.Is(err, errWrongAnswer) {
		r.WrongAnswers++
	} else {
		r.Unanswered++
	}
}

// checkRow turns a row that fails isExpected, a decline or a 404 into errWrongAnswer.
func checkRow(row any, err error, isExpected func() bool) error {
	if err == nil {
		if isExpected() {
			return nil
		}
		return fmt.Errorf("%w: %+v", errWrongAnswer, row)
	}
	if _, isDecline := errors.AsType[*client.DeclineError](err); isDecline || errors.Is(err, client.NotFound) {
		return fmt.Errorf("%w: %w", errWrongAnswer, err)
	}
	return err
}

func (g *generator) readRow(ctx context.Context, kind string, at time.Duration) error {
	// Half of the reads are of the order that was just acknowledged, which is where a stale read would show.
	s := g.latestOrder.Load()
	if rand.IntN(2) == 0 {
		s = g.orders.drawSample()
	}
	switch {
	case kind == "sku" || kind == "hot-sku" || kind == "availability":
		return g.readSKU(ctx, kind, at)
	case s != nil:
		return g.readOrderEffect(ctx, kind, s)
	}
	name := string(g.options.appendAccountName(nil, rand.IntN(g.options.Accounts)))
	account, err := g.taskClient.GetAccount(ctx, name)
	return checkRow(account, err, func() bool { return account.CustomerID == name && account.Balance > 0 })
}

func (g *generator) readSKU(ctx context.Context, kind string, at time.Duration) error {
	rank := 0
	if kind != "hot-sku" && rand.Float64() >= g.options.HotSKUShare {
		rank = 1 + g.ranks.draw(rand.Uint64())
	}
	index := g.getSKUIndex(rank, at)
	skuName := g.options.getSKUName(index)
	isExpected := func(name string, price, minStock, maxStock int64) bool {
		return name == skuName && price == getPrice(index) &&
			0 <= minStock && minStock <= maxStock && minStock <= g.options.getInitialStock(index)
	}
	if kind == "availability" {
		bounds, err := g.taskClient.GetAvailability(ctx, skuName)
		return checkRow(bounds, err, func() bool { return isExpected(bounds.SKU, bounds.Price, bounds.MinStock, bounds.MaxStock) })
	}
	sku, err := g.taskClient.GetSKU(ctx, skuName)
	return checkRow(sku, err, func() bool { return isExpected(sku.SKU, sku.Price, sku.Stock, sku.Stock) })
}

// readOrderEffect reads something that the acknowledged order s must have changed.
func (g *generator) readOrderEffect(ctx context.Context, kind string, s *sample) error {
	c := g.taskClient
	isExpected := func(customerID, authorization string, total int64, status client.Status, refundedAt time.Time) bool {
		isCommitted := status == client.StatusCommitted
		return customerID == s.customerID && authorization == s.authorization && total == s.total &&
			(isCommitted || s.isRefunded) && (!isCommitted || refundedAt.IsZero())
	}
	switch kind {
	case "order":
		order, err := c.GetOrder(ctx, s.orderID)
		return checkRow(order, err, func() bool {
			return isExpected(order.CustomerID, order.Payment.Authorization, order.Total, order.Status, order.RefundedAt)
		})
	case "charge":
		charge, err := c.GetCharge(ctx, s.orderID)
		return checkRow(charge, err, func() bool {
			return isExpected(charge.CustomerID, charge.Authorization, charge.Amount, charge.Status, charge.RefundedAt)
		})
	case "outcome":
		outcome, err := c.GetOutcome(ctx, s.customerID, s.key)
		return checkRow(outcome, err, func() bool { return outcome.OrderID == s.orderID })
	case "orders":
		orders := c.ListCustomerOrders(ctx, s.customerID, client.ListOptions{PageSize: listPageSize})
		return findInFirstPage(orders, s, func(order *client.Order) string { return order.OrderID })
	case "charges":
		charges := c.ListCustomerCharges(ctx, s.customerID, client.ListOptions{PageSize: listPageSize})
		return findInFirstPage(charges, s, func(charge *client.Charge) string { return charge.OrderID })
	}
	account, err := c.GetAccount(ctx, s.customerID)
	if s.authorization != "" && errors.Is(err, client.NotFound) {
		return nil
	}
	return checkRow(account, err, func() bool {
		return s.authorization == "" && account.CustomerID == s.customerID && account.Balance >= 0 && (account.Balance <= initialBalance-s.total || s.isRefunded)
	})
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
