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
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/version"
)

var clockEpoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Node is a machine: it keeps its disk and its clock from one process to the next.
type Node struct {
	*Simulation
	ID          layout.NodeID
	Hosted      []*layout.Group
	Disk        disk
	clockOffset time.Duration
	// monotonicJump is the part of clockOffset by which running processes have seen their monotonic clock jump.
	monotonicJump time.Duration
	Process       *process // nil while the node is down
	// HasOtherHistory exempts the node's replicas from the comparison with the others.
	HasOtherHistory bool
	machineState
}

// process is one execution of an engine.
type process struct {
	*Node
	startedAt time.Duration
	// drivers is indexed by findDriverIndex, and the other slices by group. They have zero values for groups that are hosted elsewhere.
	drivers  []*driver
	replicas []*replication.Replica
	Stores   []*observedStore
	Logs     []logView
	// versionGate is unused without a topology.
	versionGate  version.Gate
	isRestarting bool
}

func NewNode(s *Simulation, id layout.NodeID) *Node {
	n := &Node{Simulation: s, ID: id, Hosted: s.Layout.ListHostedGroups(id), clockOffset: s.DrawDuration(time.Hour)}
	if s.hasTopology {
		n.Hosted, n.Versions = s.Layout.ListReplicas(id), version.Supported
	}
	n.Disk = NewDisk(n.Hosted)
	return n
}

func (n *Node) readClock() time.Time { return clockEpoch.Add(n.Now + n.clockOffset) }

// SetClock makes the node's clock differ from the true time by offset. An actor's time is monotonic, so the process restarts.
func (n *Node) SetClock(offset time.Duration) {
	n.StopProcess(false)
	n.clockOffset = offset
	n.StartProcess()
}

// AdvanceClock makes the wall clock and the monotonic clock jump, also in a running process.
func (n *Node) AdvanceClock(jump time.Duration) {
	n.clockOffset, n.monotonicJump = n.clockOffset+jump, n.monotonicJump+jump
}

// GetTrueTime returns the reading of a clock without an offset.
func (s *Simulation) GetTrueTime() time.Time { return clockEpoch.Add(s.Now) }

// StartProcess does nothing if the node is running.
func (n *Node) StartProcess() {
	if n.Process != nil || n.isPromoted || !n.checkBinary() {
		return
	}
	n.Tracef("start n%d", n.ID)
	groupCount, storedLayout := len(n.Groups), n.getStoredLayout()
	if n.hasResizes {
		n.Hosted = storedLayout.ListReplicas(n.ID)
		for _, group := range storedLayout.ListDeletedGroups() {
			n.Disk.replaceStore(group, nil)
		}
	}
	p := &process{
		Node: n, startedAt: n.Now, drivers: make([]*driver, message.GetGroupPort(layout.GroupID(groupCount))+1),
		replicas: make([]*replication.Replica, groupCount), Stores: make([]*observedStore, groupCount),
		Logs: make([]logView, groupCount),
	}
	options := core.Options{
		Layout: storedLayout, Node: n.ID, Stores: map[layout.GroupID]state.Store{}, Random: rand.New(rand.NewPCG(n.Random.Uint64(), 0)),
		GetSender: func(port message.Port) message.Sender { return p.getDriver(port) },
		Logger:    n.newLogger(), FormatNodes: func(nodes []layout.NodeID) string { return fmt.Sprint(nodes) },
		RetainedLogBytes: n.RetainedLogBytes, CheckpointLogBytes: n.CheckpointLogBytes, CheckpointInterval: n.CheckpointInterval,
	}
	if n.hasLoad {
		options.Sensors = newMachineLoad(n).getSensors()
	}
	if n.hasTopology {
		options.Topology, options.VersionGate = p.newTopologyOptions(), &p.versionGate
		p.versionGate.Activate(n.getStoredVersion())
	}
	if err := p.openDisk(&options); errors.Is(err, syscall.ENOSPC) {
		n.scheduleRepair(100*time.Millisecond, n.StartProcess)
		return
	} else if err != nil {
		Failf("node %d cannot open its disk: %v", n.ID, err)
	}
	e, err := core.New(options)
	if err != nil {
		Failf("node %d cannot start: %v", n.ID, err)
	}
	n.Process = p
	for _, replica := range e.ListReplicas() {
		p.replicas[replica.Group.ID], p.getDriver(message.GetGroupPort(replica.Group.ID)).replica = replica, replica
		p.checkReplicaState(replica)
	}
	for _, binding := range append(e.Bindings, core.Binding{Port: message.SnapshotPort, Actor: snapshotSender{p}}) {
		d := p.getDriver(binding.Port)
		d.actor = binding.Actor
		d.scheduleRun()
	}
	for i := 0; i < len(e.Replicas) && n.pageItemLimit > 0; i++ {
		n.PostEvent(message.GetGroupPort(e.Replicas[i].Group.ID), reshard.LimitPages{ItemCount: n.pageItemLimit})
	}
}

