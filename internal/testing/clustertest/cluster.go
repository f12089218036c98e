// Package clustertest runs the real checkoutdb binary, and multi-process clusters of it, in tests.
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	// waitTimeout only ends a test that hangs. It is not a bound on the expected duration.
	waitTimeout = 2 * time.Minute
	maxLogBytes = 4096
)

// Options describes the cluster. The zero value is 5 order nodes and 5 payment nodes. Start sets BasePort, and Binary if it is empty.
type Options = devcluster.Options

// Cluster is a running cluster that belongs to one test. Methods with the prefix Require fail the test on an error.
type Cluster struct {
	*devcluster.Cluster
	// Tokens holds the tokens at the start of the cluster.
	Tokens config.Tokens
	t      testing.TB
}

// Start starts and bootstraps a cluster, and waits until it is ready. When the test ends, the cluster is removed. The test
// fails if a node exited by itself, and a failed test prints the end of every node's log. Call t.Parallel first, if at all.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := StartWithoutBootstrap(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	c.RequireNoError(c.Bootstrap(ctx, nil))
	c.RequireReady()
	return c
}

// StartWithoutBootstrap is Start for nodes that wait for bootstrap or restore.
func StartWithoutBootstrap(t testing.TB, options Options) *Cluster {
	t.Helper()
	BuildBinary(t)
	ReserveCapacity(t)
	return startNodes(t, options)
}

// StartSuccessor is StartWithoutBootstrap for the second cluster of a move, which shares the capacity of c.
func (c *Cluster) StartSuccessor(options Options) *Cluster {
	c.t.Helper()
	return startNodes(c.t, options)
}

func startNodes(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.Binary = cmp.Or(options.Binary, BuildBinary(t))
	nodeCount := cmp.Or(options.OrderNodeCount, layout.ReplicaCount) + cmp.Or(options.PaymentNodeCount, layout.ReplicaCount) +
		options.GatewayNodeCount + options.SpareOrderNodeCount + options.SparePaymentNodeCount
	options.BasePort = ReservePorts(t, nodeCount*devcluster.PortsPerNode)
	if existing, err := config.Load(filepath.Join(options.Directory, "config")); options.Directory != "" && err == nil {
		reserveClusterID(t, existing.ClusterID)
	}
	started, err := devcluster.Start(options)
	if err != nil {
		t.Fatalf("start the cluster: %v", err)
	}
	c := &Cluster{Cluster: started, t: t}
	t.Cleanup(c.cleanUp)
	c.Tokens, err = c.GetConfig().LoadTokens()
	c.RequireNoError(err)
	c.RequireNoError(c.WaitForListeners(t.Context(), c.ListNodes()...))
	return c
}

func (c *Cluster) cleanUp() {
	if err := c.CheckNoUnexpectedExit(); err != nil {
		c.t.Error(err)
	}
	if c.t.Failed() {
		c.t.Logf("cluster status:\n%s", c.CollectStatus(context.Background()).FormatTable(false))
		for _, name := range c.ListNodes() {
			c.t.Logf("end of the log of %s:\n%s", name, c.ReadLogEnd(name, maxLogBytes))
		}
	}
	// Kill is quicker than the graceful stop in Close. It fails only if the test has called Close itself.
	_ = c.Kill(c.ListNodes()...)
	if err := errors.Join(c.Close(), c.RemoveRunState()); err != nil {
		c.t.Errorf("close the cluster: %v", err)
	}
}

// ListAPIURLs returns the base URL of every node's API, in the order of the cluster file.
func (c *Cluster) ListAPIURLs() []string {
	config := c.GetConfig()
	var urls []string
	for _, node := range config.ListActiveNodes() {
		urls = append(urls, config.GetAPIURL(node))
	}
	return urls
}

// RunCommand runs checkoutdb with arguments and the cluster's --config flag, and returns its standard output.
func (c *Cluster) RunCommand(arguments ...string) (string, error) {
	c.t.Helper()
	return RunCommand(c.t, append(arguments[:len(arguments):len(arguments)], "--config", c.GetConfigDirectory())...)
}

// RequireCommand is RunCommand for a command that must succeed.
func (c *Cluster) RequireCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.RunCommand(arguments...)
	if err != nil {
		c.t.Fatalf("%v\n%s", err, output)
	}
	return output
}

// RequireNoError fails the test if err is not nil.
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// RequireReady calls WaitUntilReady.
func (c *Cluster) RequireReady() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	if err := c.WaitUntilReady(ctx); err != nil {
		c.t.Fatalf("wait until the cluster is ready: %v", err)
	}
}

// RequireLeader waits until a group has a leader, and returns the name of its node.
func (c *Cluster) RequireLeader(groupName string) string {
	c.t.Helper()
	var leader string
	WaitUntil(c.t, "group "+groupName+" has a leader", func() (err error) {
		leader, err = c.FindLeader(c.t.Context(), groupName)
		return err
	})
	return leader
}

// RequireNodes calls SelectNodes.
func (c *Cluster) RequireNodes(selectors ...string) []string {
	c.t.Helper()
	names, err := c.SelectNodes(c.t.Context(), selectors...)
	c.RequireNoError(err)
	return names
}

// WaitUntil polls check until it returns nil, and fails the test with the last error after a long timeout.
func WaitUntil(t testing.TB, condition string, check func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	if err := operator.WaitUntil(ctx, check); err != nil {
		t.Fatalf("wait until %s: %v", condition, err)
	}
}
