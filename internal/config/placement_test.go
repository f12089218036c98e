package config

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// buildTestTopology assigns zones round-robin, and puts nodesPerHost nodes of a zone on each host.
func buildTestTopology(orderNodeCount, paymentNodeCount, nodesPerHost int) Topology {
	var topology Topology
	for _, role := range []string{RoleOrder, RolePayment} {
		for i := range map[string]int{RoleOrder: orderNodeCount, RolePayment: paymentNodeCount}[role] {
			zone := string(rune('a' + i%3))
			host := fmt.Sprintf("%s-%s-%d.example", role, zone, i/3/nodesPerHost)
			topology.Nodes = append(topology.Nodes, Node{
				ID: layout.NodeID(len(topology.Nodes)), Name: fmt.Sprintf("%s-%d", role, i+1), Role: role, Zone: zone,
				PeerAddress: fmt.Sprintf("%s:%d", host, 7000+2*i), APIAddress: fmt.Sprintf("%s:%d", host, 7001+2*i),
			})
		}
	}
	return topology
}

func TestSmallestClusterLeadsFromOneZone(t *testing.T) {
	nodes := buildTestTopology(5, 5, 1).Nodes
	groups, err := placeGroups(nodes, GroupCounts{OrderGroups: 3, InventoryGroups: 1, PaymentGroups: 2})
	if err != nil {
		t.Fatal(err)
	}
	expected := groups[0].ListRankedMembers()
	for _, group := range groups {
		for rank, id := range group.ListRankedMembers() {
			if nodes[id].Zone != nodes[expected[rank]].Zone || (group.Kind != layout.Payment && id != expected[rank]) {
				t.Errorf("group %s has %s at rank %d, but the first group has %s", group.Name, nodes[id].Name, rank, nodes[expected[rank]].Name)
			}
		}
	}
	if first, last := groups[len(groups)-2], groups[len(groups)-1]; first.ListRankedMembers() != last.ListRankedMembers() {
		t.Errorf("the payment groups have the rankings %v and %v", first.ListRankedMembers(), last.ListRankedMembers())
	}
	if leader, successor := nodes[expected[0]], nodes[expected[1]]; leader.Zone != successor.Zone {
		t.Errorf("the leader is in zone %s and its successor in %s, expected one zone", leader.Zone, successor.Zone)
	}
}

func TestPlacementSpreadsReplicasAndLeaders(t *testing.T) {
	for _, size := range [][3]int{{10, 5, 1}, {10, 10, 2}, {25, 25, 5}, {35, 15, 3}, {500, 500, 8}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			nodes := buildTestTopology(size[0], size[1], size[2]).Nodes
			groups, err := placeGroups(nodes, GroupCounts{OrderGroups: 2 * size[0] / 5, InventoryGroups: 1, PaymentGroups: 2 * size[1] / 5})
			if err != nil {
				t.Fatal(err)
			}
			placement := layout.New(groups, 0)
			leaders, leaderCountsByZone := map[layout.NodeID]bool{}, map[string]int{"a": 0, "b": 0, "c": 0}
			for _, group := range groups {
				replicaCountsByZone, hosts := map[string]int{}, map[string]bool{}
				for _, member := range group.Members {
					replicaCountsByZone[nodes[member].Zone]++
					hosts[getHost(nodes[member].PeerAddress)] = true
				}
				if slices.Max(slices.Collect(maps.Values(replicaCountsByZone))) > 2 || len(hosts) != layout.ReplicaCount {
					t.Errorf("group %s has zones %v and %d hosts", group.Name, replicaCountsByZone, len(hosts))
				}
				leader := nodes[group.Members[0]]
				if leaders[leader.ID] || nodes[group.Members[1]].Zone == leader.Zone {
					t.Errorf("group %s: node %s leads another group, or its successor is in the same zone", group.Name, leader.Name)
				}
				leaders[leader.ID] = true
				if leader.Role == RoleOrder {
					leaderCountsByZone[leader.Zone]++
				}
				if group.Kind == layout.Order && len(placement.ListParticipants(group.ID)) > 3 {
					t.Errorf("group %s uses more than 2 payment groups: %v", group.Name, placement.ListParticipants(group.ID))
				}
			}
			if counts := slices.Collect(maps.Values(leaderCountsByZone)); slices.Max(counts)-slices.Min(counts) > size[2] {
				t.Errorf("order database leaders by zone: %v; expected a difference of at most %d, the nodes of a host", leaderCountsByZone, size[2])
			}
			for _, node := range nodes {
				if len(placement.ListHostedGroups(node.ID)) == 0 {
					t.Errorf("node %s hosts no group", node.Name)
				}
			}
		})
	}
}

func TestPaymentLeadersAreInTheZonesOfTheirOrderLeaders(t *testing.T) {
	nodes := buildTestTopology(45, 45, 1).Nodes
	groups, err := placeGroups(nodes, GroupCounts{})
	if err != nil {
		t.Fatal(err)
	}
	placement := layout.New(groups, 0)
	for _, group := range placement.ListGroups(layout.Payment) {
		orderGroup := &groups[placement.FindGroup(layout.Order, group.FirstSlot)]
		if zone, expected := nodes[group.GetPreferredLeader()].Zone, nodes[orderGroup.GetPreferredLeader()].Zone; zone != expected {
			t.Errorf("group %s is led from zone %s, expected %s", group.Name, zone, expected)
		}
	}
}

