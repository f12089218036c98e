package e2e

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/tools/history"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// moveDataToStores ends the workload and leaves all data only in the stores.
func (c *checkedCluster) moveDataToStores() {
	c.workload.Stop()
	c.waitUntilNothingIsInDoubt()
	c.restartNodes(c.ListNodes()...)
	c.RequireReady()
	c.waitForLogTruncation()
}

func (c *checkedCluster) flipBit(path string, selectOffset func(size int) int) {
	content, err := os.ReadFile(path)
	c.RequireNoError(err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	c.RequireNoError(err)
	offset := selectOffset(len(content))
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	c.RequireNoError(err)
	c.RequireNoError(file.Close())
}

func (c *checkedCluster) getStoreDirectory(nodeName, groupName string) string {
	return filepath.Join(c.GetDataDirectory(nodeName), "state", groupName)
}

// findLargestTable returns a file of outcomes, in an order group.
func (c *checkedCluster) findLargestTable(nodeName, groupName string) string {
	getSize := func(path string) int {
		info, err := os.Stat(path)
		c.RequireNoError(err)
		return int(info.Size())
	}
	return slices.MaxFunc(c.listFiles(c.getStoreDirectory(nodeName, groupName), ".sst"), func(a, b string) int { return getSize(a) - getSize(b) })
}

func (c *checkedCluster) waitForProblem(kind control.ProblemKind, isRepaired bool, nodeNames ...string) {
	c.t.Helper()
	isExpected := func(problem control.Problem) bool { return problem.Kind == kind && problem.IsRepaired == isRepaired }
	c.waitForStatus("the nodes report "+string(kind), func(report *operator.Report) bool {
		return !slices.ContainsFunc(report.Nodes, func(node operator.NodeReport) bool {
			return slices.Contains(nodeNames, node.Name) && !slices.ContainsFunc(node.Problems, isExpected)
		})
	})
}

// storeManyOrders gives each order group dozens of blocks.
func (c *checkedCluster) storeManyOrders() {
	for range 20 {
		requests := c.newProbeCheckouts()
		for range 50 {
			requests = append(requests, c.newProbeCheckouts()...)
		}
		c.requireCommitted(requests)
	}
}

func TestFiveReplicasWithOneBadBlockEachRepairThemselves(t *testing.T) {
	c := startLoadedCluster(t)
	nodes := c.RequireNodes("database:order")
	c.storeManyOrders()
	c.moveDataToStores()
	for i, name := range nodes {
		c.flipBit(c.findLargestTable(name, "order-0"), func(size int) int { return size * (i + 1) / 7 })
	}
	c.waitForProblem("damaged_store", true, nodes...)
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.restartNodes(c.ListNodes()...)
	c.RequireReady()
	c.checkHistory()
}

func TestGroupThatLostRowsEverywhereRefusesThemUntilCopyReturns(t *testing.T) {
	c := startLoadedCluster(t)
	nodes := c.RequireNodes("database:order")
	committed := c.newProbeCheckouts()
	c.requireCommitted(committed)
	c.moveDataToStores()
	c.RequireNoError(c.Kill(nodes...))
	saved := t.TempDir()
	c.RequireNoError(os.CopyFS(saved, os.DirFS(c.getStoreDirectory(nodes[4], "order-0"))))
	for _, name := range nodes {
		for _, path := range c.listFiles(c.getStoreDirectory(name, "order-0"), ".sst") {
			c.RequireNoError(os.Remove(path))
		}
	}
	c.restartNodes(nodes...)
	c.waitForStatusText("restore a backup", nodes...)
	// The history's check fails if a retry is charged again.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	mapConcurrently(committed, func(request history.Request) *history.Call { return c.SendUntilAnswered(ctx, request) })

	c.RequireNoError(c.Kill(nodes[4]))
	for _, path := range c.listFiles(saved, ".sst") {
		c.RequireNoError(os.Rename(path, filepath.Join(c.getStoreDirectory(nodes[4], "order-0"), filepath.Base(path))))
	}
	c.restartNodes(nodes[4])
	c.RequireReady()
	c.requireCommitted(committed)
	c.checkHistory()
}

func TestErasedFollowerRecoversDespiteLeadersDamagedFiles(t *testing.T) {
	c := startLoadedCluster(t)
	c.moveDataToStores()
	c.restartNodes(c.ListNodes()...) // The leader's memory had the whole log.
	c.RequireReady()
	leader := c.RequireLeader("order-0")
	follower := slices.DeleteFunc(c.RequireNodes("database:order"), func(name string) bool { return name == leader })[0]
	c.RequireNoError(c.Kill(follower))
	c.RequireNoError(os.RemoveAll(c.GetDataDirectory(follower)))
	c.RequireNoError(os.Remove(c.findLargestTable(leader, "order-0")))
	for _, path := range []string{c.findLargestTable(leader, "order-0"), filepath.Join(c.getStoreDirectory(leader, "order-0"), "MANIFEST-A")} {
		c.flipBit(path, func(size int) int { return size / 3 })
	}
	c.restartNodes(follower)
	c.waitForProblem("damaged_store", true, leader)
	c.RequireReady()
	// If the leadership moves meanwhile, the successor's snapshot replaces the one that the follower is fetching.
	completeTransfer := regexp.MustCompile(`msg="snapshot transfer ended" group=order-0 to=` + follower + ` .* error=<nil>`)
	isSentBySuccessor := slices.ContainsFunc(c.RequireNodes("database:order"), func(name string) bool {
		log := c.ReadLogEnd(name, 1<<20)
		return name != leader && completeTransfer.MatchString(log[strings.LastIndex(log, `msg="node started"`)+1:])
	})
	if log := c.ReadLogEnd(follower, 1<<20); !isSentBySuccessor && !strings.Contains(log, `msg="fetched a snapshot from another member" group=order-0`) {
		t.Errorf("node %s tried no other source after the leader's snapshot failed:\n%s", follower, log)
	}
	c.checkHistory()
}
