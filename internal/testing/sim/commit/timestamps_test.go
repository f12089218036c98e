package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func setClocks(s *sim.Scenario, offset time.Duration, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.SetClock(offset)
	}
	s.ClearFaultsAndWaitForRecovery()
}

func requireTrueTime(s *sim.Scenario, key string, offset time.Duration) {
	record := s.AwaitOutcome(s.Send(s.NewCheckout(key, 1)), schema.OK)
	if difference := time.UnixMilli(record.CreatedAt).Sub(s.GetTrueTime()); (difference - offset).Abs() > 50*time.Millisecond {
		sim.Failf("wrong answer: order %q was created %v after the true time, expected %v", key, difference, offset)
	}
}

// The time stands still for up to grouptime.MaxLead. TestPricesAndExpiriesFollowCorrectedClocks has a longer step.
func TestTimestampsDoNotDecreaseWhenAllClocksAreSetBack(t *testing.T) {
	for name, idleTime := range map[string]time.Duration{"from the log": 0, "from a checkpoint": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				setClocks(s, time.Hour, s.Nodes...)
				order := s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.OK)
				s.RunFor(idleTime)
				setClocks(s, time.Hour-idleTime-2500*time.Millisecond, s.Nodes...)
				next := s.AwaitOutcome(s.Send(s.NewCheckout("next", 1)), schema.OK)
				sim.RequireEqual("the time of the next order", next.CreatedAt, order.CreatedAt)
				refund := s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Refund, Owner: sim.CustomerName, Key: []byte("refund"), Order: order.GetOrderID()})
				sim.RequireEqual("the time of the refund", s.AwaitOutcome(s.Send(refund), schema.OK).CreatedAt, order.CreatedAt)
			})
		})
	}
}

func TestLeaderWithWrongClockStoresTimeOfMajority(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, offset := range []time.Duration{-120 * time.Second, 30 * year} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			setClocks(s, time.Hour, s.Nodes...)
			wrong := s.ListMembers(sim.OrderGroup)[:2]
			setClocks(s, time.Hour+offset, wrong...)
			for _, leader := range wrong {
				if previous := s.GetLeader(sim.OrderGroup); previous != leader {
					s.TransferLeadership(leader)
					s.AwaitNewLeader(sim.OrderGroup, previous)
				}
				requireTrueTime(s, leader.String(), time.Hour)
				sim.RequireEqual("the leader", s.GetLeader(sim.OrderGroup), leader)
			}
			setClocks(s, time.Hour, wrong...)
			s.RunFor(time.Second)
			requireTrueTime(s, "corrected", time.Hour)
		})
	}
}

func TestLeaderStoresNoTimestampBeforeItKnowsMajorityOfClocks(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.HoldMessages(func(m message.Message) bool { return message.Type(m.Payload[0]) == message.ClockReading })
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		checkout := s.Send(s.NewCheckout("key", 1))
		s.RunFor(2 * time.Second)
		sim.RequireEqual("whether the checkout is answered", checkout.Answer != nil, false)
		s.ReleaseMessages()
		s.AwaitOutcome(checkout, schema.OK)
	})
}
