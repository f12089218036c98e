package sim

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// findRelay returns the follower that the client uses once the leader has asked for one.
func (s *scenario) findRelay() (relay *node) {
	s.needsRelays = true
	s.network.intercept = func(m message.Message) bool {
		if isRelayedRequest(m) {
			relay = s.nodes[m.To.Node]
		}
		return false
	}
	s.execute(s.newKeyed(schema.GetOutcome, "absent"))
	s.execute(s.newKeyed(schema.GetOutcome, "absent"))
	requireEqual("whether the client uses a relay", relay != nil, true)
	return relay
}

func TestCheckoutTakesEffectOnceIfItsRelayLosesTheAnswer(t *testing.T) {
	runScenario(t, func(s *scenario) {
		relay := s.findRelay()
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.Responses && m.From.Node == relay.id
		})
		s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		requireEqual("the number of answers that the relay sent", len(s.held), 1)
		s.releaseMessages()
		s.requireSold(1)
	})
}

func TestGatewayReplacesStoppedRelay(t *testing.T) {
	runScenario(t, func(s *scenario) {
		relay := s.findRelay()
		relay.stopProcess(true)
		s.awaitOutcome(s.send(s.newCheckout("first", 1)), schema.OK)
		s.holdMessages(func(m message.Message) bool { return isRelayedRequest(m) && m.To.Node == relay.id })
		s.awaitOutcome(s.send(s.newCheckout("second", 1)), schema.OK)
		requireEqual("the number of requests for the stopped relay", len(s.held), 0)
		requireEqual("whether the relay is the stopped one", s.findRelay() == relay, false)
	})
}
