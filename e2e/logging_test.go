package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestNodeWithBlockedStandardErrorServesAndStops(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	reader, writer, err := os.Pipe()
	c.RequireNoError(err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	c.RequireNoError(err)
	_, err = writer.Write(make([]byte, capacity))
	c.RequireNoError(err)
	requireNodeServesAndStops(t, c, writer)
}

func TestNodeWithClosedStandardErrorServesAndStops(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	reader, writer, err := os.Pipe()
	c.RequireNoError(err)
	defer func() { _ = writer.Close() }()
	c.RequireNoError(reader.Close())
	requireNodeServesAndStops(t, c, writer)
}

func requireNodeServesAndStops(t *testing.T, c *clustertest.Cluster, standardError *os.File) {
	t.Helper()
	node := c.GetConfig().Nodes[0]
	c.RequireNoError(c.Kill(node.Name))
	binaryPath := clustertest.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, binaryPath, "node",
		"--config", c.GetConfig().Directory, "--name", node.Name, "--data", t.TempDir())
	command.Stderr = standardError
	c.RequireNoError(command.Start())
	// RequireReady would skip this node, because the supervisor has killed it.
	clustertest.WaitUntil(t, node.Name+" serves", func() error {
		if response := sendSKURequest(ctx, c, 0, "GET /v1/skus/absent", "", ""); response.statusCode != http.StatusNotFound {
			return fmt.Errorf("the read returned %+v, expected the status 404", response)
		}
		return nil
	})
	c.RequireNoError(command.Process.Signal(syscall.SIGTERM))
	c.RequireNoError(command.Wait())
}
