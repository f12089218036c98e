package e2e

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestSlowFaultsDelayCheckoutsUntilHealed(t *testing.T) {
	c := startCheckedCluster(t, clustertest.Options{})
	// A checkout waits for two synced writes in a row, and for at least four messages.
	for _, flag := range []string{"--delay=20ms", "--iops=50"} {
		c.RequireCommand("fault", "slow", "all", flag)
		start := time.Now()
		c.requireCommitted(c.newProbeCheckouts())
		if elapsed := time.Since(start); elapsed < 80*time.Millisecond {
			t.Errorf("checkouts took %v with %s, expected at least 80ms", elapsed, flag)
		}
		c.RequireCommand("fault", "heal")
	}

	node := c.GetConfig().Nodes[0]
	requireSlowness := func(expected control.Slowness) {
		var faults control.Faults
		c.RequireNoError(c.GetOperator().Call(t.Context(), node, http.MethodGet, "/v1/faults", nil, &faults))
		if faults.Slowness != expected {
			t.Fatalf("the node has %+v, expected %+v", faults.Slowness, expected)
		}
	}
	c.startWorkload()
	c.RequireCommand("fault", "slow", node.Name, "--loss=10")
	c.RequireCommand("fault", "slow", node.Name, "--bandwidth=20", "--cpu=20")
	for flag, expected := range map[string]string{"--loss=100": "loss_percent is 100", "--cpu=101": "CPU share is 101%", "--delay=0s": "at least one of"} {
		if _, err := c.RunCommand("fault", "slow", node.Name, flag); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q", flag, err, expected)
		}
	}
	requireSlowness(control.Slowness{LossPercent: 10, MegabitsPerSecond: 20})
	c.waitForProgress()
	c.RequireCommand("fault", "heal")
	requireSlowness(control.Slowness{})

	c.RequireCommand("fault", "restart", node.Name)
	for _, address := range []string{node.APIAddress, node.PeerAddress} {
		conn, err := net.Dial("tcp", address)
		c.RequireNoError(err)
		c.RequireNoError(conn.Close())
	}
	c.checkHistory()
}
