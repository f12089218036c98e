package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/history"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

func requireCommandOutput(c *checkedCluster, expected string, arguments ...string) {
	c.t.Helper()
	if output := c.RequireCommand(arguments...); !strings.Contains(output, expected) {
		c.t.Fatalf("%q printed\n%s\nexpected %q", arguments, output, expected)
	}
}

func waitForLog(c *checkedCluster, name, expected string) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, "the log of "+name+" has "+expected, func() error {
		if !strings.Contains(c.ReadLogEnd(name, 1<<20), expected) {
			return errors.New("the text is missing")
		}
		return nil
	})
}

// waitForReplacement returns the name of the spare that has replaced a node, once it votes.
func waitForReplacement(c *checkedCluster, member layout.NodeID) string {
	c.t.Helper()
	replaced := c.GetConfig().Nodes[member].Name
	c.waitForStatus("a spare has replaced "+replaced, func(report *operator.Report) bool {
		return report.Nodes[member].Name != replaced && len(report.Topology.Operations) == 0
	})
	return c.GetConfig().Nodes[member].Name
}

func TestSpareReplacesPausedLeaderThatLaterResumes(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{ZoneRoundTrip: 2 * time.Millisecond, SpareOrderNodeCount: 3})
	c.startWorkload()
	requireCommandOutput(c, "dead_node_timeout=10s\nretired_group_retention=1h0m0s\n", "settings", "dead_node_timeout=10s")
	old, err := c.GetConfig().FindNode(c.RequireLeader("order-0"))
	c.RequireNoError(err)
	c.RequireNoError(c.Pause(old.Name))
	spare := waitForReplacement(c, old.ID)
	c.RequireCommand("settings", "dead_node_timeout=1h")

	c.RequireNoError(c.Resume(old.Name))
	waitForLog(c, old.Name, "a spare has replaced this machine")
	c.RequireNoError(c.Kill(old.Name))
	if exitCode := detachMachine(c, old.Name).startNode().WaitForExit(); exitCode != control.RetiredExitCode {
		t.Errorf("the retired node has the exit code %d, expected %d", exitCode, control.RetiredExitCode)
	}
	requireCommandOutput(c, "2/2 spares up", "status", "--wait", "2m")
	requireCommandError(t, c.Cluster, "for good", "replace-node", "--name", old.Name, "--peer-address", old.PeerAddress, "--api-address", old.APIAddress)
	if proxy := c.RequireCommand("haproxy"); strings.Contains(proxy, old.APIAddress) || !strings.Contains(proxy, spare) {
		t.Errorf("the proxy's configuration has %s, or lacks %s", old.APIAddress, spare)
	}

	// With two other members down, every quorum of the set needs the spare.
	others := slices.DeleteFunc(c.RequireNodes("group:order-0"), func(name string) bool { return name == spare })[:2]
	c.RequireNoError(c.Kill(others...))
	c.waitForProgress()
	c.restartNodes(others...)
	c.RequireReady()

	clustertest.WaitUntil(t, "probes name the spare as the leader", func() error {
		readiness, err := c.GetOperator().ProbeReadiness(t.Context(), c.GetConfig().Nodes[layout.ReplicaCount])
		if err == nil && readiness[0].Leader != spare {
			err = fmt.Errorf("the probe is %+v", readiness[0])
		}
		return err
	})

	// A corrupt topology file, and an empty disk, forget the binding.
	c.RequireNoError(c.Stop(spare))
	c.RequireNoError(os.WriteFile(filepath.Join(c.GetDataDirectory(spare), "topology"), []byte("corrupt"), 0o600))
	c.restartNodes(spare)
	c.RequireReady()
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Disk: devcluster.EmptyDisk}, spare))
	c.RequireReady()
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
	c.healAndWait()
	c.RequireCommand("backup", "--out", filepath.Join(t.TempDir(), "backup"))
	c.checkHistory()
}

