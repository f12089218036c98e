package metadata

import (
	"maps"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestGatewayAdmitsOnlyReplicaSetsWhoseQuorumHasReplied(t *testing.T) {
	const gatewayNode = 19
	for name, test := range map[string]struct {
		running, expected []layout.NodeID
		tickCount         int
		admitsAll         bool
	}{
		"replaced leader":              {running: []layout.NodeID{0}, tickCount: 10},
		"two members of each set":      {running: []layout.NodeID{0, 1, 5, 6}, tickCount: 10},
		"quorum of the metadata group": {running: []layout.NodeID{2, 3, 4}, tickCount: 1, admitsAll: true},
		"quorum of another set":        {running: []layout.NodeID{0, 5, 6, 7}, tickCount: 2, expected: listSetMembers(5)},
	} {
		n, admitted := &agentNetwork{now: startTime}, map[layout.NodeID]bool{}
		n.startAgents(newFixture(2).topology, append(test.running, gatewayNode)...)
		n.agents[gatewayNode].Admit = func(nodes map[layout.NodeID]bool) { admitted = nodes }
		n.runTicks(test.tickCount)
		if actual := slices.Sorted(maps.Keys(admitted)); (admitted == nil) != test.admitsAll || !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the gateway admits %v, and all: %t; expected %v and %t", name, actual, admitted == nil, test.expected, test.admitsAll)
		}
	}
}
