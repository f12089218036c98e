package bench

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// holdKeySuffix gives a cart's hold another key than its checkout.
const holdKeySuffix = "-hold"

// sendHold starts a prepared cart with a hold. Its checkout follows the answer, and the latency covers both.
func (c *checkout) sendHold() {
	options := c.generator.options
	c.HoldTTL, c.Request.IdempotencyKey = options.HoldTTL, c.Request.IdempotencyKey+holdKeySuffix
	if options.ExpireTogether {
		c.HoldTTL = max(options.HoldTTL-c.scheduledAt.Truncate(time.Second), time.Second)
	}
	c.generator.checkoutClient.Submit(&c.Submission)
}

// continueHold takes the reply to a hold. It returns false for a decline or an error, which ends the cart as a checkout's would.
func (c *checkout) continueHold(reply *client.Reply) (isHandled bool) {
	g, key := c.generator, c.Request.IdempotencyKey
	c.HoldTTL, c.Request.IdempotencyKey = 0, key[:len(key)-len(holdKeySuffix)]
	if reply.Err != nil || reply.StatusCode != http.StatusCreated {
		return false
	}
	var wrongAnswer error
	holdID := matchHold(reply.Body, &c.Request)
	if holdID == nil {
		wrongAnswer = fmt.Errorf("impossible hold %.400q", reply.Body)
	}
	isLastRequest := wrongAnswer != nil || rand.Float64() < g.options.AbandonedHolds
	r := g.getRecorder(reply.FirstEndpoint)
	r.mutex.Lock()
	if r.Holds++; isLastRequest {
		c.recordRequest(&r.Tally, reply, g.getElapsed(), wrongAnswer)
	}
	r.mutex.Unlock()
	if isLastRequest {
		c.isInFlight.Store(false)
		g.finishedCount.Add(1)
	} else {
		c.Request.HoldID = string(holdID)
		g.checkoutClient.Submit(&c.Submission)
	}
	return true
}

// matchHold returns the hold ID if body is the active hold for request, in the layout that a node renders.
func matchHold(body []byte, request *client.CheckoutRequest) (holdID []byte) {
	m := matcher{rest: body}
	holdID = m.readText(`{"hold_id":"`)
	m.skipText(`","customer_id":"`, request.CustomerID)
	m.skipLines(request.Lines)
	m.readText(`}],"created_at":"`)
	m.readText(`","expires_at":"`)
	if string(m.rest) != `","status":"active"}` {
		return nil
	}
	return holdID
}
