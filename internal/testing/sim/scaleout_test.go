package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// sendThroughRelay submits a checkout at a node that hosts neither its group nor the relay.
func (s *scenario) sendThroughRelay(key string) *request {
	checkout := s.newCheckout(key, 1)
	s.sendCall(checkout, s.listMembers(inventoryGroup)[1])
	return checkout
}

func TestCheckoutTakesEffectOnceIfItsRelayLosesTheAnswer(t *testing.T) {
	runScenario(t, func(s *scenario) {
		relay := s.getLeader(paymentGroup)
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.Responses && m.From.Node == relay.id
		})
		s.awaitOutcome(s.sendThroughRelay("key"), schema.OK)
		requireEqual("the number of answers that the relay sent", len(s.held), 1)
		s.releaseMessages()
		s.requireSold(1)
	})
}

func TestGatewayReplacesStoppedRelay(t *testing.T) {
	runScenario(t, func(s *scenario) {
		source, relay := s.listMembers(inventoryGroup)[1], s.getLeader(paymentGroup)
		relay.stopProcess(true)
		first, second := s.newCheckout("first", 1), s.newCheckout("second", 1)
		s.sendCall(first, source)
		s.awaitOutcome(first, schema.OK)
		s.holdMessages(func(m message.Message) bool { return isRelayedRequest(m) && m.To.Node == relay.id })
		s.sendCall(second, source)
		s.awaitOutcome(second, schema.OK)
		requireEqual("the number of requests for the stopped relay", len(s.held), 0)
	})
}

func TestLeadersLeaveContendedMachinesAndReturn(t *testing.T) {
	runScenario(t, func(s *scenario) {
		soldCount := int64(0)
		sellUntil := func(description string, isDone func() bool) {
			for deadline := s.now + 2*time.Minute; !isDone(); soldCount++ {
				requireEqual("the timeout for "+description, s.now > deadline, false)
				s.awaitOutcome(s.send(s.newCheckout(fmt.Sprint(soldCount), 1)), schema.OK)
				s.runFor(500 * time.Millisecond)
			}
		}
		for _, group := range s.layout.Groups {
			preferred, leastContended := s.nodes[group.Members[0]], s.nodes[group.Members[3]]
			sellUntil("the preferred leader", func() bool { return s.getLeader(group.ID) == preferred })
			for member, percent := range []int{0, 50, 50, 40, 80} {
				s.nodes[group.Members[member]].setPressure(percent)
			}
			s.runFor(2 * time.Second)
			preferred.setPressure(90)
			sellUntil("the handover", func() bool { return s.getLeader(group.ID) == leastContended })
			term := s.groups[group.ID].term
			s.runFor(20 * time.Second)
			requireEqual("the term while the pressures are constant", s.groups[group.ID].term, term)
			preferred.setPressure(35)
			s.runFor(20 * time.Second)
			requireEqual("the term while the leader's machine is busy", s.groups[group.ID].term, term)
			for _, member := range group.Members {
				s.nodes[member].setPressure(0)
			}
			sellUntil("the return", func() bool { return s.getLeader(group.ID) == preferred })
		}
		s.requireSold(soldCount)
	})
}
