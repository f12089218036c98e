package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var testPause = schema.Maintenance{Action: schema.StartPause, BackupID: 7, Number: 1, Timeout: 3 * time.Second}

// isPauseCompleted ends testPause.
func (s *scenario) isPauseCompleted(group layout.GroupID) bool {
	return s.maintain(group, schema.Maintenance{Action: schema.EndPause, BackupID: testPause.BackupID}).CompletedPauseID == testPause.BackupID
}

func (s *scenario) startPausedBarrier() {
	s.maintain(orderGroup, testPause)
	s.maintain(inventoryGroup, testPause)
	s.maintain(orderGroup, schema.Maintenance{Action: schema.StartBackup, Number: testPause.Number})
}

func TestPauseDelaysEveryKindOfWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.startPausedBarrier()
		creation := s.newSKUCreation(schema.Row{Name: []byte("new"), Price: 1, PurchaseLimit: schema.NoPurchaseLimit})
		writes := []*request{s.send(s.newCheckout("key", 1)), s.send(s.newKeyed(schema.Cancel, "cancelled")), s.send(creation)}
		s.runFor(time.Second)
		for _, write := range writes {
			requireEqual("whether the pause has delayed "+write.String(), write.answer == nil, true)
		}
		for _, group := range []layout.GroupID{orderGroup, inventoryGroup, orderGroup} {
			requireEqual("whether the pause is completed", s.isPauseCompleted(group), true)
		}
		s.runFor(200 * time.Millisecond)
		for _, write := range writes {
			requireEqual("whether there is an answer to "+write.String(), write.answer != nil, true)
		}
		s.requireSold(1)
	})
}

func TestLongPauseIsCompleted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		pause := testPause
		pause.Timeout = 20 * time.Second
		s.maintain(orderGroup, pause)
		s.maintain(orderGroup, schema.Maintenance{Action: schema.StartBackup, Number: pause.Number})
		checkout := s.send(s.newCheckout("key", 1))
		s.runFor(15 * time.Second)
		requireEqual("whether the checkout has an outcome during the pause", checkout.answer != nil, false)
		requireEqual("whether the pause is completed", s.isPauseCompleted(orderGroup), true)
		s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		s.requireSold(1)
	})
}

func TestInterruptedPauseEndsAndIsNotCompleted(t *testing.T) {
	for _, hasLeaderChange := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			s.startPausedBarrier()
			if hasLeaderChange {
				s.restartNodes(false, s.getLeader(orderGroup))
			}
			s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
			s.maintain(orderGroup, testPause) // A late copy must not revive it.
			requireEqual("whether the pause is completed", s.isPauseCompleted(orderGroup), false)
		})
	}
}

func TestRestoringParticipantDoesNotVote(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setMode(paymentGroup, schema.ReserveRestore)
		requireEqual("the code", s.submitAt(s.client, orderGroup, newDeposit())().Code, schema.Unavailable)
		s.setMode(paymentGroup, schema.CancelRestore)
		s.setMode(paymentGroup, schema.ResumeWrites)
		s.runFor(10 * time.Second)
		requireEqual("the code of the key's outcome", s.execute(s.newKeyed(schema.GetOutcome, "key")).Code, schema.NotFound)
	})
}