func (n *Node) newLogger() *slog.Logger {
	if n.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, n.Now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(n.Trace, &slog.HandlerOptions{ReplaceAttr: useSimulatedTime})).With("node", n.ID)
}

// StopProcess ends the process, possibly within a log write. A reboot also loses unsynced writes and the run directory.
func (n *Node) StopProcess(isReboot bool) {
	n.Tracef("stop n%d, isReboot %t", n.ID, isReboot)
	if p := n.Process; p != nil && len(n.Hosted) > 0 {
		p.interruptWrites(isReboot)
		for _, peer := range n.Nodes {
			if peer != n && n.DrawChance(70) && (!isReboot || n.DrawChance(20)) {
				n.Schedule(n.DrawDuration(4*n.LinkDelay), func() { peer.PostEvent(message.ReplicationPort, message.PeerDown{Node: n.ID}) })
			}
		}
	}
	n.Process = nil
	if isReboot {
		n.Disk.reboot(n.Random)
	}
}

// PostEvent does nothing if the node has no actor at port.
func (n *Node) PostEvent(port message.Port, event any) {
	if n.Process != nil {
		n.Process.Deliver(message.Message{To: message.Address{Node: n.ID, Port: port}, Event: event})
	}
}

// BlockActors keeps the actors at ports, or all actors if there are none, from running for a duration.
func (n *Node) BlockActors(duration time.Duration, ports ...message.Port) {
	if n.Process == nil {
		return
	}
	n.Tracef("block n%d, ports %v, for %v", n.ID, ports, duration)
	drivers := n.Process.drivers
	if len(ports) > 0 {
		drivers = nil
		for _, port := range ports {
			drivers = append(drivers, n.Process.drivers[n.Process.findDriverIndex(port)])
		}
	}
	for _, d := range drivers {
		if d != nil {
			d.blockUntil(n.Now + duration)
		}
	}
}

// GetStatus returns the zero value while the node does not run group.
func (n *Node) GetStatus(group layout.GroupID) control.GroupStatus {
	if n.Process == nil || n.Process.replicas[group] == nil {
		return control.GroupStatus{}
	}
	return n.Process.replicas[group].GetStatus(n.readClock())
}

// ExpectsBurst requires that the node runs group.
func (n *Node) ExpectsBurst(group layout.GroupID) bool {
	return n.Process.replicas[group].ExpectsBurst()
}

func (p *process) isRunning() bool { return p.Process == p }

// findDriverIndex returns port, except that message.TopologyPort follows the last group's.
func (p *process) findDriverIndex(port message.Port) int { return min(int(port), len(p.drivers)-1) }

func (p *process) getDriver(port message.Port) *driver {
	index := p.findDriverIndex(port)
	if p.drivers[index] == nil {
		p.drivers[index] = &driver{process: p, port: port}
	}
	return p.drivers[index]
}

func (p *process) Deliver(m message.Message) {
	if d := p.drivers[p.findDriverIndex(m.To.Port)]; d != nil {
		d.mailbox = append(d.mailbox, m)
		d.scheduleRun()
	}
}
