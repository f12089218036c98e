package topology

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// loseMetadataStores restarts the first count members without that store, and returns the setting that only the nodes' copies have.
func loseMetadataStores(s *sim.Scenario, count int) time.Duration {
	s.AwaitTopology(s.CommitSetting("retired_group_retention", "7m").Epoch)
	for round := range 2 { // The checkouts' checkpoints release the segments with the first metadata entries.
		s.RunFor(3 * time.Second)
		s.ExecuteCheckouts(fmt.Sprint("released", round), 10)
	}
	for _, n := range s.Nodes[:layout.ReplicaCount] {
		n.StopProcess(false)
	}
	if count == layout.ReplicaCount {
		expectNewMetadataHistory(s)
	}
	for _, n := range s.Nodes[:count] {
		n.EraseMetadataStore()
		n.StartProcess()
	}
	return 7 * time.Minute
}

// expectNewMetadataHistory follows the loss of all five stores. The simulator keeps checking each group's replicas.
func expectNewMetadataHistory(s *sim.Scenario) {
	s.Groups[s.Layout.Metadata.ID] = sim.NewGroupHistory()
}

// The members that keep their store are down at first, and must be awaited.
func TestMetadataGroupRecoversFromLostStores(t *testing.T) {
	for count := layout.QuorumSize; count <= layout.ReplicaCount; count++ {
		t.Run(fmt.Sprint(count, " stores"), func(t *testing.T) {
			sim.RunTopologyScenario(t, func(s *sim.Scenario) {
				expected := loseMetadataStores(s, count)
				s.RunFor(25 * time.Second)
				requireCheckout(s, "without the metadata group")
				s.RunFor(15 * time.Second)
				sim.RequireEqual("whether the metadata group has a leader", s.HasLeader(s.Layout.Metadata.ID), count == layout.ReplicaCount)
				s.HealFaults()
				sim.RequireEqual("the earlier setting", s.CommitSetting("dead_node_timeout", "2h").Settings.RetiredGroupRetention, expected)
			})
		})
	}
}
