package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// machine is a directory with one node's configuration, data and run directory, outside the cluster's supervision.
type machine struct {
	t               *testing.T
	name, directory string
}

func createMachine(c *checkedCluster, configDirectory, name string) machine {
	m := machine{c.t, name, c.t.TempDir()}
	_, err := clustertest.RunCommand(c.t, "export-node", "--config", configDirectory, "--name", name, "--out", filepath.Join(m.directory, "config"))
	c.RequireNoError(err)
	return m
}

// detachMachine stops a node, and returns a machine with its configuration and a copy of its data.
func detachMachine(c *checkedCluster, name string) machine {
	c.RequireNoError(c.Stop(name))
	m := createMachine(c, c.GetConfigDirectory(), name)
	c.RequireNoError(os.CopyFS(filepath.Join(m.directory, "data"), os.DirFS(c.GetDataDirectory(name))))
	return m
}

// replaceMachine runs replace-node in configDirectory, and returns the new machine.
func replaceMachine(c *checkedCluster, configDirectory, name string) machine {
	port := clustertest.ReservePorts(c.t, devcluster.PortsPerNode)
	_, err := clustertest.RunCommand(c.t, "replace-node", "--config", configDirectory, "--name", name,
		"--peer-address", devcluster.FormatLoopbackAddress(port), "--api-address", devcluster.FormatLoopbackAddress(port+1))
	c.RequireNoError(err)
	return createMachine(c, configDirectory, name)
}

func (m machine) startNode() *clustertest.Program {
	return clustertest.StartProgram(m.t, m.directory, clustertest.BuildBinary(m.t), "node", "--config", "config", "--name", m.name, "--data", "data", "--run-dir", "run")
}

// requireReplacedExit requires that a node ends by itself with an error that names the cause.
func requireReplacedExit(t *testing.T, node *clustertest.Program) {
	t.Helper()
	node.WaitForOutput("was replaced by generation")
	if exitCode := node.WaitForExit(); exitCode != 1 || strings.Contains(node.ReadOutput(), "panic") {
		t.Fatalf("the replaced node has exit code %d; expected 1, after which systemd restarts it, and no panic", exitCode)
	}
}

func TestReplacedMachineThatStillRunsIsRefused(t *testing.T) {
	c := startLoadedCluster(t)
	name := c.RequireLeader("order-0")
	old := detachMachine(c, name)
	oldNode := old.startNode()
	c.RequireCommand("status", "--wait", "2m")

	replacement := replaceMachine(c, c.GetConfigDirectory(), name)
	c.RequireNoError(c.Reload())
	replacement.startNode()
	requireReplacedExit(t, oldNode)
	c.waitForProgress()
	requireReplacedExit(t, old.startNode())
	c.RequireCommand("status", "--wait", "2m")

	// With two other members down, the group's quorum depends on the new machine.
	others := c.ListOtherNodes(append(c.RequireNodes("database:payment"), name)...)[:2]
	c.RequireNoError(c.Stop(others...))
	c.waitForProgress()
	c.restartNodes(others...)
	c.RequireCommand("status", "--wait", "2m")
	c.checkHistory()
}

func TestReplacedMachineIsRefusedByRestartedNodesWithOldClusterFile(t *testing.T) {
	c := startLoadedCluster(t)
	group, err := c.GetConfig().FindGroup("payment-0")
	c.RequireNoError(err)
	name := c.GetConfig().Nodes[group.GetPreferredLeader()].Name
	old := detachMachine(c, name)

	// Only the new machine gets the new cluster file.
	editedDirectory := filepath.Join(t.TempDir(), "config")
	c.RequireNoError(os.CopyFS(editedDirectory, os.DirFS(c.GetConfigDirectory())))
	replacement := replaceMachine(c, editedDirectory, name)
	newNode := replacement.startNode()
	newNode.WaitForOutput("elected leader")
	c.waitForProgress()

	// Every process that has met the new machine ends before the old machine returns.
	newNode.Stop(syscall.SIGKILL)
	c.restartNodes(c.ListOtherNodes(name)...)
	requireReplacedExit(t, old.startNode())
	c.waitForProgress()

	c.RequireNoError(os.Rename(filepath.Join(editedDirectory, config.FileName), filepath.Join(c.GetConfigDirectory(), config.FileName)))
	c.RequireNoError(c.Reload())
	replacement.startNode()
	c.RequireCommand("status", "--wait", "2m")
	c.checkHistory()
}

