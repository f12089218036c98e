package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
)

var clockEpoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// node is a machine: it keeps its disk and its clock from one process to the next.
type node struct {
	*simulation
	id          layout.NodeID
	hosted      []*layout.Group
	disk        disk
	clockOffset time.Duration
	process     *process // nil while the node is down
	// hasOtherHistory exempts the node's replicas from the comparison with the others.
	hasOtherHistory bool
}

// process is one execution of an engine.
type process struct {
	*node
	startedAt time.Duration
	// drivers is indexed by port, and the other slices by group. They have zero values for groups that are hosted elsewhere.
	drivers  []*driver
	replicas []*replication.Replica
	stores   []*observedStore
	logs     []logView
}

func newNode(s *simulation, id layout.NodeID) *node {
	n := &node{simulation: s, id: id, hosted: s.layout.ListHostedGroups(id), clockOffset: s.drawDuration(time.Hour)}
	n.disk = newDisk(n.hosted)
	return n
}

func (n *node) readClock() time.Time { return clockEpoch.Add(n.now + n.clockOffset) }

// startProcess does nothing if the node is running.
func (n *node) startProcess() {
	if n.process != nil {
		return
	}
	n.tracef("start n%d", n.id)
	groupCount := len(n.layout.Groups)
	p := &process{
		node: n, startedAt: n.now, drivers: make([]*driver, message.GetGroupPort(layout.GroupID(groupCount))),
		replicas: make([]*replication.Replica, groupCount), stores: make([]*observedStore, groupCount),
		logs: make([]logView, groupCount),
	}
	options := core.Options{
		Layout: n.layout, Node: n.id, Stores: map[layout.GroupID]state.Store{}, Random: rand.New(rand.NewPCG(n.random.Uint64(), 0)),
		GetSender: func(port message.Port) message.Sender { return p.getDriver(port) },
		Logger:    n.newLogger(), FormatNodes: func(nodes []layout.NodeID) string { return fmt.Sprint(nodes) },
		RetainedLogBytes: n.retainedLogBytes, CheckpointLogBytes: n.checkpointLogBytes, CheckpointInterval: n.checkpointInterval,
	}
	if err := p.openDisk(&options); errors.Is(err, syscall.ENOSPC) {
		n.scheduleRepair(100*time.Millisecond, n.startProcess)
		return
	} else if err != nil {
		failf("node %d cannot open its disk: %v", n.id, err)
	}
	e, err := core.New(options)
	if err != nil {
		failf("node %d cannot start: %v", n.id, err)
	}
	n.process = p
	for _, replica := range e.Replicas {
		p.replicas[replica.Group.ID], p.getDriver(message.GetGroupPort(replica.Group.ID)).replica = replica, replica
		p.checkReplicaState(replica)
	}
	for _, binding := range append(e.Bindings, core.Binding{Port: message.SnapshotPort, Actor: snapshotSender{p}}) {
		d := p.getDriver(binding.Port)
		d.actor = binding.Actor
		d.scheduleRun()
	}
}

func (n *node) newLogger() *slog.Logger {
	if n.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, n.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(n.trace, &slog.HandlerOptions{ReplaceAttr: useSimulatedTime})).With("node", n.id)
}

// stopProcess ends the process, possibly within a log write. A reboot also loses unsynced writes and the run directory.
func (n *node) stopProcess(isReboot bool) {
	n.tracef("stop n%d, isReboot %t", n.id, isReboot)
	if p := n.process; p != nil && len(n.hosted) > 0 {
		p.interruptWrites(isReboot)
		for _, peer := range n.nodes {
			if peer != n && n.drawChance(70) && (!isReboot || n.drawChance(20)) {
				n.schedule(n.drawDuration(4*n.linkDelay), func() { peer.postEvent(message.ReplicationPort, message.PeerDown{Node: n.id}) })
			}
		}
	}
	n.process = nil
	if isReboot {
		n.disk.reboot(n.random)
	}
}

// postEvent does nothing if the node has no actor at port.
func (n *node) postEvent(port message.Port, event any) {
	if n.process != nil {
		n.process.deliver(message.Message{To: message.Address{Node: n.id, Port: port}, Event: event})
	}
}

// blockActors keeps the actors at ports, or all actors if there are none, from running for a duration.
func (n *node) blockActors(duration time.Duration, ports ...message.Port) {
	if n.process == nil {
		return
	}
	n.tracef("block n%d, ports %v, for %v", n.id, ports, duration)
	drivers := n.process.drivers
	if len(ports) > 0 {
		drivers = nil
		for _, port := range ports {
			drivers = append(drivers, n.process.drivers[port])
		}
	}
	for _, d := range drivers {
		if d != nil {
			d.blockUntil(n.now + duration)
		}
	}
}

// getStatus returns the zero value while the node is down.
func (n *node) getStatus(group layout.GroupID) control.GroupStatus {
	if n.process == nil {
		return control.GroupStatus{}
	}
	return n.process.replicas[group].GetStatus(n.readClock())
}

func (p *process) isRunning() bool { return p.process == p }

func (p *process) getDriver(port message.Port) *driver {
	if p.drivers[port] == nil {
		p.drivers[port] = &driver{process: p, port: port}
	}
	return p.drivers[port]
}

func (p *process) deliver(m message.Message) {
	if d := p.drivers[m.To.Port]; d != nil {
		d.mailbox = append(d.mailbox, m)
		d.scheduleRun()
	}
}
