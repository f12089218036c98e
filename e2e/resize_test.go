package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/history"
)

func buildWithResize(t *testing.T) (binaryPath string) {
	binaryPath = filepath.Join(t.TempDir(), "checkoutdb")
	if _, err := clustertest.RunProgram(t.Context(), clustertest.GetModuleRoot(t), "go", "build", "-buildvcs=false", "-tags=resize", "-o", binaryPath, "./cmd/checkoutdb"); err != nil {
		t.Fatal(err)
	}
	return binaryPath
}

// runResize returns the command's output and its error as one text.
func runResize(c *checkedCluster, binaryPath, orderNodeCount, paymentNodeCount string) string {
	output, err := clustertest.RunProgram(c.t.Context(), "", binaryPath, "resize", "--config", c.GetConfigDirectory(), "--order-nodes", orderNodeCount, "--payment-nodes", paymentNodeCount)
	return fmt.Sprint(output, err)
}

func requireResizeOutput(c *checkedCluster, binaryPath, orderNodeCount, paymentNodeCount, expected string) {
	c.t.Helper()
	if output := runResize(c, binaryPath, orderNodeCount, paymentNodeCount); !strings.Contains(output, expected) {
		c.t.Fatalf("resize printed\n%s\nexpected %q", output, expected)
	}
}

func TestResizeSurvivesPowerFailureAndFreesItsNodes(t *testing.T) {
	t.Parallel()
	directory, binaryPath := t.TempDir(), buildWithResize(t)
	var acknowledged []*history.Call
	var latestPointID string
	isResized := t.Run("resized", func(t *testing.T) {
		c := startCheckedCluster(t, clustertest.Options{Binary: binaryPath, SpareOrderNodeCount: 5, SparePaymentNodeCount: 5})
		c.startWorkload()
		acknowledged = c.sendUntilAnswered(c.newProbeCheckouts())
		takeBackup(c.Cluster, directory)
		requireResizeOutput(c, binaryPath, "15", "5", "register 5 more")

		interrupted := make(chan struct{})
		go func() {
			defer close(interrupted)
			runResize(c, binaryPath, "10", "10")
		}()
		waitForLog(c, "order-1", "restarting with the groups")
		c.RequireNoError(c.Kill(c.ListNodes()...))
		c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, c.ListNodes()...))
		<-interrupted
		c.RequireReady()
		requireResizeOutput(c, binaryPath, "10", "10", "serves from 10 order and 10 payment nodes")
		c.healAndWait()
		acknowledged = append(acknowledged, c.sendUntilAnswered(c.newProbeCheckouts())...)
		takeBackup(c.Cluster, directory)
		if summary := takeBackup(c.Cluster, directory); summary.CopiedBytes >= summary.TotalBytes {
			t.Errorf("the second backup after the resize has copied %d of %d bytes, expected an incremental one", summary.CopiedBytes, summary.TotalBytes)
		}

		requireResizeOutput(c, binaryPath, "5", "5", "serves from 5 order and 5 payment nodes")
		c.checkHistory()
		c.RequireCommand("settings", "retired_group_retention=1s")
		clustertest.WaitUntil(t, "a freed node has no store", func() error {
			return os.Remove(filepath.Join(c.GetDataDirectory("spare-order-1"), "state"))
		})
		requireCommandOutput(c, "10/10 spares up", "status", "--wait", "2m")
		c.requireCommitted(c.newProbeCheckouts())
		latestPointID = takeBackup(c.Cluster, directory).ID
		requireCommandError(t, c.Cluster, "was resized", "restore", "--from", directory)
	})
	if !isResized {
		return
	}
	runStep(t, "restored", clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		c := &checkedCluster{Cluster: cluster, t: t}
		requireResizeOutput(c, clustertest.BuildBinary(t), "5", "5", "cannot resize")
		c.RequireCommand("restore", "--from", directory, "--point", latestPointID)
		c.RequireCommand("audit")
		c.setRecorder(history.NewRecorder(getAdminConfig(cluster)))
		for _, original := range acknowledged {
			if replay := c.sendUntilAnswered([]history.Request{original.Request})[0]; !replay.IsCommitted() || replay.Response.OrderID != original.Response.OrderID {
				t.Fatalf("%v was answered by %v after the restore", original, replay)
			}
		}
	})
}
