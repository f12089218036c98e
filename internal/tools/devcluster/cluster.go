// Package devcluster runs a cluster on loopback, one process per node, and injects faults into it.
//
// A cluster's directory holds config/, data/NODE, logs/NODE.log and saved/NODE.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/bootstrap"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// PortsPerNode is the number of consecutive ports that a node uses: peer, then API.
const PortsPerNode = 2

// Options describes a local cluster. The topology fields apply only when Directory holds no cluster yet.
type Options struct {
	// Binary is the checkoutdb executable. The default is the running one.
	Binary string
	// Directory is kept after Close. If it is empty, a temporary directory is used and removed.
	Directory string
	BasePort  int
	// OrderNodeCount and PaymentNodeCount default to 5.
	OrderNodeCount, PaymentNodeCount, GatewayNodeCount int
	SpareOrderNodeCount, SparePaymentNodeCount         int
	config.GroupCounts
	ZoneRoundTrip time.Duration
	// CoreCount, if positive, restricts all nodes together to that many cores by CPU affinity, and until Close this
	// process to the remaining cores, if there are any. It needs Linux.
	CoreCount int
	// OnUnexpectedExit, if set, is called when a node exits by itself.
	OnUnexpectedExit func(error)
}

// Cluster supervises the node processes. Its methods are safe for concurrent use.
type Cluster struct {
	*Injector
	Directory string
	// IsRestarted is true if Directory already held a cluster.
	IsRestarted bool

	options      Options
	cores        *coreReservation // nil without Options.CoreCount
	hadData      bool             // whether any data directory had files at Start
	runDirectory string
	lockFile     *os.File
	server       *http.Server
	nodes        map[string]*supervisedNode
	closeOnce    sync.Once

	// failure is cancelled, with the exit as its cause, when the first node exits by itself.
	failure       context.Context
	recordFailure context.CancelCauseFunc
}

// BuildTopology returns the loopback topology of options. Zones a, b and c are assigned round-robin within each role.
func BuildTopology(options Options) (config.Topology, error) {
	topology := config.Topology{GroupCounts: options.GroupCounts}
	for _, role := range []struct {
		name  string
		count int
	}{
		{config.RoleOrder, cmp.Or(options.OrderNodeCount, layout.ReplicaCount)},
		{config.RolePayment, cmp.Or(options.PaymentNodeCount, layout.ReplicaCount)},
		{config.RoleGateway, options.GatewayNodeCount},
	} {
		nodes, err := buildNodes(options.BasePort+PortsPerNode*len(topology.Nodes), role.name, role.name, role.count)
		if err != nil {
			return topology, err
		}
		topology.Nodes = append(topology.Nodes, nodes...)
	}
	return topology, nil
}

// buildSpares returns the spares that follow nodeCount other nodes.
func buildSpares(options Options, nodeCount int) ([]config.Node, error) {
	basePort := options.BasePort + PortsPerNode*nodeCount
	orderSpares, orderErr := buildNodes(basePort, "spare-order", config.RoleOrder, options.SpareOrderNodeCount)
	paymentSpares, paymentErr := buildNodes(basePort+PortsPerNode*len(orderSpares), "spare-payment", config.RolePayment, options.SparePaymentNodeCount)
	return slices.Concat(orderSpares, paymentSpares), cmp.Or(orderErr, paymentErr)
}

func buildNodes(basePort int, namePrefix, role string, count int) (nodes []config.Node, err error) {
	if count < 0 {
		return nil, fmt.Errorf("the %s node count is %d; it must not be negative", namePrefix, count)
	}
	for i := range count {
		name, port := fmt.Sprintf("%s-%d", namePrefix, i+1), basePort+PortsPerNode*i
		if port < 1 || port >= 65535 {
			return nil, fmt.Errorf("the base port puts node %s at port %d, outside ports 1 to 65535", name, port)
		}
		nodes = append(nodes, config.Node{
			Name: name, Role: role, Zone: string(rune('a' + i%3)), PeerAddress: FormatLoopbackAddress(port), APIAddress: FormatLoopbackAddress(port + 1),
		})
	}
	return nodes, nil
}