func TestInventoryGroupsUseDifferentReplicaSets(t *testing.T) {
	groups, err := placeGroups(buildTestTopology(100, 5, 1).Nodes, GroupCounts{InventoryGroups: 5})
	if err != nil {
		t.Fatal(err)
	}
	members := map[layout.NodeID]bool{}
	for _, group := range layout.New(groups, 0).ListGroups(layout.Inventory) {
		for _, member := range group.Members {
			members[member] = true
		}
	}
	if len(members) != 25 {
		t.Errorf("5 inventory groups use %d nodes; expected 25", len(members))
	}
}

func TestInventoryGroupsHaveOwnSetsFromFourOrderSets(t *testing.T) {
	for setCount := 2; setCount <= 12; setCount++ {
		nodes := buildTestTopology(setCount*layout.ReplicaCount, layout.ReplicaCount, 1).Nodes
		groups, err := placeGroups(nodes, GroupCounts{})
		if err != nil {
			t.Fatal(err)
		}
		placement := layout.New(groups, 0)
		for _, group := range placement.ListGroups(layout.Inventory) {
			if count := len(placement.ListHostedGroups(group.GetPreferredLeader())); (count == 1) != (setCount >= 4) {
				t.Errorf("with %d order sets, the leader of %s hosts %d groups", setCount, group.Name, count)
			}
		}
	}
}

func TestMediumClusterHasTwoGroupsPerSet(t *testing.T) {
	for setCounts, expected := range map[[2]int]GroupCounts{
		{3, 1}: {3, 1, 1}, {4, 1}: {6, 1, 2}, {6, 2}: {10, 1, 4}, {10, 3}: {16, 2, 6}, {15, 5}: {12, 3, 5},
	} {
		if actual := getDefaultGroupCounts(setCounts[0], setCounts[1], 0); actual != expected {
			t.Errorf("%v sets have the groups %+v, expected %+v", setCounts, actual, expected)
		}
	}
}

func TestSeveralOrderGroupsPerSetLeaveInventorySetAlone(t *testing.T) {
	nodes := buildTestTopology(30, 10, 1).Nodes
	for orderCount, expected := range map[int]int{5: 1, 6: 2, 10: 1, 12: 3, 15: 1, 30: 6} {
		groups, err := placeGroups(nodes, GroupCounts{OrderGroups: orderCount})
		if err != nil {
			t.Fatal(err)
		}
		placement := layout.New(groups, 0)
		if count := len(placement.ListHostedGroups(placement.ListGroups(layout.Inventory)[0].Members[0])); count != expected {
			t.Errorf("with %d order groups, the inventory set hosts %d groups, expected %d", orderCount, count, expected)
		}
	}
}

func TestLargeClusterDedicatesSetsToInventoryAndSpreadsLeadersOverHosts(t *testing.T) {
	nodes := buildTestTopology(520, 480, 5).Nodes
	groups, err := placeGroups(nodes, GroupCounts{})
	if err != nil {
		t.Fatal(err)
	}
	placement := layout.New(groups, 0)
	for _, node := range nodes {
		if count := len(placement.ListHostedGroups(node.ID)); count != 1 {
			t.Errorf("node %s hosts %d groups; expected 1", node.Name, count)
		}
	}
	leaderCountsByHost := map[string]int{}
	for _, group := range groups {
		leaderCountsByHost[getHost(nodes[group.GetPreferredLeader()].PeerAddress)]++
	}
	if count := slices.Max(slices.Collect(maps.Values(leaderCountsByHost))); count > 2 {
		t.Errorf("a host of 5 nodes leads %d groups; expected at most 2", count)
	}
}

func TestOddOrderGroupCountUsesBothOfTwoSets(t *testing.T) {
	for orderCount, expected := range map[int]int{1: 1, 3: 2, 5: 2} {
		groups, err := placeGroups(buildTestTopology(10, 5, 1).Nodes, GroupCounts{OrderGroups: orderCount})
		requireNoError(t, err)
		if setCount := len(listSets(layout.New(groups, 0).ListGroups(layout.Order))); setCount != expected {
			t.Errorf("%d order groups are on %d sets, expected %d", orderCount, setCount, expected)
		}
	}
}

func TestGroupCountsOfPreviousReleaseAreAccepted(t *testing.T) {
	for setCount := 1; setCount <= 8; setCount++ {
		nodes := buildTestTopology(5*setCount, 5, 1).Nodes
		for inventoryCount := 1; inventoryCount <= 10; inventoryCount++ {
			for orderCount := 1; orderCount <= 18; orderCount++ {
				otherCount := setCount - inventoryCount
				wasAccepted := orderCount >= setCount || otherCount > 0 && orderCount%otherCount == 0
				if _, err := placeGroups(nodes, GroupCounts{OrderGroups: orderCount, InventoryGroups: inventoryCount}); (err == nil) != wasAccepted {
					t.Errorf("%d order and %d inventory groups on %d sets gave the error %v", orderCount, inventoryCount, setCount, err)
				}
			}
		}
	}
}
