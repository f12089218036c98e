package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"
	"unsafe"

	"heathmoor.example/checkoutdb/client"
)

const (
	sampleCapacity = 1 << 16
	sampleStride   = 15
	// A rate is not held beyond maxHeldTaskCount unanswered reads and refunds, whose latency the verdict does not cover.
	maxHeldTaskCount = 50_000
)

var errWrongAnswer = errors.New("wrong answer")

// sample is an answered checkout that later replays and reads refer to.
type sample struct {
	index, total int64
	hash         uint64
	// orderHash covers the members before the status, or is 0 unless the answer had the usual layout.
	orderHash                uint64
	orderID, customerID, key string
	// authorization is empty unless a guest paid by card.
	authorization string
	isRefunded    bool
	// inlineText has the strings, unless they are unusually long. A read then waits for one cache miss, and not for a chain.
	inlineText [151]byte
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
	s := &sample{index: c.index, total: c.total, hash: hashReply(reply), isRefunded: isRefunded}
	text := s.inlineText[:0]
	copyText := func(source string) string {
		text = append(text[len(text):], source...)
		return unsafe.String(unsafe.SliceData(text), len(text))
	}
	s.orderID, s.customerID = copyText(string(a.orderID)), copyText(c.Request.CustomerID)
	s.key, s.authorization = copyText(c.Request.IdempotencyKey), copyText(c.Request.Payment.Authorization)
	if isSampled {
		s.orderHash = hashUsualOrder(reply.Body, &c.Request, c.total)
		if g.options.Holds == 0 || a.decline == "" && c.Request.HoldID == "" { // A replay could not repeat the hold.
			g.answers.add(s)
		}
		if a.decline == "" {
			g.orders.add(s)
			g.latestOrder.Store(s)
		}
	}
	if isRefunded && g.admitTask(now) {
		g.runBlockingTask(func() { g.refundOrder(s, now) })
	}
}

// admitTask counts a read or a refund as in flight, or as not sent.
func (g *generator) admitTask(scheduledAt time.Duration) bool {
	count := g.tasksInFlight.Add(1)
	if count > int64(g.options.MaxInFlight) {
		g.tasksInFlight.Add(-1)
		g.recordNotSent(scheduledAt)
		return false
	}
	if count > maxHeldTaskCount {
		r := g.getSharedRecorder()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.Backlogged++
	}
	return true
}

// runBlockingTask reuses an idle goroutine if there is one, because growing a new stack costs more than the request.
// A task passes no cancellation, which costs allocations; closing the client ends the requests.
func (g *generator) runBlockingTask(task func()) {
	select {
	case g.blockingTasks <- task:
	default:
		go func() {
			for isOpen := true; isOpen; task, isOpen = <-g.blockingTasks {
				task()
			}
		}()
	}
}

func (g *generator) refundOrder(s *sample, scheduledAt time.Duration) {
	remainder, isRestock := s.total, s.index%2 == 0
	if rand.Float64() < g.options.PartialRefunds && s.total > 1 {
		part := client.PartialRefund{Amount: s.total / 2, Restock: isRestock}
		receipt, err := g.taskClient.RefundPart(context.Background(), s.orderID, s.key+"-part", part)
		if err = checkRow(receipt, err, func() bool { return receipt.OrderID == s.orderID && receipt.Amount == part.Amount }); err != nil {
			g.finishTask(scheduledAt, true, err)
			return
		}
		remainder -= part.Amount
	}
	receipt, err := g.taskClient.RefundOrder(context.Background(), s.orderID, s.key+"-refund", isRestock)
	// An earlier release's response has no RefundID and no Amount.
	g.finishTask(scheduledAt, true, checkRow(receipt, err, func() bool {
		return receipt.OrderID == s.orderID && (receipt.Amount == remainder || receipt.RefundID == "")
	}))
}

// finishTask records a refund or a read.
func (g *generator) finishTask(scheduledAt time.Duration, isRefund bool, err error) {
	defer g.tasksInFlight.Add(-1)
	latency := g.getElapsed() - scheduledAt
	r := g.getSharedRecorder()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count, histogram, noun := &r.Reads, &r.ReadLatency.Histogram, "read"
	if isRefund {
		count, histogram, noun = &r.Refunds, &r.RefundLatency.Histogram, "refund"
		if err == nil {
			r.Expected.Refunds++
		} else {
			r.Expected.UnknownRefunds++
		}
	}
	*count++
	if scheduledAt >= g.options.Warmup {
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
