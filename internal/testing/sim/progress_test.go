package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func isProgressReport(m message.Message) bool {
	messageType, reader := m.Open()
	commit.ReadHeader(&reader)
	return messageType == message.StreamReply && commit.Status(reader.ReadUint8()) == commit.Progress
}

func isInventoryBatch(m message.Message) bool {
	messageType, _ := m.Open()
	return messageType == message.StreamBatch && m.To.Port == message.GetGroupPort(inventoryGroup)
}

func TestLostProgressReportIsResent(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"same leaders":      func(*scenario) {},
		"order restart":     func(s *scenario) { s.restartNodes(false, s.listMembers(orderGroup)...) },
		"inventory restart": func(s *scenario) { s.restartNodes(false, s.listMembers(inventoryGroup)...) },
		"inventory failover": func(s *scenario) {
			leader := s.getLeader(inventoryGroup)
			leader.stopProcess(false)
			s.awaitNewLeader(inventoryGroup, leader)
			leader.startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.runFor(time.Second)
				old := s.copyGroup(inventoryGroup)
				s.network.intercept = isProgressReport
				read := s.executeUnsharedWrite(inventoryGroup)
				s.runFor(10 * time.Second) // After a checkpoint, a restart does not apply the write again.
				injectFault(s)
				s.runFor(3 * time.Second)
				s.releaseMessages()
				s.runFor(time.Second)

				s.holdMessages(isProgressReport)
				s.runFor(time.Second)
				requireEqual("the number of reports after the acknowledgement", len(s.held), 0)
				s.releaseMessages()

				s.restoreGroups(old)
				s.requireRefusal(read)
				s.requireRollbackReport(inventoryGroup)
			})
		})
	}
}

func TestLoggedPositionIsComparedBeforeConfirmation(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		runScript(t, func(s *scenario) {
			s.runFor(time.Second)
			old := s.copyGroup(inventoryGroup)
			s.network.intercept = isInventoryBatch
			read := s.executeUnsharedWrite(inventoryGroup)
			s.runFor(time.Second)
			if isRolledBack {
				s.restoreGroups(old)
				s.releaseMessages()
				s.requireRefusal(read)
				s.requireRollbackReport(inventoryGroup)
				return
			}
			s.restartNodes(true, s.listMembers(inventoryGroup)...)
			s.releaseMessages()
			requireEqual("the code of the read", s.execute(read).Code, schema.OK)
			s.executeCheckouts("after", 1)
		})
	}
}
