package e2e

import (
	"net/http"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestMetricsTokenReadsOnlyMetrics(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	config := c.GetConfig()
	for path, expectedStatus := range map[string]int{"/metrics": http.StatusOK, "/v1/status": http.StatusForbidden, "/v1/skus/tent": http.StatusForbidden} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, config.GetAPIURL(config.Nodes[0])+path, nil)
		c.RequireNoError(err)
		request.Header.Set("Authorization", "Bearer "+c.Tokens.Metrics[0])
		response, err := http.DefaultClient.Do(request)
		c.RequireNoError(err)
		c.RequireNoError(response.Body.Close())
		if response.StatusCode != expectedStatus {
			t.Errorf("GET %s got the status %d, expected %d", path, response.StatusCode, expectedStatus)
		}
	}
}
