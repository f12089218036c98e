package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/bench"
)

// This file has the scenarios in which some clients send legal requests without restraint, beside the standard workload.

const (
	greedyDuration = 8 * time.Second
	// greedyRetryDelay is what Retry-After asks for.
	greedyRetryDelay           = time.Second
	maxShopperP99              = 100
	maxGreedyResidentMebibytes = 1024

	// These apply at greedyShopperRate and above, and shrink with a lower --rate.
	greedyShopperRate        = 15_000
	limitedClientCount       = 100
	greedyCustomerRate       = 50_000
	greedyCustomerOrderCount = 1_000_000
	feedConsumerCount        = 1000
	batchClientCount         = 150
)

// greedyClients creates the rows that some clients need, and returns the function that runs them for greedyDuration.
type greedyClients func(*runner) (run func() error, err error)

func listGreedyCases() []testCase {
	newCase := func(name string, prepare greedyClients) testCase {
		return testCase{name, func(r *runner) error { return r.measureShoppers(prepare) }}
	}
	return []testCase{
		newCase("one-customer", prepareOneCustomer), newCase("purchase-limit", preparePurchaseLimit),
		newCase("feed", prepareFeed), newCase("batches", prepareBatches),
	}
}

func (r *runner) measureShoppers(prepare greedyClients) error {
	runClients, err := prepare(r)
	if err != nil {
		return err
	}
	options := r.newGoClientOptions()
	options.TuneRuntime = false // The other clients share the process.
	shoppers := r.startLoad(options)
	startedAt, initialTerms := r.getElapsed(), r.sumTerms()
	if err := runSteps(runClients, shoppers.stop); err != nil {
		return err
	}
	during := shoppers.summarize(matchInterval(startedAt, startedAt+greedyDuration))
	r.narrate("the shoppers' p99 of each second: %.0f ms", shoppers.listP99s(startedAt, startedAt+greedyDuration))
	residentBytes, err := r.GetPeakResidentBytes()
	r.requireFigure("p99 of other shoppers", during.p99, "ms", "<=", maxShopperP99)
	r.requireFigure("failed requests of other shoppers", during.failedCount, "", "<=", 0)
	r.requireFigure("elections", float64(r.sumTerms()-initialTerms), "", "<=", 0)
	r.requireFigure("peak memory of a node", float64(residentBytes>>20), "MiB", "<=", maxGreedyResidentMebibytes)
	r.addFigure("p99 before", shoppers.summarize(matchScheduled(startedAt-time.Second, startedAt-recoveryWindow/2)).p99, "ms")
	r.addFigure("p99 of the generator's own delay", shoppers.result.SendDelay.P99, "ms")
	return err
}

func (r *runner) scaleByRate(count int) int {
	return int(math.Ceil(float64(count) * min(r.options.Rate/greedyShopperRate, 1)))
}

func prepareOneCustomer(r *runner) (func() error, error) {
	options := r.newSingleAttemptOptions(float64(r.scaleByRate(greedyCustomerRate)))
	options.Duration, options.HotAccounts, options.HotAccountShare = greedyDuration, 1, 1
	var shedCount atomic.Int64
	options.OnReply = func(_ *client.CheckoutRequest, reply *client.Reply, _ time.Time, _ time.Duration) {
		if errors.Is(reply.Err, client.Overloaded) {
			shedCount.Add(1)
		}
	}
	return func() error {
		result, err := bench.Run(r.ctx, r.newClientConfig(r.ListNodes()), options)
		if err != nil {
			return err
		}
		r.addFigure("the customer's commits", result.CommittedRate, "/s")
		r.addFigure("answers with 429", float64(shedCount.Load()), "")
		return r.acceptLoad(result)
	}, nil
}

// preparePurchaseLimit gives one customer a long history, which a purchase limit has to take into account.
func preparePurchaseLimit(r *runner) (func() error, error) {
	probes, err := r.createProbes(1, false)
	if err != nil {
		return nil, err
	}
	c, checkout := r.newClient(r.ListNodes()...), probes.checkouts[0]
	orderCount := r.scaleByRate(greedyCustomerOrderCount)
	r.narrate("giving one customer %d orders", orderCount)
	batch := make([]client.CheckoutRequest, client.MaxBatchSize)
	for first := 0; first < orderCount; first += len(batch) {
		for i := range batch {
			batch[i] = checkout
			batch[i].IdempotencyKey = strconv.Itoa(first + i)
		}
		for _, result := range c.CheckoutBatch(r.ctx, batch) {
			if result.Err != nil {
				return nil, result.Err
			}
		}
	}
	limitedSKU := probes.sku + "-limited"
	_, err = c.CreateSKUs(r.ctx, []client.NewSKU{{SKU: limitedSKU, Price: probePrice, Stock: probeStock, PurchaseLimit: new(int64(1))}})
	body := `{"lines":[` + formatLine(limitedSKU) + "]}"
	return func() error {
		counts := r.repeatRequests(limitedClientCount, func(key string) greedyRequest {
			return greedyRequest{method: http.MethodPost, path: "/v1/customers/" + checkout.CustomerID + "/checkouts", key: key, bodyParts: []string{body}}
		})
		if counts[http.StatusCreated] > 1 {
			return fmt.Errorf("%d checkouts of SKU %s committed, expected its purchase_limit of 1", counts[http.StatusCreated], limitedSKU)
		}
		return r.reportAnswers(counts, http.StatusConflict, http.StatusCreated)
	}, err
}

