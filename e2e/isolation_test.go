package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// Proxies and clients try another node after a 503, but not after a 429.
func TestIsolatedNodeAnswersUnavailableAndFailsItsChecks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.Isolate(t.Context(), c.ListNodes()[0]))
	// A node refuses requests at once only while an earlier one is overdue.
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() { sendSKURequest(t.Context(), c, 0, readTent, "", "") })
	checkUnavailable := func(path string) error {
		response, body := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+path, c.Tokens.Storefront[0], "", "")
		if response.StatusCode != http.StatusServiceUnavailable {
			return fmt.Errorf("%s got status %d with %s, expected 503", path, response.StatusCode, body)
		}
		return nil
	}
	for _, path := range []string{"/readyz", "/healthz?leader_of=order-0"} {
		clustertest.WaitUntil(t, "the check fails", func() error { return checkUnavailable(path) })
	}
	c.RequireNoError(checkUnavailable("/v1/skus/tent/availability"))
}
