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
			lost := s.AwaitHold(s.NewHold("lost", 1, 2))
			row := sim.LostRow{Table: table, Key: holds.Position{ExpiresAt: lost.ExpiresAt, ID: lost.ID}.AppendKey(nil)}
			if table == state.Outcomes {
				row.Key = schema.OrderID(lost.ID).AppendKey(nil)
			}
			setLostRow(s, row)
			for _, key := range []string{"second", "third"} {
				later := s.AwaitHold(s.NewHold(key, 1, 3))
				s.RunFor(4 * time.Second)
				s.RequireHoldStatus(later, schema.HoldExpired)
			}
			setLostRow(s, sim.LostRow{})
			s.RunFor(2 * time.Second)
			s.RequireHoldStatus(lost, schema.HoldExpired)
		})
	}
}

// Every replica reads the customer's row to apply the end of a hold, and would wait for it.
func TestHoldDoesNotEndWhileRowOfItsCustomerIsLost(t *testing.T) {
	for name, createEnd := range map[string]func(*sim.Scenario, schema.HoldView) *sim.ClientRequest{
		"expiry":  nil,
		"release": (*sim.Scenario).NewRelease,
		"checkout": func(s *sim.Scenario, hold schema.HoldView) *sim.ClientRequest {
			return s.NewHoldCheckout("order", hold)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				hold := s.AwaitHold(s.NewHold("hold", 1, 2))
				setLostRow(s, sim.LostRow{Table: state.CustomerHolds, Key: sim.CustomerName})
				if createEnd != nil {
					s.Send(createEnd(s, hold))
				}
				s.RunFor(4 * time.Second)
				s.RequireHoldStatus(hold, schema.HoldActive)
				s.ExecuteCheckouts("without a hold", 1)
				setLostRow(s, sim.LostRow{})
				s.RunFor(2 * time.Second)
				s.RequireHoldStatus(hold, schema.HoldExpired)
			})
		})
	}
}

func setLostRow(s *sim.Scenario, row sim.LostRow) {
	for _, n := range s.ListMembers(sim.OrderGroup) {
		n.Process.Stores[sim.OrderGroup].LostRow = row
	}
}
