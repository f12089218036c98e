package e2e

import (
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

var diskDamages = []devcluster.RestartOptions{
	{Disk: devcluster.EmptyDisk},
	{Disk: devcluster.OldDisk},
	{Disk: devcluster.OldDisk, Reboot: true},
	{Disk: devcluster.CorruptDisk},
}

// listNodesByNumber returns the names of the nodes with the given numbers in both databases.
func listNodesByNumber(numbers ...int) (names []string) {
	for _, number := range numbers {
		names = append(names, fmt.Sprint("order-", number), fmt.Sprint("payment-", number))
	}
	return names
}

func listReplicas(report *operator.Report, nodeNames ...string) (replicas []operator.ReplicaReport) {
	for _, group := range report.Groups {
		for _, replica := range group.Replicas {
			if slices.Contains(nodeNames, replica.Node) {
				replicas = append(replicas, replica)
			}
		}
	}
	return replicas
}

func (c *checkedCluster) waitUntilRecovering(nodeNames ...string) {
	c.t.Helper()
	c.waitForStatus(fmt.Sprint(nodeNames, " say what they wait for"), func(report *operator.Report) bool {
		return !slices.ContainsFunc(listReplicas(report, nodeNames...), func(replica operator.ReplicaReport) bool {
			return replica.State != operator.StateRecovering || replica.WaitingFor == ""
		})
	})
}

func TestTwoDamagedDisksPerGroupRejoin(t *testing.T) {
	c := startLoadedCluster(t)
	damaged := listNodesByNumber(1, 2)
	for _, damage := range diskDamages {
		t.Logf("restart with %+v", damage)
		c.RequireNoError(c.SaveDisk(damaged...))
		c.waitForProgress()
		c.RequireNoError(c.Restart(damage, damaged...))
		c.healAndWait()
	}
	// Only the rejoined replicas and one other remain.
	c.RequireNoError(c.Kill(listNodesByNumber(4, 5)...))
	c.waitForProgress()
	c.checkHistory()
}

func TestDiskFaultsAcceptGatewayNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{GatewayNodeCount: 1})
	c.RequireNoError(c.SaveDisk("gateway-1"))
	for _, damage := range diskDamages {
		c.RequireNoError(c.Restart(damage, "gateway-1"))
		c.RequireReady()
	}
}

// The latest commits are on exactly three replicas. If the damaged one voted, the two that lack them would form a quorum with it.
func TestDamagedDiskDoesNotVoteWhileOtherHoldersAreDown(t *testing.T) {
	c := startLoadedCluster(t)
	damaged, holders, lagging := listNodesByNumber(1), listNodesByNumber(2, 3), listNodesByNumber(4, 5)
	for _, damage := range diskDamages {
		t.Logf("restart with %+v", damage)
		c.RequireNoError(c.Isolate(t.Context(), lagging...))
		c.RequireNoError(c.SaveDisk(damaged...))
		c.waitForProgress()
		c.RequireNoError(c.Kill(slices.Concat(damaged, holders)...))
		c.RequireNoError(c.Heal(t.Context()))
		c.RequireNoError(c.Restart(damage, damaged...))
		c.waitUntilRecovering(damaged...)
		c.requireNoAnswer(slices.Concat(damaged, lagging)...)
		for _, replica := range listReplicas(c.CollectStatus(t.Context()), c.ListNodes()...) {
			if replica.State == operator.StateLeader {
				t.Fatalf("%s leads %s without a replica that has all its commits", replica.Node, replica.Group)
			}
		}
		c.restartNodes(holders...)
		c.healAndWait()
	}
	c.checkHistory()
}

func TestRebootedMajorityWaitsForAllMembers(t *testing.T) {
	c := startLoadedCluster(t)
	rebooted, missing := listNodesByNumber(1, 2, 3, 4), listNodesByNumber(5)
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, rebooted...))
	c.waitUntilRecovering(rebooted...)
	c.requireNoAnswer(rebooted...)
	c.RequireNoError(c.Restart(replacedMachine, missing...))
	c.healAndWait()
	c.checkHistory()
}

