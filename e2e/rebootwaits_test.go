package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// tolerateWaitAfterReboot restarts some nodes while others are down. The read of path must succeed after a restart of
// their processes. After a reboot it is expected to fail with expectedStatusText, until the other nodes return.
func tolerateWaitAfterReboot(t *testing.T, c *clustertest.Cluster, restarted, stopped []string, path, expectedStatusText string) {
	t.Helper()
	readPath := func() error {
		url := c.GetConfig().GetAPIURL(c.GetConfig().Nodes[len(c.GetConfig().Nodes)-1]) + path
		if response, body := sendAPIRequest(t, http.MethodGet, url, c.Tokens.Admin[0], "", ""); response.StatusCode != http.StatusOK {
			return fmt.Errorf("the read returned %d %s", response.StatusCode, body)
		}
		return nil
	}
	c.RequireNoError(c.Kill(slices.Concat(restarted, stopped)...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, restarted...))
	clustertest.WaitUntil(t, "the read succeeds after the restart", readPath)

	c.RequireNoError(c.Kill(restarted...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, restarted...))
	c.RequireNoError(c.WaitForListeners(t.Context(), restarted...))
	err := readPath()
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "after the reboot: %v", err)
	if err != nil {
		waitForStatusText(t, c, expectedStatusText)
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, stopped...))
	clustertest.WaitUntil(t, "the read succeeds with all nodes", readPath)
}

func TestRebootedMajorityWaitsForDeadMemberAsExpected(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	members := c.RequireNodes("database:order")
	tolerateWaitAfterReboot(t, c, members[:3], members[3:4], "/v1/customers/alice/orders", "replies from "+members[3])
}

func TestRebootedSetWaitsForEveryInventoryGroupAsExpected(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{OrderNodeCount: 10, GroupCounts: config.GroupCounts{OrderGroups: 2, PaymentGroups: 1, InventoryGroups: 2}})
	const customer = "alice"
	groups := c.GetConfig().Layout
	group := &groups.Groups[groups.FindGroup(layout.Order, layout.HashSlot([]byte(customer)))]
	var members []string
	for _, member := range group.Members {
		members = append(members, c.GetConfig().Nodes[member].Name)
	}
	otherSet := slices.DeleteFunc(c.RequireNodes("database:order"), func(name string) bool { return slices.Contains(members, name) })
	tolerateWaitAfterReboot(t, c, members, otherSet, "/v1/customers/"+customer+"/orders", "unconfirmed in group "+group.Name)
}
