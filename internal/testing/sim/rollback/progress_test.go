package rollback

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func isProgressReport(m message.Message) bool {
	messageType, reader := m.Open()
	commit.ReadHeader(&reader)
	return messageType == message.StreamReply && commit.Status(reader.ReadUint8()) == commit.Progress
}

func isInventoryBatch(m message.Message) bool {
	messageType, _ := m.Open()
	return messageType == message.StreamBatch && m.To.Port == message.GetGroupPort(sim.InventoryGroup)
}

func TestLostProgressReportIsResent(t *testing.T) {
	for name, injectFault := range map[string]func(*sim.Scenario){
		"same leaders":      func(*sim.Scenario) {},
		"order restart":     func(s *sim.Scenario) { s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...) },
		"inventory restart": func(s *sim.Scenario) { s.RestartNodes(false, s.ListMembers(sim.InventoryGroup)...) },
		"inventory failover": func(s *sim.Scenario) {
			leader := s.GetLeader(sim.InventoryGroup)
			leader.StopProcess(false)
			s.AwaitNewLeader(sim.InventoryGroup, leader)
			leader.StartProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				s.RunFor(time.Second)
				old := s.CopyGroup(sim.InventoryGroup)
				s.Network.Intercept = isProgressReport
				read := executeUnsharedWrite(s, sim.InventoryGroup)
				s.RunFor(10 * time.Second) // After a checkpoint, a restart does not apply the write again.
				injectFault(s)
				s.RunFor(3 * time.Second)
				s.ReleaseMessages()
				s.RunFor(time.Second)

				s.HoldMessages(isProgressReport)
				s.RunFor(time.Second)
				sim.RequireEqual("the number of reports after the acknowledgement", len(s.Held), 0)
				s.ReleaseMessages()

				s.RestoreGroups(old)
				requireRefusal(s, read)
				requireRollbackReport(s, sim.InventoryGroup)
			})
		})
	}
}

func TestLoggedPositionIsComparedBeforeConfirmation(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		sim.RunScript(t, func(s *sim.Scenario) {
			s.RunFor(time.Second)
			old := s.CopyGroup(sim.InventoryGroup)
			s.Network.Intercept = isInventoryBatch
			read := executeUnsharedWrite(s, sim.InventoryGroup)
			s.RunFor(time.Second)
			if isRolledBack {
				s.RestoreGroups(old)
				s.ReleaseMessages()
				requireRefusal(s, read)
				requireRollbackReport(s, sim.InventoryGroup)
				return
			}
			s.RestartNodes(true, s.ListMembers(sim.InventoryGroup)...)
			s.ReleaseMessages()
			sim.RequireEqual("the code of the read", s.Execute(read).Code, schema.OK)
			s.ExecuteCheckouts("after", 1)
		})
	}
}
