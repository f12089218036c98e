package e2e

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestCancelledItemOfBatchStoresNoLaterDecline(t *testing.T) {
	t.Parallel()
	requireCommitAfterCancellation(t, 2)
}

func TestCancelledCallStoresNoLaterDecline(t *testing.T) {
	t.Parallel()
	requireCommitAfterCancellation(t, 0)
}

// requireCommitAfterCancellation delays a request in a proxy, which passes on a cancellation, until one call has ended and the SKU is off sale.
func requireCommitAfterCancellation(t *testing.T, batchSize int) {
	c := clustertest.Start(t, clustertest.Options{})
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"tent","price":1,"stock":5}]}`)
	target, err := url.Parse(c.ListAPIURLs()[0])
	c.RequireNoError(err)
	received, released, answered := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var firstRequest sync.Once
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			return
		}
		firstRequest.Do(func() {
			defer close(answered)
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			close(received)
			select {
			case <-released:
				httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
			case <-r.Context().Done():
			}
		})
	}))
	t.Cleanup(proxy.Close)
	store, err := client.New(client.Config{
		Endpoints: []string{proxy.URL}, Token: c.Tokens.Admin[0], DisableRouting: true, DisableHTTP2: true, BatchSize: batchSize, BatchDelay: time.Hour, AttemptTimeout: time.Hour,
	})
	c.RequireNoError(err)
	defer store.Close()
	newCheckout := func(key string) client.CheckoutRequest {
		return client.CheckoutRequest{
			CustomerID: "ann", IdempotencyKey: key, Lines: []client.Line{{SKU: "tent", Quantity: 1, UnitPrice: 1}}, Payment: client.Payment{Authorization: key, Amount: 1},
		}
	}
	if batchSize > 0 {
		go func() { _, _ = store.Checkout(t.Context(), newCheckout("waiting")) }()
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-received
		cancel()
	}()
	if _, err := store.Checkout(ctx, newCheckout("cancelled")); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("the cancelled call returned %v, expected ErrOutcomeUnknown", err)
	}
	requireCatalogWrite(t, c, patchTent, `{"on_sale":false}`)
	close(released)
	<-answered
	requireCatalogWrite(t, c, patchTent, `{"on_sale":true}`)

	direct, err := client.New(client.Config{Endpoints: c.ListAPIURLs(), Token: c.Tokens.Admin[0]})
	c.RequireNoError(err)
	defer direct.Close()
	if _, err := direct.Checkout(t.Context(), newCheckout("cancelled")); err != nil {
		t.Errorf("the retry returned %v, although the SKU was on sale during both calls", err)
	}
}
