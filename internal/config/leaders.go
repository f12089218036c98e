package config

import (
	"cmp"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// rankLeaders gives all groups of a replica set one order of preference. One node then leads them all, also after a
// failover, so that they share its messages and syncs (journal/decisions/replication/leader-placement.md).
//
// A payment set ranks the zones as the order set of its first customers does. That keeps both leaders in one zone,
// which saves a round trip between zones. Within a zone, the host with the fewest leaders comes first.
func rankLeaders(nodes []Node, groups []layout.Group) {
	placement := layout.New(groups, 0)
	rankingsBySet, leaderCountsByHost := map[replicaSet]replicaSet{}, map[string]int{}
	for i := range groups {
		group := &groups[i]
		set := replicaSet(slices.Sorted(slices.Values(group.Members[:])))
		ranking, isRanked := rankingsBySet[set]
		if !isRanked {
			zoneOrder := group.Members
			if group.Kind == layout.Payment { // The order groups precede it.
				zoneOrder = groups[placement.FindGroup(layout.Order, group.FirstSlot)].ListRankedMembers()
			}
			ranking = rankMembers(nodes, group.Members, zoneOrder, leaderCountsByHost)
			rankingsBySet[set] = ranking
			leaderCountsByHost[nodes[ranking[0]].getPeerHost()]++
		}
		for rank, id := range ranking {
			group.LeaderRanks[group.FindMember(id)] = uint8(rank)
		}
	}
}

// rankMembers sorts members by the first occurrence of their zone in zoneOrder, and then by leaderCountsByHost.
// Balance comes before the zone once a host has a pair of leaders.
func rankMembers(nodes []Node, members, zoneOrder replicaSet, leaderCountsByHost map[string]int) replicaSet {
	getZoneRank := func(id layout.NodeID) uint { // A zone that does not occur has the highest value.
		return uint(slices.IndexFunc(zoneOrder[:], func(other layout.NodeID) bool { return nodes[other].Zone == nodes[id].Zone }))
	}
	slices.SortStableFunc(members[:], func(a, b layout.NodeID) int {
		countA, countB := leaderCountsByHost[nodes[a].getPeerHost()], leaderCountsByHost[nodes[b].getPeerHost()]
		return cmp.Or(cmp.Compare(countA/2, countB/2), cmp.Compare(getZoneRank(a), getZoneRank(b)), cmp.Compare(countA, countB))
	})
	return members
}
