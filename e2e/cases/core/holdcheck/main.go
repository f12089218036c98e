// Command holdcheck runs a sale of holds whose checkouts, releases and refunds race with their expiries, and checks its record.
// Its arguments are the API addresses, and CHECKOUTDB_TOKEN is the admin token. It exits with 1 after a violation.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const price = 100

var (
	duration       = flag.Duration("duration", 30*time.Second, "duration of the load")
	rate           = flag.Int("rate", 500, "new holds per second")
	customerCount  = flag.Int("customers", 200, "number of customers")
	skuCount       = flag.Int("skus", 4, "number of SKUs")
	maxLineCount   = flag.Int("lines", 3, "most lines of a hold")
	initialStock   = flag.Int("stock", 100, "stock of each SKU")
	purchaseLimit  = flag.Int("limit", 0, "purchase limit of each SKU, or 0")
	burstInterval  = flag.Duration("burst", 0, "if positive, holds expire together at this interval")
	checkoutMargin = flag.Duration("margin", 300*time.Millisecond, "time from a timely checkout to its hold's expiry")
	isVerbose      = flag.Bool("verbose", false, "print the numbers of responses every 2 s")
	checksDelays   = flag.Bool("check-delays", false, "treat slow answers, late expiries, declined timely checkouts and 503 as violations")
)

type line struct {
	SKU       string `json:"sku"`
	Quantity  int    `json:"quantity"`
	UnitPrice int    `json:"unit_price"`
}

// response spans all attempts of one request.
type response struct {
	startedAt, endedAt time.Time
	statusCode         int
	Code               string    `json:"code"`
	SKU                string    `json:"sku"`
	Status             string    `json:"status"`
	HoldID             string    `json:"hold_id"`
	OrderID            string    `json:"order_id"`
	Stock              int       `json:"stock"`
	CreatedAt          time.Time `json:"created_at"`
	ExpiresAt          time.Time `json:"expires_at"`
}

// holdRecord has nil for each request that was not sent.
type holdRecord struct {
	customer                                           string
	lines                                              []line
	creation, checkout, release, refund, deadline, end *response
	isTimely                                           bool
}

type apiClient struct {
	http.Client
	keyCount, outcomeCount, failureCount, unavailableCount, overloadedCount atomic.Int64
}

// sendRequest repeats a request at random nodes until its outcome is known.
func (c *apiClient) sendRequest(method, path string, body any, isKeyed bool) *response {
	var content []byte
	if body != nil {
		content, _ = json.Marshal(body)
	}
	r, key := &response{startedAt: time.Now()}, ""
	if isKeyed {
		key = fmt.Sprint("key-", c.keyCount.Add(1))
	}
	for delay := 10 * time.Millisecond; time.Since(r.startedAt) < 90*time.Second; delay = min(2*delay, time.Second) {
		switch statusCode, encoded := c.sendAttempt(method, path, key, content); statusCode {
		case 0:
			c.failureCount.Add(1)
		case http.StatusServiceUnavailable:
			c.unavailableCount.Add(1)
		case http.StatusTooManyRequests:
			c.overloadedCount.Add(1)
		default:
			_ = json.Unmarshal(encoded, r) // The status of a problem is a number.
			c.outcomeCount.Add(1)
			r.statusCode, r.endedAt = statusCode, time.Now()
			return r
		}
		time.Sleep(delay)
	}
	log.Fatalf("VIOLATION: %s %s %s has no outcome after 90 s", method, path, content)
	return nil
}

// sendAttempt returns the status code 0 without a response.
func (c *apiClient) sendAttempt(method, path, key string, content []byte) (statusCode int, body []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, "http://"+flag.Arg(rand.IntN(flag.NArg()))+path, bytes.NewReader(content))
	request.Header.Set("Authorization", "Bearer "+os.Getenv("CHECKOUTDB_TOKEN"))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	received, err := c.Do(request)
	if err != nil {
		return 0, nil
	}
	defer received.Body.Close()
	if body, err = io.ReadAll(received.Body); err != nil {
		return 0, nil
	}
	return received.StatusCode, body
}

func formatSKU(index int) string { return fmt.Sprint("sku-", index) }

func drawDuration(low, high time.Duration) time.Duration { return low + rand.N(high-low) }

