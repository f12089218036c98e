package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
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

func TestReloadCommandReportsItsResult(t *testing.T) {
	t.Parallel()
	c := &checkedCluster{Cluster: clustertest.Start(t, clustertest.Options{}), t: t}
	m := detachMachine(c, "order-1")
	pid := strconv.Itoa(m.startNode().GetPID())
	requireCommand(t, "reload", "--pid", pid)

	// The node has never seen the new token, so the command could not have used the API.
	directory := filepath.Join(m.directory, "config")
	requireCommand(t, "rotate-token", "admin", "--config", directory)
	requireCommand(t, "rotate-token", "admin", "--finish", "--config", directory)
	requireCommand(t, "reload", "--pid", pid)
	if response, body := sendAPIRequest(t, http.MethodGet, c.getURL(m.name)+"/v1/status", c.Tokens.Admin[0], "", ""); response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the revoked token got %d %.100s after the reload, expected 401", response.StatusCode, body)
	}
	for _, name := range []string{"storefront.token", config.FileName} {
		c.RequireNoError(os.WriteFile(filepath.Join(directory, name), []byte("invalid"), 0o600))
		if _, err := clustertest.RunCommand(t, "reload", "--pid", pid); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("got the error %v, expected one that names %s", err, name)
		}
	}
	if _, err := clustertest.RunCommand(t, "reload", "--timeout", "100ms", "--pid", strconv.Itoa(os.Getpid())); err == nil || !strings.Contains(err.Error(), "is no node") {
		t.Errorf("got the error %v for the test's own process, expected a refusal", err)
	}
}
