package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// A decline's cause must hold while its client waits. In these tests, the SKU is off sale only after the client has left.

// sendRawCheckout sends a checkout of one tent over HTTP/1.1, and reads no response.
func sendRawCheckout(c *clustertest.Cluster, conn net.Conn, customer, key string) {
	const body = `{"lines":[{"sku":"tent","quantity":1,"unit_price":100}]}`
	_, err := fmt.Fprintf(conn, "POST /v1/customers/%s/checkouts HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s",
		customer, c.Tokens.Storefront[0], key, len(body), body)
	c.RequireNoError(err)
}

func dialURL(t *testing.T, baseURL string) (conn net.Conn) {
	clustertest.WaitUntil(t, baseURL+" accepts a connection", func() (err error) {
		conn, err = net.Dial("tcp", strings.TrimPrefix(baseURL, "http://"))
		return err
	})
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// isRetryDeclinedAfterDisconnect abandons checkouts that are delayed between nodes. Each close reaches the node after closeDelay.
func isRetryDeclinedAfterDisconnect(t *testing.T, closeDelay time.Duration) bool {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	store, gatewayIndex := createShop(t, c, 1000, 1_000_000), len(c.ListNodes())-1
	c.RequireNoError(c.SlowDown(t.Context(), control.Slowness{DelayMilliseconds: 500}, c.ListNodes()[gatewayIndex]))
	for i := range 5 {
		key, conn := fmt.Sprint("cart-", i), dialURL(t, c.ListAPIURLs()[gatewayIndex])
		sendRawCheckout(c, conn, "alice", key)
		time.Sleep(100 * time.Millisecond)
		if closeDelay > 0 {
			time.AfterFunc(closeDelay, func() { _ = conn.Close() })
		} else {
			c.RequireNoError(conn.Close())
			for range 2 { // Even a node that was stalled has then seen the FIN, and the reset that answers its probe.
				sendSKURequest(t.Context(), c, gatewayIndex, "GET /healthz", "", "")
			}
		}
		requireCatalogWrite(t, c, patchTent, `{"on_sale":false}`)
		time.Sleep(1500 * time.Millisecond)
		requireCatalogWrite(t, c, patchTent, `{"on_sale":true}`)
		_, err := store.Checkout(t.Context(), newTentCheckout(key, 1))
		if errors.Is(err, client.NotOnSale) {
			return true
		}
		c.RequireNoError(err)
	}
	return false
}

func TestDisconnectStoresNoLaterDecline(t *testing.T) {
	if isRetryDeclinedAfterDisconnect(t, 0) {
		t.Error("a retry got not_on_sale, although the SKU was on sale during both requests")
	}
}

func TestHiddenDisconnectStoresLaterDeclineAsExpected(t *testing.T) {
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("each retry commits or gets not_on_sale"), isRetryDeclinedAfterDisconnect(t, 2*time.Second),
		"a retry got not_on_sale, although the SKU was on sale during both requests")
}

// Clients time out while HAProxy and the payment database are paused, so the proxy finds each close right behind its checkout.
func TestProxyMissesCloseAsExpected(t *testing.T) {
	t.Parallel()
	const clientCount = 300
	c := clustertest.Start(t, clustertest.Options{})
	store, paymentNodes := createShop(t, c, 1000, 0), c.RequireNodes("database:payment")
	accounts := make([]client.NewAccount, clientCount)
	for i := range accounts {
		accounts[i] = client.NewAccount{CustomerID: fmt.Sprint("customer-", i), Balance: 1000}
	}
	_, err := store.CreateAccounts(t.Context(), accounts)
	c.RequireNoError(err)
	proxyURL, directory := writeProxyConfig(t, c, 2*clientCount, "\nglobal\n    nbthread 2\n")
	proxy := clustertest.StartProgram(t, directory, clustertest.FindTool(t, "haproxy"), proxyArguments...)
	defer proxy.SendSignal(syscall.SIGCONT)
	hasLateDecline := false
	for _, key := range []string{"cart-1", "cart-2", "cart-3"} {
		time.Sleep(2 * time.Second) // The proxy's checks find the leaders.
		etag := sendSKURequest(t.Context(), c, 0, readTent+"/availability", "", "").etag
		conns := make([]net.Conn, clientCount)
		for i := range conns {
			conns[i] = dialURL(t, proxyURL)
		}
		c.RequireNoError(c.Pause(paymentNodes...))
		proxy.SendSignal(syscall.SIGSTOP)
		for i, conn := range conns {
			sendRawCheckout(c, conn, accounts[i].CustomerID, key)
		}
		time.Sleep(500 * time.Millisecond)
		for _, conn := range conns {
			c.RequireNoError(conn.Close())
		}
		time.Sleep(100 * time.Millisecond)
		proxy.SendSignal(syscall.SIGCONT)
		time.Sleep(1500 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // The patch applies, but its response needs the payment database.
		sendSKURequest(ctx, c, 0, patchTent, etag, `{"on_sale":false}`)
		cancel()
		c.RequireNoError(c.Resume(paymentNodes...))
		time.Sleep(2 * time.Second)
		requireCatalogWrite(t, c, patchTent, `{"on_sale":true}`)
		for _, account := range accounts {
			outcome, err := store.GetOutcome(t.Context(), account.CustomerID, key)
			if errors.Is(err, client.NotFound) {
				continue
			}
			c.RequireNoError(err)
			if outcome.OrderID == "" && outcome.Code != client.NotOnSale {
				t.Fatalf("the key %s of %s has the outcome %+v, expected an order or not_on_sale", key, account.CustomerID, outcome)
			}
			hasLateDecline = hasLateDecline || outcome.Code == client.NotOnSale
		}
		if hasLateDecline {
			break
		}
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("each key has no outcome, an order or not_on_sale"), hasLateDecline,
		"a key has stored not_on_sale, although the SKU was on sale during its request")
}
