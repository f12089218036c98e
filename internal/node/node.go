// Package node runs one checkoutdb process: it connects an engine's state machines to goroutines, sockets and files.
package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
	"heathmoor.example/checkoutdb/internal/storage/store"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

const (
	// retainedLogBytes is shared by a node's groups.
	retainedLogBytes = 96 << 20
	// inventoryRetainedLogBytes is lower because a busy inventory group's snapshot is far smaller than seconds of its log.
	inventoryRetainedLogBytes = 32 << 20
	checkpointLogBytes        = 64 << 20
	checkpointInterval        = 15 * time.Second
	drainTimeout              = 600 * time.Millisecond
	shutdownTimeout           = time.Second
	exitTimeout               = 20 * time.Second
)

// Options configures a node.
type Options struct {
	ConfigDirectory, Name, DataDirectory string
	// RunDirectory is memory-backed. It defaults to the directory of the high-water marks.
	RunDirectory         string
	Listen               ListenAddresses
	ZoneRoundTrip        time.Duration
	EnableFaultInjection bool
	Version              string
	Logger               *slog.Logger
	// FlushLog precedes an exit or a restart for which Run does not return.
	FlushLog func()
}

type node struct {
	Options
	// config is the live view at the start. Its members and addresses can change; see getConfig.
	config      *config.Config
	topology    liveTopology
	layout      *layout.Layout
	self        config.Node
	coreCount   int
	utilization utilizationMeter
	prefault    prefaultState
	// generations holds the highest generation of each node that was known at the start.
	generations layout.Generations
	// firstCreatableGroups has the values that saveFirstCreatableGroups has yet to store.
	firstCreatableGroups chan layout.GroupID

	engine     *core.Engine
	router     *router
	goroutines sync.WaitGroup
	recorder   trace.Recorder

	marks      *watermark.Store
	directory  *store.Directory
	diskID     string
	stores     map[layout.GroupID]*hostedStore
	log        monitoredLog
	storeError atomic.Pointer[error]
	// getSnapshotThrottle creates it at the first snapshot.
	getSnapshotThrottle func() *snapshotThrottle

	apiReloads, peerReloads reloadRequests
	// terminations keeps a SIGINT or SIGTERM for replaceProcess.
	terminations chan os.Signal

	problems   control.ProblemSet
	readiness  readinessCache
	isHolding  atomic.Bool
	faultMutex sync.Mutex
	faults     control.Faults
}

