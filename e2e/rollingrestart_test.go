package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

func TestVotingReadinessWaitsForCatchUp(t *testing.T) {
	c := startLoadedCluster(t)
	for name, options := range map[string]devcluster.RestartOptions{"restart": {}, "reboot": {Reboot: true}, "empty disk": {Disk: devcluster.EmptyDisk}} {
		node := c.GetConfig().Nodes[4]
		c.RequireNoError(c.Kill(node.Name))
		c.storeManyOrders()
		committedIndexes := map[string]uint64{}
		for _, group := range c.CollectStatus(t.Context()).Groups {
			for _, replica := range group.Replicas {
				committedIndexes[group.Name] = max(committedIndexes[group.Name], replica.CommitIndex)
			}
		}
		c.RequireNoError(c.Restart(options, node.Name))
		clustertest.WaitUntil(t, node.Name+" votes", func() error {
			return c.GetOperator().Call(t.Context(), node, http.MethodGet, "/readyz?voting=true", nil, nil)
		})
		status, err := c.GetOperator().GetStatus(t.Context(), node)
		c.RequireNoError(err)
		for _, replica := range status.Groups {
			if expected, isData := committedIndexes[replica.Group]; isData && (replica.State == operator.StateRecovering || replica.AppliedIndex < expected) {
				t.Errorf("%s: the node is ready with %+v, expected a voter at index %d or more", name, replica, expected)
			}
		}
	}
	c.checkHistory()
}

// The node forwards requests, and applies committed entries, but cannot store them.
func TestNodeThatServesWithoutVotingIsNotReadyToVote(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	node := c.GetConfig().Nodes[4]
	getReadiness := func(query string) error {
		return c.GetOperator().Call(t.Context(), node, http.MethodGet, "/readyz"+query, nil, nil)
	}
	c.RequireNoError(c.StallDisk(t.Context(), node.Name))
	waitForStatusText(t, c, string(control.StalledDiskProblem))
	clustertest.WaitUntil(t, "the node serves", func() error { return getReadiness("?voting=false") })
	if err := getReadiness("?voting=true"); err == nil {
		t.Error("a node whose disk is stalled is ready to vote")
	}
	requireCommandError(t, c, "order-5", "status", "--can-stop", "order-1")
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-1,order-5")
	c.RequireNoError(c.HealDisks(t.Context(), node.Name))
	clustertest.WaitUntil(t, "the node votes", func() error { return getReadiness("?voting=true") })
}

func TestGatewayIsReadyToVoteButSpareIsNot(t *testing.T) {
	t.Parallel()
	c := &bootstrapCluster{clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1, SpareOrderNodeCount: 1}), t}
	for _, request := range [][2]string{{"gateway-1", "/readyz?voting=true"}, {"gateway-1", "/v1/routing"}, {"spare-order-1", "/readyz"}} {
		clustertest.WaitUntil(t, request[0]+" answers "+request[1], func() error { return c.callNode(request[0], http.MethodGet, request[1], nil, nil) })
	}
	c.requireStatusCode(http.StatusServiceUnavailable, c.callNode("spare-order-1", http.MethodGet, "/readyz?voting=true", nil, nil))
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-1")
}

func TestStatusGatesRollingRebootWhileAnotherNodeIsDead(t *testing.T) {
	const dead = "order-5"
	c := startLoadedCluster(t)
	c.RequireNoError(c.Kill(dead))
	for _, name := range c.ListOtherNodes(dead) {
		c.RequireCommand("status", "--wait", "2m", "--can-stop", name)
		// Were two of the remaining order nodes ever unverified at once, they would wait for the dead one.
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true, Graceful: true}, name))
	}
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-1,payment-1,payment-2")
	requireCommandError(t, c.Cluster, "would have no quorum without", "status", "--can-stop", "order-1,order-2")
	requireCommandError(t, c.Cluster, `no node named "order-9"`, "status", "--can-stop", "order-9")
	c.restartNodes(dead)
	c.healAndWait()
	c.checkHistory()
}

func TestRollingRestartHaltsAtNodeThatFailsToStart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-1", "--require-up", "")
	c.RequireNoError(c.Stop("order-1"))
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-2")
	requireCommandError(t, c, "node order-1 is not up", "status", "--can-stop", "order-2", "--require-up", "order-1")
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, "order-1"))
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-2", "--require-up", "order-1")
}

func TestStatusWaitsForSpareThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{SpareOrderNodeCount: 1})
	c.RequireNoError(c.Isolate(t.Context(), "spare-order-1"))
	clustertest.WaitUntil(t, "status fails, and names the spare", func() error {
		output, err := c.RunCommand("status", "--wait", "2s")
		if err == nil || !strings.Contains(output, "0/1 spares up") || !strings.Contains(output, "a probe from node spare-order-1 fails") {
			return fmt.Errorf("the error is %w, and the output:\n%s", err, output)
		}
		return nil
	})
	c.RequireNoError(c.Heal(t.Context()))
	c.RequireCommand("status", "--wait", "2m")
}

func TestFollowerThatItsSetDoesNotHearIsNotReadyToVote(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	node, err := c.GetConfig().FindNode("payment-5")
	c.RequireNoError(err)
	getReadiness := func() error {
		return c.GetOperator().Call(t.Context(), node, http.MethodGet, "/readyz?voting=true", nil, nil)
	}
	c.RequireNoError(c.PartitionOneWay(t.Context(), []string{node.Name}, []string{"payment-1", "payment-2", "payment-3", "payment-4"}))
	clustertest.WaitUntil(t, "the node names the cause", func() error {
		if err := getReadiness(); err == nil || !strings.Contains(err.Error(), "receives nothing from this node") {
			return fmt.Errorf("the error is %w", err)
		}
		return nil
	})
	c.RequireNoError(c.Heal(t.Context()))
	clustertest.WaitUntil(t, "the node votes", getReadiness)
}

func TestStatusRefusesToStopRelayBetweenCutZones(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.Partition(t.Context(), c.RequireNodes("zone:a"), c.RequireNodes("zone:b")))
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-2")
	requireCommandError(t, c, "would be cut in two without order-3", "status", "--can-stop", "order-3")
	c.RequireNoError(c.Heal(t.Context()))
	c.RequireCommand("status", "--wait", "2m", "--can-stop", "order-3")
}
