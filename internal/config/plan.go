package config

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// PlanGroups returns the placement that Create would choose, without creating any file.
func PlanGroups(topology Topology) ([]layout.Group, error) {
	nodes := slices.Clone(topology.Nodes)
	if _, err := indexNodes(nodes); err != nil {
		return nil, err
	}
	return placeGroups(nodes, topology.GroupCounts)
}
