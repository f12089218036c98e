// Package loadsim runs the production engines of a cluster of up to 1,000 nodes in virtual time, with costs for CPU,
// network and disk. It predicts throughput and latency under load and on degraded machines, and a seed replays exactly.
// Package sim checks the guarantees instead. docs/internals/load-simulation.md describes the model.
package loadsim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// leaderPollInterval is the resolution of LeaderChange.At.
const leaderPollInterval = 10 * time.Millisecond

// Options describes a cluster. Each zero field has the default that its comment gives.
type Options struct {
	Seed                             uint64
	OrderNodeCount, PaymentNodeCount int // 5 each
	GatewayNodeCount                 int
	GroupCounts                      config.GroupCounts
	CoreCount                        int // 2 per machine
	// SharedCoreCount, unless it is 0, puts a small cluster on one machine with that many cores.
	SharedCoreCount int
	Costs           Costs // NewLoopbackCosts
	GeneratorCount  int   // 1
	// Rows cost the same however many there are, so few suffice.
	AccountCount, SKUCount int // 2,000 per node; 10,000
	// Balance is that of each account. A Load with SoldOutPercent needs schema.MaxAmount, so that only the stock declines a cart.
	Balance int64 // 2^40
	// HasPipelinedRounds lets a loop start a round while earlier loops of its thread wait for answers, as package eventloop does.
	// Otherwise all loops of a thread wait for each other, which overstates the latency at a leader that forwards requests.
	HasPipelinedRounds bool
	// Log receives the nodes' log records.
	Log io.Writer
}

// LeaderChange is the start of a term.
type LeaderChange struct {
	At    time.Duration
	Group layout.GroupID
	Node  layout.NodeID
	Term  uint64
	// IsTransfer means that the previous leader was working, and has handed the group over.
	IsTransfer bool
}

// Cluster is a simulated cluster with its clients. Its methods panic if the cluster gives a wrong answer.
type Cluster struct {
	Options
	Layout *layout.Layout
	Nodes  []config.Node

	now        time.Duration
	machines   []*machine
	generators []*generator
	timelines  []*timeline
	cores      corePool
	// leaders has the last element of leaderChanges for each group.
	leaders, leaderChanges []LeaderChange
}

// Start returns an idle cluster that has its accounts and SKUs.
func Start(options Options) *Cluster {
	c := &Cluster{Options: options}
	c.placeNodes()
	c.CoreCount, c.Costs = cmp.Or(c.CoreCount, 2), cmp.Or(c.Costs, NewLoopbackCosts())
	c.AccountCount, c.SKUCount = cmp.Or(c.AccountCount, 2000*len(c.Nodes)), cmp.Or(c.SKUCount, 10_000)
	for _, node := range c.Nodes {
		m := newMachine(c, node)
		c.machines = append(c.machines, m)
		m.startProcess()
	}
	for index := range cmp.Or(c.GeneratorCount, 1) {
		c.generators = append(c.generators, newGenerator(c, index))
	}
	c.Run(time.Second)
	c.createRows()
	c.Run(time.Second)
	return c
}

func (c *Cluster) placeNodes() {
	addNodes := func(role string, count int) {
		for i := range count {
			id, name := len(c.Nodes), fmt.Sprint(role, "-", i+1)
			c.Nodes = append(c.Nodes, config.Node{
				ID: layout.NodeID(id), Name: name, Role: role, Zone: string(rune('a' + i%3)), PeerAddress: name + ":1", APIAddress: name + ":2",
			})
		}
	}
	addNodes(config.RoleOrder, cmp.Or(c.OrderNodeCount, layout.ReplicaCount))
	addNodes(config.RolePayment, cmp.Or(c.PaymentNodeCount, layout.ReplicaCount))
	addNodes(config.RoleGateway, c.GatewayNodeCount)
	groups, err := config.PlanGroups(config.Topology{Nodes: c.Nodes, GroupCounts: c.GroupCounts})
	if err != nil {
		panic(err)
	}
	c.Layout = layout.New(groups, c.Seed)
	for _, group := range groups {
		c.leaders = append(c.leaders, LeaderChange{Group: group.ID, Node: group.Members[0]})
	}
}

func (c *Cluster) addTimeline() *timeline {
	t := &timeline{random: rand.New(rand.NewPCG(c.Seed, uint64(len(c.timelines))))}
	c.timelines = append(c.timelines, t)
	return t
}

