package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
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

// requireCatalogWrite repeats a creation, or a patch of the current version, after the 503 of a leader change.
func requireCatalogWrite(t *testing.T, c *clustertest.Cluster, target, body string) {
	t.Helper()
	clustertest.WaitUntil(t, target+" has an outcome", func() error {
		var current skuResponse
		if path, isPatch := strings.CutPrefix(target, "PATCH "); isPatch {
			if current = sendSKURequest(t.Context(), c, 0, "GET "+path+"/availability", "", ""); current.etag == "" {
				return errors.New(current.body)
			}
		}
		response := sendSKURequest(t.Context(), c, 0, target, current.etag, body)
		if response.statusCode == http.StatusServiceUnavailable || response.statusCode == http.StatusPreconditionFailed {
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
	require(http.StatusPreconditionRequired, patchTent, "", `{"price":1}`)
	require(http.StatusPreconditionRequired, patchTent, "*", `{"price":1}`)
	require(http.StatusOK, patchTent, second, `{"price":12900}`)
	return last
}

func TestPatchHonorsIfMatch(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	clustertest.WaitUntil(t, "no leader change interrupts the writes", func() error {
		term := getInventoryTerm(t, c)
		last := checkPatchConditions(t, c)
		if last.statusCode == http.StatusOK {
			return nil
		}
		clustertest.WaitUntil(t, "an election explains the 503", func() error {
			if getInventoryTerm(t, c) <= term {
				return fmt.Errorf("the term is still %d after the response %+v", term, last)
			}
			return nil
		})
		c.RequireReady()
		return errors.New(last.body)
	})
}

// The connection stays open, as that of a proxy does whose client has left unnoticed.
func TestDelayedPatchDoesNotOverwriteLaterOne(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"tent","price":100,"stock":5}]}`)
	gatewayIndex := len(c.ListNodes()) - 1
	gatewayName, etag := c.ListNodes()[gatewayIndex], sendSKURequest(t.Context(), c, 0, readTent, "", "").etag
	c.RequireNoError(c.Pause(gatewayName))
	delayed := make(chan skuResponse)
	for _, ifMatch := range []string{etag, "*", ""} {
		go func() { delayed <- sendSKURequest(t.Context(), c, gatewayIndex, patchTent, ifMatch, `{"price":1}`) }()
	}
	requireCatalogWrite(t, c, patchTent, `{"price":2}`)
	c.RequireNoError(c.Resume(gatewayName))
	for range 3 {
		response := <-delayed
		if !slices.Contains([]int{http.StatusPreconditionFailed, http.StatusPreconditionRequired, http.StatusServiceUnavailable}, response.statusCode) {
			t.Errorf("a delayed patch returned %+v, expected the status 412, 428 or 503", response)
		}
	}
	if sku, err := openGoClient(t, getAdminConfig(c)).GetSKU(t.Context(), "tent"); err != nil || sku.Price != 2 {
		t.Errorf("got the SKU %+v and the error %v, expected the later patch's price 2", sku, err)
	}
}

func TestHalfClosedPatchApplies(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"tent","price":100,"stock":5}]}`)
	for price := range 10 {
		etag := sendSKURequest(t.Context(), c, 0, readTent, "", "").etag
		conn, term := dialURL(t, c.ListAPIURLs()[price]), getInventoryTerm(t, c)
		_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIf-Match: %s\r\nContent-Length: 11\r\n\r\n{\"price\":%d}",
			patchTent, c.Tokens.Admin[0], etag, price)
		c.RequireNoError(errors.Join(err, conn.(*net.TCPConn).CloseWrite()))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		c.RequireNoError(err)
		c.RequireNoError(response.Body.Close())
		if response.StatusCode != http.StatusOK && getInventoryTerm(t, c) == term {
			t.Errorf("the patch at node %d returned %d without a leader change, expected 200", price, response.StatusCode)
		}
	}
}

