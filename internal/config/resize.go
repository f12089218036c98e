package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// CountMembers returns the number of nodes of each role that host one of groups.
func (c *Config) CountMembers(groups []*layout.Group) map[string]int {
	counts := map[string]int{}
	for _, set := range listSets(groups) {
		counts[c.Nodes[set[0]].Role] += layout.ReplicaCount
	}
	return counts
}

// HasDefaultGroupCounts reports whether the active groups are as many as PlaceResizedGroups gives their nodes.
func (c *Config) HasDefaultGroupCounts() bool {
	nodeCounts := c.CountMembers(c.Layout.ListActiveGroups())
	counts := GroupCounts{len(c.Layout.ListGroups(layout.Order)), len(c.Layout.ListGroups(layout.Inventory)), len(c.Layout.ListGroups(layout.Payment))}
	return counts == getDefaultGroupCounts(nodeCounts[RoleOrder]/layout.ReplicaCount, nodeCounts[RolePayment]/layout.ReplicaCount, 0)
}

// listSets returns each replica set once, in the order of its first group.
func listSets(groups []*layout.Group) (sets []replicaSet) {
	for _, group := range groups {
		if set := replicaSet(group.GetReplicaSet()); !slices.Contains(sets, set) {
			sets = append(sets, set)
		}
	}
	return sets
}

// PlaceResizedGroups returns the default groups of a cluster with nodeCounts nodes of each role. It keeps the present replica
// sets as far as it needs any, and forms the others from the spares for which isUsable is true.
func (c *Config) PlaceResizedGroups(nodeCounts map[string]int, isUsable func(Node) bool) ([]layout.Group, error) {
	sets := map[string][]replicaSet{}
	for _, role := range []string{RoleOrder, RolePayment} {
		count := nodeCounts[role]
		if count <= 0 || count%layout.ReplicaCount != 0 {
			return nil, fmt.Errorf("--%s-nodes is %d; expected a positive multiple of %d", role, count, layout.ReplicaCount)
		}
		kept := c.listReusableSets(role, isUsable)
		kept = kept[:min(len(kept), count/layout.ReplicaCount)]
		added, err := c.buildSetsFromSpares(role, count/layout.ReplicaCount-len(kept), isUsable)
		if err != nil {
			return nil, err
		}
		sets[role] = append(kept, added...)
	}
	groups, err := placeGroupsOnSets(c.Nodes, sets[RoleOrder], sets[RolePayment], GroupCounts{})
	for i := range groups {
		// The groups of a set share one failure detector, and so one order of members and of leaders.
		first := c.Layout.FindFirstOfSet(&groups[i])
		groups[i].Members, groups[i].LeaderRanks = first.Members, first.LeaderRanks
	}
	return groups, err
}

// listReusableSets starts with the set of the metadata group, which cannot move, and ends with the usable ones that have only retired groups.
func (c *Config) listReusableSets(role string, isUsable func(Node) bool) []replicaSet {
	groups := []*layout.Group{c.Layout.Metadata}
	for kind := range layout.Metadata {
		groups = append(groups, c.Layout.ListGroups(kind)...)
	}
	for i := range c.Layout.Groups {
		group := &c.Layout.Groups[i]
		if group.State == layout.RetiredGroup && !slices.ContainsFunc(group.Members[:], func(member layout.NodeID) bool { return !isUsable(c.Nodes[member]) }) {
			groups = append(groups, group)
		}
	}
	return slices.DeleteFunc(listSets(groups), func(set replicaSet) bool { return c.Nodes[set[0]].Role != role })
}

// buildSetsFromSpares takes a spare from each zone in turn, those with the most spares first.
func (c *Config) buildSetsFromSpares(role string, setCount int, isUsable func(Node) bool) ([]replicaSet, error) {
	if setCount == 0 {
		return nil, nil
	}
	sparesByZone := map[string][]Node{}
	for _, node := range c.Nodes {
		if node.Role == role && c.IsSpare(node) && isUsable(node) {
			sparesByZone[node.Zone] = append(sparesByZone[node.Zone], node)
		}
	}
	zones := slices.Sorted(maps.Keys(sparesByZone))
	slices.SortStableFunc(zones, func(a, b string) int { return cmp.Compare(len(sparesByZone[b]), len(sparesByZone[a])) })
	selected, missingCount := slices.Clone(c.Nodes), setCount*layout.ReplicaCount
	for i := range selected {
		selected[i].Role = ""
	}
	for turn := range maxReplicasPerZone * setCount {
		for _, zone := range zones {
			if turn < len(sparesByZone[zone]) && missingCount > 0 {
				selected[sparesByZone[zone][turn].ID].Role = role
				missingCount--
			}
		}
	}
	if missingCount > 0 {
		counts := []string{}
		for _, zone := range zones {
			counts = append(counts, fmt.Sprintf("%d in zone %s", len(sparesByZone[zone]), zone))
		}
		return nil, fmt.Errorf("the resize needs %d running %s spares, at most %d of them in one zone, but the cluster has %s; register %d more with add-nodes, and start them",
			setCount*layout.ReplicaCount, role, maxReplicasPerZone*setCount, cmp.Or(strings.Join(counts, ", "), "none"), missingCount)
	}
	return buildReplicaSets(selected, role)
}
