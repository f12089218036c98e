package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestCopyBeforeStreamsReopenAfterRollbackServes(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.copyGroup(orderGroup)
		s.executeUnsharedWrite(orderGroup)
		latest := s.copyGroup(orderGroup)
		s.restoreWithoutReboot(old)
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
		var copies []groupCopy
		for _, group := range scenarioGroups {
			copies = append(copies, s.copyRunningGroup(group))
		}
		s.releaseMessages()
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		s.restoreWithoutReboot(copies...)
		s.executeCheckouts("after", 1)
	})
}
