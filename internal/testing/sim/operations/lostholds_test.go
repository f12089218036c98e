package operations

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestLostRowOfHoldDelaysOnlyItsOwnExpiry(t *testing.T) {
	for _, table := range []state.Table{state.Holds, state.Outcomes} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			setLostRow := func(row sim.LostRow) {
				for _, n := range s.ListMembers(sim.OrderGroup) {
					n.Process.Stores[sim.OrderGroup].LostRow = row
				}
			}
			lost := s.AwaitHold(s.NewHold("lost", 1, 2))
			row := sim.LostRow{Table: table, Key: holds.Position{ExpiresAt: lost.ExpiresAt, ID: lost.ID}.AppendKey(nil)}
			if table == state.Outcomes {
				row.Key = schema.OrderID(lost.ID).AppendKey(nil)
			}
			setLostRow(row)
			for _, key := range []string{"second", "third"} {
				later := s.AwaitHold(s.NewHold(key, 1, 3))
				s.RunFor(4 * time.Second)
				s.RequireHoldStatus(later, schema.HoldExpired)
			}
			setLostRow(sim.LostRow{})
			s.RunFor(2 * time.Second)
			s.RequireHoldStatus(lost, schema.HoldExpired)
		})
	}
}
