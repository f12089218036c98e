package client

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/slowdns"
)

func TestClientConnectsAfterSlowNameResolution(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"sku":"tent"}`) }))
	defer server.Close()
	c, err := New(Config{Endpoints: []string{strings.Replace(server.URL, "127.0.0.1", slowdns.FormatHost(3*time.Second), 1)}, Token: "token", DisableRouting: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if sku, err := c.GetSKU(t.Context(), "tent"); err != nil || sku.SKU != "tent" {
		t.Fatalf("GetSKU returned %+v and the error %v", sku, err)
	}
}

func TestClientLeavesAddressThatItsEndpointNoLongerHas(t *testing.T) {
	t.Parallel()
	for i, disableHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprint("DisableHTTP2=", disableHTTP2), func(t *testing.T) {
			t.Parallel()
			port, released := "0", make(chan struct{})
			var heldCount, firstConnectionCount atomic.Int64
			for _, address := range []string{"127.0.0.1", "127.0.0.3"} {
				listener, err := net.Listen("tcp", net.JoinHostPort(address, port))
				if err != nil {
					t.Fatal(err)
				}
				_, port, _ = net.SplitHostPort(listener.Addr().String())
				server := &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasSuffix(r.URL.Path, "/held") {
						heldCount.Add(1)
						select {
						case <-released:
						case <-r.Context().Done():
						}
					}
					_, _ = fmt.Fprintf(w, `{"sku":%q}`, address)
				})}
				server.ConnState = func(_ net.Conn, state http.ConnState) {
					if address == "127.0.0.1" {
						firstConnectionCount.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
					}
				}
				server.Protocols.SetHTTP1(true)
				server.Protocols.SetUnencryptedHTTP2(true)
				go func() { _ = server.Serve(listener) }()
				defer server.Close()
			}
			host := slowdns.FormatHost(time.Duration(1+i) * time.Millisecond)
			slowdns.SetAddress(host, "127.0.0.1")
			c, err := New(Config{
				Endpoints: []string{"http://" + net.JoinHostPort(host, port)}, Token: "token", DisableRouting: true, DisableHTTP2: disableHTTP2, AttemptTimeout: time.Hour,
			})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			getAddress := func(sku string) string {
				row, err := c.GetSKU(t.Context(), sku)
				if err != nil {
					return err.Error()
				}
				return row.SKU
			}
			waitUntil := func(description string, condition func() bool) {
				for start := time.Now(); !condition(); time.Sleep(10 * time.Millisecond) {
					if time.Since(start) > time.Minute {
						t.Fatalf("timed out before %s", description)
					}
				}
			}
			heldResult := make(chan string, 1)
			go func() { heldResult <- getAddress("held") }()
			waitUntil("the held request arrived", func() bool { return heldCount.Load() > 0 })
			waitUntil("a request reached the first address", func() bool { return getAddress("tent") == "127.0.0.1" })

			slowdns.SetAddress(host, "")
			time.Sleep(6 * time.Second)
			if address := getAddress("tent"); address != "127.0.0.1" {
				t.Fatalf("while lookups fail, GetSKU returned %q, expected the first address", address)
			}

			slowdns.SetAddress(host, "127.0.0.3")
			waitUntil("only the held request used the first address", func() bool { return getAddress("tent") == "127.0.0.3" && firstConnectionCount.Load() == 1 })
			close(released)
			if address := <-heldResult; address != "127.0.0.1" || heldCount.Load() != 1 {
				t.Errorf("the request in progress returned %q after %d attempts, expected the first address after 1", address, heldCount.Load())
			}
			waitUntil("its connection closed", func() bool { return getAddress("tent") == "127.0.0.3" && firstConnectionCount.Load() == 0 })
		})
	}
}

// The routed node is no endpoint, and refuses calls as one of another cluster does.
func TestIdleClientClosesConnectionsToOldAddresses(t *testing.T) {
	t.Parallel()
	var openCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Checkoutdb-Cluster") != "" {
			w.WriteHeader(http.StatusMisdirectedRequest)
		}
		_, _ = io.WriteString(w, `{"sku":"tent"}`)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		openCount.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server.Start()
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	endpointName, nodeName := slowdns.FormatHost(3*time.Millisecond), slowdns.FormatHost(4*time.Millisecond)
	setAddresses := func(address string) {
		slowdns.SetAddress(endpointName, address)
		slowdns.SetAddress(nodeName, address)
	}
	setAddresses("127.0.0.1")
	c, err := New(Config{
		Endpoints: []string{"http://" + net.JoinHostPort(endpointName, port)}, Token: "token", DisableRouting: true, DisableHTTP2: true, AttemptTimeout: time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	group := &replicaGroup{clusterHeader: "new;routed"}
	c.mutex.Lock()
	group.leader.Store(c.getNode("http", net.JoinHostPort(nodeName, port), healthy))
	c.mutex.Unlock()
	r := request{group: group}
	r.Method, r.Path = http.MethodGet, []byte("/v1/skus/tent")
	if _, err := c.perform(t.Context(), &r); err != nil || openCount.Load() != 2 {
		t.Fatalf("the call returned the error %v over %d connections, expected none and 2", err, openCount.Load())
	}
	time.Sleep(time.Second) // The monitor becomes idle.
	setAddresses("127.0.0.3")
	for start := time.Now(); openCount.Load() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("%d connections to the old address are open after a minute", openCount.Load())
		}
	}
}

func TestConnectionOutlastsFailedQueryOfItsAddressFamily(t *testing.T) {
	t.Parallel()
	var closedCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"sku":"tent"}`) }))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closedCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	host := slowdns.FormatHost(5 * time.Millisecond)
	slowdns.SetAddress(host, "127.0.0.1")
	c, err := New(Config{
		Endpoints: []string{strings.Replace(server.URL, "127.0.0.1", host, 1)}, Token: "token", DisableRouting: true, DisableHTTP2: true, AttemptTimeout: time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.GetSKU(t.Context(), "tent"); err != nil {
		t.Fatal(err)
	}
	slowdns.SetAddress(host, slowdns.IPv4Failure+" ::1")
	time.Sleep(7 * time.Second)
	if count := closedCount.Load(); count > 0 {
		t.Fatalf("%d connections closed while the query for their address failed, expected 0", count)
	}
	slowdns.SetAddress(host, "::1")
	for start := time.Now(); closedCount.Load() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("the IPv4 connection is open although the name has only an IPv6 address")
		}
	}
}

// A resolver reports the answer of a wildcard search domain, to which it falls back after a failed query, like any other.
func TestClientLeavesConnectionForUnreachableAddressAsExpected(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"sku":"tent"}`) }))
	defer server.Close()
	host := slowdns.FormatHost(6 * time.Millisecond)
	slowdns.SetAddress(host, "127.0.0.1")
	c, err := New(Config{
		Endpoints: []string{strings.Replace(server.URL, "127.0.0.1", host, 1)}, Token: "token", DisableRouting: true, DisableHTTP2: true,
		AttemptTimeout: time.Hour, RetryTimeout: time.Nanosecond,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.GetSKU(t.Context(), "tent"); err != nil {
		t.Fatal(err)
	}
	slowdns.SetAddress(host, "127.0.0.3")
	time.Sleep(7 * time.Second)
	_, err = c.GetSKU(t.Context(), "tent")
	if err != nil && !strings.Contains(err.Error(), "127.0.0.3") {
		t.Fatalf("GetSKU returned %v, expected a failed connection to 127.0.0.3", err)
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("GetSKU succeeds or names the unreachable address"), err != nil, "GetSKU returned %v", err)
}
