package loadsim

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// machine keeps its log and its clock from one process to the next.
type machine struct {
	recorder trace.Recorder
	*timeline
	config.Node
	cluster              *Cluster
	costs                *Costs
	clockEpoch           time.Time
	conditions           Conditions
	isPartitioned, isOff bool
	isCutFromClients     bool
	usage                Usage
	logs                 map[layout.GroupID]raftlog.GroupLog
	egress, ingress      link
	tunnel               tunnel
	processor            processor
	isBusy               bool
	prefersForwarding    bool
	sampledCPUTime       time.Duration
	process              *process // nil while the node is down
}

// process is one execution of an engine.
type process struct {
	*machine
	engine  *core.Engine
	stores  map[layout.GroupID]state.Store
	drivers map[message.Port]*driver
	scheduler
	servers []*server
	// connections is by peer, and written has those with output in the current iteration.
	connections map[layout.NodeID]*connection
	written     []*connection
	// handshakeCount connections are new. Their cost waits for the write, since messages are also queued while no thread runs.
	handshakeCount int
	// unacknowledgedSince has the arrival of the first packet from each peer after the last write to it.
	unacknowledgedSince map[layout.NodeID]time.Duration
	// syncEnd is when the last write of the log is durable.
	syncEnd time.Duration
}

func newMachine(c *Cluster, node config.Node) *machine {
	m := &machine{timeline: c.addTimeline(), Node: node, cluster: c, costs: &c.Costs, logs: map[layout.GroupID]raftlog.GroupLog{}}
	m.clockEpoch = time.Date(2030, 1, 1, 0, 0, 0, m.random.IntN(int(time.Minute)), time.UTC)
	m.tunnel, m.processor = tunnel{timeline: m.timeline, costs: m.costs, machine: m}, drawProcessor(m.costs, m.random)
	return m
}

func (m *machine) convertTime(now time.Duration) time.Time { return m.clockEpoch.Add(now) }

func (m *machine) startProcess() {
	p := &process{machine: m, drivers: map[message.Port]*driver{}, connections: map[layout.NodeID]*connection{}}
	p.unacknowledgedSince = map[layout.NodeID]time.Duration{}
	options := core.Options{
		Layout: m.cluster.Layout, Node: m.ID, Recorder: &m.recorder,
		Sensors: liveness.Sensors{
			CountSegments: p.countSegments, IsUnreachable: m.isUnreachable, MeasureQueueDelay: m.measureQueueDelay, ReadCPUTime: m.getProcessCPUTime,
			ReadRunQueueTime: func() time.Duration { return p.runQueueTime },
			CoreCount:        cmp.Or(m.cluster.SharedCoreCount, m.cluster.CoreCount), ReadIdleTime: m.getIdleTime,
		},
		Log: (*log)(p), StoredLogs: m.logs, Stores: map[layout.GroupID]state.Store{},
		GetSender: func(port message.Port) message.Sender { return p.getDriver(port) },
		Random:    rand.New(rand.NewPCG(m.random.Uint64(), 0)),
		Logger:    m.newLogger(), FormatNodes: func(nodes []layout.NodeID) string { return fmt.Sprint(nodes) },
		RetainedLogBytes: math.MaxInt / 4, CheckpointLogBytes: math.MaxInt / 4, CheckpointInterval: 1000 * time.Hour,
	}
	for _, group := range options.Layout.ListHostedGroups(m.ID) {
		options.Stores[group.ID] = newStore(p)
	}
	p.stores = options.Stores
	p.startScheduler()
	engine, err := core.New(options)
	if err != nil {
		panic(err)
	}
	m.process, m.isOff, p.engine = p, false, engine
	for _, binding := range engine.Bindings {
		l := p.primary
		if binding.Port >= message.GetGroupPort(0) {
			l = p.addLoop(placement.Ordinary)
		}
		p.getDriver(binding.Port).start(binding.Actor, l)
	}
	for _, replica := range engine.Replicas {
		if m.logs[replica.Group.ID].State.Term == 0 { // No disk is ever lost, so this is the bootstrap.
			p.deliver(message.Message{To: message.Address{Node: m.ID, Port: message.ReplicationPort}, Event: replication.CreateGroup{Group: replica.Group.ID}})
		}
	}
	for range max(1, m.cluster.CoreCount/4) {
		p.servers = append(p.servers, newServer(p))
	}
}

func (m *machine) isUnreachable(id layout.NodeID) bool {
	peer := m.cluster.machines[id]
	return peer.isOff || peer.isPartitioned != m.isPartitioned
}

func (m *machine) newLogger() *slog.Logger {
	if m.cluster.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, m.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(m.cluster.Log, &slog.HandlerOptions{ReplaceAttr: useVirtualTime})).With("node", m.ID)
}

func (m *machine) killProcess() {
	p := m.process
	m.process = nil
	for _, peer := range m.cluster.machines {
		if c := p.connections[peer.ID]; c != nil { // The end of a connection cannot overtake its data.
			end := message.Message{From: message.Address{Node: m.ID}, To: message.Address{Port: message.ReplicationPort}, Event: message.PeerDown{Node: m.ID}}
			c.transmit(m.now, packet{messages: []message.Message{end}, size: writeOverheadBytes})
		}
	}
	for _, g := range m.cluster.generators {
		g.resetConnection(m.ID)
	}
}

// schedule drops the event if the process has ended by then.
func (p *process) schedule(at time.Duration, execute func()) {
	p.timeline.schedule(at, func() {
		if p.process == p {
			execute()
		}
	})
}

func (p *process) getDriver(port message.Port) *driver {
	if p.drivers[port] == nil {
		p.drivers[port] = &driver{process: p, port: port}
	}
	return p.drivers[port]
}

// deliver ignores a port without an actor.
func (p *process) deliver(m message.Message) {
	if d := p.drivers[m.To.Port]; d != nil {
		d.mailbox = append(d.mailbox, m)
		d.loop.wake()
	}
}
