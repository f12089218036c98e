package config

import (
	"cmp"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// ListMachines returns the machines in the order of the cluster file, each with the ID of its own table.
func (c *Config) ListMachines() []Node {
	if c.machines != nil {
		return c.machines
	}
	return c.Nodes
}

// getFileLayout returns the groups of the cluster file, which no resize changes.
func (c *Config) getFileLayout() *layout.Layout { return cmp.Or(c.file, c).Layout }

// ListActiveNodes omits the retired machines.
func (c *Config) ListActiveNodes() []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.IsRetired })
}

// IsSpare reports whether node can replace a member.
func (c *Config) IsSpare(node Node) bool {
	return node.Role != RoleGateway && !node.IsRetired && len(c.Layout.ListHostedGroups(node.ID)) == 0
}

// GetTopology returns the argument of ApplyTopology with the cluster file's own machines and addresses, or else epoch 0.
func (c *Config) GetTopology() *layout.Topology {
	if c.topology != nil {
		return c.topology
	}
	machines := make([]layout.Machine, len(c.Nodes))
	for i, node := range c.Nodes {
		machines[i] = layout.Machine{
			Name: node.Name, Role: node.Role, Zone: node.Zone, PeerAddress: node.PeerAddress, APIAddress: node.APIAddress, Generation: node.Generation,
		}
	}
	topology := layout.NewTopology(c.Layout, machines)
	topology.ClusterVersion = max(c.firstClusterVersion, version.Initial)
	return topology
}

// DescribeOperations returns a line for each running operation of the topology.
func (c *Config) DescribeOperations() (lines []string) {
	for _, operation := range c.GetTopology().Operations {
		lines = append(lines, fmt.Sprintf("%s: %s joins its replica set", operation.Kind, c.Nodes[operation.Member].Name))
	}
	if steps, _ := c.Layout.ListRemainingSteps(); len(steps) > 0 {
		lines = append(lines, fmt.Sprintf("resize: the next of %d remaining steps replaces %s", len(steps), steps[0].Sources[0].Name))
	}
	return lines
}

// ApplyTopology returns the live view of a cluster file. In its Nodes, each member has the machine that is bound to it,
// and the retired machines have the indexes that those spares have left. The file's addresses apply unless the
// topology has a later certificate, so an operator can still edit them. topology may be nil.
func (c *Config) ApplyTopology(topology *layout.Topology) (*Config, error) {
	file := cmp.Or(c.file, c)
	if topology == nil {
		return file, nil
	}
	view := *file
	view.file, view.topology = file, topology.Clone()
	t := view.topology
	for id, machine := range file.GetTopology().Machines {
		if id == len(t.Machines) {
			t.Machines = append(t.Machines, machine)
		}
		known := &t.Machines[id]
		if known.Name != machine.Name {
			return nil, fmt.Errorf("%s has %s as [[nodes]] table %d, but the cluster has %s there", FileName, machine.Name, id+1, known.Name)
		}
		if file.GetConfiguredGeneration(file.Nodes[id]) >= known.Generation {
			machine.Generation = max(machine.Generation, known.Generation)
			known.Renew(machine)
		}
	}
	if err := t.Validate(); err != nil {
		return nil, fmt.Errorf("%s contradicts the cluster's topology: %w", FileName, err)
	}
	view.placeMachines()
	view.Layout = t.GetLayout(c.Layout)
	return &view, nil
}

func newNode(id layout.MachineID, m layout.Machine) Node {
	return Node{
		ID: layout.NodeID(id), Machine: id, Name: m.Name, Role: m.Role, Zone: m.Zone, PeerAddress: m.PeerAddress, APIAddress: m.APIAddress, Generation: m.Generation,
	}
}

// placeMachines derives machines and Nodes from topology.
func (c *Config) placeMachines() {
	c.machines, c.Nodes = nil, make([]Node, len(c.topology.Machines))
	var retired []Node
	for id, assignment := range c.topology.ListAssignments() {
		node := newNode(layout.MachineID(id), c.topology.Machines[id])
		node.IsRetired = assignment.State == layout.RetiredMachine
		c.machines = append(c.machines, node)
		if node.IsRetired {
			retired = append(retired, node)
		} else {
			node.ID = assignment.Node
			c.Nodes[node.ID] = node
		}
	}
	for id := range c.Nodes {
		if c.Nodes[id].Name == "" {
			c.Nodes[id], retired = retired[0], retired[1:]
			c.Nodes[id].ID = layout.NodeID(id)
		}
	}
}
