package metadata

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

func TestRevocationsSpreadWithoutLeaderFromSecondVersionOn(t *testing.T) {
	for clusterVersion, expected := range map[version.Version][]string{version.Initial: nil, version.Second: {"a", "b"}} {
		topology, members := newFixture(2).topology, listSetMembers(layout.ReplicaCount)
		topology.Epoch, topology.ClusterVersion = 3, clusterVersion
		var queue messageQueue
		agents := map[layout.NodeID]*Agent{}
		for _, node := range members {
			agents[node] = newTestAgent(topology, node, &queue)
			agents[node].Adopt = func(*layout.Topology) {}
		}
		for i, hash := range []string{"b", "a"} {
			agents[members[i]].Receive(startTime, message.Message{Event: TokensRevoked{[]string{hash}}})
		}
		for _, agent := range agents {
			agent.Flush(startTime)
		}
		for ; len(queue) > 0; queue = queue[1:] {
			if m := queue[0]; agents[m.To.Node] != nil && m.Event == nil {
				agents[m.To.Node].Receive(startTime, m)
			}
		}
		for node, agent := range agents {
			if !slices.Equal(agent.Topology.RevokedTokens, expected) {
				t.Errorf("in version %d, node %d has %q, expected %q", clusterVersion, node, agent.Topology.RevokedTokens, expected)
			}
		}
	}
}

func TestLaterTopologyWithoutRevocationsKeepsThem(t *testing.T) {
	later := newFixture(2).topology
	later.Epoch, later.ClusterVersion = 3, version.Second
	earlier := later.Clone()
	earlier.RevokeTokens([]string{"a"})
	later.Epoch++
	for _, merged := range []*layout.Topology{earlier.Merge(later), later.Merge(earlier)} {
		if merged.Epoch != later.Epoch || !slices.Equal(merged.RevokedTokens, []string{"a"}) {
			t.Errorf("the merge has epoch %d and the hashes %q, expected %d and one hash", merged.Epoch, merged.RevokedTokens, later.Epoch)
		}
	}
}
