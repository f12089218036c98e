package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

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
