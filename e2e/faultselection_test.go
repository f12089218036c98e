package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// One retired node has exited, and the other has never had a process.
func TestFaultsSkipRetiredNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	gateway, err := c.GetConfig().FindNode("gateway-1")
	c.RequireNoError(err)
	port, topologyPath := clustertest.ReservePorts(t, devcluster.PortsPerNode), filepath.Join(t.TempDir(), "added.toml")
	c.RequireNoError(os.WriteFile(topologyPath, fmt.Appendf(nil, "[[nodes]]\nname = 'added'\nrole = 'gateway'\nzone = '%s'\npeer_address = '%s'\napi_address = '%s'\n",
		gateway.Zone, devcluster.FormatLoopbackAddress(port), devcluster.FormatLoopbackAddress(port+1)), 0o600))
	c.RequireCommand("add-nodes", "--topology", topologyPath)
	c.RequireCommand("remove-nodes", "added", gateway.Name)
	c.RequireCommand("fault", "partition", "order-5")
	c.RequireCommand("fault", "heal")
	for _, action := range []string{"pause", "resume"} {
		if output := c.RequireCommand("fault", action, "zone:"+gateway.Zone); strings.Contains(output, gateway.Name) {
			t.Errorf("fault %s has selected %s, expected no retired node", action, output)
		}
	}
	c.RequireCommand("status", "--wait", "2m")
}
