// Command stockcheck runs many short sell-outs, each with its own SKUs, and searches a serial order for each SKU's history.
// Its arguments are the API addresses, and CHECKOUTDB_TOKEN is the admin token. It exits with 1 after a violation.
package main

import (
	"bytes"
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

const (
	price    = 100
	skuCount = 2
)

var (
	duration    = flag.Duration("duration", 30*time.Second, "duration of the load")
	workerCount = flag.Int("workers", 20, "number of concurrent sell-outs")
	window      = flag.Duration("window", 100*time.Millisecond, "longest interval in which the requests of a sell-out start")
	isStrict    = flag.Bool("strict", false, "treat a decline without a shortage of committed stock as a violation")

	loadStart = time.Now()
	client    = &http.Client{Timeout: 6 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 500}}
	idCount   atomic.Int64
)

type object = map[string]any

// response spans all attempts of one request.
type response struct {
	start, end time.Duration
	statusCode int
	Code       string    `json:"code"`
	SKU        string    `json:"sku"`
	Status     any       `json:"status"`
	HoldID     string    `json:"hold_id"`
	OrderID    string    `json:"order_id"`
	Stock      int       `json:"stock"`
	MinStock   int       `json:"min_stock"`
	MaxStock   int       `json:"max_stock"`
	ExpiresAt  time.Time `json:"expires_at"`
	Data       []any     `json:"data"`
}

func generateID() string { return fmt.Sprint("id-", idCount.Add(1)) }

// sendRequest repeats a request at random nodes until its outcome is known. key may be empty.
func sendRequest(method, path, key string, body any) *response {
	var content []byte
	if body != nil {
		content, _ = json.Marshal(body)
	}
	for r := (&response{start: time.Since(loadStart)}); time.Since(loadStart)-r.start < 90*time.Second; time.Sleep(50 * time.Millisecond) {
		if method == http.MethodGet {
			r.start = time.Since(loadStart)
		}
		request, _ := http.NewRequest(method, "http://"+flag.Arg(rand.IntN(flag.NArg()))+path, bytes.NewReader(content))
		request.Header.Set("Authorization", "Bearer "+os.Getenv("CHECKOUTDB_TOKEN"))
		if key != "" {
			request.Header.Set("Idempotency-Key", key)
		}
		received, err := client.Do(request)
		if err != nil {
			continue
		}
		encoded, err := io.ReadAll(received.Body)
		_ = received.Body.Close()
		if r.statusCode, r.end = received.StatusCode, time.Since(loadStart); err != nil || r.statusCode == http.StatusTooManyRequests || r.statusCode >= 500 {
			continue
		}
		if json.Unmarshal(encoded, r) != nil || r.statusCode > 201 && r.statusCode != 402 && r.statusCode != 409 {
			log.Fatalf("VIOLATION: %s %s %s: %d %s", method, path, content, r.statusCode, encoded)
		}
		return r
	}
	log.Fatalf("VIOLATION: %s %s %s has no outcome after 90 s", method, path, content)
	return nil
}

// sellOut is the record of one set of SKUs.
type sellOut struct {
	mutex      sync.Mutex
	skus       []string
	operations map[string][]operation
	// pendingBuyers has the start of each buyer's last read that showed no order.
	pendingBuyers map[string]time.Duration
}

func buildLines(skus []string, quantity int) (lines []object) {
	for _, sku := range skus {
		lines = append(lines, object{"sku": sku, "quantity": quantity, "unit_price": price})
	}
	return lines
}

func (s *sellOut) record(o operation, skus ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sku := range skus {
		s.operations[sku] = append(s.operations[sku], o)
	}
}

func (s *sellOut) recordOutcome(name string, r *response, delta int, earliestCommit time.Duration, skus ...string) {
	switch {
	case r.statusCode < 300:
		s.record(operation{name: name, start: r.start, end: r.end, earliestCommit: max(r.start, earliestCommit), delta: delta, minStock: max(-delta, 0), maxStock: maxStock}, skus...)
	case r.Code == "out_of_stock":
		s.record(operation{name: "decline", start: r.start, end: r.end, maxStock: -delta - 1}, r.SKU)
	case r.statusCode != http.StatusPaymentRequired || name != "unfunded":
		log.Fatalf("VIOLATION: %s of %v got %d %s", name, skus, r.statusCode, r.Code)
	}
}

func (s *sellOut) drawSKUs() []string {
	if index := rand.IntN(2*skuCount + 1); index < 2*skuCount {
		return s.skus[index%skuCount:][:1]
	}
	return s.skus
}

func (s *sellOut) sendCheckout(isFunded bool) {
	customer, skus, quantity, name := generateID(), s.drawSKUs(), 1+rand.IntN(6)/5, "unfunded"
	body := object{"lines": buildLines(skus, quantity)}
	if isFunded {
		body["payment"], name = object{"authorization": customer, "amount": 10 * price}, "purchase"
		s.mutex.Lock()
		s.pendingBuyers[customer] = 0
		s.mutex.Unlock()
	}
	r := sendRequest("POST", "/v1/customers/"+customer+"/checkouts", customer, body)
	s.mutex.Lock()
	earliestCommit := s.pendingBuyers[customer]
	delete(s.pendingBuyers, customer)
	s.mutex.Unlock()
	s.recordOutcome(name, r, -quantity, earliestCommit, skus...)
}

