package haproxy

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// While any order group is down, a ready node answers /readyz only after its ping's timeout.
func TestSlowReadinessCheckKeepsRequestsFromUnreadyNode(t *testing.T) {
	const pingTimeout = 700 * time.Millisecond
	clusterConfig := createConfig(t)
	checkCounts := make([]atomic.Int32, len(clusterConfig.Nodes))
	for i := range clusterConfig.Nodes {
		server := newNodeServer(t, nil)
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				time.Sleep(pingTimeout)
				checkCounts[i].Add(1)
			}
			if i == 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		server.Start()
		clusterConfig.Nodes[i].APIAddress = server.Listener.Addr().String()
	}
	p := startEditedProxy(t, Options{}, clusterConfig, strings.Clone)
	clustertest.WaitUntil(t, "only ready nodes get requests", func() error {
		for i := range checkCounts {
			if checkCounts[i].Load() < 2 {
				return fmt.Errorf("node %d has no result of a check", i)
			}
		}
		conn := p.dial()
		defer conn.Close()
		for range clusterConfig.Nodes {
			sendRequest(t, conn, "GET /v1/accounts", keyHeader)
			if err := checkStatus(conn, http.StatusOK); err != nil {
				return err
			}
		}
		return nil
	})
}

// A leader whose certificate is refused still passes the plain checks. A closed port fails its connections in the same way.
func TestFailedConnectionToLeaderIsRetriedAtOtherMember(t *testing.T) {
	clusterConfig := createConfig(t)
	leader := &clusterConfig.Nodes[0]
	var checkCount atomic.Int32
	for i := range clusterConfig.Nodes {
		server := newNodeServer(t, nil)
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("leader_of") && i > 0 {
				checkCount.Add(1)
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		server.Start()
		clusterConfig.Nodes[i].APIAddress = server.Listener.Addr().String()
	}
	uncheckedServer := regexp.MustCompile(regexp.QuoteMeta(leader.APIAddress) + `( .*track )`)
	closedAddress := devcluster.FormatLoopbackAddress(clustertest.ReservePorts(t, 1))
	p := startEditedProxy(t, Options{}, clusterConfig, func(text string) string { return uncheckedServer.ReplaceAllString(text, closedAddress+"$1") })
	clustertest.WaitUntil(t, "the proxy knows the leader", func() error {
		if count := int(checkCount.Load()); count < 3*len(clusterConfig.Layout.Groups)*len(clusterConfig.Nodes) {
			return fmt.Errorf("the followers have answered %d checks", count)
		}
		return nil
	})
	clustertest.WaitUntil(t, "the lists are answered", func() error {
		conn := p.dial()
		defer conn.Close()
		for range 20 {
			sendRequest(t, conn, "GET /v1/customers/alice/orders", keyHeader)
			if err := checkStatus(conn, http.StatusOK); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestHoldRequestsAndAvailabilityLookupsAreResent(t *testing.T) {
	for _, target := range []string{"GET /v1/holds/h-0001", "POST /v1/holds/h-0001/release", "POST /v1/lookups/availability"} {
		t.Run(target, func(t *testing.T) {
			var count atomic.Int64
			conn := startProxy(t, Options{}, func(w http.ResponseWriter, _ *http.Request) {
				if count.Add(1) == 1 {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			}).dial()
			sendRequest(t, conn, target, "Accept: */*")
			expectStatus(t, conn, http.StatusOK)
		})
	}
}
