package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// A node stores a decline only while its request is open.
func TestBatchEndsWithAnyItemAndOthersShareNoFurtherCancellation(t *testing.T) {
	t.Parallel()
	type batchRequest struct {
		keys  string
		ended <-chan struct{}
	}
	requests := make(chan batchRequest, 10)
	url := startServer(t, func(_ http.ResponseWriter, r *http.Request) {
		var batch struct{ Checkouts []client.CheckoutRequest }
		if json.NewDecoder(r.Body).Decode(&batch) != nil {
			return
		}
		var keys []string
		for _, checkout := range batch.Checkouts {
			keys = append(keys, checkout.IdempotencyKey)
		}
		slices.Sort(keys)
		requests <- batchRequest{strings.Join(keys, ""), r.Context().Done()}
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	})
	c := newClient(t, client.Config{Endpoints: []string{url}, DisableRouting: true, BatchSize: 4, BatchDelay: time.Hour, AttemptTimeout: time.Hour})
	cancels := map[string]context.CancelFunc{}
	for _, keys := range []string{"a", "b", "cd"} {
		ctx, cancel := context.WithCancel(t.Context())
		cancels[keys] = cancel
		for _, key := range keys {
			go func() { _, _ = c.Checkout(ctx, newCheckout(string(key))) }()
		}
	}
	cancelAndWait := func(keys string, request batchRequest) {
		t.Helper()
		cancels[keys]()
		select {
		case <-request.ended:
		case <-time.After(20 * time.Second):
			t.Fatalf("the batch of the keys %q is open 20 s after the context of %q has ended", request.keys, keys)
		}
	}
	cancelAndWait("a", <-requests)
	first, second := <-requests, <-requests
	if first.keys > second.keys {
		first, second = second, first
	}
	if first.keys != "b" || second.keys != "cd" {
		t.Fatalf("the keys were sent again as %q and %q, expected one batch for each context", first.keys, second.keys)
	}
	cancelAndWait("b", first)
	select {
	case <-second.ended:
		t.Error("a batch has ended with the context of another")
	default:
	}
	cancelAndWait("cd", second)
}
