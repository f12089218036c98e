package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const orderBody = `{"order_id":"order-1","total":5,"status":"committed","metadata":{"note":"a \"}\\"}}`

// newUnstartedServer serves HTTP/1.1 and HTTP/2 without TLS.
func newUnstartedServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(server.Close)
	return server
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := newUnstartedServer(t, handler)
	server.Start()
	return server.URL
}

func getTLSConfig(server *httptest.Server) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())
	return config
}

func newClient(t *testing.T, config client.Config) *client.Client {
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func waitForCount(t *testing.T, count *atomic.Int64, expected int64) {
	t.Helper()
	for start := time.Now(); count.Load() < expected; time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("the count is %d after a minute, expected %d", count.Load(), expected)
		}
	}
}

func newCheckout(key string) client.CheckoutRequest {
	return client.CheckoutRequest{CustomerID: "alice", IdempotencyKey: key, Lines: []client.Line{{SKU: "tent", Quantity: 1, UnitPrice: 5}}}
}

func formatProblem(code string) string { return fmt.Sprintf(`{"code":%q,"sku":"tent"}`, code) }

// answerCheckouts serves both checkout endpoints. A status code of 0 drops the connection.
func answerCheckouts(answer func(key string) (statusCode int, body string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			http.NotFound(w, r)
			return
		}
		var batch struct{ Checkouts []client.CheckoutRequest }
		if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
			http.Error(w, formatProblem("invalid_request"), http.StatusBadRequest)
			return
		}
		getAnswer := func(key string) (int, string) {
			statusCode, body := answer(key)
			if statusCode == 0 {
				panic(http.ErrAbortHandler)
			}
			return statusCode, body
		}
		if batch.Checkouts == nil {
			statusCode, body := getAnswer(r.Header.Get("Idempotency-Key"))
			w.WriteHeader(statusCode)
			_, _ = fmt.Fprint(w, body)
			return
		}
		var results []string
		for _, item := range batch.Checkouts {
			statusCode, body := getAnswer(item.IdempotencyKey)
			results = append(results, fmt.Sprintf(`{"status_code": %d, "replayed": false, "body": %s}`, statusCode, body))
		}
		_, _ = fmt.Fprintf(w, `{"extra": [1], "results": [%s]}`, strings.Join(results, ", "))
	}
}

func TestCheckoutClassifiesAttemptSequences(t *testing.T) {
	bodies := map[int]string{
		201: orderBody, 401: formatProblem("unauthorized"), 409: formatProblem("out_of_stock"), 422: formatProblem("idempotency_key_reused"),
		429: formatProblem("overloaded"), 503: formatProblem("unavailable"),
	}
	for _, test := range []struct {
		name        string
		statusCodes []int
		expected    error
	}{
		{"success after a lost response, 429 and 503", []int{0, 429, 503, 201}, nil},
		{"decline after 503", []int{503, 409}, client.OutOfStock},
		{"reused key after 503", []int{503, 422}, client.IdempotencyKeyReused},
		{"401 at once", []int{401}, client.Code("unauthorized")},
		{"401 after a lost response", []int{0, 401}, client.ErrOutcomeUnknown},
		{"401 after 429", []int{429, 401}, client.ErrOutcomeUnknown},
		{"429 forever after a lost response", []int{0, 429}, client.ErrOutcomeUnknown},
	} {
		for _, batchSize := range []int{0, 10} {
			t.Run(fmt.Sprintf("%s/batch size %d", test.name, batchSize), func(t *testing.T) {
				t.Parallel()
				var attemptCount atomic.Int64
				url := startServer(t, answerCheckouts(func(key string) (int, string) {
					if key != "key-1" {
						t.Errorf("an attempt has the key %q", key)
					}
					statusCode := test.statusCodes[min(int(attemptCount.Add(1)), len(test.statusCodes))-1]
					return statusCode, bodies[statusCode]
				}))
				config := client.Config{Endpoints: []string{url}, BatchSize: batchSize, AttemptTimeout: time.Minute}
				if test.statusCodes[len(test.statusCodes)-1] == 429 {
					config.RetryTimeout = 300 * time.Millisecond
				}
				order, err := newClient(t, config).Checkout(t.Context(), newCheckout("key-1"))
				if !errors.Is(err, test.expected) || err == nil && order.OrderID != "order-1" {
					t.Fatalf("got %+v, %v; expected error %v", order, err, test.expected)
				}
				_, isRefusal := errors.AsType[*client.APIError](err)
				if isUnknown := errors.Is(err, client.ErrOutcomeUnknown); isUnknown && isRefusal || isUnknown != errors.Is(test.expected, client.ErrOutcomeUnknown) {
					t.Fatalf("error %v has the wrong class", err)
				}
			})
		}
	}
}

func TestCancellationIsAnUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	url := startServer(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		cancel()
		<-r.Context().Done()
	})
	_, err := newClient(t, client.Config{Endpoints: []string{url}, AttemptTimeout: time.Hour}).Checkout(ctx, newCheckout("key"))
	if !errors.Is(err, client.ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v, expected an unknown outcome caused by cancellation", err)
	}
}

func TestCloseEndsCallsAfterTheirCurrentAttempt(t *testing.T) {
	var arrivalCount atomic.Int64
	closed := make(chan struct{})
	url := startServer(t, answerCheckouts(func(key string) (int, string) {
		if key == "shed" {
			return 429, formatProblem("overloaded")
		}
		arrivalCount.Add(1)
		<-closed
		return 201, orderBody
	}))
	c := newClient(t, client.Config{Endpoints: []string{url}, AttemptTimeout: time.Minute, RetryTimeout: time.Minute})
	var callers sync.WaitGroup
	checkResult := func(key string, expected error) {
		if _, err := c.Checkout(t.Context(), newCheckout(key)); !errors.Is(err, expected) {
			t.Errorf("key %s got the error %v, expected %v", key, err, expected)
		}
	}
	callers.Go(func() { checkResult("shed", client.ErrClosed) })
	callers.Go(func() { checkResult("in progress", nil) })
	waitForCount(t, &arrivalCount, 1)
	c.Close()
	close(closed)
	callers.Wait()
	checkResult("later", client.ErrClosed)
}

func TestShedReadsAreRetriedWithinBudget(t *testing.T) {
	const readerCount, retryTimeout = 4000, 500 * time.Millisecond
	var attemptCount atomic.Int64
	url := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		attemptCount.Add(1)
		http.Error(w, formatProblem("overloaded"), http.StatusTooManyRequests)
	})
	c := newClient(t, client.Config{Endpoints: []string{url}, AttemptTimeout: time.Minute, RetryTimeout: retryTimeout, DisableRouting: true})
	var readers sync.WaitGroup
	startedAt := time.Now()
	for range readerCount {
		readers.Go(func() {
			if _, err := c.GetAvailability(t.Context(), "tent"); !errors.Is(err, client.Overloaded) || errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("got the error %v, expected %v", err, client.Overloaded)
			}
		})
	}
	readers.Wait()
	if retryCount, limit := attemptCount.Load()-readerCount, 100+int64(1600*time.Since(startedAt).Seconds()); retryCount > limit {
		t.Errorf("%d reads made %d retries, expected at most %d", readerCount, retryCount, limit)
	}
}

func TestFailedNodeIsAvoided(t *testing.T) {
	var failedCount atomic.Int64
	failing := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			failedCount.Add(1)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	healthy := startServer(t, answerCheckouts(func(string) (int, string) { return 201, orderBody }))
	c := newClient(t, client.Config{Endpoints: []string{failing, healthy}, AttemptTimeout: time.Minute, MaxConnections: 1})
	for range 100 {
		if _, err := c.Checkout(t.Context(), newCheckout("key")); err != nil {
			t.Fatal(err)
		}
	}
	if failedCount.Load() != 1 {
		t.Fatalf("the failing node got %d checkouts, expected 1", failedCount.Load())
	}
}

