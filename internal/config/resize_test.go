package config

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// addOrderSpares adds one spare for each letter of zones.
func addOrderSpares(t *testing.T, zones string) *Config {
	c := createTestConfig(t)
	var spares []Node
	for i, zone := range zones {
		spares = append(spares, newSpare(fmt.Sprint("spare-", i), Node{Role: RoleOrder, Zone: c.Nodes[zone-'a'].Zone}))
	}
	return addNodes(t, c, spares...)
}

func TestResizeUsesSparesOfAllZonesAndKeepsPresentSets(t *testing.T) {
	c, nodeCounts := addOrderSpares(t, "aaaabbc"), map[string]int{RoleOrder: 10, RolePayment: 5}
	groups, err := c.PlaceResizedGroups(nodeCounts, func(Node) bool { return true })
	requireNoError(t, err)
	placed := layout.New(groups, 0).ListActiveGroups()
	if actual := c.CountMembers(placed); !maps.Equal(actual, nodeCounts) {
		t.Errorf("the groups have the nodes %v, expected %v", actual, nodeCounts)
	}
	if placed[0].GetReplicaSet() != c.Layout.Metadata.GetReplicaSet() {
		t.Errorf("the first group has the members %v, expected those of the metadata group", placed[0].Members)
	}
	for _, group := range placed {
		countsByZone := map[string]int{}
		for _, member := range group.Members {
			if countsByZone[c.Nodes[member].Zone]++; countsByZone[c.Nodes[member].Zone] > maxReplicasPerZone {
				t.Errorf("group %s has too many members in zone %s", group.Name, c.Nodes[member].Zone)
			}
		}
	}
}

func TestResizeRefusesUnsuitableSpares(t *testing.T) {
	for _, test := range []struct {
		zones, stoppedName, expected string
		orderNodeCount               int
	}{
		{"aabbc", "", "a positive multiple of 5", 7},
		{"aaabb", "", "register 1 more", 10},
		{"aabbc", "spare-0", "register 1 more", 10},
		{"aabbc", "", "register 5 more", 15},
	} {
		nodeCounts := map[string]int{RoleOrder: test.orderNodeCount, RolePayment: 5}
		_, err := addOrderSpares(t, test.zones).PlaceResizedGroups(nodeCounts, func(node Node) bool { return node.Name != test.stoppedName })
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%+v has the error %v", test, err)
		}
	}
}
