package e2e

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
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

func TestPatchHonorsIfMatchAndIsDroppedWhenAbandoned(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	const read, patch = "GET /v1/skus/tent", "PATCH /v1/skus/tent"
	require := func(statusCode int, target, ifMatch, body string) skuResponse {
		t.Helper()
		var response skuResponse
		// A busy machine can leave a group without a leader for 5 s. Only a patch is unsafe to repeat then.
		clustertest.WaitUntil(t, target+" has a definite answer", func() error {
			response = sendSKURequest(t.Context(), c, 0, target, ifMatch, body)
			if response.statusCode == http.StatusServiceUnavailable && target != patch {
				return errors.New(response.body)
			}
			return nil
		})
		if response.statusCode != statusCode {
			t.Fatalf("%s with If-Match %s returned %+v, expected the status %d", target, ifMatch, response, statusCode)
		}
		return response
	}
	require(http.StatusOK, "POST /v1/skus", "", `{"skus":[{"sku":"tent","price":12900,"stock":5}]}`)
	first := require(http.StatusOK, read, "", "").etag
	second := require(http.StatusOK, patch, `"a,b", `+first, `{"price":12900}`).etag
	require(http.StatusPreconditionFailed, patch, first, `{"price":1}`)
	require(http.StatusPreconditionFailed, patch, "W/"+second, `{"price":1}`)
	require(http.StatusBadRequest, patch, strings.Trim(second, `"`), `{"price":1}`)
	require(http.StatusNotFound, "PATCH /v1/skus/absent", second, `{"price":1}`)
	require(http.StatusOK, patch, second, `{"price":12900}`)
	expected := require(http.StatusOK, patch, "*", `{"price":12900}`)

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
		abandoned := sendSKURequest(ctx, c, gatewayIndex, patch, "", `{"price":1}`)
		cancel()
		c.RequireNoError(<-resumed)
		// A patch takes two round trips, and so do two reads at the same gateway.
		sendSKURequest(t.Context(), c, gatewayIndex, read, "", "")
		sendSKURequest(t.Context(), c, gatewayIndex, read, "", "")
		if actual := require(http.StatusOK, read, "", ""); actual != expected || abandoned.statusCode != test.expectedStatusCode {
			t.Errorf("with %+v the patch returned %+v and the SKU is %+v, expected %+v", test, abandoned, actual, expected)
		}
	}
}
