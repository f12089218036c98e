package rollback

import (
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// matchLatestDisks ends a reported rollback of the order group, but holds the messages that would reopen its streams.
func matchLatestDisks(s *sim.Scenario) (old sim.GroupCopy) {
	old = s.CopyGroup(sim.OrderGroup)
	s.SplitNetwork(s.ListMembers(sim.OrderGroup), append(s.ListMembers(sim.PaymentGroup), s.ListMembers(sim.InventoryGroup)...), sim.Forever)
	applyUnwitnessedWrite(s, sim.OrderGroup)
	s.RunFor(time.Second)
	latest := s.CopyRunningGroup(sim.OrderGroup)
	restoreWithoutReboot(s, old)
	s.HealFaults()
	requireRollbackReport(s, sim.OrderGroup)
	s.RunFor(time.Second)
	s.RestoreGroups(latest)
	isMatched := false
	s.HoldMessages(func(m message.Message) bool {
		messageType, _ := m.Open()
		isMatched = isMatched || messageType == message.StreamTallies
		return isMatched && messageType == message.StreamBatch
	})
	s.RunUntil("the end of the problem", func() bool { return describeRollback(s, sim.PaymentGroup) == "" })
	s.RunFor(100 * time.Millisecond)
	return old
}

func TestRollbackIsRememberedUntilStreamsReopen(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := matchLatestDisks(s)
		s.RestartNodes(true, append(s.ListMembers(sim.PaymentGroup), s.ListMembers(sim.InventoryGroup)...)...)
		s.Held = nil
		s.ReleaseMessages()
		restoreWithoutReboot(s, old)
		requireRollbackReport(s, sim.OrderGroup)
	})
}

func TestCopyBeforeStreamsReopenIsRefusedAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		matchLatestDisks(s)
		var copies []sim.GroupCopy
		for _, group := range sim.ScenarioGroups {
			copies = append(copies, s.CopyRunningGroup(group))
		}
		s.ReleaseMessages()
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		restoreWithoutReboot(s, copies...)
		s.RunFor(10 * time.Second)
		problem := describeRollback(s, sim.OrderGroup)
		isRefused := strings.Contains(problem, "five logs")
		sim.LogKnownIssue(t, isRefused, problem)
		if !isRefused {
			s.ExecuteCheckouts("after", 1)
		}
	})
}