// Run serves until ctx ends, and then transfers its leaderships and stops. SIGHUP reloads the configuration.
// It returns an error when it learns that another machine runs this node. A node whose groups change restarts its process.
func Run(ctx context.Context, options Options) (err error) {
	n := &node{Options: options, stores: map[layout.GroupID]*hostedStore{}, apiReloads: make(reloadRequests), peerReloads: make(reloadRequests)}
	n.terminations, n.getSnapshotThrottle = notifyTerminations(ctx), sync.OnceValue(n.newSnapshotThrottle)
	defer signal.Stop(n.terminations)
	// Each part has its own goroutine, so a write of the generations that blocks delays no token's revocation.
	apiReloader, peerReloader := newReloader(apiReloadProblem, n.apiReloads), newReloader(peerReloadProblem, n.peerReloads)
	defer apiReloader.close()
	defer peerReloader.close()
	stopReloads := n.serveReloads()
	defer stopReloads()
	if err := n.loadConfig(); err != nil {
		return err
	}
	if err := n.Listen.validate(n.config, n.self); err != nil {
		return err
	}
	// The certificate is checked first, because opening the disk records this node's generation.
	certificate, authority, err := n.config.LoadPeerCredentials(n.self)
	if err != nil {
		return err
	}
	n.generations = listGenerations(n.config)
	n.layout = n.config.Layout
	if err := n.createLoops(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.router.scheduler.Stop()) }()
	rawsocket.GrowDescriptorTable()

	defer func() { err = errors.Join(err, n.closeDisk()) }()
	actorContext, stopActors := context.WithCancel(context.Background())
	defer stopActors()
	if err := n.createEngine(ctx, actorContext); errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	stopped, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	if err := n.listenForPeers(certificate, authority, stop); err != nil {
		return err
	}
	n.router.start()
	n.goroutines.Go(func() { n.verifyLog(actorContext) })
	n.startStoreMonitors(actorContext)
	n.goroutines.Go(n.removeDeletedStores)
	n.goroutines.Go(func() { n.saveFirstCreatableGroups(actorContext) })
	n.goroutines.Go(func() { n.measureStores(actorContext) })
	n.goroutines.Go(func() { n.prefaultMemory(actorContext) })
	n.goroutines.Go(func() { n.logProblems(actorContext) })
	n.goroutines.Go(func() {
		getCheckoutRate := func() int64 { return n.sumStores(func(s *hostedStore) int64 { return s.GetCheckoutRate() }) }
		if err := limitMemory(actorContext, &n.prefault, getCheckoutRate); err != nil {
			n.Logger.Warn("the heap has no limit", "error", err)
		}
	})
	defer func() {
		stopActors()
		n.goroutines.Wait()
		err = errors.Join(err, n.router.transport.Close(), n.router.scheduler.Stop())
	}()
	n.publishRevokedTokens()
	handshakeMeter := n.newContentionMeter(minHandshakeIdlePercent)
	handshakeMeter.isContended(time.Now()) // Without a first sample, it reports contention.
	server, err := api.Listen(api.Options{
		Loops: n.router.clientLoops, ListenAddress: n.Listen.API, RevokedTokens: n.waitForRevokedTokens(),
		Config: n.config, Node: n.self.ID, Backend: n, Logger: n.Logger, Problems: &n.problems, CoreCount: n.coreCount, EnableFaultInjection: n.EnableFaultInjection,
		NodeCertificateExpiry: certificate.Leaf.NotAfter, ListGenerations: n.listValidCertificates, Recorder: &n.recorder, CaptureTrace: n.captureTrace,
		IsCPUContended: handshakeMeter.isContended,
	})
	if err != nil {
		return err
	}
	n.Logger.Info("node started", "version", n.Version, "api_address", n.self.APIAddress, "peer_address", n.self.PeerAddress)
	n.goroutines.Go(func() { apiReloader.run(actorContext, n, n.newAPIReload(server)) })
	n.goroutines.Go(func() { peerReloader.run(actorContext, n, n.reloadPeers) })
	n.goroutines.Go(func() { n.followTopology(actorContext, server, stop) })
	select {
	case <-stopped.Done():
	case <-ctx.Done():
	}
	if err = context.Cause(stopped); err != nil && !errors.Is(err, errRestart) {
		err = n.markRetirement(err, n.router.transport.ListGenerations())
		n.Logger.Error("this node cannot continue, and its peers refuse it", "error", err)
	}
	n.drain(server)
	if !errors.Is(err, errRestart) {
		return err
	}
	if ctx.Err() == nil {
		n.Logger.Info("restarting with the groups that the topology has for this node")
		n.replaceProcess()
	}
	return nil
}

