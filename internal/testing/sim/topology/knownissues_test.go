package topology

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMetadataGroupWithoutStoresHasNoLeaderAsExpected(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		s.CommitSetting("dead_node_timeout", "1m")
		for round := range 2 { // The checkouts' checkpoints release the segments with the first metadata entries.
			s.RunFor(3 * time.Second)
			s.ExecuteCheckouts(fmt.Sprint("released", round), 10)
		}
		for _, n := range s.Nodes[:layout.ReplicaCount] {
			n.StopProcess(false)
			n.EraseMetadataStore()
		}
		s.HealFaults()
		s.RunFor(40 * time.Second)
		requireCheckout(s, "without the metadata group")
		knownissue.ExpectFailure(t, knownissue.Deterministic, !s.HasLeader(s.Layout.Metadata.ID), "the metadata group has no leader")
	})
}
