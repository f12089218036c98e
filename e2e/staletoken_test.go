package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// Only the nodes that restart read the new token.
func TestCommandsAvoidNodeWithPreviousAdminToken(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GroupCounts: config.GroupCounts{OrderGroups: 2, InventoryGroups: 1, PaymentGroups: 2}})
	createShop(t, c, 10, 1000)
	c.RequireCommand("rotate-token", "admin")
	tokens, err := c.GetConfig().LoadTokens()
	c.RequireNoError(err)
	for _, node := range c.GetConfig().Nodes[1:] {
		c.RequireNoError(c.Restart(devcluster.RestartOptions{}, node.Name))
	}
	c.RequireNoError(c.WaitUntilReady(t.Context()))
	if response, body := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+"/v1/status", tokens.Admin[0], "", ""); response.StatusCode != http.StatusUnauthorized {
		t.Fatalf("the first node answered the new token with %s, expected 401", body)
	}
	c.RequireNoError(os.Remove(filepath.Join(c.GetConfigDirectory(), "admin.token.previous"))) // Otherwise commands use that token.
	accounts := filepath.Join(t.TempDir(), "accounts.csv")
	c.RequireNoError(os.WriteFile(accounts, []byte("customer,balance\nann,1\nbea,2\ncid,3\ndan,4\neve,5\n"), 0o600))
	targets := "--targets=" + c.GetConfig().Nodes[0].Name + "," + c.GetConfig().Nodes[1].Name
	for range 5 {
		c.RequireCommand("import", "accounts", accounts, targets)
		c.RequireCommand("explain", "ann", "key", targets)
	}
	for _, arguments := range [][]string{{"backup", "--out", t.TempDir()}, {"audit"}, {"stop-writes"}, {"resume-writes"}} {
		c.RequireCommand(arguments...)
	}
}
