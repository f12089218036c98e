package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

func TestClientLacksOperatorCallsAsExpected(t *testing.T) {
	var methodNames strings.Builder
	for method := range reflect.TypeFor[*client.Client]().Methods() {
		methodNames.WriteString(method.Name + " ")
	}
	if !strings.Contains(methodNames.String(), "GetStatus ") {
		t.Fatalf("the methods %s lack GetStatus", &methodNames)
	}
	for _, subject := range []string{"TrustDisk", "Faults", "Stats", "Overview", "Metrics", "Health"} {
		if strings.Contains(methodNames.String(), subject) {
			t.Logf("the bug did not show for %s; remove it from the test", subject)
		} else {
			t.Logf("expected failure: no method's name contains %s", subject)
		}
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
	for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(time.Millisecond) {
		if count := connectedNodeCount.Load(); count > maxConnections {
			t.Logf("expected failure: %d nodes have a connection with MaxConnections %d", count, maxConnections)
			return
		}
	}
	t.Log("the bug did not show; remove the test if it is fixed")
}

// The listener stands for a TCP load balancer, which chooses a cluster when it accepts a connection.
func TestOpenConnectionReadsOldClusterAsExpected(t *testing.T) {
	type clusterKey struct{}
	var currentCluster atomic.Value
	currentCluster.Store("old")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, `{"sku":%q}`, r.Context().Value(clusterKey{}))
	}))
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, clusterKey{}, currentCluster.Load())
	}
	server.Start()
	t.Cleanup(server.Close)
	c := newClient(t, client.Config{Endpoints: []string{server.URL}, AttemptTimeout: time.Hour, DisableRouting: true, DisableHTTP2: true})
	readCluster := func() string {
		row, err := c.GetSKU(t.Context(), "tent")
		if err != nil {
			t.Fatal(err)
		}
		return row.SKU
	}
	if cluster := readCluster(); cluster != "old" {
		t.Fatalf("the first read reached the cluster %q, expected the old one", cluster)
	}
	currentCluster.Store("new")
	for start := time.Now(); time.Since(start) < 6*time.Second; time.Sleep(100 * time.Millisecond) { // A change in DNS takes 5 s.
		readCluster()
	}
	if readCluster() == "old" {
		t.Log("expected failure: a read reached the old cluster 6 s after the switch")
	} else {
		t.Log("the bug did not show; remove the test if it is fixed")
	}
	server.CloseClientConnections()
	if cluster := readCluster(); cluster != "new" {
		t.Errorf("a read reached the cluster %q after the connections were closed, expected the new one", cluster)
	}
}
