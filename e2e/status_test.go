package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// waitForStatusFailure waits until the status command fails, and prints text.
func waitForStatusFailure(t *testing.T, c *clustertest.Cluster, text string, flags ...string) {
	t.Helper()
	clustertest.WaitUntil(t, "status fails with "+text, func() error {
		if output, err := c.RunCommand(append([]string{"status"}, flags...)...); err == nil || !strings.Contains(output, text) {
			return errors.Join(err, fmt.Errorf("it printed\n%s", output))
		}
		return nil
	})
}

func TestStatusFailsWhileDatabasesAreCutFromEachOther(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.Isolate(t.Context(), c.RequireNodes("database:payment")...))
	waitForStatusFailure(t, c, "group order-0 gets no commits from payment-0")
	waitForStatusFailure(t, c, "group order-0 gets no commits from payment-0", "--wait", "2s")
	waitForStatusFailure(t, c, "The network has cut off nodes payment-1, payment-2, payment-3, payment-4, payment-5")
	c.RequireNoError(c.Heal(t.Context()))
	c.RequireCommand("status", "--wait", "2m")
}

func TestStatusFailsWhileGatewayIsCutOff(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	c.RequireNoError(c.Isolate(t.Context(), "gateway-1"))
	waitForStatusFailure(t, c, "a probe from node gateway-1 fails", "--wait", "2s")
	waitForStatusFailure(t, c, "Checkouts fail at node gateway-1.")
	c.RequireNoError(c.Heal(t.Context()))
	c.RequireCommand("status", "--wait", "2m")
}

func TestStatusFailsWhileGatewayIsCutFromPaymentNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	c.RequireNoError(c.Partition(t.Context(), []string{"gateway-1"}, c.RequireNodes("database:payment")))
	waitForStatusFailure(t, c, "reads of group payment-0 fail at node gateway-1", "--wait", "2s")
	c.RequireNoError(c.Heal(t.Context()))
	c.RequireCommand("status", "--wait", "2m")
}

func TestStatusWaitsForFollowerThatCannotSend(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.PartitionOneWay(t.Context(), []string{"order-5"}, c.ListOtherNodes("order-5")))
	waitForStatusFailure(t, c, "on node order-5 is in state follower, but its leader", "--wait", "1s")
	c.RequireNoError(c.Heal(t.Context()))
	c.RequireCommand("status", "--wait", "2m")
}

// The node has not even reloaded its configuration, so it still leads and votes.
func TestStatusFailsUntilReplacedNodeHasItsNewKey(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	node := c.GetConfig().Nodes[0]
	c.RequireCommand("replace-node", "--name", node.Name, "--peer-address", node.PeerAddress, "--api-address", node.APIAddress)
	waitForStatusFailure(t, c, "node order-1: replaced_node: ", "--wait", "1s")
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, node.Name))
	c.RequireCommand("status", "--wait", "2m")
}

func TestReadinessOfEachNodeCoversEveryOrderGroup(t *testing.T) {
	t.Parallel()
	const groupCount = 5
	c := clustertest.Start(t, clustertest.Options{GroupCounts: config.GroupCounts{OrderGroups: groupCount, InventoryGroups: 1, PaymentGroups: 1}})
	for _, node := range c.GetConfig().Nodes {
		readiness, err := c.GetOperator().ProbeReadiness(t.Context(), node)
		c.RequireNoError(err)
		groups := map[string]bool{}
		for _, probe := range readiness {
			groups[probe.Group] = true
		}
		if len(groups) != groupCount {
			t.Errorf("node %s probes %v; expected %d groups", node.Name, groups, groupCount)
		}
	}
}
