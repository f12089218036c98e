package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

func TestSubmitReadReportsWhatBlockingReadsDo(t *testing.T) {
	var hasFailed atomic.Bool
	endpoint := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !hasFailed.Swap(true):
			http.Error(w, formatProblem("unavailable"), http.StatusServiceUnavailable)
		case r.URL.Path == "/v1/skus/missing":
			http.Error(w, formatProblem("not_found"), http.StatusNotFound)
		default:
			w.Header().Set("ETag", `"7"`)
			_, _ = fmt.Fprintf(w, `{"sku":%q}`, r.URL.EscapedPath())
		}
	})
	c, replies := newClient(t, client.Config{Endpoints: []string{endpoint}, DisableRouting: true}), make(chan client.Reply, 1)
	read := &client.Read{OnReply: func(reply client.Reply) {
		reply.Body = bytes.Clone(reply.Body)
		replies <- reply
	}}
	longName := strings.Repeat("n", 128)
	for _, test := range []struct {
		kind                    client.ReadKind
		name, key, expectedPath string
		expectedErr             error
	}{
		{kind: client.ReadSKU, name: "a/b", expectedPath: "/v1/skus/a%2Fb"},
		{kind: client.ReadAvailability, name: longName, expectedPath: "/v1/skus/" + longName + "/availability"},
		{kind: client.ReadOutcome, name: "..", key: "cart/1", expectedPath: "/v1/customers/%2E%2E/checkouts/cart%2F1"},
		{kind: client.ReadAccount, name: "alice", key: "ignored", expectedPath: "/v1/customers/alice/account"},
		{kind: client.ReadSKU, name: "missing", expectedErr: client.NotFound},
		{kind: client.ReadSKU, expectedErr: client.InvalidRequest},
		{kind: client.ReadOutcome, name: "alice", expectedErr: client.InvalidRequest},
		{kind: 200, name: "alice", expectedErr: client.InvalidRequest},
		{kind: client.ReadOrder, name: "00a1-7", expectedPath: "/v1/orders/00a1-7"},
		{kind: client.ReadCharge, name: "00a1-7", expectedPath: "/v1/charges/00a1-7"},
	} {
		read.Kind, read.Name, read.Key = test.kind, test.name, test.key
		c.SubmitRead(read)
		var row client.SKU
		reply := <-replies
		if err := reply.DecodeRow(&row); !errors.Is(err, test.expectedErr) || row.SKU != test.expectedPath || err == nil && row.ETag != `"7"` {
			t.Errorf("%+v returned %+v, %v", test, row, err)
		}
	}
}

// On slow links, a read of a popular SKU waits longer than AttemptTimeout for its reservations, at every attempt.
func TestReadTimeoutDoublesAfterEachTimeout(t *testing.T) {
	const attemptTimeout = 400 * time.Millisecond
	var attemptCount atomic.Int64
	endpoint := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/skus/popular" {
			return
		}
		if attemptCount.Add(1) <= 2 {
			<-r.Context().Done()
		} else {
			_, _ = fmt.Fprint(w, `{"sku":"popular"}`)
		}
	})
	c := newClient(t, client.Config{Endpoints: []string{endpoint}, DisableRouting: true, AttemptTimeout: attemptTimeout, RetryTimeout: time.Minute})
	start := time.Now()
	if _, err := c.GetSKU(t.Context(), "popular"); err != nil {
		t.Fatal(err)
	}
	// A slow machine can only lengthen the two attempts.
	if elapsed := time.Since(start); elapsed < 3*attemptTimeout {
		t.Errorf("two timeouts took %v, expected at least %v", elapsed, 3*attemptTimeout)
	}
}