// Run advances the virtual time.
func (c *Cluster) Run(duration time.Duration) Phase {
	phase := Phase{cluster: c, Start: c.now, End: c.now + duration, Usage: make([]Usage, len(c.machines))}
	phase.addUsage(-1)
	for c.now < phase.End {
		previous := c.now
		c.now = min(c.now+c.Costs.LocalRoundTrip/2, phase.End)
		advanceTimelines(c.timelines, c.now)
		if c.now/leaderPollInterval > previous/leaderPollInterval {
			c.pollLeaders()
		}
		if c.now/utilizationWindow > previous/utilizationWindow {
			for _, m := range c.machines {
				m.sampleUtilization()
			}
		}
	}
	phase.addUsage(+1)
	return phase
}

func (c *Cluster) pollLeaders() {
	for _, m := range c.machines {
		if m.process == nil {
			continue
		}
		for _, replica := range m.process.engine.Replicas {
			group := replica.Group.ID
			if status := replica.GetStatus(m.convertTime(c.now)); status.State == "leader" && status.Term > c.leaders[group].Term {
				c.leaders[group] = LeaderChange{c.now, group, m.ID, status.Term, c.hasTransferred(group, status.Term-1)}
				c.leaderChanges = append(c.leaderChanges, c.leaders[group])
			}
		}
	}
}

func (c *Cluster) hasTransferred(group layout.GroupID, term uint64) bool {
	p := c.machines[c.GetLeader(group)].process
	if p == nil || term == 0 {
		return false
	}
	host, _ := p.drivers[message.ReplicationPort].actor.(*replication.Host)
	return host.GetTransferTerm(group) == term
}

// GetLeader returns the node that leads, or last led, a group.
func (c *Cluster) GetLeader(group layout.GroupID) layout.NodeID { return c.leaders[group].Node }

// measureMaxLagBytes returns the most bytes of a leader's log that one of its followers lacks.
func (c *Cluster) measureMaxLagBytes() (maxLagBytes int) {
	for _, group := range c.Layout.Groups {
		entries := c.machines[c.GetLeader(group.ID)].logs[group.ID].Entries
		for _, member := range group.Members {
			lagBytes := 0
			for _, entry := range entries[min(len(c.machines[member].logs[group.ID].Entries), len(entries)):] {
				lagBytes += len(entry.Data)
			}
			maxLagBytes = max(maxLagBytes, lagBytes)
		}
	}
	return maxLagBytes
}

// SelectNodes returns the nodes that have a role or a zone ("a", "b" or "c").
func (c *Cluster) SelectNodes(roleOrZone string) (nodes []layout.NodeID) {
	for _, node := range c.Nodes {
		if node.Role == roleOrZone || node.Zone == roleOrZone {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// SetConditions replaces the conditions of machines.
func (c *Cluster) SetConditions(conditions Conditions, nodes ...layout.NodeID) {
	for _, node := range nodes {
		c.machines[node].conditions = conditions
	}
}

// Partition discards the peer messages between nodes and all others, and replaces any earlier partition.
func (c *Cluster) Partition(nodes ...layout.NodeID) {
	c.Heal()
	for _, node := range nodes {
		c.machines[node].isPartitioned = true
	}
}

// Isolate is a Partition that also discards the requests of clients.
func (c *Cluster) Isolate(nodes ...layout.NodeID) {
	c.Partition(nodes...)
	for _, node := range nodes {
		c.machines[node].isCutFromClients = true
	}
}

// Heal ends a partition.
func (c *Cluster) Heal() {
	for _, m := range c.machines {
		m.isPartitioned, m.isCutFromClients = false, false
	}
}

// Kill ends processes, whose connections are reset.
func (c *Cluster) Kill(nodes ...layout.NodeID) {
	for _, node := range nodes {
		c.machines[node].killProcess()
	}
}

// PowerOff ends processes without a sign to their peers and clients.
func (c *Cluster) PowerOff(nodes ...layout.NodeID) {
	for _, node := range nodes {
		c.machines[node].process, c.machines[node].isOff = nil, true
	}
}

// Restart starts processes after Kill or PowerOff. They trust their logs, and apply them from the start.
func (c *Cluster) Restart(nodes ...layout.NodeID) {
	for _, node := range nodes {
		c.machines[node].startProcess()
	}
}
