package dump

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/storage/nodefile"
)

// resizedGroupName matches every name that a resize can give a group.
var resizedGroupName = regexp.MustCompile(`^(order|inventory|payment)-[0-9]+$`)

// listPlacements omits the planned groups, whose IDs are not final.
func listPlacements(topology *layout.Topology) (placements []Placement) {
	for _, group := range topology.Groups {
		if group.State == layout.PlannedGroup {
			break
		}
		placement := Placement{Span: schema.NewGroupSpan(&group.Group), State: group.State, Step: group.Step, Cutover: group.Cutover}
		for _, member := range group.Members {
			if int(member) < len(topology.Machines) { // A logged layout can be later than the node's machines.
				placement.Members = append(placement.Members, topology.Machines[member].Name)
			}
		}
		placements = append(placements, placement)
	}
	return placements
}

// loadTopology takes that of the cluster file without a usable topology file. The stores then show the node's groups, and
// other dumps its members.
func (d *dumpRun) loadTopology() error {
	path := cmp.Or(d.TopologyPath, filepath.Join(d.DataDirectory, nodefile.TopologyName))
	content, err := nodefile.Read(path)
	if err == nil {
		d.topology, err = layout.DecodeTopology(content)
	}
	if err != nil && d.TopologyPath != "" {
		return fmt.Errorf("--topology: %w", err)
	} else if err != nil {
		d.topology = d.config.GetTopology()
	}
	if err := version.CheckSupported(max(d.topology.ClusterVersion, version.Supported.Min)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range d.disk.ListStoreNames() {
		if resizedGroupName.MatchString(name) && !slices.ContainsFunc(d.topology.Groups, func(group layout.PlacedGroup) bool { return group.Name == name }) {
			return fmt.Errorf("the disk has the group %s, which %s does not describe; name the file %s of another node with --topology", name, path, nodefile.TopologyName)
		}
	}
	return nil
}

func (d *dumpRun) getLayout() *layout.Layout { return d.topology.GetLayout(d.config.Layout) }

func listReplacements(topology *layout.Topology) map[string]Replacement {
	replacements := map[string]Replacement{}
	for _, machine := range topology.Machines {
		if member := topology.Machines[machine.Binding.Member].Name; machine.Binding.Number > replacements[member].BindingNumber {
			replacements[member] = Replacement{machine.Name, machine.Binding.Number}
		}
	}
	return replacements
}

// listGroups returns each group that has a store on the disk, or that the node runs or once ran, unless a resize has deleted it.
func (d *dumpRun) listGroups(node config.Node, replacements map[string]Replacement) (groups []*layout.Group) {
	isRunByNode := func(member layout.NodeID) bool {
		return member == node.ID || replacements[d.topology.Machines[member].Name].Node == node.Name
	}
	l := d.getLayout()
	for i := range l.Groups {
		if group := &l.Groups[i]; group.State.HasReplicas() && (d.disk.HasStore(group.Name) || slices.ContainsFunc(group.Members[:], isRunByNode)) {
			groups = append(groups, group)
		}
	}
	return groups
}