// FormatLoopbackAddress returns the IPv4 loopback address with a port.
func FormatLoopbackAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// Start creates or reopens a cluster and starts its nodes, without waiting for them. A new cluster then needs Bootstrap.
// The caller must call Close.
func Start(options Options) (*Cluster, error) {
	c := &Cluster{options: options, nodes: map[string]*supervisedNode{}}
	c.failure, c.recordFailure = context.WithCancelCause(context.Background())
	if err := c.startAll(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startAll() (err error) {
	if c.options.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.options.CoreCount > 0 {
		if c.cores, err = reserveCores(c.options.CoreCount); err != nil {
			return fmt.Errorf("reserve %d cores for the nodes: %w", c.options.CoreCount, err)
		}
	}
	if err := c.openDirectory(); err != nil {
		return err
	}
	if err := c.prepareConfig(); err != nil {
		return err
	}
	if c.Injector, err = NewInjector(c.GetConfigDirectory()); err != nil {
		return err
	}
	names := c.ListNodes()
	c.supervisor = c
	c.hadData = slices.ContainsFunc(names, func(name string) bool {
		entries, err := os.ReadDir(c.GetDataDirectory(name))
		return len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
	})
	if c.runDirectory, err = prepareRunDirectory(c.GetConfigDirectory(), c.IsRestarted); err != nil {
		return err
	}
	for _, name := range names {
		c.nodes[name] = &supervisedNode{cluster: c, name: name}
	}
	if err := c.Restart(RestartOptions{}, names...); err != nil {
		return err
	}
	return c.startServer()
}

func (c *Cluster) prepareConfig() error {
	directory := c.GetConfigDirectory()
	clusterConfig, err := config.Load(directory)
	if err == nil {
		c.IsRestarted = true
		if _, err := clusterConfig.CreateMissingToken(config.EventsToken); err != nil {
			return err
		}
		return checkPortsFree(clusterConfig.ListActiveNodes())
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	topology, err := BuildTopology(c.options)
	if err != nil {
		return err
	}
	spares, err := buildSpares(c.options, len(topology.Nodes))
	if err != nil {
		return err
	}
	// The check comes first, so that a port conflict does not leave a configuration with unusable ports.
	if err := checkPortsFree(slices.Concat(topology.Nodes, spares)); err != nil {
		return err
	}
	if clusterConfig, err = config.Create(directory, topology); err != nil || len(spares) == 0 {
		return err
	}
	addition, err := clusterConfig.PlanAddition(config.Topology{Nodes: spares})
	if err != nil {
		return err
	}
	return addition.Save()
}

func checkPortsFree(nodes []config.Node) error {
	for _, node := range nodes {
		for _, address := range []string{node.PeerAddress, node.APIAddress} {
			if err := CheckAddressFree(address); err != nil {
				return fmt.Errorf("node %s needs address %s; stop the program that uses it, or create the cluster with another base port: %w", node.Name, address, err)
			}
		}
	}
	return nil
}

// CheckAddressFree returns an error if a TCP listener cannot bind address.
func CheckAddressFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	// A concurrently forked child holds a copy of the descriptor until its exec. Shutdown stops that copy from listening too.
	if connection, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
	}
	return listener.Close()
}

// GetConfigDirectory returns the value for the --config flag of commands.
func (c *Cluster) GetConfigDirectory() string { return filepath.Join(c.Directory, "config") }

// GetDataDirectory returns a node's data directory.
func (c *Cluster) GetDataDirectory(name string) string {
	return filepath.Join(c.Directory, "data", name)
}

// GetLogPath returns the file with the output of all of a node's processes.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.Directory, "logs", name+".log")
}

// CheckNoUnexpectedExit describes the first node that exited by itself, if any.
func (c *Cluster) CheckNoUnexpectedExit() error { return context.Cause(c.failure) }

// splitNodes separates the nodes that can answer requests from the names of those that are stopped or paused.
func (c *Cluster) splitNodes(nodes []config.Node) (running []config.Node, stoppedNames []string) {
	for _, node := range nodes {
		if supervised := c.nodes[node.Name]; supervised != nil && !node.IsRetired && supervised.isResponsive() {
			running = append(running, node)
		} else {
			stoppedNames = append(stoppedNames, node.Name)
		}
	}
	return running, stoppedNames
}

// CollectStatus queries the nodes that are neither stopped nor paused.
func (c *Cluster) CollectStatus(ctx context.Context) *operator.Report {
	client := c.followTopology(ctx)
	running, _ := c.splitNodes(client.Config.Nodes)
	return client.CollectStatusFrom(ctx, running)
}

// Bootstrap calls bootstrap.Run, unless the cluster is known to exist and has data: it may then be waiting for a repair.
// It fails at once if a node has exited by itself. onWait may be nil.
func (c *Cluster) Bootstrap(ctx context.Context, onWait func(cause error)) error {
	record, err := c.GetConfig().LoadBootstrapRecord()
	if err != nil || c.hadData && !record.IsPending() {
		return err
	}
	if !record.IsPending() {
		return fmt.Errorf("the cluster in %[1]s was already bootstrapped, but has no data; put its data directories back, or remove %[1]s to start a new cluster", c.Directory)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.failure, cancel)()
	err = bootstrap.Run(ctx, c.GetOperator(), bootstrap.Options{OnWait: onWait})
	return cmp.Or(c.CheckNoUnexpectedExit(), err)
}

// WaitUntilReady waits until every node that is neither stopped nor paused is ready, and all its replicas vote.
// It fails at once if a node has exited by itself.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.failure, cancel)()
	err := operator.WaitUntil(ctx, func() error {
		client := c.followTopology(ctx)
		running, stoppedNames := c.splitNodes(client.Config.Nodes)
		if err := client.CollectStatusFrom(ctx, running).CheckHealthy(stoppedNames...); err != nil {
			return err
		}
		return operator.RunInParallel(running, func(node config.Node) error { return client.CheckReady(ctx, node) })
	})
	return cmp.Or(c.CheckNoUnexpectedExit(), err)
}

// Close stops all nodes and removes a temporary directory.
func (c *Cluster) Close() (err error) {
	c.closeOnce.Do(func() {
		if c.server != nil {
			err = c.server.Close()
		}
		var stops sync.WaitGroup
		for _, node := range c.nodes {
			stops.Go(node.close)
		}
		stops.Wait()
		err = errors.Join(err, c.cores.release())
		if c.options.Directory == "" {
			err = errors.Join(err, c.RemoveRunState(), os.RemoveAll(c.Directory))
		}
		if c.lockFile != nil {
			err = errors.Join(err, c.lockFile.Close())
		}
	})
	return err
}