func TestInvalidatedCursorIsATypedError(t *testing.T) {
	url := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, formatProblem("cursor_invalidated"), http.StatusGone)
	})
	_, err := newClient(t, client.Config{Endpoints: []string{url}}).GetEvents(t.Context(), client.ListOptions{Cursor: "old"})
	if !errors.Is(err, client.CursorInvalidated) {
		t.Fatalf("got %v, expected %v", err, client.CursorInvalidated)
	}
}

func TestCheckoutBatchRetriesOnlyUnansweredItems(t *testing.T) {
	var seen sync.Map
	url := startServer(t, answerCheckouts(func(key string) (int, string) {
		_, isRetry := seen.Swap(key, true)
		if isShed := strings.HasSuffix(key, "7"); isShed && !isRetry {
			return 429, formatProblem("overloaded")
		} else if !isShed && isRetry {
			t.Errorf("key %s was resent after its answer", key)
		}
		return 201, fmt.Sprintf(`{"order_id":%q}`, key)
	}))
	checkouts := []client.CheckoutRequest{newCheckout("line\r\nbreak")}
	for i := range 2500 {
		checkouts = append(checkouts, newCheckout(fmt.Sprint(i)))
	}
	results := newClient(t, client.Config{Endpoints: []string{url}, AttemptTimeout: time.Minute}).CheckoutBatch(t.Context(), checkouts)
	if !errors.Is(results[0].Err, client.InvalidRequest) {
		t.Errorf("a key with a line break got %v", results[0].Err)
	}
	for i, result := range results[1:] {
		if result.Err != nil || result.Order.OrderID != fmt.Sprint(i) {
			t.Fatalf("result %d is %+v", i, result)
		}
	}
}

func TestLongListHasItsPagesInOrderUpToAnError(t *testing.T) {
	const pageCount = 30
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		index, _ := strconv.Atoi(r.FormValue("cursor"))
		if index == pageCount {
			http.Error(w, formatProblem("cursor_invalidated"), http.StatusGone)
			return
		}
		_, _ = fmt.Fprintf(w, `{"data":[{"total":%d}],"next_cursor":"%d"}`, index, index+1)
	})
	orders := newClient(t, client.Config{Endpoints: []string{url}}).ListOrders(t.Context(), client.ListOptions{})
	for _, limit := range []int64{3, pageCount + 10} {
		var count int64
		for order, err := range orders {
			if count < pageCount && (err != nil || order.Total != count) || count >= pageCount && !errors.Is(err, client.CursorInvalidated) {
				t.Fatalf("element %d is the total %d with error %v", count, order.Total, err)
			}
			count++
			if count == limit {
				break
			}
		}
		if count != min(limit, pageCount+1) {
			t.Fatalf("the list had %d elements with the limit %d", count, limit)
		}
	}
}

