package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// skuResponse has the status code 0 after a transport error.
type skuResponse struct {
	statusCode int
	etag, body string
}

func sendSKURequest(ctx context.Context, c *clustertest.Cluster, nodeIndex int, target, ifMatch, body string) skuResponse {
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequestWithContext(ctx, method, c.ListAPIURLs()[nodeIndex]+path, strings.NewReader(body))
	c.RequireNoError(err)
	request.Header.Set("Authorization", "Bearer "+c.Tokens.Admin[0])
	if ifMatch != "" {
		request.Header.Set("If-Match", ifMatch)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return skuResponse{body: err.Error()}
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	c.RequireNoError(err)
	return skuResponse{response.StatusCode, response.Header.Get("ETag"), string(content)}
}

// requireCatalogWrite repeats an unconditional creation or patch after the 503 of a leader change.
func requireCatalogWrite(t *testing.T, c *clustertest.Cluster, target, body string) {
	t.Helper()
	clustertest.WaitUntil(t, target+" has an outcome", func() error {
		response := sendSKURequest(t.Context(), c, 0, target, "", body)
		if response.statusCode == http.StatusServiceUnavailable {
			return errors.New(response.body)
		}
		if response.statusCode != http.StatusOK {
			t.Fatalf("%s returned %+v, expected the status 200", target, response)
		}
		return nil
	})
}

func getInventoryTerm(t *testing.T, c *clustertest.Cluster) uint64 {
	groups := c.CollectStatus(t.Context()).Groups
	return groups[c.GetConfig().Layout.FindGroup(layout.Inventory, layout.HashSlot([]byte("tent")))].Term
}

const readTent, patchTent = "GET /v1/skus/tent", "PATCH /v1/skus/tent"

// checkPatchConditions returns the last response. It stops at a write that returns 503, after which the ETag is unknown.
func checkPatchConditions(t *testing.T, c *clustertest.Cluster) (last skuResponse) {
	require := func(statusCode int, target, ifMatch, body string) (etag string) {
		t.Helper()
		if last.statusCode == http.StatusServiceUnavailable {
			return ""
		}
		last = sendSKURequest(t.Context(), c, 0, target, ifMatch, body)
		if isUnknown := last.statusCode == http.StatusServiceUnavailable && target != readTent; last.statusCode != statusCode && !isUnknown {
			t.Fatalf("%s with If-Match %s returned %+v, expected the status %d", target, ifMatch, last, statusCode)
		}
		return last.etag
	}
	require(http.StatusOK, "POST /v1/skus", "", `{"skus":[{"sku":"tent","price":12900,"stock":5}]}`)
	first := require(http.StatusOK, readTent, "", "")
	second := require(http.StatusOK, patchTent, `"a,b", `+first, `{"price":12900}`)
	require(http.StatusPreconditionFailed, patchTent, first, `{"price":1}`)
	require(http.StatusPreconditionFailed, patchTent, "W/"+second, `{"price":1}`)
	require(http.StatusBadRequest, patchTent, strings.Trim(second, `"`), `{"price":1}`)
	require(http.StatusNotFound, "PATCH /v1/skus/absent", second, `{"price":1}`)
	require(http.StatusOK, patchTent, second, `{"price":12900}`)
	require(http.StatusOK, patchTent, "*", `{"price":12900}`)
	return last
}

func TestPatchHonorsIfMatchAndIsDroppedWhenAbandoned(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	var expected skuResponse
	clustertest.WaitUntil(t, "no leader change interrupts the writes", func() error {
		term := getInventoryTerm(t, c)
		expected = checkPatchConditions(t, c)
		if expected.statusCode == http.StatusOK {
			return nil
		}
		clustertest.WaitUntil(t, "an election explains the 503", func() error {
			if getInventoryTerm(t, c) <= term {
				return fmt.Errorf("the term is still %d after the response %+v", term, expected)
			}
			return nil
		})
		c.RequireReady()
		return errors.New(expected.body)
	})

	gatewayIndex := len(c.ListNodes()) - 1
	gatewayName := c.ListNodes()[gatewayIndex]
	for _, test := range []struct {
		clientTimeout, pause time.Duration
		expectedStatusCode   int
	}{
		{100 * time.Millisecond, 2 * time.Second, 0},
		{time.Minute, gateway.DefaultTimeout + 2*time.Second, http.StatusServiceUnavailable},
	} {
		c.RequireNoError(c.Pause(gatewayName))
		resumed := make(chan error)
		time.AfterFunc(test.pause, func() { resumed <- c.Resume(gatewayName) })
		ctx, cancel := context.WithTimeout(t.Context(), test.clientTimeout)
		abandoned := sendSKURequest(ctx, c, gatewayIndex, patchTent, "", `{"price":1}`)
		cancel()
		c.RequireNoError(<-resumed)
		// A patch takes two round trips, and so do two reads at the same gateway.
		for range 2 {
			clustertest.WaitUntil(t, "the resumed gateway serves a read", func() error {
				if read := sendSKURequest(t.Context(), c, gatewayIndex, readTent, "", ""); read.statusCode != http.StatusOK {
					return fmt.Errorf("the read returned %+v, expected the status 200", read)
				}
				return nil
			})
		}
		if actual := sendSKURequest(t.Context(), c, 0, readTent, "", ""); actual != expected || abandoned.statusCode != test.expectedStatusCode {
			t.Errorf("with %+v the patch returned %+v and the SKU is %+v, expected %+v", test, abandoned, actual, expected)
		}
	}
}

// delayedConn makes a client distant.
type delayedConn struct{ net.Conn }

func (c delayedConn) Write(data []byte) (int, error) {
	time.Sleep(300 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestDistantPatchSucceedsBesideFrequentPatches(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"tent","price":1,"stock":5}]}`)
	ctx, cancel := context.WithCancel(t.Context())
	var repricers sync.WaitGroup
	defer repricers.Wait()
	defer cancel()
	for nodeIndex := range 2 {
		repricers.Go(func() {
			for ctx.Err() == nil {
				sendSKURequest(t.Context(), c, nodeIndex, patchTent, "", `{"price":2}`)
			}
		})
	}
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return delayedConn{conn}, err
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	const attemptCount = 5 // An election on a busy machine also gives 503.
	for range attemptCount {
		request, err := http.NewRequestWithContext(ctx, http.MethodPatch, c.ListAPIURLs()[2]+"/v1/skus/tent", strings.NewReader(`{"on_sale":false}`))
		c.RequireNoError(err)
		request.Header.Set("Authorization", "Bearer "+c.Tokens.Admin[0])
		response, err := transport.RoundTrip(request)
		c.RequireNoError(err)
		c.RequireNoError(response.Body.Close())
		if response.StatusCode == http.StatusOK {
			return
		}
	}
	t.Fatalf("none of %d patches got 200", attemptCount)
}
