package haproxy

import (
	"bufio"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestClientThatStopsReadingBlocksNoOtherClient(t *testing.T) {
	for _, path := range []string{"/v1/orders", "/v1/customers/ann/orders"} {
		p := startProxy(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
			for page, err := make([]byte, 1<<20), error(nil); r.URL.RawQuery != "" && err == nil; {
				_, err = w.Write(page)
			}
		})
		stalled := p.dial()
		sendRequest(t, stalled, "GET "+path+"?limit=10000", keyHeader)
		_, err := stalled.Read(make([]byte, 1))
		requireNoError(t, err)
		time.Sleep(500 * time.Millisecond) // The buffers fill.
		for range 100 {                    // Requests go to the nodes in turn.
			conn := p.dial()
			sendRequest(t, conn, "GET "+path, keyHeader)
			expectStatus(t, conn, http.StatusOK)
			requireNoError(t, conn.Close())
		}
	}
}

func TestConnectionLimitDoesNotLimitStreams(t *testing.T) {
	const requestCount = 50
	received, released := make(chan struct{}, requestCount), make(chan struct{})
	p := startProxy(t, Options{MaxConnectionCount: 5}, func(http.ResponseWriter, *http.Request) {
		received <- struct{}{}
		<-released
	})
	var requests sync.WaitGroup
	defer requests.Wait()
	defer close(released)
	httpClient := newHTTP2Client(t)
	for range requestCount {
		requests.Go(func() {
			if response, err := httpClient.Get("http://" + p.address + "/v1/orders"); err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Errorf("got the response %v and the error %v, expected 200", response, err)
			}
		})
	}
	for range requestCount {
		waitForSignal(t, received)
	}
}

func TestReloadFinishesRequestsInFlight(t *testing.T) {
	received, released := make(chan struct{}, 1), make(chan struct{})
	p := startProxy(t, Options{}, func(http.ResponseWriter, *http.Request) {
		received <- struct{}{}
		<-released
	})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	conn := p.dial()
	sendRequest(t, conn, "GET /v1/orders", keyHeader)
	waitForSignal(t, received)
	startHAProxy(t, p.Directory, "-sf", strconv.Itoa(p.GetPID()))
	p.WaitForOutput("Proxy checkoutdb stopped")
	release()
	expectStatus(t, conn, http.StatusOK)
}

// A node computes the status page's rates from consecutive requests.
func TestOverviewStaysWithOneNode(t *testing.T) {
	clusterConfig := createConfig(t)
	for i := range clusterConfig.Nodes {
		server := newNodeServer(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Node", strconv.Itoa(i)) })
		server.Start()
		clusterConfig.Nodes[i].APIAddress = server.Listener.Addr().String()
	}
	conn := startEditedProxy(t, Options{}, clusterConfig, strings.Clone).dial()
	// A health check that times out moves the requests.
	clustertest.WaitUntil(t, "one node answers every request", func() error {
		nodes := map[string]bool{}
		for range clusterConfig.Nodes {
			sendRequest(t, conn, "GET /v1/overview", keyHeader)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			nodes[response.Header.Get("Node")] = true
		}
		if len(nodes) > 1 || nodes[""] {
			return fmt.Errorf("the nodes %v answered", nodes)
		}
		return nil
	})
}

// Otherwise the abandoned requests of an unavailable group occupy every connection that the proxy accepts.
func TestClosedConnectionCancelsRequest(t *testing.T) {
	for _, target := range []string{checkoutTarget, "POST /v1/checkouts/batch", "POST /v1/skus"} {
		t.Run(target, func(t *testing.T) {
			received, cancelled := make(chan struct{}, 100), make(chan struct{}, 100)
			server := newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
				received <- struct{}{}
				<-r.Context().Done()
				cancelled <- struct{}{}
			})
			server.Start()
			clusterConfig := createConfig(t)
			setAPIAddresses(clusterConfig, server.Listener.Addr().String())
			// Without these timeouts, only the client can end an attempt.
			conn := startEditedProxy(t, Options{}, clusterConfig, func(text string) string {
				return regexp.MustCompile(`(?m)^ +http-request set-timeout .*\n`).ReplaceAllString(text, "")
			}).dial()
			sendRequest(t, conn, target, keyHeader)
			waitForSignal(t, received)
			requireNoError(t, conn.Close())
			select {
			case <-cancelled:
			case <-time.After(30 * time.Second):
				t.Fatal("the node's request was not cancelled within 30 s")
			}
		})
	}
}

// HAProxy 3.0 can leave any other attempt at its node. The test applies the file's settings for that version to the installed one.
func TestHAProxy3MakesOnlyFirstAndLastAttempt(t *testing.T) {
	var attemptCount atomic.Int32
	conn := startProxyWithoutAttemptTimeouts(t, Options{IsSingleHop: true}, newNodeServer(t, func(w http.ResponseWriter, _ *http.Request) {
		attemptCount.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	}), "version_atleast(2.7)", "version_atleast(2.6)", "version_before(3.2)", "version_atleast(2.6)").dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	expectStatus(t, conn, http.StatusServiceUnavailable)
	if count := attemptCount.Load(); count != 2 {
		t.Errorf("a round had %d attempts, expected 2", count)
	}
}
