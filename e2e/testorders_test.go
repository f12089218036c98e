package e2e

import (
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestGeneratedOrdersNeedAFlagOutsideDev(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.Kill(c.ListNodes()...))
	for _, name := range c.ListNodes() {
		clustertest.StartProgram(t, t.TempDir(), clustertest.BuildBinary(t), "node", "--config", c.GetConfigDirectory(), "--name", name, "--data", c.GetDataDirectory(name))
	}
	store := openGoClient(t, getAdminConfig(c))
	clustertest.WaitUntil(t, "the nodes serve", func() error {
		_, err := c.RunCommand("audit")
		return err
	})
	commands := [][]string{{"bench", "--rate=50", "--duration=200ms", "--skus=10", "--accounts=10"}, {"check", "--duration=200ms"}}
	for _, command := range commands {
		if _, err := c.RunCommand(command...); err == nil || !strings.Contains(err.Error(), "--allow-test-orders") {
			t.Errorf("%s gave the error %v, expected one that names --allow-test-orders", command[0], err)
		}
	}
	if count := countListRows(t, store.ListSKUs(t.Context(), client.ListOptions{})); count > 0 {
		t.Errorf("the refused commands created %d SKUs", count)
	}
	for _, command := range commands {
		c.RequireCommand(append(command, "--allow-test-orders")...)
	}
}
