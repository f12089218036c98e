package core

import (
	"cmp"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// TopologyOptions configures a node's metadata.Agent and its replica of the metadata group.
type TopologyOptions struct {
	// Configured is the topology of the cluster file. Stored is the last one that Adopt received, or nil.
	Configured, Stored *layout.Topology
	// See metadata.AgentOptions.
	BindingNumber   uint16
	Versions        version.Range
	ListGenerations func() layout.Generations
	Adopt           func(*layout.Topology)
	Restart         func()
	// HasDiskProblem, unless it is nil, reports whether a store waits for its repair, or a spare cannot write. It must not block.
	HasDiskProblem func() bool
}

func (e *Engine) addAgent(o *Options) {
	t := o.Topology
	agent := metadata.NewAgent(metadata.AgentOptions{
		Layout: o.Layout, Outbox: o.newOutbox(message.TopologyPort), Random: o.newRandom(), Logger: o.Logger,
		Topology: cmp.Or(t.Stored, t.Configured), BindingNumber: t.BindingNumber, Versions: t.Versions, Adopt: t.Adopt, Restart: t.Restart,
		Configured: t.Configured.Machines, ListGenerations: t.ListGenerations,
		GetHealth: func() metadata.Health {
			health := summarizeHealth(e.Replicas)
			health.HasProblem = health.HasProblem || t.HasDiskProblem != nil && t.HasDiskProblem()
			return health
		},
	})
	e.Bindings = append(e.Bindings, Binding{message.TopologyPort, agent})
}

func summarizeHealth(replicas []*replication.Replica) metadata.Health {
	health := metadata.Health{IsVerified: true, HasLeaders: true}
	for _, replica := range replicas {
		if replica.IsStandby() {
			continue
		}
		status := replica.GetStatus(time.Time{})
		health.IsVerified = health.IsVerified && status.State != "" && status.State != "recovering"
		health.HasLeaders = health.HasLeaders && status.Leader != ""
		health.HasProblem = health.HasProblem || !replica.IsHistoryConfirmed() || slices.ContainsFunc(status.Problems, func(problem control.Problem) bool {
			return problem.Kind == control.RolledBackProblem
		})
	}
	return health
}
