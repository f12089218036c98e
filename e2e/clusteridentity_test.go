package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestCommandsRefuseAnotherClusterAtTheSameAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	outdated := copyCommandConfig(t, c, c.GetConfig().ClusterID, strings.Repeat("a", 32))
	for _, arguments := range [][]string{{"backup", "--out", t.TempDir()}, {"audit"}, {"status"}, {"stop-writes"}} {
		output, err := clustertest.RunCommand(t, append(arguments, "--config", outdated)...)
		if err == nil || !strings.Contains(output+err.Error(), c.GetConfig().ClusterID) {
			t.Errorf("%s returned the error %v, expected one with the answering cluster's ID", arguments[0], err)
		}
	}
	requireDepositResult(t, c, "still served", "created_at")
}

// startBalancer returns a client whose only endpoint leads to c, and a function that makes successor answer instead.
func startBalancer(t *testing.T, c *clustertest.Cluster, successor http.HandlerFunc) (store *client.Client, switchCluster func()) {
	target, err := url.Parse(c.ListAPIURLs()[0])
	c.RequireNoError(err)
	var isSwitched, hasRead atomic.Bool
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/skus/tent" {
			hasRead.Store(true)
		}
		if isSwitched.Load() {
			successor(w, r)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(balancer.Close)
	store = openGoClient(t, client.Config{Endpoints: []string{balancer.URL}, Token: c.Tokens.Admin[0]})
	clustertest.WaitUntil(t, "reads bypass the endpoint", func() error {
		if _, err := store.GetSKU(t.Context(), "tent"); err != nil || !hasRead.Swap(false) {
			return err
		}
		return errors.New("the endpoint got the read")
	})
	return store, func() { isSwitched.Store(true) }
}

func TestClientLeavesClusterThatItsEndpointHasLeft(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	createShop(t, c, 10, 1000)
	successor := func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/routing":
			_, _ = io.WriteString(w, `{"cluster_id":"successor"}`)
		case r.URL.Path == "/v1/skus/tent":
			http.Error(w, `{"code":"not_found"}`, http.StatusNotFound)
		case r.URL.Query().Has("cursor"):
			_, _ = io.WriteString(w, `{"data":[{"order_id":"second"}],"next_cursor":null}`)
		default:
			_, _ = io.WriteString(w, `{"data":[{"order_id":"first"}],"next_cursor":"next"}`)
		}
	}
	store, switchCluster := startBalancer(t, c, successor)
	switchCluster()
	clustertest.WaitUntil(t, "the successor answers, although the old cluster still serves", func() error {
		if _, err := store.GetSKU(t.Context(), "tent"); !errors.Is(err, client.NotFound) {
			return fmt.Errorf("the read returned the error %w, expected not_found", err)
		}
		return nil
	})

	store, switchCluster = startBalancer(t, c, successor)
	switchCluster()
	time.Sleep(5 * time.Second)
	if _, err := store.GetSKU(t.Context(), "tent"); !errors.Is(err, client.NotFound) {
		t.Errorf("the first read after an idle period returned the error %v, expected not_found", err)
	}

	store, switchCluster = startBalancer(t, c, successor)
	retireCluster(t, c)
	switchCluster()
	var orderIDs []string
	for order, err := range store.ListCustomerOrders(t.Context(), "alice", client.ListOptions{}) {
		c.RequireNoError(err)
		orderIDs = append(orderIDs, order.OrderID)
	}
	if len(orderIDs) != 2 {
		t.Errorf("the first list after the switch has the orders %v, expected both of the successor's", orderIDs)
	}
}

func TestReadOfStoppedClusterNeedsNoEndpoint(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	createShop(t, c, 10, 1000)
	store, failEndpoint := startBalancer(t, c, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	c.RequireCommand("stop-writes")
	failEndpoint()
	_, err := store.GetSKU(t.Context(), "tent")
	c.RequireNoError(err)
}
