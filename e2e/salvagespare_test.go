package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/storage/nodefile"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestSalvageNeedsAndReadsSpareThatReplacedMember(t *testing.T) {
	t.Parallel()
	directory, options := t.TempDir(), singleGroups
	options.SparePaymentNodeCount = 1
	var originalDumps, orderDumps, paymentNodes []string
	var spare string
	t.Run("source", func(t *testing.T) {
		c := startCheckedCluster(t, options)
		paymentNodes = c.RequireNodes("group:payment-0")
		originalNodes := slices.Concat(c.RequireNodes("group:order-0"), paymentNodes)
		dead, err := c.GetConfig().FindNode("payment-1")
		c.RequireNoError(err)
		c.RequireCommand("settings", "dead_node_timeout=10s")
		c.RequireNoError(c.Kill(dead.Name))
		spare = waitForReplacement(c, dead.ID)
		c.RequireCommand("settings", "dead_node_timeout=1h")
		c.RequireNoError(c.Kill(slices.DeleteFunc(c.RequireNodes("group:payment-0"), func(name string) bool { return name == spare })[:2]...))
		createShop(t, c.Cluster, 10, 700) // Every quorum has the spare.
		openShop(t, c.Cluster).requireTotals(10, 700)
		c.RequireNoError(c.Kill(c.ListNodes()...))
		for _, name := range originalNodes {
			requireCommand(t, "dump", "--data", c.GetDataDirectory(name), "--out", filepath.Join(directory, name))
			originalDumps = append(originalDumps, filepath.Join(directory, name))
		}
		orderDumps = originalDumps[:len(originalDumps)-len(paymentNodes)]
		requireCommand(t, "dump", "--data", c.GetDataDirectory(spare), "--out", filepath.Join(directory, spare))
		c.RequireNoError(os.Remove(filepath.Join(c.GetDataDirectory(spare), nodefile.TopologyName)))
		if output, err := clustertest.RunCommand(t, "dump", "--data", c.GetDataDirectory(spare), "--out", t.TempDir()); !strings.Contains(output, "payment-0") {
			t.Errorf("dump without the topology file returned the error %v and the output %q, expected payment-0", err, output)
		}
	})
	requireSalvageError(t, "there is no dump of "+spare+",", originalDumps...)
	runSalvage(t, slices.Concat(orderDumps, []string{filepath.Join(directory, spare), "--missing", strings.Join(paymentNodes, ",")})...).restore(t, func(s shop) {
		s.requireTotals(10, 700)
	})
}
