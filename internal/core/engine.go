// Package core assembles the state machines of one node. The real node and the simulator both drive an Engine.
package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// Options is everything that an Engine needs from its environment.
type Options struct {
	Layout *layout.Layout
	Node   layout.NodeID
	// GatewayCount is at most message.MaxGatewayCount. The default is 1.
	GatewayCount int
	// Log, StoredLogs and Stores cover the groups that the node hosts, if any.
	Log        replication.Log
	StoredLogs map[layout.GroupID]raftlog.GroupLog
	Stores     map[layout.GroupID]state.Store
	// GetSender returns the Sender of the actor at a port. Only that actor calls it.
	GetSender func(message.Port) message.Sender
	// Random seeds the actors. It must differ between the processes of one node.
	Random      *rand.Rand
	Logger      *slog.Logger
	FormatNodes replication.NodeFormatter
	// See replication.HostOptions and replication.ReplicaOptions.
	RetainedLogBytes, CheckpointLogBytes int
	Sensors                              liveness.Sensors
	SaveDiskEpochs                       replication.DiskEpochSaver
	CheckpointInterval                   time.Duration
	// VersionGate is nil without a Topology, and then allows every version of this binary.
	VersionGate *version.Gate
	// FirstCreatableGroup and OnFirstCreatableGroupRaised are as in replication.HostOptions.
	FirstCreatableGroup         layout.GroupID
	OnFirstCreatableGroupRaised func(layout.GroupID)
	// Topology is nil in simulations without a metadata group.
	Topology *TopologyOptions
	// Recorder can be nil.
	Recorder *trace.Recorder
}

// Binding is an actor with its port.
type Binding struct {
	Port  message.Port
	Actor message.Actor
}

// Engine is one node's actors. Its driver flushes each of them once at the start, and serves message.SnapshotPort.
type Engine struct {
	Bindings []Binding
	Gateways []*gateway.Gateway
	// Replicas omits MetadataReplica, which is nil outside the first order set.
	Replicas        []*replication.Replica
	MetadataReplica *replication.Replica
}

// New restores the node's replicas and connects the actors.
func New(o Options) (*Engine, error) {
	e := new(Engine)
	if o.VersionGate == nil {
		o.VersionGate = new(version.Gate)
		o.VersionGate.Activate(version.Supported.Max)
	}
	if o.Topology != nil {
		e.addAgent(&o)
	}
	for index := range message.Port(max(o.GatewayCount, 1)) {
		g := gateway.New(o.Layout, o.newOutbox(message.GatewayPort+index), o.newRandom())
		e.Gateways, e.Bindings = append(e.Gateways, g), append(e.Bindings, Binding{message.GatewayPort + index, g})
	}
	groups := o.Layout.ListHostedGroups(o.Node)
	if o.Topology != nil {
		groups = o.Layout.ListReplicas(o.Node)
	}
	if len(groups) == 0 {
		return e, nil
	}
	host := replication.NewHost(replication.HostOptions{
		Layout: o.Layout, Outbox: o.newOutbox(message.ReplicationPort), Random: o.newRandom(), Logger: o.Logger, FormatNodes: o.FormatNodes, RetainedLogBytes: o.RetainedLogBytes,
		Sensors:        o.Sensors,
		SaveDiskEpochs: o.SaveDiskEpochs, FirstCreatableGroup: o.FirstCreatableGroup, OnFirstCreatableGroupRaised: o.OnFirstCreatableGroupRaised,
	})
	e.Bindings = append(e.Bindings, Binding{message.ReplicationPort, host}, Binding{message.LogPort, replication.NewLogWriter(o.Log, o.newOutbox(message.LogPort))})
	for _, group := range groups {
		port := message.GetGroupPort(group.ID)
		outbox, store := o.newOutbox(port), o.Stores[group.ID]
		machine := o.newStateMachine(group, store, outbox)
		replica, err := replication.NewReplica(replication.ReplicaOptions{
			Group: group, Store: store, Outbox: outbox, Random: o.newRandom(),
			CheckpointLogBytes: o.CheckpointLogBytes, CheckpointInterval: o.CheckpointInterval,
		}, machine)
		if err != nil {
			return nil, err
		}
		host.AddGroup(replica, o.StoredLogs[group.ID])
		e.Bindings = append(e.Bindings, Binding{port, replica})
		if group.Kind == layout.Metadata {
			e.MetadataReplica = replica
		} else {
			e.Replicas = append(e.Replicas, replica)
		}
	}
	return e, nil
}

// ListReplicas returns Replicas, and then MetadataReplica if the node has one.
func (e *Engine) ListReplicas() []*replication.Replica {
	if e.MetadataReplica == nil {
		return e.Replicas
	}
	return append(slices.Clip(e.Replicas), e.MetadataReplica)
}

func (o *Options) newStateMachine(group *layout.Group, store state.Store, outbox message.Outbox) replication.StateMachine {
	switch group.Kind {
	case layout.Order:
		return coordinator.New(o.Layout, group, store, outbox, o.newRandom())
	case layout.Metadata:
		return metadata.NewStateMachine(o.Topology.Configured, outbox, o.Logger)
	}
	return participant.New(o.Layout, group, store, outbox, o.newRandom())
}

func (o *Options) newOutbox(port message.Port) message.Outbox {
	return message.Outbox{Self: message.Address{Node: o.Node, Port: port}, Sender: o.GetSender(port), VersionGate: o.VersionGate, Recorder: o.Recorder}
}

func (o *Options) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(o.Random.Uint64(), o.Random.Uint64()))
}
