package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// Both directories have one cluster ID and the same node names, and the copy writes last.
func TestDevOnCopyOfDirectoryLeavesOriginalUsable(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Directory: t.TempDir()})
	createShop(t, c, 100, 10_000)
	c.RequireNoError(c.Close())
	copyDirectory := filepath.Join(t.TempDir(), "copy")
	c.RequireNoError(os.CopyFS(copyDirectory, os.DirFS(c.Directory)))
	for _, directory := range []string{copyDirectory, c.Directory, copyDirectory} {
		restarted, err := devcluster.Start(devcluster.Options{Binary: clustertest.BuildBinary(t), Directory: directory})
		c.RequireNoError(err)
		t.Cleanup(func() { c.RequireNoError(restarted.RemoveRunState()) })
		_, err = c.RunCommand("status", "--wait", "60s")
		c.RequireNoError(restarted.Close())
		c.RequireNoError(err)
	}
}
