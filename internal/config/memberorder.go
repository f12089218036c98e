package config

import (
	"cmp"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// leaderWeights has the relative load of a scaled-out cluster's leaders on their hosts.
var leaderWeights = map[layout.Kind]int{layout.Inventory: 4, layout.Order: 2, layout.Payment: 1}

// findLargestZone returns the first zone with the most nodes that store data.
func findLargestZone(nodes []Node) (largest string) {
	countsByZone := map[string]int{}
	for _, node := range nodes {
		if node.Role != RoleGateway {
			countsByZone[node.Zone]++
			if countsByZone[node.Zone] > countsByZone[largest] {
				largest = node.Zone
			}
		}
	}
	return largest
}

// sortMembersByPreference selects every group's first choice of leader, then every group's second choice, and so on.
// Each choice is the least selected node, so leaders stay spread after a failover too.
//
// First choices are limited to leaderZone if it has a member. That removes one of a checkout's four round trips between
// zones, which is worth more than balance in the smallest cluster (journal/decisions/replication/leader-placement.md).
//
// The result must never change, because a stored vote is an index in Members. rankLeaders may change.
func sortMembersByPreference(nodes []Node, groups []layout.Group, leaderZone string) {
	isScaledOut := layout.New(groups, 0).IsScaledOut()
	getWeight := func(group *layout.Group) int {
		if isScaledOut {
			return leaderWeights[group.Kind]
		}
		return 1
	}
	// The heaviest groups choose first.
	var byWeight []*layout.Group
	for i := range groups {
		byWeight = append(byWeight, &groups[i])
	}
	slices.SortStableFunc(byWeight, func(a, b *layout.Group) int { return cmp.Compare(getWeight(b), getWeight(a)) })
	loads := newLeaderLoads(nodes)
	for rank := range layout.ReplicaCount {
		for _, group := range byWeight {
			members := group.Members[:]
			// The successor should survive the loss of the leader's zone.
			getPenalty := func(id layout.NodeID) int {
				if zone := nodes[id].Zone; (rank == 0 && zone != leaderZone) || (rank == 1 && zone == nodes[members[0]].Zone) {
					return 1
				}
				return 0
			}
			slices.SortFunc(members[rank:], func(a, b layout.NodeID) int {
				return cmp.Or(cmp.Compare(getPenalty(a), getPenalty(b)), loads.compareNodes(nodes[a], nodes[b]))
			})
			loads.addChoice(nodes[members[rank]], getWeight(group))
		}
	}
}

// leaderLoads counts the choices of leaders so far.
type leaderLoads struct {
	countsByNode                    []int
	countsByZone                    map[databaseZone]int
	weightsByHost, nodeCountsByHost map[string]int
}

type databaseZone struct{ role, zone string }

func newLeaderLoads(nodes []Node) *leaderLoads {
	l := &leaderLoads{
		countsByNode: make([]int, len(nodes)), countsByZone: map[databaseZone]int{},
		weightsByHost: map[string]int{}, nodeCountsByHost: map[string]int{},
	}
	for _, node := range nodes {
		l.nodeCountsByHost[node.getPeerHost()]++
	}
	return l
}

func (l *leaderLoads) addChoice(node Node, weight int) {
	l.countsByNode[node.ID]++
	l.countsByZone[databaseZone{node.Role, node.Zone}]++
	l.weightsByHost[node.getPeerHost()] += weight
}

// compareNodes puts the less loaded node first: by its own choices, then by its host's, and then by its zone's.
func (l *leaderLoads) compareNodes(a, b Node) int {
	return cmp.Or(
		cmp.Compare(l.countsByNode[a.ID], l.countsByNode[b.ID]),
		cmp.Compare(l.getWeightPerNode(a.getPeerHost()), l.getWeightPerNode(b.getPeerHost())),
		cmp.Compare(l.countsByZone[databaseZone{a.Role, a.Zone}], l.countsByZone[databaseZone{b.Role, b.Zone}]),
		cmp.Compare(a.ID, b.ID))
}

func (l *leaderLoads) getWeightPerNode(host string) float64 {
	return float64(l.weightsByHost[host]) / float64(l.nodeCountsByHost[host])
}
