package client_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/slowdns"
)

// listenSilently accepts connections in the kernel only, as a paused node does.
func listenSilently(t *testing.T, address string) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func answerWithSKU(w http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(w, `{"sku":"tent"}`)
}

func TestRefusalOfLaterChunkDoesNotClaimThatNothingWasStored(t *testing.T) {
	var requestCount atomic.Int64
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && requestCount.Add(1) == 1 {
			_, _ = fmt.Fprintf(w, `{"created":%d}`, client.MaxBulkRows)
			return
		}
		http.Error(w, formatProblem("invalid_request"), http.StatusBadRequest)
	})
	c := newClient(t, client.Config{Endpoints: []string{url}})
	counts, err := c.CreateSKUs(t.Context(), make([]client.NewSKU, client.MaxBulkRows+1))
	if _, isRefusal := errors.AsType[*client.APIError](err); isRefusal || !errors.Is(err, client.ErrOutcomeUnknown) ||
		!errors.Is(err, client.InvalidRequest) || counts.Created != client.MaxBulkRows {
		t.Errorf("got %+v and %v, expected the first chunk's count and an unknown outcome with its cause", counts, err)
	}
	_, err = c.CreateSKUs(t.Context(), make([]client.NewSKU, client.MaxBulkRows+1))
	if _, isRefusal := errors.AsType[*client.APIError](err); !isRefusal {
		t.Errorf("the refusal of the first chunk is %v, expected an APIError", err)
	}
}

func TestConnectEndsWithItsContext(t *testing.T) {
	url := "http://" + listenSilently(t, "127.0.0.1:0").Addr().String()
	c := newClient(t, client.Config{Endpoints: []string{url}, DisableRouting: true, AttemptTimeout: time.Hour})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- c.Connect(ctx) }()
	select {
	case err := <-result:
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Connect returned %v, expected the context's error", err)
		}
	case <-time.After(20 * time.Second):
		t.Error("Connect outlasts its context")
	}
}

func TestPatchWithoutAnyNodeHasAResultOfAWrite(t *testing.T) {
	url := startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	c := newClient(t, client.Config{Endpoints: []string{url}, RetryTimeout: 50 * time.Millisecond})
	if _, err := c.PatchSKU(t.Context(), "tent", client.SKUPatch{OnSale: new(false)}); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("got %v, expected an unknown outcome", err)
	}
}

func TestClientUsesHTTP1IfProxyLeavesPrefaceUnanswered(t *testing.T) {
	t.Parallel()
	listener := listenSilently(t, "127.0.0.1:0")
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer func() { _ = socket.Close() }()
				reader := bufio.NewReader(socket)
				for r, err := http.ReadRequest(reader); err == nil && r.Method != "PRI"; r, err = http.ReadRequest(reader) {
					_, _ = io.WriteString(socket, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
				}
				_, _ = io.Copy(io.Discard, reader)
			}()
		}
	}()
	c := newClient(t, client.Config{Endpoints: []string{"http://" + listener.Addr().String()}, DisableRouting: true})
	if _, err := c.GetSKU(t.Context(), "tent"); err != nil {
		t.Error(err)
	}
}

func TestClientTriesTheNextAddressOfAName(t *testing.T) {
	t.Parallel()
	_, port, _ := strings.Cut(strings.TrimPrefix(startServer(t, answerWithSKU), "http://"), ":")
	listenSilently(t, net.JoinHostPort(slowdns.FirstOfTwoAddresses, port))
	c := newClient(t, client.Config{Endpoints: []string{"http://" + net.JoinHostPort(slowdns.HostWithTwoAddresses, port)}, DisableRouting: true})
	if _, err := c.GetSKU(t.Context(), "tent"); err != nil {
		t.Error(err)
	}
}

func TestRetryOfLargeBatchGetsTimeForItsSize(t *testing.T) {
	t.Parallel()
	answer := answerCheckouts(func(string) (int, string) { return http.StatusCreated, orderBody })
	url := startServer(t, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Duration(r.ContentLength) * time.Second / (1 << 20)) // A link of 1 MiB/s.
		answer(w, r)
	})
	checkouts := make([]client.CheckoutRequest, 1000)
	for i := range checkouts {
		checkouts[i] = newCheckout(fmt.Sprint("cart-", i))
		checkouts[i].Metadata = map[string]string{"note": strings.Repeat("x", 800)}
	}
	c := newClient(t, client.Config{Endpoints: []string{url}, DisableRouting: true, AttemptTimeout: 50 * time.Millisecond, BatchDelay: time.Second})
	for _, result := range c.CheckoutBatch(t.Context(), checkouts) {
		if result.Err != nil {
			t.Fatal(result.Err)
		}
	}
}
