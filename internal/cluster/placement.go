package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/layout"
)

const (
	// maxReplicasPerZone leaves a majority of each group after the loss of any zone.
	maxReplicasPerZone = layout.ReplicaCount / 2
	maxGroupsPerKind   = 4096
)

type replicaSet [layout.ReplicaCount]layout.NodeID

// getDefaultGroupCounts returns the group counts for the given numbers of replica sets.
func getDefaultGroupCounts(orderSetCount, paymentSetCount int) GroupCounts {
	return GroupCounts{
		OrderGroups:     2 * orderSetCount,
		InventoryGroups: min(max(1, orderSetCount/4), 16),
		PaymentGroups:   2 * paymentSetCount,
	}
}

// placeGroups assigns slot ranges and replica sets to groups. The nodes must have their IDs.
func placeGroups(nodes []Node, counts GroupCounts) ([]layout.Group, error) {
	orderSets, err := buildReplicaSets(nodes, RoleOrder)
	if err != nil {
		return nil, err
	}
	paymentSets, err := buildReplicaSets(nodes, RolePayment)
	if err != nil {
		return nil, err
	}
	defaults := getDefaultGroupCounts(len(orderSets), len(paymentSets))
	var groups []layout.Group
	for _, plan := range []struct {
		kind            layout.Kind
		sets            []replicaSet
		count, minCount int
	}{
		{layout.Order, orderSets, cmp.Or(counts.OrderGroups, defaults.OrderGroups), len(orderSets)},
		{layout.Inventory, orderSets, cmp.Or(counts.InventoryGroups, defaults.InventoryGroups), 1},
		{layout.Payment, paymentSets, cmp.Or(counts.PaymentGroups, defaults.PaymentGroups), len(paymentSets)},
	} {
		if plan.count < plan.minCount || plan.count > maxGroupsPerKind {
			return nil, fmt.Errorf("%s_groups is %d; with %d replica sets it must be from %d to %d",
				plan.kind, plan.count, len(plan.sets), plan.minCount, maxGroupsPerKind)
		}
		// Equal ranges give an order group at most two payment groups, unless there are more payment groups than order groups.
		for i := range plan.count {
			groups = append(groups, layout.Group{
				ID:        layout.GroupID(len(groups)),
				Name:      fmt.Sprintf("%s-%d", plan.kind, i),
				Kind:      plan.kind,
				Members:   plan.sets[i*len(plan.sets)/plan.count],
				FirstSlot: layout.Slot(i * layout.SlotCount / plan.count),
				EndSlot:   layout.Slot((i + 1) * layout.SlotCount / plan.count),
			})
		}
	}
	var leaderZone string
	if len(orderSets) == 1 && len(paymentSets) == 1 {
		leaderZone = findLargestZone(nodes)
	}
	sortMembersByPreference(nodes, groups, leaderZone)
	return groups, nil
}

// buildReplicaSets sorts the nodes of a role by zone and host, and assigns them to sets round-robin. With k sets, any
// contiguous range of k nodes (a host) then has at most one node in each set, and a range of 2k (a zone) at most two.
func buildReplicaSets(nodes []Node, role string) ([]replicaSet, error) {
	var members []Node
	nodeCountsByZone := map[string]int{}
	for _, node := range nodes {
		if node.Role == role {
			members = append(members, node)
			nodeCountsByZone[node.Zone]++
		}
	}
	if len(members) == 0 || len(members)%layout.ReplicaCount != 0 {
		return nil, fmt.Errorf("%d nodes have role %q; expected a positive multiple of %d", len(members), role, layout.ReplicaCount)
	}
	sets := make([]replicaSet, len(members)/layout.ReplicaCount)
	slices.SortStableFunc(members, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(getHost(a.PeerAddress), getHost(b.PeerAddress)))
	})
	for i, node := range members {
		if count, limit := nodeCountsByZone[node.Zone], maxReplicasPerZone*len(sets); count > limit {
			return nil, fmt.Errorf("zone %q has %d of the %d %s nodes, so its loss would leave a group without a majority; use 3 or more zones with at most %d %s nodes in each",
				node.Zone, count, len(members), role, limit, role)
		}
		sets[i%len(sets)][i/len(sets)] = node.ID
	}
	return sets, nil
}

// findLargestZone returns the first zone with the most nodes that store data.
func findLargestZone(nodes []Node) (largest string) {
	countsByZone := map[string]int{}
	for _, node := range nodes {
		if node.Role != RoleGateway {
			if countsByZone[node.Zone]++; countsByZone[node.Zone] > countsByZone[largest] {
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
// zones, which is worth more than balance in the smallest cluster (journal/leader-placement.md).
func sortMembersByPreference(nodes []Node, groups []layout.Group, leaderZone string) {
	type databaseZone struct{ role, zone string }
	countsByNode := make([]int, len(nodes))
	countsByZone := map[databaseZone]int{}
	getZone := func(id layout.NodeID) databaseZone { return databaseZone{nodes[id].Role, nodes[id].Zone} }
	for rank := range layout.ReplicaCount {
		for i := range groups {
			members := groups[i].Members[:]
			// The successor should survive the loss of the leader's zone.
			getPenalty := func(id layout.NodeID) int {
				if zone := nodes[id].Zone; (rank == 0 && zone != leaderZone) || (rank == 1 && zone == nodes[members[0]].Zone) {
					return 1
				}
				return 0
			}
			slices.SortFunc(members[rank:], func(a, b layout.NodeID) int {
				return cmp.Or(
					cmp.Compare(getPenalty(a), getPenalty(b)),
					cmp.Compare(countsByNode[a], countsByNode[b]),
					cmp.Compare(countsByZone[getZone(a)], countsByZone[getZone(b)]),
					cmp.Compare(a, b))
			})
			countsByNode[members[rank]]++
			countsByZone[getZone(members[rank])]++
		}
	}
}
