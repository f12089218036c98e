package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// acceptLostCheckout returns the copy to which group was rolled back, as soon as the order group has accepted that loss.
func (s *scenario) acceptLostCheckout(group layout.GroupID) groupCopy {
	s.executeCheckouts("kept", 1)
	old, duplicate := s.copyGroup(group), s.copyRunningGroup(group)
	s.executeCheckouts("lost", 1)
	s.returnToCopies(old)
	return duplicate
}

func TestConsentSurvivesFailover(t *testing.T) {
	for _, rolledBack := range []layout.GroupID{orderGroup, paymentGroup} {
		for _, delayMilliseconds := range []int{0, 5, 10, 20, 40, 60, 80, 120} {
			runScript(t, func(s *scenario) {
				s.acceptLostCheckout(rolledBack)
				s.runFor(time.Duration(delayMilliseconds) * time.Millisecond)
				s.restartNodes(false, s.getLeader(orderGroup))
				s.runFor(3 * time.Second)
				requireEqual("the rollback report", s.describeRollback(orderGroup), "")
				s.executeCheckouts("after", 1)
			})
		}
	}
}

func TestLoggedConsentExcludesLaterRollback(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		runScript(t, func(s *scenario) {
			old := s.acceptLostCheckout(paymentGroup)
			s.runFor(delay)
			s.restartNodes(false, s.getLeader(orderGroup))
			s.restoreGroups(old)
			s.runFor(5 * time.Second)
			s.requireRollbackReport(paymentGroup)
		})
	}
}
