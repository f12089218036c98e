package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestFailedReloadRevokesTokenIsReportedAndIsRetried(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	waitForResponses := func(token, expected string) {
		clustertest.WaitUntil(t, "all nodes answer "+expected, func() error {
			for _, url := range c.ListAPIURLs() {
				if _, body := sendAPIRequest(t, http.MethodGet, url+"/v1/status", token, "", ""); !strings.Contains(body, expected) {
					return fmt.Errorf("%s answered %.200s", url, body)
				}
			}
			return nil
		})
	}
	for _, name := range []string{config.FileName, "metrics.token"} {
		c.RequireCommand("rotate-token", "admin")
		tokens, err := c.GetConfig().LoadTokens()
		c.RequireNoError(err)
		c.RequireCommand("rotate-token", "admin", "--finish")
		path := filepath.Join(c.GetConfigDirectory(), name)
		content, err := os.ReadFile(path)
		c.RequireNoError(err)
		c.RequireNoError(os.WriteFile(path, []byte("invalid"), 0o600))
		c.RequireNoError(c.SendHangups())
		waitForResponses(tokens.Admin[1], "unauthorized")
		waitForResponses(tokens.Admin[0], "api_reload_failed")
		c.RequireNoError(os.WriteFile(path, content, 0o600))
		c.RequireCommand("status", "--wait", "1m")
	}
}
