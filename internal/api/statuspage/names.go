package statuspage

import (
	"fmt"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const maxListedCount = 6

type nameSet map[string]bool

func truncateList(items []string) []string {
	if len(items) <= maxListedCount {
		return items
	}
	return append(items[:maxListedCount:maxListedCount], fmt.Sprintf("and %d more", len(items)-maxListedCount))
}

// appendNamedList appends text such as "zone a" or "zones a, b", unless names is empty.
func appendNamedList(parts []string, noun string, names []string) []string {
	if len(names) == 0 {
		return parts
	}
	if len(names) > 1 {
		noun += "s"
	}
	return append(parts, noun+" "+strings.Join(truncateList(names), ", "))
}

// describeNodes names a zone in place of its nodes if the set has all of them.
func (o *Overview) describeNodes(nodes nameSet) string {
	isPartialZone := nameSet{}
	for _, node := range o.Nodes {
		isPartialZone[node.Zone] = isPartialZone[node.Zone] || !nodes[node.Name]
	}
	var zones, names []string
	for _, node := range o.Nodes {
		if !isPartialZone[node.Zone] {
			zones = append(zones, node.Zone)
		} else if nodes[node.Name] {
			names = append(names, node.Name)
		}
	}
	slices.Sort(zones)
	return strings.Join(appendNamedList(appendNamedList(nil, "zone", slices.Compact(zones)), "node", names), " and ")
}

// describeGroups writes the group order-1 as "order group 1", because a node can have the same name.
func (o *Overview) describeGroups(groups nameSet) string {
	var parts []string
	for _, kind := range []layout.Kind{layout.Order, layout.Inventory, layout.Payment} {
		var numbers []string
		for _, group := range o.Groups {
			if group.Kind == kind.String() && groups[group.Group] {
				numbers = append(numbers, strings.TrimPrefix(group.Group, group.Kind+"-"))
			}
		}
		parts = appendNamedList(parts, kind.String()+" group", numbers)
	}
	return strings.Join(parts, " and ")
}