func TestAddedSpareReplacesMemberWithoutNewFilesOnOtherNodes(t *testing.T) {
	c := startLoadedCluster(t)
	dead, err := c.GetConfig().FindNode(c.RequireLeader("payment-0"))
	c.RequireNoError(err)
	port, editedDirectory, topologyPath := clustertest.ReservePorts(t, devcluster.PortsPerNode), filepath.Join(t.TempDir(), "config"), filepath.Join(t.TempDir(), "added.toml")
	c.RequireNoError(os.CopyFS(editedDirectory, os.DirFS(c.GetConfigDirectory())))
	c.RequireNoError(os.WriteFile(topologyPath, fmt.Appendf(nil, "[[nodes]]\nname = 'added'\nrole = 'payment'\nzone = '%s'\npeer_address = '%s'\napi_address = '%s'\n",
		dead.Zone, devcluster.FormatLoopbackAddress(port), devcluster.FormatLoopbackAddress(port+1)), 0o600))
	for range 2 {
		_, err = clustertest.RunCommand(t, "add-nodes", "--config", editedDirectory, "--topology", topologyPath)
		c.RequireNoError(err)
	}
	c.RequireCommand("settings", "dead_node_timeout=10s")
	c.RequireNoError(c.Kill(dead.Name))
	clustertest.WaitUntil(t, "status names the obstacle", func() error {
		if output, _ := c.RunCommand("status"); !strings.Contains(output, dead.Name+" is not replaced: no running spare") {
			return fmt.Errorf("status:\n%s", output)
		}
		return nil
	})

	createMachine(c, editedDirectory, "added").startNode()
	waitForReplacement(c, dead.ID)
	c.RequireCommand("settings", "dead_node_timeout=1h")
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListOtherNodes(dead.Name)...))
	c.RequireCommand("status", "--wait", "2m")
	others := c.RequireNodes("group:payment-0")[:2]
	c.RequireNoError(c.Kill(others...))
	c.waitForProgress()
	c.restartNodes(others...)
	c.RequireCommand("status", "--wait", "2m")
	c.checkHistory()
}

func TestOtherSetsServeFailOverAndRebootWhileMetadataGroupIsDown(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{OrderNodeCount: 10})
	c.RequireCommand("settings", "dead_node_timeout=1h")
	groups, firstSet := c.GetConfig().Layout, c.RequireNodes("group:order-0")
	isOutsideFirstSet := func(kind layout.Kind, name string) bool {
		return groups.Groups[groups.FindGroup(kind, layout.HashSlot([]byte(name)))].FindMember(groups.Metadata.Members[0]) < 0
	}
	requireCheckouts := func() {
		requests := slices.DeleteFunc(c.newProbeCheckouts(), func(r history.Request) bool { return !isOutsideFirstSet(layout.Order, r.Owner) })
		for i := range requests {
			requests[i].Lines = c.probeLines[:1]
			if !isOutsideFirstSet(layout.Inventory, c.probeLines[0].SKU) {
				requests[i].Lines = c.probeLines[1:]
			}
		}
		if len(requests) == 0 {
			t.Fatal("no probe customer is outside the first set")
		}
		c.requireCommitted(requests)
	}
	requireCheckouts()
	c.RequireNoError(c.Kill(firstSet...))
	requireCheckouts()
	requireCommandError(t, c.Cluster, "safe to repeat", "settings", "dead_node_timeout=2h", "--timeout", "1s")
	for _, group := range []string{"order-2", "payment-1"} {
		leader := c.RequireLeader(group)
		c.RequireNoError(c.Kill(leader))
		requireCheckouts()
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, leader))
		c.waitForStatus(leader+" votes", func(report *operator.Report) bool {
			index := slices.IndexFunc(report.Groups, func(g operator.GroupReport) bool { return g.Name == group })
			return !slices.ContainsFunc(report.Groups[index].Replicas, func(r operator.ReplicaReport) bool { return !r.IsHealthy() })
		})
	}
	c.restartNodes(firstSet...)
	requireCommandOutput(c, "dead_node_timeout=1h0m0s", "settings")
	c.RequireReady()
	c.checkHistory()
}

