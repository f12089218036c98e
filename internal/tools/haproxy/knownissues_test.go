package haproxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// A node answers such a client. HAProxy cannot tell it from one that has left.
func TestHalfClosedClientLosesResponseAsExpected(t *testing.T) {
	received := make(chan struct{}, 100)
	conn := startProxy(t, Options{}, func(http.ResponseWriter, *http.Request) {
		received <- struct{}{}
		time.Sleep(100 * time.Millisecond)
	}).dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	waitForSignal(t, received)
	requireNoError(t, conn.CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("got the status %d, expected 200 or 503", response.StatusCode)
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("the status is 200 or 503"), response.StatusCode != http.StatusOK, "got 503 instead of the node's response")
}

// They must not occupy all. The Go client opens eight connections to the proxy, and this client one.
func TestUnavailableGroupOccupiesStreams(t *testing.T) {
	const streamCount = 100
	var paths sync.Map
	received := make(chan struct{}, streamCount)
	p := startProxyWithoutAttemptTimeouts(t, Options{}, newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "unavailable") {
			if _, isCopy := paths.LoadOrStore(r.URL.Path, true); !isCopy {
				received <- struct{}{}
			}
			<-r.Context().Done()
		}
	}))
	httpClient := newHTTP2Client(t)
	readAccount := func(ctx context.Context, customer string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.address+"/v1/customers/"+customer+"/account", http.NoBody)
		if err != nil {
			return err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	requireNoError(t, readAccount(t.Context(), "ann"))
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	for i := range streamCount {
		requests.Go(func() { _ = readAccount(t.Context(), fmt.Sprint("unavailable-", i)) })
		waitForSignal(t, received)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // The proxy keeps the others for 60 s.
	defer cancel()
	requireNoError(t, readAccount(ctx, "ann"))
}

// Each waiting HTTP/1.1 request occupies one of MaxConnectionCount connections, until the proxy has told an outage from a stall.
// That takes seconds unless the group's nodes refuse connections.
func TestUnavailableGroupOccupiesConnectionsAsExpected(t *testing.T) {
	const connectionCount = 20
	var paths sync.Map
	received := make(chan struct{}, connectionCount)
	p := startProxy(t, Options{MaxConnectionCount: connectionCount}, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "unavailable") {
			if _, isCopy := paths.LoadOrStore(r.URL.Path, true); !isCopy {
				received <- struct{}{}
			}
			<-r.Context().Done()
		}
	})
	var waiting []net.Conn
	for i := range connectionCount {
		waiting = append(waiting, p.dial())
		sendRequest(t, waiting[i], fmt.Sprintf("POST /v1/customers/unavailable-%d/checkouts", i), keyHeader)
		waitForSignal(t, received)
	}
	conn := p.dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	requireNoError(t, conn.SetReadDeadline(time.Now().Add(2*time.Second)))
	err := checkStatus(conn, http.StatusOK)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		requireNoError(t, err)
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("a checkout succeeds once the waiting clients have left"), err != nil, "a checkout of an available group was not accepted")
	for _, abandoned := range waiting {
		requireNoError(t, abandoned.Close())
	}
	conn = p.dial()
	sendRequest(t, conn, checkoutTarget, keyHeader)
	expectStatus(t, conn, http.StatusOK)
}

// A node sends such a client the 100 at once.
func TestRequestWithoutLengthGetsNoContinueAsExpected(t *testing.T) {
	p := startProxy(t, Options{}, func(http.ResponseWriter, *http.Request) {})
	client := newHTTP2Client(t)
	client.Transport.(*http.Transport).ExpectContinueTimeout = time.Hour
	method, path, _ := strings.Cut(checkoutTarget, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+p.address+path, io.MultiReader(strings.NewReader("{}")))
	requireNoError(t, err)
	request.Header = http.Header{"Expect": {"100-continue"}, "Idempotency-Key": {"k"}}
	response, err := client.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusRequestTimeout {
		t.Fatalf("got the status %d, expected 200 or 408", response.StatusCode)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, response.StatusCode != http.StatusOK, "got 408 instead of 100")
}
