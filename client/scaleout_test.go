package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// scaledOutCluster has fifteen servers, five for each kind of group, which all answer reads of SKUs with one function.
type scaledOutCluster struct {
	client           *client.Client
	routing          atomic.Pointer[client.Routing]
	inventoryServers []*httptest.Server
	// closedCount is the number of closed connections to the inventory leader.
	closedCount atomic.Int64
	shedCount   atomic.Int64
}

func startScaledOutCluster(t *testing.T, config client.Config, readStock func() int64) *scaledOutCluster {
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
				case r.URL.Path == "/v1/skus/shed/availability":
					cluster.shedCount.Add(1)
					http.Error(w, formatProblem("overloaded"), http.StatusTooManyRequests)
				case strings.HasPrefix(r.URL.Path, "/v1/skus/"):
					isRouted.Store(kind == "inventory")
					_, _ = fmt.Fprint(w, `{}`)
				default:
					_ = json.NewEncoder(w).Encode(cluster.routing.Load())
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
	cluster.routing.Store(&routing)
	cluster.inventoryServers = servers[5:10]
	for _, server := range servers {
		server.Start()
		t.Cleanup(server.Close)
	}
	config.Endpoints, config.BatchSize = []string{servers[0].URL}, 100
	cluster.client = newClient(t, config)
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
	cluster := startScaledOutCluster(t, client.Config{AttemptTimeout: time.Minute}, func() int64 {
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
	cluster := startScaledOutCluster(t, client.Config{AttemptTimeout: 300 * time.Millisecond}, func() int64 {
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

func TestClientFollowsGroupToReplacedMachines(t *testing.T) {
	cluster := startScaledOutCluster(t, client.Config{RetryTimeout: 10 * time.Second}, func() int64 { return 1 })
	routing := *cluster.routing.Load()
	routing.Groups = slices.Clone(routing.Groups)
	inventory := &routing.Groups[1]
	inventory.APIAddresses = nil
	for range cluster.inventoryServers {
		url := startServer(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, `{"stock":2}`) })
		inventory.APIAddresses = append(inventory.APIAddresses, strings.TrimPrefix(url, "http://"))
	}
	inventory.LeaderAPIAddress = inventory.APIAddresses[0]
	cluster.routing.Store(&routing)
	for _, server := range cluster.inventoryServers {
		server.Close()
	}
	if sku, err := cluster.client.GetSKU(t.Context(), "tent"); err != nil || sku.Stock != 2 {
		t.Fatalf("got %+v and error %v, expected the answer of a new machine", sku, err)
	}
}

// Only 32 reads of a group are retried at a time. The others must not each get an attempt long after RetryTimeout.
func TestReadsThatWaitForRetryEndAtRetryTimeout(t *testing.T) {
	const readerCount = 400
	cluster := startScaledOutCluster(t, client.Config{AttemptTimeout: time.Minute, RetryTimeout: 500 * time.Millisecond}, nil)
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			if _, err := cluster.client.GetAvailability(t.Context(), "shed"); !errors.Is(err, client.Overloaded) {
				t.Errorf("got the error %v, expected %v", err, client.Overloaded)
			}
		})
	}
	readers.Wait()
	if count := cluster.shedCount.Load(); count >= 2*readerCount {
		t.Errorf("%d reads made %d requests, expected at most 32 reads to be retried", readerCount, count)
	}
}