func formatLine(sku string) string {
	return fmt.Sprintf(`{"sku":%q,"quantity":1,"unit_price":%d}`, sku, probePrice)
}

func prepareFeed(r *runner) (func() error, error) {
	request := greedyRequest{method: http.MethodGet, path: fmt.Sprint("/v1/events?limit=", schema.MaxPageSize)}
	return func() error {
		return r.reportAnswers(r.repeatRequests(feedConsumerCount, func(string) greedyRequest { return request }), http.StatusOK)
	}, nil
}

// prepareBatches makes batches of 8 MB: the most checkouts, each with the most lines.
func prepareBatches(r *runner) (func() error, error) {
	probes, err := r.createProbes(client.MaxBatchSize, false)
	if err != nil {
		return nil, err
	}
	const maxLineCount = 100
	var skus []client.NewSKU
	var lines []string
	for i := range maxLineCount {
		sku := fmt.Sprintf("%s-%030d", probes.sku, i)
		skus, lines = append(skus, client.NewSKU{SKU: sku, Price: probePrice, Stock: probeStock}), append(lines, formatLine(sku))
	}
	_, err = r.newClient(r.ListNodes()...).CreateSKUs(r.ctx, skus)
	cart := strings.Join(lines, ",") + "]}"
	newRequest := func(key string) greedyRequest {
		parts, separator := []string{`{"checkouts":`}, "["
		for _, checkout := range probes.checkouts {
			parts = append(parts, separator+`{"customer_id":"`+checkout.CustomerID+`","idempotency_key":"`+key+`","lines":[`, cart)
			separator = ","
		}
		return greedyRequest{method: http.MethodPost, path: "/v1/checkouts/batch", bodyParts: append(parts, "]}")}
	}
	return func() error { return r.reportAnswers(r.repeatRequests(batchClientCount, newRequest), http.StatusOK) }, err
}

// greedyRequest is sent with net/http, since the Go client would back off.
type greedyRequest struct {
	method, path, key string
	bodyParts         []string
}

// noStatus stands for a request whose connection failed, as that of a refused upload can.
const noStatus = 0

// repeatRequests spreads clients over the nodes, and counts their answers by status. Each request gets a new key.
func (r *runner) repeatRequests(clientCount int, newRequest func(key string) greedyRequest) map[int]int {
	ctx, cancel := context.WithTimeout(r.ctx, greedyDuration)
	defer cancel()
	transport := &http.Transport{MaxIdleConnsPerHost: clientCount, WriteBufferSize: 64 << 10}
	defer transport.CloseIdleConnections()
	urls, counts := r.newClientConfig(r.ListNodes()).Endpoints, map[int]int{}
	var clients sync.WaitGroup
	var mutex sync.Mutex
	for index := range r.scaleByRate(clientCount) {
		clients.Go(func() {
			for number := 0; ctx.Err() == nil; number++ {
				statusCode := r.sendGreedyRequest(ctx, transport, urls[index%len(urls)], newRequest(fmt.Sprintf("%d-%d", index, number)))
				mutex.Lock()
				counts[statusCode]++
				mutex.Unlock()
				if statusCode == http.StatusTooManyRequests || statusCode == noStatus {
					time.Sleep(greedyRetryDelay)
				}
			}
		})
	}
	clients.Wait()
	return counts
}

func (r *runner) sendGreedyRequest(ctx context.Context, transport *http.Transport, baseURL string, g greedyRequest) (statusCode int) {
	request, err := http.NewRequestWithContext(ctx, g.method, baseURL+g.path, nil)
	if err != nil {
		panic(err) // The URL comes from a validated configuration.
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	if g.key != "" {
		request.Header.Set("Idempotency-Key", g.key)
	}
	var readers []io.Reader
	for _, part := range g.bodyParts {
		readers = append(readers, strings.NewReader(part))
		request.ContentLength += int64(len(part))
	}
	if len(readers) > 0 {
		request.Body = io.NopCloser(io.MultiReader(readers...))
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return noStatus
	}
	_, err = io.Copy(io.Discard, response.Body)
	if errors.Join(err, response.Body.Close()) != nil {
		return noStatus
	}
	return response.StatusCode
}

// reportAnswers fails on a status that is neither one of servedStatusCodes nor asks for a retry.
func (r *runner) reportAnswers(counts map[int]int, servedStatusCodes ...int) error {
	servedCount := 0
	for statusCode, count := range counts {
		switch {
		case slices.Contains(servedStatusCodes, statusCode):
			servedCount += count
		case statusCode != noStatus && statusCode != http.StatusTooManyRequests && statusCode != http.StatusServiceUnavailable:
			return fmt.Errorf("%d requests got status %d, expected one of %v, 429 or 503", count, statusCode, servedStatusCodes)
		}
	}
	r.requireFigure("served requests", float64(servedCount), "", ">=", 1)
	r.addFigure("answers with 429", float64(counts[http.StatusTooManyRequests]), "")
	r.addFigure("answers with 503", float64(counts[http.StatusServiceUnavailable]), "")
	return nil
}
