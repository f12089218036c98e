package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

func TestFullFileSystemLosesNothing(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a tmpfs needs root")
	}
	const name = "order-1"
	c := startLoadedCluster(t)
	directory := c.GetDataDirectory(name)
	c.RequireNoError(c.Kill(name))
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=128m"); errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EACCES) {
		t.Skipf("mount a tmpfs: %v", err)
	} else {
		c.RequireNoError(err)
	}
	t.Cleanup(func() { c.RequireNoError(errors.Join(c.Kill(name), syscall.Unmount(directory, syscall.MNT_DETACH))) })
	c.restartNodes(name)
	c.healAndWait()

	fillerPath := filepath.Join(directory, "filler")
	if err := os.WriteFile(fillerPath, make([]byte, 128<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("writing %s returned %v, expected ENOSPC", fillerPath, err)
	}
	c.waitForStatus("the node reports its full disk", func(report *operator.Report) bool {
		return slices.ContainsFunc(report.Nodes, func(node operator.NodeReport) bool {
			return node.Name == name && strings.Contains(node.StorageError, syscall.ENOSPC.Error())
		})
	})
	c.waitForProgress()
	c.RequireNoError(os.Remove(fillerPath))
	c.healAndWait()
	// Every quorum now needs the node, and its log must survive a restart.
	c.RequireNoError(c.Kill("order-4", "order-5"))
	c.waitForProgress()
	c.restartNodes(name)
	c.waitForProgress()
	c.checkHistory()
}
