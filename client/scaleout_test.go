package client_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// scaledOutCluster has fifteen servers, five for each kind of group, which all answer reads of SKUs with one function.
// closedCount is the number of closed connections to the inventory leader.
type scaledOutCluster struct {
	client      *client.Client
	closedCount atomic.Int64
}

func startScaledOutCluster(t *testing.T, attemptTimeout time.Duration, readStock func() int64) *scaledOutCluster {
	cluster, routing := new(scaledOutCluster), client.Routing{SlotCount: 16384, Hash: "crc32-ieee"}
	var isRouted atomic.Bool
	var servers []*httptest.Server
	for _, kind := range []string{"order", "inventory", "payment"} {
		route := client.GroupRoute{Group: kind, Kind: kind, EndSlot: routing.SlotCount}
		for member := range 5 {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/v1/skus/tent":
					_, _ = fmt.Fprintf(w, `{"stock":%d}`, readStock())
				case strings.HasPrefix(r.URL.Path, "/v1/skus/"):
					isRouted.Store(kind == "inventory")
					_, _ = fmt.Fprint(w, `{}`)
				default:
					_ = json.NewEncoder(w).Encode(routing)
				}
			}))
			server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
				if state == http.StateClosed && kind == "inventory" && member == 0 {
					cluster.closedCount.Add(1)
				}
			}
			servers, route.APIAddresses = append(servers, server), append(route.APIAddresses, server.Listener.Addr().String())
		}
		route.LeaderAPIAddress = route.APIAddresses[0]
		routing.Groups = append(routing.Groups, route)
	}
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	cluster.client = newClient(t, client.Config{Endpoints: []string{servers[0].URL}, BatchSize: 100, AttemptTimeout: attemptTimeout})
	for !isRouted.Load() {
		if _, err := cluster.client.GetSKU(t.Context(), "other"); err != nil {
			t.Fatal(err)
		}
	}
	return cluster
}

func TestConcurrentSKUReadsShareOnlyLaterRequests(t *testing.T) {
	const readerCount, readCount = 100, 20
	var version, requestCount atomic.Int64
	cluster := startScaledOutCluster(t, time.Minute, func() int64 {
		requestCount.Add(1)
		defer time.Sleep(5 * time.Millisecond)
		return version.Load()
	})
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			for range readCount {
				written := version.Add(1)
				if sku, err := cluster.client.GetSKU(t.Context(), "tent"); err != nil || sku.Stock < written {
					t.Errorf("got %+v and error %v, expected a stock of at least %d", sku, err, written)
				}
			}
		})
	}
	readers.Wait()
	if count := requestCount.Load(); count > readerCount*readCount/2 {
		t.Errorf("%d reads made %d requests", readerCount*readCount, count)
	}
}

func TestLateResponseKeepsItsConnectionAndIsNotReturned(t *testing.T) {
	var requestCount atomic.Int64
	released, answered := make(chan struct{}), make(chan struct{})
	cluster := startScaledOutCluster(t, 300*time.Millisecond, func() int64 {
		number := requestCount.Add(1)
		if number == 1 {
			<-released
			close(answered)
		}
		return number
	})
	for i := range 20 {
		if sku, err := cluster.client.GetSKU(t.Context(), "tent"); err != nil || sku.Stock == 1 {
			t.Errorf("read %d got %+v and error %v, expected the answer to a later request than the first", i, sku, err)
		}
		if i == 0 {
			close(released)
			<-answered
		}
		time.Sleep(20 * time.Millisecond)
	}
	if count := cluster.closedCount.Load(); count > 0 {
		t.Errorf("the client closed %d connections to the leader, expected 0", count)
	}
}
