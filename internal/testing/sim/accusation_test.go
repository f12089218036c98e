package sim

import (
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// matchLatestDisks ends a reported rollback of the order group, but holds the messages that would reopen its streams.
func (s *scenario) matchLatestDisks() (old groupCopy) {
	old = s.copyGroup(orderGroup)
	s.splitNetwork(s.listMembers(orderGroup), append(s.listMembers(paymentGroup), s.listMembers(inventoryGroup)...), forever)
	s.executeUnsharedWrite(orderGroup)
	s.runFor(time.Second)
	latest := s.copyRunningGroup(orderGroup)
	s.restoreWithoutReboot(old)
	s.healFaults()
	s.requireRollbackReport(orderGroup)
	s.runFor(time.Second)
	s.restoreGroups(latest)
	isMatched := false
	s.holdMessages(func(m message.Message) bool {
		messageType, _ := m.Open()
		isMatched = isMatched || messageType == message.StreamTallies
		return isMatched && messageType == message.StreamBatch
	})
	s.runUntil("the end of the problem", func() bool { return s.describeRollback(paymentGroup) == "" })
	s.runFor(100 * time.Millisecond)
	return old
}

func TestRollbackIsRememberedUntilStreamsReopen(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.matchLatestDisks()
		s.restartNodes(true, append(s.listMembers(paymentGroup), s.listMembers(inventoryGroup)...)...)
		s.held = nil
		s.releaseMessages()
		s.restoreWithoutReboot(old)
		s.requireRollbackReport(orderGroup)
	})
}

func TestCopyBeforeStreamsReopenIsRefusedAsExpected(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.matchLatestDisks()
		var copies []groupCopy
		for _, group := range scenarioGroups {
			copies = append(copies, s.copyRunningGroup(group))
		}
		s.releaseMessages()
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		s.restoreWithoutReboot(copies...)
		s.runFor(10 * time.Second)
		problem := s.describeRollback(orderGroup)
		isRefused := strings.Contains(problem, "five logs")
		logKnownIssue(t, isRefused, problem)
		if !isRefused {
			s.executeCheckouts("after", 1)
		}
	})
}