func (c *checkedCluster) listFiles(directory, suffix string) (paths []string) {
	// A file can disappear during the walk.
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// waitForLogTruncation waits until each node has released all segments but the one that it writes.
func (c *checkedCluster) waitForLogTruncation() {
	c.t.Helper()
	for _, name := range c.ListNodes() {
		clustertest.WaitUntil(c.t, name+" has truncated its log", func() error {
			const expected = "\ncheckoutdb_log_segments 1\n"
			if _, text := sendAPIRequest(c.t, http.MethodGet, c.getURL(name)+"/metrics", c.Tokens.Admin[0], "", ""); !strings.Contains(text, expected) {
				return fmt.Errorf("its metrics lack %q", expected)
			}
			return nil
		})
	}
}

// corruptFiles inverts a byte in every KiB of the first half of each file.
func (c *checkedCluster) corruptFiles(directory, suffix string) {
	for _, path := range c.listFiles(directory, suffix) {
		content, err := os.ReadFile(path)
		c.RequireNoError(err)
		for offset := 64; offset < len(content)/2; offset += 1024 {
			content[offset] = ^content[offset]
		}
		c.RequireNoError(os.WriteFile(path, content, 0o600))
	}
}

func (c *checkedCluster) restoreSavedDirectory(nodeName, directoryName string) {
	destination := filepath.Join(c.GetDataDirectory(nodeName), directoryName)
	c.RequireNoError(os.RemoveAll(destination))
	c.RequireNoError(os.CopyFS(destination, os.DirFS(filepath.Join(c.Directory, "saved", nodeName, directoryName))))
}

// The steps share one cluster, because each needs checkpoints and a truncated log, which take time to build.
func TestDamagedDisksAfterLogTruncation(t *testing.T) {
	c := startLoadedCluster(t)
	damaged := listNodesByNumber(1)
	c.RequireNoError(c.SaveDisk(damaged...))
	c.waitForProgress()
	// The first restart ends a log segment, the checkpoints release it, and the second restart drops it from memory.
	c.restartNodes(c.ListNodes()...)
	c.healAndWait()
	c.waitForLogTruncation()
	c.restartNodes(c.ListNodes()...)
	c.healAndWait()

	for _, step := range []struct {
		name          string
		damage        func(nodeName, directory string)
		needsSnapshot bool
	}{
		{"restore only the state directory", func(name, _ string) { c.restoreSavedDirectory(name, "state") }, true},
		{"restore only the log", func(name, _ string) { c.restoreSavedDirectory(name, "wal") }, false},
		{"empty the disk", func(_, directory string) { c.RequireNoError(os.RemoveAll(directory)) }, true},
		{"corrupt the log", func(_, directory string) { c.corruptFiles(directory, ".wal") }, false},
		{"corrupt the state store", func(_, directory string) { c.corruptFiles(directory, ".sst") }, false},
	} {
		t.Log(step.name)
		c.RequireNoError(c.Kill(damaged...))
		for _, name := range damaged {
			step.damage(name, c.GetDataDirectory(name))
		}
		c.restartNodes(damaged...)
		c.healAndWait()
		if step.needsSnapshot {
			c.waitForStatus("the replicas have installed snapshots", func(report *operator.Report) bool {
				return !slices.ContainsFunc(listReplicas(report, damaged...), func(replica operator.ReplicaReport) bool { return replica.SnapshotCount == 0 })
			})
		}
		// As leaders, the repaired replicas answer reads and replay keys.
		c.waitForStatus("the repaired nodes lead again", func(report *operator.Report) bool {
			return !slices.ContainsFunc(report.Nodes, func(node operator.NodeReport) bool {
				return slices.Contains(damaged, node.Name) && node.LeaderCount == 0
			})
		})
		c.waitForProgress()
	}
	c.checkHistory()
	c.RequireReady()
}