// The server sheds everything until the whole backlog has arrived, and then answers everything. The newest checkouts are
// submitted once retries have begun: a batch that is in flight or in its backoff is not waiting, so any other can precede it.
func TestShedCheckoutsAreRetriedOldestFirstWithinBudget(t *testing.T) {
	const checkoutCount, newestCount, phaseRetryCount = 5000, 100, 500
	var shedCount atomic.Int64
	var isShedding atomic.Bool
	isShedding.Store(true)
	url := startServer(t, answerCheckouts(func(string) (int, string) {
		if isShedding.Load() {
			shedCount.Add(1)
			return 429, formatProblem("overloaded")
		}
		return 201, orderBody
	}))
	c := newClient(t, client.Config{Endpoints: []string{url}, BatchSize: 1000, AttemptTimeout: time.Minute, RetryTimeout: time.Minute})
	var answers sync.WaitGroup
	var retriedTwiceCount atomic.Int64
	startedAt := time.Now()
	for i := range checkoutCount {
		if i == checkoutCount-newestCount {
			waitForCount(t, &shedCount, int64(i)+phaseRetryCount)
		}
		answers.Add(1)
		c.Submit(&client.Submission{Request: newCheckout(fmt.Sprint(i)), OnReply: func(reply client.Reply) {
			if reply.StatusCode != http.StatusCreated {
				t.Errorf("checkout %d got the reply %+v", i, reply)
			}
			if reply.AttemptCount > 2 && i >= checkoutCount-newestCount {
				retriedTwiceCount.Add(1)
			}
			answers.Done()
		}})
	}
	waitForCount(t, &shedCount, checkoutCount+2*phaseRetryCount)
	isShedding.Store(false)
	// Without answers, the budget is 1,600 retries per second.
	if retryCount, limit := shedCount.Load()-checkoutCount, 100+int64(1600*time.Since(startedAt).Seconds()); retryCount > limit {
		t.Errorf("%d retries were shed, expected at most %d", retryCount, limit)
	}
	answers.Wait()
	if count := retriedTwiceCount.Load(); count > 0 {
		t.Errorf("%d of the %d newest checkouts were retried while older ones waited", count, newestCount)
	}
}

// A storefront's deadlines are far shorter than RetryTimeout, so under overload most of the oldest checkouts are abandoned.
func TestShedCheckoutsGetNoAttemptOutsideBudget(t *testing.T) {
	const checkoutCount = 20_000
	var attemptCount atomic.Int64
	url := startServer(t, answerCheckouts(func(string) (int, string) {
		attemptCount.Add(1)
		return 429, formatProblem("overloaded")
	}))
	c := newClient(t, client.Config{Endpoints: []string{url}, BatchSize: 1000, AttemptTimeout: time.Minute, RetryTimeout: time.Second})
	var callers sync.WaitGroup
	for i := range checkoutCount {
		callers.Go(func() {
			if _, err := c.Checkout(t.Context(), newCheckout(fmt.Sprint(i))); !errors.Is(err, client.Overloaded) || !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("got the error %v, expected an unknown outcome with the code overloaded", err)
			}
		})
	}
	callers.Wait()
	if attemptCount.Load() > checkoutCount*3/2 {
		t.Errorf("%d checkouts made %d attempts", checkoutCount, attemptCount.Load())
	}
}

func TestAbandonedCheckoutsAreNotSentAndUseNoBudget(t *testing.T) {
	const abandonedCount = 20_000 // Their budget would take over 12 s.
	var shedKeys sync.Map
	var shedCount, lateCount atomic.Int64
	var isAbandoned atomic.Bool
	url := startServer(t, answerCheckouts(func(key string) (int, string) {
		_, isRetry := shedKeys.Swap(key, true)
		switch {
		case !isRetry:
			shedCount.Add(1)
		case key == "awaited":
			return 201, orderBody
		case isAbandoned.Load():
			lateCount.Add(1)
		}
		return 429, formatProblem("overloaded")
	}))
	c := newClient(t, client.Config{Endpoints: []string{url}, BatchSize: 1000, AttemptTimeout: time.Minute, RetryTimeout: time.Minute})
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for i := range abandonedCount {
		callers.Go(func() { _, _ = c.Checkout(ctx, newCheckout(fmt.Sprint(i))) })
	}
	waitForCount(t, &shedCount, abandonedCount)
	cancel()
	callers.Wait()
	isAbandoned.Store(true)
	ctx, cancel = context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if _, err := c.Checkout(ctx, newCheckout("awaited")); err != nil {
		t.Errorf("the checkout behind the abandoned ones got %v", err)
	}
	// Batches that were in flight at the cancellation still arrive.
	if count := lateCount.Load(); count > abandonedCount/10 {
		t.Errorf("%d of %d checkouts were resent after their context had ended", count, abandonedCount)
	}
}