func TestMetadataGroupOnOldDisksAdoptsTopologyOfSpare(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{SpareOrderNodeCount: 1})
	c.RequireCommand("settings", "dead_node_timeout=1h")
	members := c.ListOtherNodes("spare-order-1")
	c.RequireNoError(c.Stop(members...))
	c.RequireNoError(c.SaveDisk(members...))
	c.restartNodes(members...)
	c.RequireCommand("settings", "dead_node_timeout=2h")
	c.RequireCommand("settings", "dead_node_timeout=3h")
	waitForLog(c, "spare-order-1", `"topology applied" epoch=4`)

	c.RequireNoError(c.Restart(devcluster.RestartOptions{Disk: devcluster.OldDisk, Reboot: true}, members...))
	c.requireCommitted(c.newProbeCheckouts())
	requireCommandOutput(c, "dead_node_timeout=3h0m0s", "settings", "retired_group_retention=2h")
	c.RequireReady()
	c.checkHistory()
}

var (
	nextVersion        = version.Supported.Max + 1
	nextVersionRefusal = fmt.Sprintf("cluster version %d is active, but this binary supports %v", nextVersion, version.Supported)
)

// buildNextRelease returns a binary that also supports the next cluster version.
func buildNextRelease(t *testing.T) string {
	directory, root := t.TempDir(), clustertest.GetModuleRoot(t)
	sourcePath, overlayPath, binaryPath := filepath.Join(directory, "next.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "checkoutdb")
	source := "package main\nimport v \"heathmoor.example/checkoutdb/internal/model/version\"\nfunc init() { v.Supported.Max++ }\n"
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join(root, "cmd/checkoutdb/next.go"): sourcePath}})
	for path, content := range map[string][]byte{sourcePath: []byte(source), overlayPath: overlay} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := clustertest.RunProgram(t.Context(), root, "go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", binaryPath, "./cmd/checkoutdb"); err != nil {
		t.Fatal(err)
	}
	return binaryPath
}

func TestUpgradeRollsBothWaysUntilItIsFinalized(t *testing.T) {
	t.Parallel()
	current, next, link := clustertest.BuildBinary(t), buildNextRelease(t), filepath.Join(t.TempDir(), "checkoutdb")
	if err := os.Symlink(current, link); err != nil {
		t.Fatal(err)
	}
	c := startCheckedCluster(t, clustertest.Options{Binary: link})
	c.startWorkload()
	requireCommandOutput(c, fmt.Sprintf("Cluster version %d is active", version.Supported.Max), "finalize-upgrade")
	c.installInZones(link, next, "a", "b")
	clustertest.WaitUntil(t, "finalize-upgrade names the old nodes", func() error {
		if output, err := c.RunCommand("finalize-upgrade"); err == nil || !strings.Contains(err.Error(), "error: order-3, payment-3 must be upgraded") {
			return fmt.Errorf("it printed %q with the error %w", output, err)
		}
		return nil
	})
	c.installInZones(link, current, "a")
	c.installInZones(link, next, "a", "c")
	clustertest.WaitUntil(t, "finalize-upgrade succeeds", func() error {
		_, err := c.RunCommand("finalize-upgrade")
		return err
	})
	waitForLog(c, "payment-3", fmt.Sprint("cluster_version=", nextVersion))

	// The old commands would leave out a new table.
	requireCommandError(t, c.Cluster, nextVersionRefusal, "backup", "--out", t.TempDir())
	old := detachMachine(c, "payment-3")
	_, err := clustertest.RunCommand(t, "dump", "--data", filepath.Join(old.directory, "data"), "--out", t.TempDir())
	if !strings.Contains(fmt.Sprint(err), nextVersionRefusal) {
		t.Errorf("the old dump command returned the error %v, expected a refusal", err)
	}
	if oldNode := old.startNode(); oldNode.WaitForExit() != 1 || !strings.Contains(oldNode.ReadOutput(), nextVersionRefusal) {
		t.Fatalf("the old binary printed:\n%s", oldNode.ReadOutput())
	}
	c.RequireNoError(os.RemoveAll(filepath.Join(old.directory, "data")))
	old.startNode().WaitForOutput(fmt.Sprint("both need cluster version ", nextVersion))
	c.waitForProgress()
	c.checkHistory()
}

