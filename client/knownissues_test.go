package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func TestClientLacksOperatorCallsAsExpected(t *testing.T) {
	var methodNames strings.Builder
	for method := range reflect.TypeFor[*client.Client]().Methods() {
		methodNames.WriteString(method.Name + " ")
	}
	if !strings.Contains(methodNames.String(), "GetStatus ") {
		t.Fatalf("the methods %s lack GetStatus", &methodNames)
	}
	for _, subject := range []string{"RecoverQuorum", "Faults", "Stats", "Overview", "Metrics", "Health"} {
		knownissue.ExpectFailure(t, knownissue.Deterministic, !strings.Contains(methodNames.String(), subject), "no method's name contains %s", subject)
	}
}

// Another patch applies between each read of the ETag and the arrival of its PATCH, as it does beside a distant client.
func TestPatchBesideFrequentPatcherGets412AsExpected(t *testing.T) {
	var version atomic.Int64
	endpoint := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		switch condition := r.Header.Get("If-Match"); {
		case r.Method != http.MethodPatch:
			w.Header().Set("ETag", fmt.Sprintf(`"%d"`, version.Load()))
			_, _ = io.WriteString(w, `{"sku":"tent"}`)
		case condition != "" && condition != fmt.Sprintf(`"%d"`, version.Add(1)):
			w.WriteHeader(http.StatusPreconditionFailed)
			_, _ = io.WriteString(w, formatProblem("precondition_failed"))
		default:
			_, _ = io.WriteString(w, `{"price":1}`)
		}
	})
	c := newClient(t, client.Config{Endpoints: []string{endpoint}, AttemptTimeout: time.Hour, BulkAttemptTimeout: time.Hour, RetryTimeout: time.Second, DisableRouting: true})
	_, err := c.PatchSKU(t.Context(), "tent", client.SKUPatch{Price: new(int64(1))})
	if err != nil && !errors.Is(err, client.PreconditionFailed) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "a patch without IfMatch got 412 in all %d attempts", version.Load())
}

func TestFirstConnectionsExceedMaxConnectionsAsExpected(t *testing.T) {
	const nodeCount, maxConnections = 3, 1
	var endpoints []string
	var connectedNodeCount atomic.Int64
	for range nodeCount {
		var hasConnection atomic.Bool
		endpoints = append(endpoints, startServer(t, func(http.ResponseWriter, *http.Request) {
			if !hasConnection.Swap(true) {
				connectedNodeCount.Add(1)
			}
			<-t.Context().Done() // The unanswered requests keep their connection open.
		}))
	}
	c := newClient(t, client.Config{Endpoints: endpoints, AttemptTimeout: time.Hour, DisableRouting: true, MaxConnections: maxConnections})
	for range 100 {
		c.Submit(&client.Submission{Request: newCheckout("key"), OnReply: func(client.Reply) {}})
	}
	waitForCount(t, &connectedNodeCount, maxConnections)
	for start := time.Now(); connectedNodeCount.Load() <= maxConnections && time.Since(start) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	count := connectedNodeCount.Load()
	knownissue.ExpectFailure(t, knownissue.Deterministic, count > maxConnections, "%d nodes have a connection with MaxConnections %d", count, maxConnections)
}
