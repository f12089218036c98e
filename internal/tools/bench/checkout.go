package bench

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// checkout is a request in flight. A ring reuses it with its buffers and its bound OnReply.
type checkout struct {
	client.Submission
	cart
	generator              *generator
	isInFlight             *atomic.Bool
	scheduledAt, sendDelay time.Duration
	// pair is shared with the concurrent duplicate, if there is one.
	pair *duplicatePair
	// replayedHash is, for a replay, the hash of the original answer.
	replayedHash uint64
	isReplay     bool
	// Typical carts are stored inline, which saves cache misses when another core handles the reply.
	inlineNames      [112]byte
	inlineLines      [3]client.Line
	inlineSKUIndexes [3]int
}

type duplicatePair struct {
	mutex                 sync.Mutex
	finishedCount         int
	hash                  uint64
	hasAnswer, isOriginal bool
}

// compare records one of the two replies. isFirstAnswer is set for the first final answer, and isUnknown
// once neither request has got one.
func (p *duplicatePair) compare(reply *client.Reply) (isFirstAnswer, isUnknown bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishedCount++
	switch {
	case reply.Err != nil:
		return false, p.finishedCount == 2 && !p.hasAnswer, nil
	case !p.hasAnswer:
		p.hash, p.hasAnswer, p.isOriginal = hashReply(reply), true, !reply.IsReplayed
		return true, false, nil
	case p.hash != hashReply(reply):
		return false, false, fmt.Errorf("a duplicate got a different answer: %d %.400q", reply.StatusCode, reply.Body)
	case p.isOriginal && !reply.IsReplayed:
		return false, false, fmt.Errorf("neither duplicate was marked as replayed: %.400q", reply.Body)
	}
	return false, false, nil
}

func (g *generator) initializeCheckout(c *checkout, isInFlight *atomic.Bool) {
	c.generator, c.isInFlight = g, isInFlight
	c.OnReply, c.Request.Lines, c.skuIndexes, c.names = c.handleReply, c.inlineLines[:0], c.inlineSKUIndexes[:0], c.inlineNames[:0]
}

func (c *checkout) prepare(index int64, scheduledAt, now time.Duration) {
	g := c.generator
	c.scheduledAt, c.sendDelay, c.pair, c.isReplay, c.ExcludedEndpoint = scheduledAt, now-scheduledAt, nil, false, ""
	if g.options.OnReply != nil {
		c.names = make([]byte, 0, len(c.inlineNames)) // The observer may keep the request's strings.
	}
	c.Request.HoldID = ""
	g.generateCheckout(index, &c.cart, &c.Request)
}

// sendCheckout leaves it to the caller to count the original as started.
func (s *scheduler) sendCheckout(index int64, scheduledAt, now time.Duration) {
	g, original := s.generator, s.checkouts.takeRequest()
	original.prepare(index, scheduledAt, now)
	if g.options.Holds > 0 && rand.Float64() < g.options.Holds {
		original.sendHold()
		return
	}
	if rand.Float64() >= g.options.Duplicates {
		g.checkoutClient.Submit(&original.Submission)
		return
	}
	g.startedCount.Add(1)
	duplicate := s.checkouts.takeRequest()
	duplicate.prepare(index, scheduledAt, now)
	duplicate.pair = new(duplicatePair)
	original.pair = duplicate.pair
	duplicate.ExcludedEndpoint = g.checkoutClient.Submit(&original.Submission)
	g.checkoutClient.Submit(&duplicate.Submission)
}

func (s *scheduler) sendReplay(scheduledAt, now time.Duration) {
	g := s.generator
	if earlier := g.answers.drawSample(); earlier != nil {
		g.startedCount.Add(1)
		c := s.checkouts.takeRequest()
		c.prepare(earlier.index, scheduledAt, now)
		c.isReplay, c.replayedHash = true, earlier.hash
		g.checkoutClient.Submit(&c.Submission)
	}
}

func (c *checkout) handleReply(reply client.Reply) {
	if c.HoldTTL != 0 && c.continueHold(&reply) {
		return
	}
	g, now := c.generator, c.generator.getElapsed()
	var checked answer
	var wrongAnswer error
	isFirstAnswer, isUnknown := !c.isReplay && reply.Err == nil, !c.isReplay && reply.Err != nil
	if c.pair != nil {
		isFirstAnswer, isUnknown, wrongAnswer = c.pair.compare(&reply)
	}
	if isFirstAnswer {
		checked, wrongAnswer = g.checkAnswer(&c.cart, &c.Request, &reply)
	} else if c.isReplay && reply.Err == nil && (!reply.IsReplayed || hashReply(&reply) != c.replayedHash) {
		wrongAnswer = fmt.Errorf("a replay got a new answer: %d %.400q", reply.StatusCode, reply.Body)
	}

	r := g.getRecorder(reply.FirstEndpoint)
	r.mutex.Lock()
	c.recordRequest(&r.Tally, &reply, now, wrongAnswer)
	r.recentLatency.Record(now - c.scheduledAt)
	isAccepted := isFirstAnswer && wrongAnswer == nil
	if isAccepted {
		g.recordOutcome(&r.Tally, &checked, now)
	} else if isUnknown {
		r.Expected.UnknownOrders++
		if len(r.unknownIndexes) < maxResolvedKeys {
			r.unknownIndexes = append(r.unknownIndexes, c.index)
		}
	}
	r.mutex.Unlock()

	if g.traceRecorder.IsActive() {
		c.recordTrace(now)
	}
	if isAccepted {
		g.followUp(c, &reply, &checked, now)
	}
	if onReply := g.options.OnReply; onReply != nil {
		observed := reply // Taking the address of reply would move it to the heap for every checkout.
		onReply(&c.Request, &observed, g.startedAt.Add(c.scheduledAt), now-c.scheduledAt)
	}
	c.isInFlight.Store(false)
	g.finishedCount.Add(1)
}

func (c *checkout) recordRequest(t *Tally, reply *client.Reply, now time.Duration, wrongAnswer error) {
	options := c.generator.options
	point := t.Timeline.getPoint(int(c.scheduledAt / options.Interval))
	point.Latency.Histogram.Record(now - c.scheduledAt)
	if c.scheduledAt >= options.Warmup {
		t.Latency.Histogram.Record(now - c.scheduledAt)
		t.SendDelay.Histogram.Record(c.sendDelay)
	}
	t.Retries += int64(max(0, reply.AttemptCount-1))
	if c.isReplay {
		t.Replays++
	} else if c.ExcludedEndpoint != "" {
		t.Duplicates++
	}
	cause := wrongAnswer
	if reply.Err != nil {
		cause = reply.Err
		t.Unanswered++
	} else if wrongAnswer != nil {
		t.WrongAnswers++
	}
	if cause != nil {
		point.Errors++
		if len(t.Messages) < maxMessages {
			t.addMessage(fmt.Sprintf("customer %s, key %s: %v", c.Request.CustomerID, c.Request.IdempotencyKey, cause))
		}
	}
}

func (g *generator) recordOutcome(t *Tally, a *answer, now time.Duration) {
	if a.decline != "" {
		t.Declined[string(a.decline)]++
		if a.decline == client.OutOfStock {
			t.Expected.addSoldOut(a.soldOutSKU, a.soldOutQuantity)
		}
		return
	}
	t.Committed++
	t.Timeline.getPoint(int(now/g.options.Interval)).Committed++
	t.Expected.addOrder(a.orderID)
	if now >= g.options.Warmup && now < g.options.Warmup+g.options.Duration {
		t.CommittedInWindow++
	}
}
