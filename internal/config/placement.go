package config

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// maxReplicasPerZone leaves a majority of each group after the loss of any zone.
	maxReplicasPerZone = layout.ReplicaCount / 2
	maxGroupsPerKind   = 4096
	// maxDefaultInventoryGroups bounds the streams of each order group.
	maxDefaultInventoryGroups = 16
	// minSetsToDedicate is the number of order replica sets from which inventory groups have sets of their own.
	// On a small machine, a leader of both kinds is the first to saturate, and its order group then cannot drain the backlog
	// of a failover. Fewer sets cannot spare one (journal/decisions/overload/backlog-after-failure.md).
	minSetsToDedicate = 4
	// From there to maxSetsToSplit, the other sets have two groups each, so that a busy set can use two leaders. One has no
	// slack for a failover. More sets would give an inventory leader too many streams (journal/decisions/topology/group-counts.md).
	maxSetsToSplit = 10
)

type replicaSet [layout.ReplicaCount]layout.NodeID

// getDefaultGroupCounts returns the group counts for the given numbers of replica sets.
func getDefaultGroupCounts(orderSetCount, paymentSetCount, inventoryGroupCount int) GroupCounts {
	if orderSetCount > 1 || paymentSetCount > 1 {
		// Every group and every stream has a fixed cost in messages, which dominates a large cluster's CPU time.
		counts := GroupCounts{orderSetCount, cmp.Or(inventoryGroupCount, min((orderSetCount+5)/6, maxDefaultInventoryGroups)), paymentSetCount}
		if orderSetCount >= minSetsToDedicate && 2*counts.InventoryGroups <= orderSetCount {
			counts.OrderGroups -= counts.InventoryGroups
			if max(orderSetCount, paymentSetCount) <= maxSetsToSplit {
				counts.OrderGroups, counts.PaymentGroups = 2*counts.OrderGroups, 2*counts.PaymentGroups
			}
		}
		return counts
	}
	// Each group runs on one core, and each payment group then hears from one coordinator (journal/decisions/topology/group-counts.md).
	return GroupCounts{OrderGroups: 4, InventoryGroups: 1, PaymentGroups: 4}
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
	return placeGroupsOnSets(nodes, orderSets, paymentSets, counts)
}

func placeGroupsOnSets(nodes []Node, orderSets, paymentSets []replicaSet, counts GroupCounts) ([]layout.Group, error) {
	defaults := getDefaultGroupCounts(len(orderSets), len(paymentSets), counts.InventoryGroups)
	orderCount, inventoryCount := cmp.Or(counts.OrderGroups, defaults.OrderGroups), cmp.Or(counts.InventoryGroups, defaults.InventoryGroups)
	coordinatorSets := selectCoordinatorSets(orderSets, orderCount, inventoryCount)
	var groups []layout.Group
	for _, plan := range []struct {
		kind            layout.Kind
		sets            []replicaSet
		count, minCount int
	}{
		{layout.Order, coordinatorSets, orderCount, len(coordinatorSets)},
		{layout.Inventory, orderSets, inventoryCount, 1},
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
	rankLeaders(nodes, groups)
	return groups, nil
}

// selectCoordinatorSets returns the sets that host order groups. Those of the inventory groups are left out if the order
// groups divide evenly among the others, and not among all. Any count divides evenly among a single other set,
// so that set gets them all only if they are too few for every set to have one.
func selectCoordinatorSets(sets []replicaSet, orderCount, inventoryCount int) []replicaSet {
	selected := slices.Clone(sets)
	otherCount := len(sets) - inventoryCount
	isEvenAmongOthers := otherCount > 1 && orderCount%otherCount == 0 || otherCount == 1 && orderCount < len(sets)
	if isEvenAmongOthers && orderCount%len(sets) != 0 {
		for i := inventoryCount - 1; i >= 0; i-- {
			index := i * len(sets) / inventoryCount
			selected = slices.Delete(selected, index, index+1)
		}
	}
	return selected
}

// buildReplicaSets sorts the nodes of a role by zone and host, and assigns them to sets round-robin. With k sets, any
// contiguous range of k nodes (a host) then has at most one node in each set, and a range of 2k (a zone) at most two.
func buildReplicaSets(nodes []Node, role string) ([]replicaSet, error) {
	var members []Node
	nodeCountsByZone, hostRanks := map[string]int{}, map[string]int{}
	for _, node := range nodes {
		if host := node.getPeerHost(); hostRanks[host] == 0 {
			hostRanks[host] = len(hostRanks) + 1
		}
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
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(hostRanks[a.getPeerHost()], hostRanks[b.getPeerHost()]))
	})
	for i, node := range members {
		if count, limit := nodeCountsByZone[node.Zone], maxReplicasPerZone*len(sets); count > limit {
			return nil, fmt.Errorf("zone %q has %d of the %d %s nodes, so its loss would leave a group without a majority; use 3 or more zones with at most %d %s nodes in each",
				node.Zone, count, len(members), role, limit, role)
		}
		sets[i%len(sets)][i/len(sets)] = node.ID
	}
	scatterSets(nodes, sets)
	return sets, nil
}

// scatterSets exchanges nodes of one zone between sets. Otherwise the same five hosts would share all their sets, and the
// leaderships of a lost or slow host could move only to those (journal/experiments/performance/scaling.md).
func scatterSets(nodes []Node, sets []replicaSet) {
	random := rand.New(rand.NewPCG(1, 1))
	canJoin := func(set *replicaSet, id layout.NodeID) bool {
		return !slices.ContainsFunc(set[:], func(member layout.NodeID) bool {
			return nodes[member].getPeerHost() == nodes[id].getPeerHost()
		})
	}
	for i := range sets {
		for column := range layout.ReplicaCount {
			first, second := &sets[i], &sets[random.IntN(len(sets))]
			if a, b := first[column], second[column]; nodes[a].Zone == nodes[b].Zone && canJoin(first, b) && canJoin(second, a) {
				first[column], second[column] = b, a
			}
		}
	}
}
