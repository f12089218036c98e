package e2e

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/golden"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

var previousRelease = flag.String("previous-release", "67b5aa4f", "the Git revision of the release with the cluster version golden.Released")

func buildPreviousRelease(t *testing.T) (binaryPath string) {
	return buildRevision(t, *previousRelease, "./cmd/checkoutdb")
}

func buildRevision(t *testing.T, revision, packagePath string) (binaryPath string) {
	directory := t.TempDir()
	archive, binaryPath := filepath.Join(directory, "source.tar"), filepath.Join(directory, filepath.Base(packagePath))
	if _, err := clustertest.RunProgram(t.Context(), clustertest.GetModuleRoot(t), "git", "archive", "--output", archive, revision); err != nil {
		if os.Getenv("CI") != "" {
			t.Fatalf("CI is set, but this checkout lacks the previous release %s: %v", revision, err)
		}
		t.Skipf("this checkout lacks the previous release: %v", err)
	}
	for _, command := range [][]string{{"tar", "-xf", archive}, {"go", "build", "-buildvcs=false", "-o", binaryPath, packagePath}} {
		if _, err := clustertest.RunProgram(t.Context(), directory, command[0], command[1:]...); err != nil {
			t.Fatal(err)
		}
	}
	return binaryPath
}

// createReleasedConfig writes the configuration that the previous release's init would.
func createReleasedConfig(t *testing.T, directory string) error {
	topology, err := devcluster.BuildTopology(devcluster.Options{GroupCounts: checkedGroupCounts, BasePort: clustertest.ReservePorts(t, 10*devcluster.PortsPerNode)})
	if err != nil {
		return err
	}
	_, err = config.Create(directory, topology)
	path := filepath.Join(directory, config.FileName)
	content, readErr := os.ReadFile(path)
	content = regexp.MustCompile(`first_cluster_version = \d+`).ReplaceAll(content, fmt.Append(nil, "first_cluster_version = ", golden.Released))
	return errors.Join(err, readErr, os.WriteFile(path, content, 0o644))
}

// Golden values show that encodings are equal. This shows that the two binaries also understand each other.
func TestUpgradeFromPreviousReleaseRollsBothWays(t *testing.T) {
	t.Parallel()
	previous, current, directory := buildPreviousRelease(t), clustertest.BuildBinary(t), t.TempDir()
	link := filepath.Join(t.TempDir(), "checkoutdb")
	if err := errors.Join(os.Symlink(previous, link), createReleasedConfig(t, filepath.Join(directory, "config"))); err != nil {
		t.Fatal(err)
	}
	c := startCheckedCluster(t, clustertest.Options{Binary: link, Directory: directory})
	c.startWorkload()
	c.installInZones(link, current, "a")
	c.waitForCheckpoints()
	// Each binary sends and receives snapshots.
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Disk: devcluster.EmptyDisk}, "order-1", "payment-1"))
	c.installInZones(link, current, "c")
	c.installInZones(link, current, "b")
	c.installInZones(link, previous, "c")
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Disk: devcluster.EmptyDisk}, c.RequireNodes("zone:c")...))
	c.RequireCommand("status", "--wait", "2m")
	backupDirectory := t.TempDir()
	takeBackup(c.Cluster, backupDirectory)
	_, err := clustertest.RunProgram(t.Context(), "", previous, "backup", "--config", c.GetConfigDirectory(), "--out", backupDirectory)
	c.RequireNoError(err)
	requirePointStates(t, c.Cluster, backupDirectory, "included", "latest")
	c.installInZones(link, previous, "a", "b")
	c.installInZones(link, current, "a", "b", "c")
	clustertest.WaitUntil(t, "finalize-upgrade succeeds", func() error {
		_, err := c.RunCommand("finalize-upgrade")
		return err
	})
	c.waitForProgress()
	c.checkHistory()
}

// installInZones points link, from which the nodes start, at binary, and restarts one zone at a time.
func (c *checkedCluster) installInZones(link, binary string, zones ...string) {
	c.RequireNoError(os.Remove(link))
	c.RequireNoError(os.Symlink(binary, link))
	for _, zone := range zones {
		c.RequireCommand("status", "--wait", "2m")
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Graceful: true}, c.RequireNodes("zone:"+zone)...))
		c.RequireCommand("status", "--wait", "2m")
		c.waitForProgress()
	}
}

// This build's request for a checkpoint names the log's end at every cluster version, so the previous release must ignore that.
func TestPreviousReleaseExchangesCheckpoints(t *testing.T) {
	t.Parallel()
	previous, current := buildPreviousRelease(t), clustertest.BuildBinary(t)
	t.Run("as the source", func(t *testing.T) { requireCheckpointTransfer(t, previous, current) })
	t.Run("as the requester", func(t *testing.T) { requireCheckpointTransfer(t, current, previous) })
}

func requireCheckpointTransfer(t *testing.T, sourceBinary, requesterBinary string) {
	const name = "order-1"
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "checkoutdb")
	if err := errors.Join(os.Symlink(sourceBinary, link), createReleasedConfig(t, filepath.Join(directory, "config"))); err != nil {
		t.Fatal(err)
	}
	c := startCheckedCluster(t, clustertest.Options{Binary: link, Directory: directory})
	c.startWorkload()
	c.RequireNoError(errors.Join(os.Remove(link), os.Symlink(requesterBinary, link)))
	// Each start begins a log segment, and the next checkpoint releases the earlier ones.
	clustertest.WaitUntil(t, "a checkpoint has closed the gap before the log of "+name, func() error {
		c.RequireNoError(c.Stop(name))
		c.RequireNoError(os.RemoveAll(c.getStoreDirectory(name, "order-0")))
		c.RequireNoError(c.Restart(devcluster.RestartOptions{}, name))
		c.RequireCommand("status", "--wait", "1m")
		c.waitForCheckpoints()
		if !strings.Contains(c.ReadLogEnd(name, 1<<20), "a checkpoint has closed the gap before the log") {
			return errors.New("its log was complete")
		}
		return nil
	})
	c.waitForProgress()
	c.checkHistory()
}
