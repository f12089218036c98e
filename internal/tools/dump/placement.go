package dump

import (
	"path/filepath"
	"slices"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
)

func listPlacements(c *config.Config) (placements []Placement) {
	for i := range c.Layout.Groups {
		placement := Placement{Span: schema.NewGroupSpan(&c.Layout.Groups[i])}
		for _, member := range c.Layout.Groups[i].Members {
			placement.Members = append(placement.Members, c.Nodes[member].Name)
		}
		placements = append(placements, placement)
	}
	return placements
}

// readTopology returns an empty one without a usable file. The stores then show the node's groups, and other dumps its members.
func (d *dumpRun) readTopology() *layout.Topology {
	content, err := nodefile.Read(filepath.Join(d.DataDirectory, nodefile.TopologyName))
	if err != nil {
		return &layout.Topology{}
	}
	topology, err := layout.DecodeTopology(content)
	if err != nil {
		return &layout.Topology{}
	}
	return topology
}

func listReplacements(topology *layout.Topology) map[string]Replacement {
	replacements := map[string]Replacement{}
	for _, machine := range topology.Machines {
		if member := topology.Machines[machine.Binding.Member].Name; machine.Binding.Number > replacements[member].BindingNumber {
			replacements[member] = Replacement{machine.Name, machine.Binding.Number}
		}
	}
	return replacements
}

// listGroups returns each group that has a store on the disk, or that the node runs or once ran.
func (d *dumpRun) listGroups(node config.Node, replacements map[string]Replacement) (groups []*layout.Group) {
	isRunByNode := func(member layout.NodeID) bool {
		return member == node.ID || replacements[d.config.Nodes[member].Name].Node == node.Name
	}
	for i := range d.config.Layout.Groups {
		if group := &d.config.Layout.Groups[i]; d.disk.HasStore(group.Name) || slices.ContainsFunc(group.Members[:], isRunByNode) {
			groups = append(groups, group)
		}
	}
	return groups
}
