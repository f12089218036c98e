package e2e

import (
	"net/http"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// The order nodes reboot onto disks from before two writes that no payment group has voted for.
func TestUnsharedWriteIsUnacknowledgedOrSurvivesOldDisks(t *testing.T) {
	t.Parallel()
	for name, arePaymentNodesDown := range map[string]bool{"payment nodes down": true, "payment nodes up": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, clustertest.Options{})
			createShop(t, c, 10, 1000)
			orderNodes, paymentNodes := c.RequireNodes("database:order"), c.RequireNodes("database:payment")
			requireStatus := func(method, path, body string, expected int) {
				t.Helper()
				if response, answer := sendAPIRequest(t, method, c.ListAPIURLs()[0]+path, c.Tokens.Admin[0], "", body); response.StatusCode != expected {
					t.Fatalf("%s %s returned %d %s, expected %d", method, path, response.StatusCode, answer, expected)
				}
			}
			expectedStatus := http.StatusOK
			if arePaymentNodesDown {
				c.RequireNoError(c.Kill(paymentNodes...))
				expectedStatus = http.StatusServiceUnavailable
			}
			c.RequireNoError(c.SaveDisk(orderNodes...))
			requireStatus(http.MethodPost, "/v1/customers/alice/checkouts/cart/cancel", "", expectedStatus)
			requireStatus(http.MethodGet, "/v1/customers/alice/checkouts/cart", "", expectedStatus)
			requireStatus(http.MethodPost, "/v1/skus", `{"skus": [{"sku": "stove", "price": 1, "stock": 1}]}`, expectedStatus)
			requireStatus(http.MethodGet, "/v1/skus/stove", "", expectedStatus)
			requireStatus(http.MethodGet, "/v1/skus/tent", "", http.StatusOK)
			if arePaymentNodesDown {
				return
			}
			c.RequireNoError(c.Kill(c.ListNodes()...))
			c.RequireNoError(c.Restart(restoredCopy, orderNodes...))
			c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, paymentNodes...))
			waitForRollbackReport(t, c, "order")
			requireStatus(http.MethodGet, "/v1/customers/alice/checkouts/cart", "", http.StatusServiceUnavailable)
			requireStatus(http.MethodGet, "/v1/skus/stove", "", http.StatusServiceUnavailable)
		})
	}
}
