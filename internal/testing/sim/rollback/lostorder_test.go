package rollback

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestLostOutcomeBlocksVerificationAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		setLostRow := func(row sim.LostRow) {
			for _, n := range s.ListMembers(sim.OrderGroup) {
				n.Process.Stores[sim.OrderGroup].LostRow = row
			}
		}
		startUnverifiedCluster(s, isVerificationQuery)
		replaceLeader(s, sim.OrderGroup)
		var firstKey []byte
		s.GetLeader(sim.OrderGroup).Process.Stores[sim.OrderGroup].Scan(state.Outcomes, nil, func(key, _ []byte) bool {
			firstKey = append(firstKey, key...)
			return false
		})
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		setLostRow(sim.LostRow{Table: state.Outcomes, Key: firstKey})
		s.Network.Intercept = nil
		checkout := s.Send(s.NewCheckout("order", 1))
		s.RunFor(10 * time.Second)
		knownissue.ExpectFailure(t, knownissue.Deterministic, checkout.Answer == nil, "a checkout that needs no lost row is refused")
		setLostRow(sim.LostRow{})
		s.AwaitOutcome(s.Send(checkout), schema.OK)
	})
}