func TestRotateNodeKeyUnderLoad(t *testing.T) {
	c := startLoadedCluster(t)
	node := c.GetConfig().Nodes[0]
	m := detachMachine(c, node.Name)
	oldNode := m.startNode()
	c.RequireCommand("status", "--wait", "2m")

	c.RequireCommand("replace-node", "--name", node.Name, "--peer-address", node.PeerAddress, "--api-address", node.APIAddress)
	c.RequireCommand("export-node", "--name", node.Name, "--out", filepath.Join(m.directory, "config"))
	oldNode.SendSignal(syscall.SIGHUP)
	requireReplacedExit(t, oldNode)
	c.waitForProgress()
	m.startNode().WaitForOutput("disk verified")
	c.RequireCommand("status", "--wait", "2m")
	c.checkHistory()
}

func TestRestartedGatewayRefusesReplacedMachine(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{GatewayNodeCount: 1})
	name, gateway := c.GetConfig().Nodes[0].Name, c.GetConfig().Nodes[len(c.ListNodes())-1]
	// waitForMessage makes the gateway contact the order nodes until readLog returns text.
	waitForMessage := func(readLog func() string, text string) {
		clustertest.WaitUntil(t, "the log has "+text, func() error {
			err := c.GetOperator().CheckReady(t.Context(), gateway)
			if strings.Contains(readLog(), text) {
				return nil
			}
			return errors.Join(errors.New("the message is missing"), err)
		})
	}
	old := detachMachine(c, name)
	editedDirectory := filepath.Join(t.TempDir(), "config")
	c.RequireNoError(os.CopyFS(editedDirectory, os.DirFS(c.GetConfigDirectory())))
	newNode := replaceMachine(c, editedDirectory, name).startNode()
	waitForMessage(func() string { return c.ReadLogEnd(gateway.Name, 1<<20) }, "a node was replaced")

	// Only the gateway's data directory can now tell the old machine of its replacement.
	newNode.Stop(syscall.SIGKILL)
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, gateway.Name))
	oldNode := old.startNode()
	waitForMessage(oldNode.ReadOutput, "was replaced by generation")
	requireReplacedExit(t, oldNode)
}

func TestGatewayWithoutUsableDirectoryFollowsItsClusterFile(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{GatewayNodeCount: 1})
	c.RequireNoError(c.Stop("gateway-1"))
	gateway := createMachine(c, c.GetConfigDirectory(), "gateway-1")
	c.RequireNoError(os.Symlink("missing/data", filepath.Join(gateway.directory, "data")))
	gateway.startNode().WaitForOutput("node started")

	c.RequireNoError(c.Stop("order-1"))
	replaceMachine(c, c.GetConfigDirectory(), "order-1").startNode()
	c.RequireNoError(c.Reload())
	checkReady := func() error {
		return c.GetOperator().CheckReady(t.Context(), c.GetConfig().Nodes[len(c.ListNodes())-1])
	}
	clustertest.WaitUntil(t, "the gateway reports the unsaved generation", func() error {
		readinessError := checkReady()
		if output, _ := c.RunCommand("status"); !strings.Contains(output, "node gateway-1: unsaved_generation") {
			return errors.Join(readinessError, errors.New(output))
		}
		return nil
	})
	c.RequireCommand("export-node", "--name", gateway.name, "--out", filepath.Join(gateway.directory, "config"))
	clustertest.WaitUntil(t, "the gateway is ready", checkReady)
	c.RequireCommand("status", "--wait", "2m")
}
