package client_test

import (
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
