package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestClusterWithoutAnyVolumeWaitsForThem(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{})
	c.RequireNoError(c.Kill(c.ListNodes()...))
	directory := t.TempDir()
	// runNodes starts all nodes on the named subdirectories, and kills them when check returns.
	runNodes := func(data, run, markers string, check func()) {
		var programs []*clustertest.Program
		for _, name := range c.ListNodes() {
			programs = append(programs, clustertest.StartProgram(t, directory, clustertest.BuildBinary(t), "node", "--config", c.GetConfigDirectory(),
				"--name", name, "--data", filepath.Join(data, name), "--run-dir", filepath.Join(run, name), "--marker-dir", filepath.Join(markers, name)))
		}
		check()
		for _, program := range programs {
			program.Stop(syscall.SIGKILL)
		}
	}
	requireHealth := func() { c.RequireCommand("status", "--wait", "2m") }
	requireWait := func() { c.waitForStatusText("the cluster is not new, according to", c.ListNodes()...) }
	runNodes("volumes", "first-boot", "markers", func() {
		requireHealth()
		clustertest.WaitUntil(t, "each node has two markers", func() error {
			if paths, _ := filepath.Glob(filepath.Join(directory, "*", "*", "bootstrapped-*")); len(paths) != 2*len(c.ListNodes()) {
				return fmt.Errorf("found %d markers", len(paths))
			}
			return nil
		})
	})
	runNodes("empty", "first-boot", "no-markers", requireWait)
	runNodes("empty", "second-boot", "markers", requireWait)

	// A single marker suffices.
	c.RequireNoError(os.CopyFS(filepath.Join(directory, "one-marker", "order-1"), os.DirFS(filepath.Join(directory, "markers", "order-1"))))
	runNodes("empty", "third-boot", "one-marker", func() {
		c.waitForStatusText(`"order-1 to confirm that the cluster is new`, "payment-1", "payment-2", "payment-3", "payment-4", "payment-5")
	})
	runNodes("volumes", "third-boot", "markers", requireHealth)
	runNodes("empty", "fourth-boot", "no-markers", requireHealth)
}
