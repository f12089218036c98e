package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// mountSmallDisk moves a directory of a stopped node to a tmpfs.
func (c *checkedCluster) mountSmallDisk(nodeName, directory string) {
	saved := c.t.TempDir()
	c.RequireNoError(os.CopyFS(saved, os.DirFS(directory)))
	err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=128m")
	if errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EACCES) {
		c.t.Skipf("mount a tmpfs: %v", err)
	}
	c.RequireNoError(err)
	c.t.Cleanup(func() {
		c.RequireNoError(errors.Join(c.Kill(nodeName), syscall.Unmount(directory, syscall.MNT_DETACH)))
	})
	c.RequireNoError(os.CopyFS(directory, os.DirFS(saved)))
}

func (c *checkedCluster) fillSmallDisk(directory string) (fillerPath string) {
	fillerPath = filepath.Join(directory, "filler")
	if err := os.WriteFile(fillerPath, make([]byte, 129<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		c.t.Fatalf("writing %s returned %v, expected ENOSPC", fillerPath, err)
	}
	return fillerPath
}

func TestFollowerWithoutSpaceForSnapshotFailsStatus(t *testing.T) {
	const name = "order-5"
	c := startLoadedCluster(t)
	c.RequireNoError(c.SaveDisk(name))
	c.waitForProgress()
	c.moveDataToStores()
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.restoreSavedDirectory(name, "wal")
	c.restoreSavedDirectory(name, "state")
	directory := filepath.Join(c.GetDataDirectory(name), "state")
	c.mountSmallDisk(name, directory)
	fillerPath := c.fillSmallDisk(directory)
	c.restartNodes(c.ListNodes()...)
	c.waitForProblem("recovery_stalled", false, name)
	if output, err := c.RunCommand("status", "--wait", "2s"); err == nil || !strings.Contains(output+err.Error(), "free disk space") {
		t.Fatalf("status --wait returned %v, expected a failure with advice:\n%s", err, output)
	}
	c.RequireNoError(os.Remove(fillerPath))
	c.RequireReady()
	c.checkHistory()
}

func TestNodeThatStartsOnFullDiskReportsItAndStops(t *testing.T) {
	const name = "order-1"
	c := startLoadedCluster(t)
	directory := c.GetDataDirectory(name)
	c.RequireNoError(c.Kill(name))
	c.mountSmallDisk(name, directory)
	fillerPath := c.fillSmallDisk(directory)
	for _, isReboot := range []bool{false, true} {
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: isReboot}, name))
		c.waitForStatusText(syscall.ENOSPC.Error(), name)
		c.RequireNoError(c.Stop(name))
	}
	c.restartNodes(name)
	c.RequireNoError(os.Remove(fillerPath))
	c.RequireReady()
	c.waitForProgress()
	c.checkHistory()
}

func TestClusterRecoversFromPowerFailureBesideFullDisk(t *testing.T) {
	const name = "order-5"
	c := startCheckedCluster(t, clustertest.Options{})
	directory := c.GetDataDirectory(name)
	c.RequireNoError(c.Kill(name))
	c.requireCommitted(c.newProbeCheckouts())
	c.mountSmallDisk(name, directory)
	fillerPath := c.fillSmallDisk(directory)
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
	c.waitForStatusText(syscall.ENOSPC.Error(), name)
	c.requireCommitted(c.newProbeCheckouts())
	c.RequireNoError(os.Remove(fillerPath))
	c.RequireReady()
	c.checkHistory()
}

func TestRebootWithThreeFullDisksWaitsForSpaceOnOne(t *testing.T) {
	names := []string{"order-3", "order-4", "order-5"}
	c := startCheckedCluster(t, clustertest.Options{})
	c.RequireNoError(c.Kill(names[1:]...)) // The disks that stay full must not have the longest log.
	c.requireCommitted(c.newProbeCheckouts())
	c.RequireNoError(c.Kill(c.ListNodes()...))
	var fillerPaths []string
	for _, name := range names {
		c.mountSmallDisk(name, c.GetDataDirectory(name))
		fillerPaths = append(fillerPaths, c.fillSmallDisk(c.GetDataDirectory(name)))
	}
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
	c.waitForStatusText(syscall.ENOSPC.Error(), names...)
	c.requireNoAnswer("order-1")
	c.RequireNoError(os.Remove(fillerPaths[0]))
	c.requireCommitted(c.newProbeCheckouts())
	c.RequireNoError(errors.Join(os.Remove(fillerPaths[1]), os.Remove(fillerPaths[2])))
	c.RequireReady()
	c.checkHistory()
}
