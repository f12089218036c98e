package core

import (
	"cmp"
	"slices"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// TopologyOptions configures a node's metadata.Agent and its replica of the metadata group.
type TopologyOptions struct {
	// Configured is the topology of the cluster file. Stored is the last one that Adopt received, or nil.
	Configured, Stored *layout.Topology
	// See metadata.AgentOptions.
	BindingNumber    uint16
	Versions         version.Range
	ListGenerations  func() layout.Generations
	Adopt            func(*layout.Topology)
	Restart, Discard func()
	SetCorroborated  func(isCorroborated bool)
	Admit            func(map[layout.NodeID]bool)
	Submit           func(*gateway.Submission)
	// HasDiskProblem, unless it is nil, reports whether a store waits for its repair, or a spare cannot write. It must not block.
	HasDiskProblem func() bool
}

func (e *Engine) addAgent(o *Options) {
	t, monitor := o.Topology, healthMonitor{}
	agent := metadata.NewAgent(metadata.AgentOptions{
		Layout: o.Layout, Outbox: o.newOutbox(message.TopologyPort), Random: o.newRandom(), Logger: o.Logger,
		Topology: cmp.Or(t.Stored, t.Configured), BindingNumber: t.BindingNumber, Versions: t.Versions, Adopt: t.Adopt, Restart: t.Restart,
		Configured: t.Configured.Machines, ListGenerations: t.ListGenerations, Discard: t.Discard,
		SetCorroborated: t.SetCorroborated, Admit: t.Admit, Submit: t.Submit, GetReplicaHistory: e.getReplicaHistory,
		GetHealth: func() metadata.Health {
			health := monitor.summarizeHealth(e.Replicas)
			health.HasProblem = health.HasProblem || t.HasDiskProblem != nil && t.HasDiskProblem()
			return health
		},
	})
	e.Bindings = append(e.Bindings, Binding{message.TopologyPort, agent})
}

// getReplicaHistory implements metadata.AgentOptions.GetReplicaHistory.
func (e *Engine) getReplicaHistory(id layout.GroupID) (history metadata.ReplicaHistory, isKnown bool) {
	replica := e.Replicas[slices.IndexFunc(e.Replicas, func(r *replication.Replica) bool { return r.Group.ID == id })]
	history.Committed, isKnown = replica.GetCommittedPoint()
	history.MayHaveServed = true
	commands, isComplete := replica.ListUnappliedCommands(command.Reshard, replica.GetAppliedIndex(), history.Committed.Index)
	summary := replica.GetMachine().(interface{ GetResharder() *reshard.Resharder }).GetResharder().GetSummary()
	if summary == nil {
		return history, isKnown
	}
	for _, encoded := range commands {
		summary = summary.PredictApply(encoded)
	}
	// A later entry can abort a freeze or activate a target, but nothing follows a retirement.
	if isComplete || summary.Phase == reshard.Retired {
		history.CutoverID, history.MayHaveServed = summary.CutoverID, summary.HasAllRows
	}
	return history, isKnown
}
