package rollback

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const backupMaxTerm = 50

// rollBackRestoredPayments restores a backup with losses, and returns the payment group to its disks from before that.
func rollBackRestoredPayments(s *sim.Scenario, losses ...schema.AcceptedLoss) (payment layout.GroupID) {
	const backupID = 7
	startNewCluster(s)
	s.ClearFaultsAndWaitForRecovery()
	s.RunFor(time.Second)
	payment = s.Layout.ListGroups(layout.Payment)[0].ID
	old := s.CopyGroup(payment)
	for _, action := range []schema.Maintenance{
		{Action: schema.StopWrites},
		{Action: schema.StartRestore, BackupID: backupID, Number: backupMaxTerm},
		{Action: schema.FinishRestore, BackupID: backupID, Items: schema.AppendAcceptedLosses(nil, losses...)},
	} {
		for _, group := range s.Layout.Groups {
			s.Maintain(group.ID, action)
		}
	}
	s.ClearFaultsAndWaitForRecovery()
	s.RestoreGroups(old)
	for _, group := range s.Layout.ListGroups(layout.Order) {
		s.RunUntil("the rollback report of "+group.Name, func() bool { return describeRollback(s, group.ID) != "" })
	}
	requireRollbackReport(s, payment)
	return payment
}

// requireRestoredLoss requires one loss of all restored attempts in each order group, also after a restart.
func requireRestoredLoss(s *sim.Scenario) {
	for range 2 {
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(time.Second)
		for _, group := range s.Layout.ListGroups(layout.Order) {
			lossCount := 0
			for _, loss := range s.Maintain(group.ID, schema.Maintenance{Action: schema.GetState}).Losses {
				if loss.From == (schema.AttemptID{}) && loss.To.Term > backupMaxTerm {
					lossCount++
				}
			}
			sim.RequireEqual(fmt.Sprint("the number of losses of the restored attempts in ", group.Name), lossCount, 1)
			deposit := s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Deposit, Owner: s.FindName("customer", group.ID), Key: []byte("key"), Amount: 1})
			s.AwaitOutcome(s.Send(deposit), schema.OK) // The next opening has other tallies than the recorded loss.
		}
		s.RestartNodes(false, s.Nodes...)
	}
}

func TestLossOfRestoredWritesIsDistinctFromLossInBackup(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		acceptLoss(s, rollBackRestoredPayments(s, schema.AcceptedLoss{
			Coordinator: schema.NewGroupSpan(&s.Layout.Groups[sim.OrderGroup]), Participant: schema.NewGroupSpan(&s.Layout.Groups[sim.PaymentGroup]),
			To: schema.AttemptID{Term: backupMaxTerm},
		}))
		requireRestoredLoss(s)
	})
}

func TestLossOfRestoredWritesIsRecordedAfterOrderGroupFailure(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		payment, failing := rollBackRestoredPayments(s), s.Layout.ListGroups(layout.Order)[1].ID
		leader := s.GetLeader(failing)
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, failing, pb.MsgApp) })
		acceptLoss(s, payment)
		s.RunFor(time.Second)
		sim.RequireEqual("whether the payment group has adopted the BackupID", s.Maintain(payment, schema.Maintenance{Action: schema.GetState}).BackupID != 0, true)
		leader.StopProcess(false)
		s.Held = nil
		s.ReleaseMessages()
		s.AwaitNewLeader(failing, leader)
		requireRestoredLoss(s)
	})
}