// runHold returns once the hold has ended.
func (c *apiClient) runHold(h *holdRecord, ttlSeconds int) {
	customerPath := "/v1/customers/" + h.customer
	if h.creation = c.sendRequest("POST", customerPath+"/holds", map[string]any{"lines": h.lines, "ttl_seconds": ttlSeconds}, true); h.creation.statusCode != http.StatusCreated {
		return
	}
	expiresAt, holdPath := h.creation.ExpiresAt, "/v1/holds/"+h.creation.HoldID
	var group sync.WaitGroup
	startAt := func(offset time.Duration, send func()) {
		group.Go(func() {
			time.Sleep(time.Until(expiresAt.Add(offset)))
			send()
		})
	}
	sendRelease := func() { h.release = c.sendRequest("POST", holdPath+"/release", nil, false) }
	sendCheckout := func() {
		payment := map[string]any{"authorization": h.creation.HoldID, "amount": 1_000_000}
		h.checkout = c.sendRequest("POST", customerPath+"/checkouts", map[string]any{"lines": h.lines, "hold_id": h.creation.HoldID, "payment": payment}, true)
		if h.checkout.statusCode == http.StatusCreated && (*burstInterval == 0 || rand.IntN(2) == 0) {
			time.Sleep(drawDuration(0, time.Second))
			h.refund = c.sendRequest("POST", "/v1/orders/"+h.checkout.OrderID+"/refunds", map[string]any{"restock": true}, true)
		}
	}
	switch choice := rand.IntN(20); {
	case choice < 4:
		h.isTimely = time.Until(expiresAt) > *checkoutMargin
		startAt(-*checkoutMargin, sendCheckout)
	case choice < 6:
		startAt(drawDuration(-30*time.Millisecond, 200*time.Millisecond), sendCheckout)
	case choice < 9:
		startAt(drawDuration(-200*time.Millisecond, 300*time.Millisecond), sendRelease)
	case choice < 10:
		startAt(drawDuration(-30*time.Millisecond, 30*time.Millisecond), sendCheckout)
		startAt(drawDuration(-30*time.Millisecond, 30*time.Millisecond), sendRelease)
	}
	startAt(time.Second, func() {
		h.deadline = c.sendRequest("GET", holdPath, nil, false)
		for h.end = h.deadline; h.end.Status == "active" && time.Since(expiresAt) < time.Minute; h.end = c.sendRequest("GET", holdPath, nil, false) {
			time.Sleep(time.Since(expiresAt) / 10)
		}
	})
	group.Wait()
}

func (c *apiClient) runSale() (records []*holdRecord) {
	var group sync.WaitGroup
	slots := make(chan struct{}, *rate*int(5+burstInterval.Seconds()))
	for start, index := time.Now(), 0; time.Since(start) < *duration; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / time.Duration(*rate))))
		select {
		case slots <- struct{}{}:
		default:
			continue
		}
		h, ttlSeconds := &holdRecord{customer: fmt.Sprint("customer-", rand.IntN(*customerCount))}, 1+rand.IntN(2)
		for _, skuIndex := range rand.Perm(*skuCount)[:1+rand.IntN(*maxLineCount)] {
			h.lines = append(h.lines, line{formatSKU(skuIndex), 1 + rand.IntN(4)/3, price})
		}
		if *burstInterval > 0 {
			ttlSeconds = 1 + int((*burstInterval - time.Since(start)%*burstInterval).Seconds())
		}
		records = append(records, h)
		group.Go(func() {
			c.runHold(h, ttlSeconds)
			<-slots
		})
	}
	group.Wait()
	return records
}

func (c *apiClient) printProgress() {
	for now := range time.Tick(2 * time.Second) {
		fmt.Printf("%s: %d outcomes and %d attempts without a response; so far %d with 429 and %d with 503\n", now.Format(time.TimeOnly),
			c.outcomeCount.Swap(0), c.failureCount.Swap(0), c.overloadedCount.Load(), c.unavailableCount.Load())
	}
}

func main() {
	flag.Parse()
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	c := &apiClient{Client: http.Client{Transport: &http.Transport{Protocols: &protocols, MaxConnsPerHost: 4}}}
	if *isVerbose {
		go c.printProgress()
	}
	var skus []map[string]any
	for index := range *skuCount {
		skus = append(skus, map[string]any{"sku": formatSKU(index), "price": price, "stock": *initialStock})
		if *purchaseLimit > 0 {
			skus[index]["purchase_limit"] = *purchaseLimit
		}
	}
	c.sendRequest("POST", "/v1/skus", map[string]any{"skus": skus}, false)
	records, finalStocks := c.runSale(), map[string]int{}
	for index := range *skuCount {
		finalStocks[formatSKU(index)] = c.sendRequest("GET", "/v1/skus/"+formatSKU(index), nil, false).Stock
	}
	r := checkRecords(records, finalStocks)
	r.counts["responses with 429"], r.counts["responses with 503"] = int(c.overloadedCount.Load()), int(c.unavailableCount.Load())
	if *checksDelays && c.unavailableCount.Load() > 0 {
		r.addViolation("503 without a fault", "%d responses", c.unavailableCount.Load())
	}
	fmt.Println(r.counts)
	if r.violationCount > 0 {
		os.Exit(1)
	}
}