func (n *node) createEngine(ctx, actorContext context.Context) (err error) {
	options := core.Options{
		VersionGate: &n.topology.gate, Recorder: &n.recorder,
		Sensors: liveness.Sensors{
			CountSegments:     func(peer layout.NodeID) (uint64, uint64) { return n.router.transport.CountSegments(peer) },
			IsUnreachable:     func(peer layout.NodeID) bool { return n.router.transport.IsUnreachable(peer) },
			MeasureQueueDelay: func(peer layout.NodeID) time.Duration { return n.router.transport.MeasureQueueDelay(peer) },
			IsRelayed:         func(peer layout.NodeID) bool { return n.router.transport.IsRelayed(peer) },
			ReadCPUTime:       readCPUTime,
			ReadRunQueueTime:  n.selectRunQueueClock(),
			CoreCount:         availableCoreCount,
		},
		Layout: n.layout, Node: n.self.ID, GatewayCount: len(n.router.clientLoops), Logger: n.Logger, FormatNodes: n.formatNodes, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		GetSender:          func(port message.Port) message.Sender { return n.router.drivers[port] },
		CheckpointLogBytes: checkpointLogBytes, CheckpointInterval: checkpointInterval, Topology: n.newTopologyOptions(),
	}
	options.Sensors.ReadIdleTime, options.Sensors.GetStealTime = openIdleClock()
	if err := n.checkStoredSettings(); err != nil {
		return err
	}
	if err := n.waitForDisk(ctx, &options); err != nil {
		return err
	}
	options.RetainedLogBytes = retainedLogBytes / max(len(n.layout.ListHostedGroups(n.self.ID)), 1)
	if n.hostsOnlyInventory() {
		options.RetainedLogBytes = inventoryRetainedLogBytes
	}
	if n.engine, err = core.New(options); err != nil {
		return err
	}
	for _, binding := range append(n.engine.Bindings, core.Binding{Port: message.SnapshotPort, Actor: snapshotSender{actorContext, n}}) {
		if d := n.router.drivers[binding.Port]; binding.Port == message.LogPort {
			d.startDeferred(binding.Actor.(*replication.LogWriter)) // One sync then covers the whole iteration.
		} else {
			d.start(binding.Actor)
		}
	}
	if d := n.router.drivers[message.LogPort]; d != nil { // A gateway node has none.
		d.logger = n.Logger.With("actor", "log writer")
	}
	for _, replica := range n.engine.ListReplicas() {
		n.router.drivers[message.GetGroupPort(replica.Group.ID)].logger = n.Logger.With("actor", "replica", "group", replica.Group.Name)
	}
	return nil
}

func (n *node) hostsOnlyInventory() bool {
	groups := n.layout.ListHostedGroups(n.self.ID)
	return len(groups) == 1 && groups[0].Kind == layout.Inventory
}

func (n *node) formatNodes(nodes []layout.NodeID) string {
	names := make([]string, len(nodes))
	for i, id := range nodes {
		names[i] = n.getConfig().Nodes[id].Name
	}
	return strings.Join(names, ", ")
}

// awaitTransfers returns once the node leads no group. Its drainTimeout starts when the transfers no longer wait for writes.
func awaitTransfers(getState func() (isLeader, hasUnkeyedWrites bool)) {
	start := time.Now()
	for deadline := start.Add(drainTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		isLeader, hasUnkeyedWrites := getState()
		if !isLeader {
			return
		}
		if hasUnkeyedWrites && time.Since(start) < replication.MaxDrainDelay {
			deadline = time.Now().Add(drainTimeout)
		}
	}
}

// drain transfers the node's leaderships and finishes its requests, within bounded times.
func (n *node) drain(server *api.Server) {
	n.Logger.Info("stopping")
	// A replica can be blocked on a full disk. Exiting without it is as safe as a crash.
	time.AfterFunc(exitTimeout, func() {
		n.Logger.Error("exiting with a blocked replica", "timeout", exitTimeout, "storage_error", n.GetStatus().StorageError)
		n.FlushLog()
		os.Exit(1)
	})
	n.router.post(message.ReplicationPort, replication.Drain{})
	awaitTransfers(func() (isLeader, hasUnkeyedWrites bool) {
		return slices.ContainsFunc(n.GetStatus().Groups, func(group control.GroupStatus) bool { return group.State == "leader" }),
			slices.ContainsFunc(n.engine.Replicas, (*replication.Replica).HasUnkeyedWrites)
	})
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(ctx); err != nil {
		n.Logger.Warn("requests were still in flight at shutdown", "error", err)
	}
}
