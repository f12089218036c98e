package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

func changeHashSeed(t *testing.T, configDirectory string) {
	path := filepath.Join(configDirectory, config.FileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, regexp.MustCompile(`hash_seed = .*`).ReplaceAll(content, []byte(`hash_seed = "1"`)), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestNodeWithAnotherHashSeedIsRefused(t *testing.T) {
	c := startLoadedCluster(t)
	name := c.RequireLeader("order-0")
	m := detachMachine(c, name)
	node := m.startNode()
	node.WaitForOutput("node started")
	changeHashSeed(t, filepath.Join(m.directory, "config"))
	node.SendSignal(syscall.SIGHUP)
	node.WaitForOutput("differs in hash_seed from the running node's")
	node.Stop(syscall.SIGTERM)

	node = m.startNode()
	node.WaitForOutput("differs in hash_seed from the settings with which data was written")
	if exitCode := node.WaitForExit(); exitCode != 1 {
		t.Fatalf("exit code %d, expected 1", exitCode)
	}

	c.RequireNoError(os.RemoveAll(filepath.Join(m.directory, "data")))
	node = m.startNode()
	clustertest.WaitUntil(t, "the leader reports the refused node", func() error {
		leader, err := c.GetConfig().FindNode(c.RequireLeader("order-0"))
		c.RequireNoError(err)
		status, err := c.GetOperator().GetStatus(t.Context(), leader)
		if err == nil && !strings.Contains(fmt.Sprint(status.Problems), "refuses "+name+", whose cluster.toml differs from this node's in hash_seed") {
			return fmt.Errorf("the problems are %v", status.Problems)
		}
		return err
	})
	c.waitForProgress()
	node.Stop(syscall.SIGTERM)

	// The copy has acknowledged entries that the original disk lacks.
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, name))
	c.RequireCommand("status", "--wait", "2m")
	c.checkHistory()
}

func TestNodeSurvivesSIGHUPDuringInitialization(t *testing.T) {
	t.Parallel()
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: clustertest.ReservePorts(t, 10*devcluster.PortsPerNode)})
	if err != nil {
		t.Fatal(err)
	}
	created, err := config.Create(t.TempDir(), topology)
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "node",
		"--config", created.Directory, "--name", created.Nodes[0].Name, "--data", t.TempDir())
	// The runtime then prints a line after each package's initialization.
	command.Env = append(os.Environ(), "GODEBUG=inittrace=1")
	output, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	signalCount := 0
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), "node started") {
			_ = command.Process.Signal(syscall.SIGTERM)
		} else if strings.HasPrefix(lines.Text(), "init os @") || signalCount > 0 && strings.HasPrefix(lines.Text(), "init ") {
			_ = command.Process.Signal(syscall.SIGHUP)
			signalCount++
		}
	}
	if err := command.Wait(); err != nil || signalCount == 0 {
		t.Fatalf("the node ended with %v after %d signals, expected a clean exit on SIGTERM", err, signalCount)
	}
}

// The first release's disks have no record of their settings, so their rows are the only evidence.
func TestReleaseDiskRefusesOtherSettings(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	archive := filepath.Join(fixtureDirectory, "format-1"+fixtureSuffix)
	if err := errors.Join(extractArchive(archive, directory), createFixtureConfig(t, directory)); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "config", config.FileName)
	original, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	firstBoundary := regexp.MustCompile(`end_slot = (\d+)`).FindSubmatch(original)[1]
	for _, test := range []struct{ pattern, replacement, expected string }{
		{`hash_seed = .*`, `hash_seed = "1"`, "hash_seed in cluster.toml differs"},
		{fmt.Sprintf(`_slot = %s\b`, firstBoundary), "_slot = 1", "first_slot, end_slot are 0, 1 in cluster.toml"},
		{"^", "", "node started"},
	} {
		if err := os.WriteFile(path, regexp.MustCompile(test.pattern).ReplaceAll(original, []byte(test.replacement)), 0o644); err != nil {
			t.Fatal(err)
		}
		node := clustertest.StartProgram(t, directory, clustertest.BuildBinary(t), "node", "--config", "config", "--name", "order-1", "--data", "data/order-1")
		node.WaitForOutput(test.expected)
		node.Stop(syscall.SIGKILL)
	}
}
