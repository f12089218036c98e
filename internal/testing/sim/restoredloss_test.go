package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const backupMaxTerm = 50

// rollBackRestoredPayments restores a backup with losses, and returns the payment group to its disks from before that.
func (s *scenario) rollBackRestoredPayments(losses ...schema.AcceptedLoss) (payment layout.GroupID) {
	const backupID = 7
	s.restoreGroups(s.copyEmptyDisks()...)
	s.healAndSettle()
	s.runFor(time.Second)
	payment = s.layout.ListGroups(layout.Payment)[0].ID
	old := s.copyGroup(payment)
	for _, action := range []schema.Maintenance{
		{Action: schema.StopWrites},
		{Action: schema.StartRestore, BackupID: backupID, Number: backupMaxTerm},
		{Action: schema.FinishRestore, BackupID: backupID, Items: schema.AppendAcceptedLosses(nil, losses...)},
	} {
		for _, group := range s.layout.Groups {
			s.maintain(group.ID, action)
		}
	}
	s.healAndSettle()
	s.restoreGroups(old)
	for _, group := range s.layout.ListGroups(layout.Order) {
		s.runUntil("the rollback report of "+group.Name, func() bool { return s.describeRollback(group.ID) != "" })
	}
	s.requireRollbackReport(payment)
	return payment
}

// requireRestoredLoss requires one loss of all restored attempts in each order group, also after a restart.
func (s *scenario) requireRestoredLoss() {
	for range 2 {
		s.healAndSettle()
		s.runFor(time.Second)
		for _, group := range s.layout.ListGroups(layout.Order) {
			lossCount := 0
			for _, loss := range s.maintain(group.ID, schema.Maintenance{Action: schema.GetState}).Losses {
				if loss.From == (schema.AttemptID{}) && loss.To.Term > backupMaxTerm {
					lossCount++
				}
			}
			requireEqual(fmt.Sprint("the number of losses of the restored attempts in ", group.Name), lossCount, 1)
			deposit := s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Deposit, Owner: s.findName("customer", group.ID), Key: []byte("key"), Amount: 1})
			s.awaitOutcome(s.send(deposit), schema.OK) // The next opening has other tallies than the recorded loss.
		}
		s.restartNodes(false, s.nodes...)
	}
}

func TestLossOfRestoredWritesIsDistinctFromLossInBackup(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.acceptLoss(s.rollBackRestoredPayments(schema.AcceptedLoss{
			Coordinator: schema.NewGroupSpan(&s.layout.Groups[orderGroup]), Participant: schema.NewGroupSpan(&s.layout.Groups[paymentGroup]),
			To: schema.AttemptID{Term: backupMaxTerm},
		}))
		s.requireRestoredLoss()
	})
}

func TestLossOfRestoredWritesIsRecordedAfterOrderGroupFailure(t *testing.T) {
	runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *scenario) {
		payment, failing := s.rollBackRestoredPayments(), s.layout.ListGroups(layout.Order)[1].ID
		leader := s.getLeader(failing)
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, failing, pb.MsgApp) })
		s.acceptLoss(payment)
		s.runFor(time.Second)
		requireEqual("whether the payment group has adopted the BackupID", s.maintain(payment, schema.Maintenance{Action: schema.GetState}).BackupID != 0, true)
		leader.stopProcess(false)
		s.held = nil
		s.releaseMessages()
		s.awaitNewLeader(failing, leader)
		s.requireRestoredLoss()
	})
}
