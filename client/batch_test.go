package client_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// A node stores a decline only while its request is open.
func TestBatchEndsWithTheContextsOfAllItsItems(t *testing.T) {
	t.Parallel()
	requests := make(chan context.Context, 10)
	url := startServer(t, func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		requests <- r.Context()
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	})
	c := newClient(t, client.Config{Endpoints: []string{url}, DisableRouting: true, BatchSize: 2, BatchDelay: time.Hour, AttemptTimeout: time.Hour})
	var cancels []context.CancelFunc
	for _, key := range []string{"a", "b"} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cancels = append(cancels, cancel)
		go func() {
			_, _ = c.Checkout(ctx, client.CheckoutRequest{CustomerID: "ann", IdempotencyKey: key, Lines: []client.Line{{SKU: "tent", Quantity: 1}}})
		}()
	}
	request := <-requests
	cancels[0]()
	if time.Sleep(500 * time.Millisecond); request.Err() != nil {
		t.Fatal("the request has ended while one of its items waits")
	}
	cancels[1]()
	select {
	case <-request.Done():
	case <-time.After(20 * time.Second):
		t.Fatal("the request is open 20 s after all its items have ended")
	}
}