// pollBuyers follows a credit's acknowledgement, and finds the purchases that commit after it.
func (s *sellOut) pollBuyers() {
	var group sync.WaitGroup
	s.mutex.Lock()
	for customer := range s.pendingBuyers {
		group.Go(func() {
			r := sendRequest("GET", "/v1/customers/"+customer+"/orders", "", nil)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if previous, isPending := s.pendingBuyers[customer]; isPending && len(r.Data) == 0 {
				s.pendingBuyers[customer] = max(previous, r.start)
			}
		})
	}
	s.mutex.Unlock()
	group.Wait()
}

func (s *sellOut) sendAdjustment(delta int) {
	sku := s.skus[rand.IntN(skuCount)]
	r := sendRequest("POST", "/v1/skus/"+sku+"/adjustments", generateID(), object{"delta": delta})
	r.SKU = sku
	s.recordOutcome("adjustment", r, delta, 0, sku)
}

func (s *sellOut) readStock(sku string) {
	r := sendRequest("GET", "/v1/skus/"+sku, "", nil)
	s.record(operation{name: "read", start: r.start, end: r.end, minStock: r.Stock, maxStock: r.Stock}, sku)
}

func (s *sellOut) readAvailability(sku string) {
	r := sendRequest("GET", "/v1/skus/"+sku+"/availability", "", nil)
	s.record(operation{name: "availability", start: r.start, end: r.end, minStock: r.MinStock, maxStock: r.MaxStock}, sku)
}

// prepareCredit takes one unit of each of skus, and returns the function that returns them.
func (s *sellOut) prepareCredit(skus []string, ttlSeconds int) (sendCredit func()) {
	customer, lines := generateID(), buildLines(skus, 1)
	if ttlSeconds > 1 && rand.IntN(2) == 0 {
		r := sendRequest("POST", "/v1/customers/"+customer+"/checkouts", customer, object{"lines": lines, "payment": object{"authorization": customer, "amount": 10 * price}})
		s.recordOutcome("purchase", r, -1, 0, skus...)
		return func() {
			s.recordOutcome("refund", sendRequest("POST", "/v1/orders/"+r.OrderID+"/refunds", generateID(), object{"restock": true}), 1, 0, skus...)
		}
	}
	hold := sendRequest("POST", "/v1/customers/"+customer+"/holds", customer, object{"lines": lines, "ttl_seconds": ttlSeconds})
	s.recordOutcome("hold", hold, -1, 0, skus...)
	if ttlSeconds > 1 {
		return func() {
			s.recordOutcome("release", sendRequest("POST", "/v1/holds/"+hold.HoldID+"/release", "", nil), 1, 0, skus...)
		}
	}
	return func() {
		r, start := &response{Status: "active"}, hold.ExpiresAt.Sub(loadStart)-10*time.Millisecond
		for ; r.Status == "active"; time.Sleep(20 * time.Millisecond) {
			r = sendRequest("GET", "/v1/holds/"+hold.HoldID, "", nil)
		}
		r.start = start
		s.recordOutcome("expiry", r, 1, 0, skus...)
	}
}

func runSellOut() (s *sellOut, initialStock int) {
	const creditCount = 4
	s, initialStock = &sellOut{operations: map[string][]operation{}, pendingBuyers: map[string]time.Duration{}}, creditCount+rand.IntN(3)
	var rows []object
	for range skuCount {
		s.skus = append(s.skus, fmt.Sprint("sku-", rand.Uint64()))
		rows = append(rows, object{"sku": s.skus[len(rows)], "price": price, "stock": initialStock})
	}
	sendRequest("POST", "/v1/skus", "", object{"skus": rows})
	var group sync.WaitGroup
	credits, hasExpiries, start := make([]func(), creditCount), rand.IntN(5) == 0, time.Now()
	for i := range credits {
		skus, ttlSeconds := s.skus, 3600
		if rand.IntN(4) == 0 {
			skus = s.drawSKUs()
		}
		if hasExpiries && i%2 == 0 {
			ttlSeconds = 1
		}
		group.Go(func() { credits[i] = s.prepareCredit(skus, ttlSeconds) })
	}
	if group.Wait(); hasExpiries {
		time.Sleep(time.Until(start.Add(time.Second)))
	}
	length := *window/10 + rand.N(*window)
	schedule := func(count int, interval time.Duration, send func()) {
		for range count {
			group.Go(func() {
				time.Sleep(rand.N(interval))
				send()
			})
		}
	}
	for _, sendCredit := range credits {
		schedule(1, 2*length, func() { sendCredit(); s.pollBuyers() })
	}
	schedule(3+rand.IntN(12), length, func() { s.sendCheckout(true) })
	schedule(rand.IntN(10), length/2, func() { s.sendCheckout(false) })
	schedule(rand.IntN(3), 2*length, func() { s.sendAdjustment(1 + rand.IntN(5)); s.pollBuyers() })
	schedule(rand.IntN(2), length, func() { s.sendAdjustment(-1) })
	schedule(10, 3*length, func() { s.readStock(s.drawSKUs()[0]) })
	schedule(8, 3*length, func() { s.readAvailability(s.drawSKUs()[0]) })
	group.Wait()
	for _, sku := range s.skus {
		s.readStock(sku)
		s.readAvailability(sku)
	}
	return s, initialStock
}

func main() {
	flag.Parse()
	var group sync.WaitGroup
	var mutex sync.Mutex
	counts := map[string]int{}
	for range *workerCount {
		group.Go(func() {
			for time.Since(loadStart) < *duration {
				s, initialStock := runSellOut()
				mutex.Lock()
				for sku, operations := range s.operations {
					checkHistory(sku, initialStock, operations, counts)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	fmt.Println(counts)
	if counts[notLinearizable] > 0 || *isStrict && counts[neverShort] > 0 {
		os.Exit(1)
	}
}
