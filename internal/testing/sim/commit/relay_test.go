package commit

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestCheckoutTakesEffectOnceIfItsRelayLosesTheAnswer(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		relay := s.FindRelay()
		s.HoldMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.Responses && m.From.Node == relay.ID
		})
		s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		sim.RequireEqual("the number of answers that the relay sent", len(s.Held), 1)
		s.ReleaseMessages()
		s.RequireSold(1)
	})
}

func TestGatewayReplacesStoppedRelay(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		relay := s.FindRelay()
		relay.StopProcess(true)
		s.AwaitOutcome(s.Send(s.NewCheckout("first", 1)), schema.OK)
		s.HoldMessages(func(m message.Message) bool { return sim.IsRelayedRequest(m) && m.To.Node == relay.ID })
		s.AwaitOutcome(s.Send(s.NewCheckout("second", 1)), schema.OK)
		sim.RequireEqual("the number of requests for the stopped relay", len(s.Held), 0)
		sim.RequireEqual("whether the relay is the stopped one", s.FindRelay() == relay, false)
	})
}
