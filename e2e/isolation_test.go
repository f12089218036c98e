package e2e

import (
	"fmt"
	"net/http"
	"strings"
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

// Checkouts still commit through the node, since it reaches the order leaders. Its calls to the payment leaders fail.
func TestNodeCutOffOnlyFromItsReplicaSetIsNotReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	paymentNodes := c.RequireNodes("database:payment")
	cutNode, err := c.GetConfig().FindNode(paymentNodes[0])
	c.RequireNoError(err)
	c.RequireNoError(c.Partition(t.Context(), paymentNodes[:1], paymentNodes[1:]))
	for _, path := range []string{"/readyz", "/readyz?hosted=true"} {
		clustertest.WaitUntil(t, path+" names the cut", func() error {
			err := c.GetOperator().Call(t.Context(), cutNode, http.MethodGet, path, nil, nil)
			if err == nil || !strings.Contains(err.Error(), "majority of its replica set") {
				return fmt.Errorf("%s returned the error %w", path, err)
			}
			return nil
		})
	}
	c.RequireNoError(c.Heal(t.Context()))
	clustertest.WaitUntil(t, "the node is ready again", func() error { return c.GetOperator().CheckReady(t.Context(), cutNode) })
}
