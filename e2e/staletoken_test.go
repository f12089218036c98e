package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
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

func TestGatewayThatMissedRotationRefusesRevokedToken(t *testing.T) {
	t.Parallel()
	c := &checkedCluster{Cluster: clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1}), t: t}
	c.RequireNoError(c.Stop("gateway-1"))
	gateway := createMachine(c, c.GetConfigDirectory(), "gateway-1")
	c.RequireCommand("rotate-token", "storefront")
	c.RequireCommand("rotate-token", "storefront", "--finish")
	waitForStatusFailure(t, c.Cluster, "node order-1: outdated_token: the node accepts a revoked token")
	c.RequireNoError(c.Reload())

	gateway.startNode().WaitForOutput("node started")
	clustertest.WaitUntil(t, "the gateway refuses the token", func() error {
		if response, body := sendAPIRequest(t, http.MethodGet, c.getURL(gateway.name)+"/v1/routing", c.Tokens.Storefront[0], "", ""); response.StatusCode != http.StatusUnauthorized {
			return fmt.Errorf("it answered %.100s", body)
		}
		return nil
	})
	if output, err := c.RunCommand("status"); err == nil || !strings.Contains(output, "node gateway-1: outdated_token: the node refuses the revoked storefront token") {
		t.Errorf("status has the error %v, expected the gateway's problem:\n%s", err, output)
	}
}

func TestIsolatedNodeThatMissedRotationAcceptsRevokedTokenAsExpected(t *testing.T) {
	t.Parallel()
	c := &checkedCluster{Cluster: clustertest.Start(t, clustertest.Options{}), t: t}
	outdated := detachMachine(c, "order-5")
	c.RequireCommand("rotate-token", "storefront")
	c.RequireCommand("rotate-token", "storefront", "--finish")
	c.RequireNoError(c.Reload())
	isRefusedBy := func(name string) bool {
		response, _ := sendAPIRequest(t, http.MethodGet, c.getURL(name)+"/v1/routing", c.Tokens.Storefront[0], "", "")
		return response.StatusCode == http.StatusUnauthorized
	}
	waitForRefusal := func(name string) {
		clustertest.WaitUntil(t, name+" refuses the token", func() error {
			if !isRefusedBy(name) {
				return errors.New("it accepts the token")
			}
			return nil
		})
	}
	waitForRefusal("order-1")
	c.RequireNoError(c.Kill(c.ListNodes()...))
	outdated.startNode().WaitForOutput("node started")
	knownissue.ExpectFailure(t, knownissue.Deterministic, !isRefusedBy(outdated.name), "a node without a peer accepts the revoked token")
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, "order-1", "order-2", "order-3", "order-4"))
	waitForRefusal(outdated.name)
}
