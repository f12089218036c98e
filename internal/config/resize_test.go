package config

import (
	"fmt"
	"maps"
	"slices"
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

func TestResizeReusesFreedSetOnlyIfItRuns(t *testing.T) {
	c, nodeCounts := addOrderSpares(t, "aabbcaabbc"), map[string]int{RoleOrder: 10, RolePayment: 5}
	placeLastSet := func(stoppedName string) (set replicaSet) {
		groups, err := c.PlaceResizedGroups(nodeCounts, func(node Node) bool { return node.Name != stoppedName })
		requireNoError(t, err)
		sets := listSets(layout.New(groups, 0).ListActiveGroups())
		return sets[slices.IndexFunc(sets, func(s replicaSet) bool { return s[0] >= 2*layout.ReplicaCount })]
	}
	freed := placeLastSet("")
	retired := layout.Group{ID: layout.GroupID(len(c.Layout.Groups)), State: layout.RetiredGroup, Members: freed, EndSlot: layout.SlotCount}
	c.Layout = c.Layout.ReplaceGroups(append(slices.Clone(c.Layout.Groups), retired))
	if running, stopped := placeLastSet(""), placeLastSet(c.Nodes[freed[0]].Name); running != freed || stopped == freed {
		t.Errorf("the resize uses %v while the freed set %v runs, and %v while one member is stopped", running, freed, stopped)
	}
}