func TestConcurrentPatchesOfOneSKUAllApply(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"tent","price":100,"stock":5}]}`)
	config := getAdminConfig(c)
	config.RetryTimeout = 2 * time.Minute
	store, term := openGoClient(t, config), getInventoryTerm(t, c)
	var writers sync.WaitGroup
	var etags sync.Map
	for price := range int64(250) {
		writers.Go(func() {
			patched, err := store.PatchSKU(t.Context(), "tent", client.SKUPatch{Price: &price})
			if errors.Is(err, client.ErrOutcomeUnknown) && getInventoryTerm(t, c) > term {
				return
			}
			if err != nil || patched.Price != price {
				t.Errorf("the patch to the price %d returned %+v and %v", price, patched, err)
			} else if _, isRepeated := etags.LoadOrStore(patched.ETag, true); isRepeated {
				t.Errorf("two patches returned the ETag %s", patched.ETag)
			}
		})
	}
	writers.Wait()
}

// sellUnitInDoubt sells a unit of the SKU tent, whose inventory group does not learn of the commit.
func sellUnitInDoubt(t *testing.T, c *clustertest.Cluster) *client.Client {
	requireCatalogWrite(t, c, "POST /v1/skus", `{"skus":[{"sku":"tent","price":1,"stock":5}]}`)
	store := openGoClient(t, getAdminConfig(c))
	c.RequireNoError(c.HoldDelivery(t.Context()))
	_, err := store.Checkout(t.Context(), client.CheckoutRequest{
		CustomerID: "ann", IdempotencyKey: "cart-1", Lines: []client.Line{{SKU: "tent", Quantity: 1, UnitPrice: 1}}, Payment: client.Payment{Authorization: "a", Amount: 1},
	})
	c.RequireNoError(err)
	return store
}

// The response has the exact stock, which nobody knows.
func TestAppliedPatchWithStockGets503AsExpected(t *testing.T) {
	t.Parallel()
	runWithoutElection(t, clustertest.Options{}, checkPatchWithUnitInDoubt)
}

func checkPatchWithUnitInDoubt(t *testing.T, c *clustertest.Cluster, hasElected func() bool) bool {
	store := sellUnitInDoubt(t, c)
	etag := sendSKURequest(t.Context(), c, 0, readTent+"/availability", "", "").etag
	response := sendSKURequest(t.Context(), c, 0, patchTent, etag, `{"on_sale":false}`)
	if availability, err := store.GetAvailability(t.Context(), "tent"); err != nil || availability.OnSale {
		t.Fatalf("got the availability %+v and the error %v, expected the patch to have applied", availability, err)
	}
	isRefused := response.statusCode == http.StatusServiceUnavailable && strings.Contains(response.body, "return=minimal")
	if !isRefused && (response.statusCode != http.StatusOK || !strings.Contains(response.body, `"stock":4`)) {
		t.Fatalf("the patch returned %+v, expected 503 or the stock 4", response)
	}
	if !isRefused && hasElected() {
		return false
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, isRefused, "the applied patch got 503")
	return true
}

func TestPatchWithoutStockSucceedsWhileCheckoutIsInDoubt(t *testing.T) {
	t.Parallel()
	runWithoutElection(t, clustertest.Options{}, func(t *testing.T, c *clustertest.Cluster, hasElected func() bool) bool {
		store := sellUnitInDoubt(t, c)
		patched, patchErr := store.PatchSKU(t.Context(), "tent", client.SKUPatch{OnSale: new(false), OmitStock: true})
		availability, err := store.GetAvailability(t.Context(), "tent")
		err = errors.Join(patchErr, err)
		if isInDoubt := err == nil && availability.MinStock == 4 && availability.MaxStock == 5; !isInDoubt {
			if hasElected() {
				return false
			}
			t.Fatalf("got the availability %+v and the error %v, expected a stock of 4 to 5 after the patch", availability, err)
		}
		if patched.OnSale || availability.OnSale || availability.ETag != patched.ETag {
			t.Errorf("the patch returned %+v and the availability is %+v, expected one version that is off sale", patched, availability)
		}
		return true
	})
}
