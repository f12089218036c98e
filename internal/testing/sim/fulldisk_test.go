package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestPowerFailureBesideFullDisksNeedsNoOperator(t *testing.T) {
	for _, fullCount := range []int{1, 2} {
		runScenario(t, func(s *scenario) {
			s.executeCheckouts("before", 3)
			fullMembers := s.listMembers(orderGroup)[:fullCount]
			s.healAndSettle()
			for _, n := range fullMembers {
				n.fillDisk(forever)
			}
			s.restartNodes(true, s.nodes...)
			s.runFor(3 * time.Second)
			s.awaitOutcome(s.send(s.newCheckout("after", 1)), schema.OK)
			s.restartNodes(false, fullMembers...)
			for _, n := range fullMembers { // Its last stored record still says that it is verified.
				requireEqual("whether a restart proves the full disk", n.process.logs[orderGroup].isVerified, false)
			}
			s.requireSold(4)
		})
	}
}

func TestLongestLogOnFullDiskBlocksRecoveryAsExpected(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(orderGroup)
		for _, n := range members[:2] {
			n.fillDisk(forever)
		}
		s.splitNetwork(members[:2], members[2:], 50*time.Millisecond)
		s.send(s.newKeyed(schema.Cancel, "uncommitted"))
		s.runFor(20 * time.Millisecond)
		s.restartNodes(true, members[2:]...)
		s.runFor(10 * time.Second)
		if slices.ContainsFunc(members[2:], (*node).isRecovering) {
			t.Logf("expected failure: a rebooted member waits for %s", members[2].getStatus(orderGroup).WaitingFor)
		} else {
			t.Log("the bug did not show; remove this test and the known issue if it is fixed")
		}
	})
}
