package sim

import (
	"slices"
	"testing"
	"time"
)

func TestEmptyDisksStayDamagedWhileOtherDatabaseIsEmpty(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(orderGroup)
		members[0].stopProcess(false)
		s.executeCheckouts("key", 1)
		emptyNodes := slices.Concat(members[1:], s.listMembers(paymentGroup))
		restoreDisks, term := s.stopAndSaveDisks(emptyNodes, true), s.groups[orderGroup].term
		for _, n := range emptyNodes {
			n.damageDisk(emptied, emptied)
		}
		s.healFaults()
		s.runFor(3 * time.Second)
		requireEqual("the term of the last leader", s.groups[orderGroup].term, term)
		s.requireWaitingFor(orderGroup, "4 of 5 disks are empty")
		restoreDisks()
		s.requireSold(1)
	})
}