// A gateway stores the generation of a binding, but no topology.
func TestBindingThatOnlyGatewayKnowsPromotesItsSpare(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{GatewayNodeCount: 1, SparePaymentNodeCount: 1})
	c.RequireCommand("settings", "dead_node_timeout=10s")
	copied := c.ListOtherNodes("gateway-1")
	c.RequireNoError(c.Stop(copied...))
	c.RequireNoError(c.SaveDisk(copied...))
	c.restartNodes(copied...)
	c.RequireReady()
	dead, err := c.GetConfig().FindNode("payment-4")
	c.RequireNoError(err)
	c.RequireNoError(c.Kill(dead.Name))
	waitForReplacement(c, dead.ID)
	waitForLog(c, "gateway-1", "a node was replaced")

	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Disk: devcluster.OldDisk, Reboot: true}, c.ListOtherNodes("gateway-1", dead.Name)...))
	c.restartNodes("gateway-1")
	c.requireCommitted(c.newProbeCheckouts())
	requireCommandOutput(c, "0/0 spares up", "status", "--wait", "2m")
	c.checkHistory()
}

func TestRemovedSparesAndGatewayAreRetired(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{GatewayNodeCount: 1, SpareOrderNodeCount: 3})
	c.startWorkload()
	c.RequireNoError(c.Kill("spare-order-1"))
	requireCommandError(t, c.Cluster, "order-1 has replicas", "remove-nodes", "spare-order-3", "order-1")
	for range 2 {
		c.RequireCommand("remove-nodes", "spare-order-1", "spare-order-2", "gateway-1")
	}
	waitForLog(c, "spare-order-2", "remove-nodes has removed it")
	waitForLog(c, "gateway-1", "remove-nodes has removed it")
	if exitCode := detachMachine(c, "spare-order-1").startNode().WaitForExit(); exitCode != control.RetiredExitCode {
		t.Errorf("the removed node has the exit code %d, expected %d", exitCode, control.RetiredExitCode)
	}
	requireCommandOutput(c, "1/1 spares up", "status", "--wait", "2m")
	requireCommandOutput(c, "Removed the retired machines gateway-1, spare-order-1, spare-order-2.", "trust-bundle")
	c.waitForProgress()
	c.checkHistory()
}

func TestNewClusterStartsAtHighestVersionOfItsBinary(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{})
	topologyPath, directory := filepath.Join(t.TempDir(), "topology.toml"), filepath.Join(t.TempDir(), "config")
	var tables []byte
	for _, node := range c.GetConfig().Nodes {
		tables = fmt.Appendf(tables, "[[nodes]]\nname = %q\nrole = %q\nzone = %q\npeer_address = %q\napi_address = %q\n", node.Name, node.Role, node.Zone, node.PeerAddress, node.APIAddress)
	}
	c.RequireNoError(os.WriteFile(topologyPath, tables, 0o600))
	_, err := clustertest.RunProgram(t.Context(), "", buildNextRelease(t), "init", "--topology", topologyPath, "--out", directory)
	c.RequireNoError(err)
	_, err = clustertest.RunCommand(t, "node", "--config", directory, "--name", "order-1", "--data", t.TempDir())
	if expected := "cluster.toml: " + nextVersionRefusal; !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

func TestDelayedSettingsRequestRevertsNothing(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{})
	client := c.GetOperator()
	first, err := client.ChangeTopology(t.Context(), control.TopologyChange{Settings: map[string]string{"dead_node_timeout": "10s"}})
	c.RequireNoError(err)
	requireRefusal := func(epoch uint64) {
		delayed := control.TopologyChange{Settings: first.Settings.Format(), ExpectedEpoch: &epoch}
		clustertest.WaitUntil(t, "the leader refuses the delayed request", func() (err error) {
			for _, member := range c.GetConfig().Layout.Metadata.Members {
				err = client.Call(t.Context(), c.GetConfig().Nodes[member], http.MethodPost, "/v1/topology/changes", delayed, nil)
				if err == nil {
					t.Fatalf("the delayed request for epoch %d has succeeded", epoch)
				} else if strings.Contains(err.Error(), "status 412") {
					return nil
				}
			}
			return err
		})
		requireCommandOutput(c, "dead_node_timeout=2h0m0s", "settings")
	}
	c.RequireCommand("settings", "dead_node_timeout=2h")
	requireRefusal(first.Epoch - 1)

	// An operator who has interrupted a command confirms the current value.
	current, err := client.ChangeTopology(t.Context(), control.TopologyChange{})
	c.RequireNoError(err)
	c.RequireCommand("settings", "dead_node_timeout=2h")
	requireRefusal(current.Epoch)
}
