package backup

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var testPause = schema.Maintenance{Action: schema.StartPause, BackupID: 7, Number: 1, Timeout: 3 * time.Second}

// isPauseCompleted ends testPause.
func isPauseCompleted(s *sim.Scenario, group layout.GroupID) bool {
	return s.Maintain(group, schema.Maintenance{Action: schema.EndPause, BackupID: testPause.BackupID}).CompletedPauseID == testPause.BackupID
}

func startPausedBarrier(s *sim.Scenario) {
	s.Maintain(sim.OrderGroup, testPause)
	s.Maintain(sim.InventoryGroup, testPause)
	s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StartBackup, Number: testPause.Number})
}

func TestPauseDelaysEveryKindOfWrite(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		startPausedBarrier(s)
		creation := s.NewSKUCreation(schema.Row{Name: []byte("new"), Price: 1, PurchaseLimit: schema.NoPurchaseLimit})
		writes := []*sim.ClientRequest{s.Send(s.NewCheckout("key", 1)), s.Send(s.NewKeyed(schema.Cancel, "cancelled")), s.Send(creation)}
		s.RunFor(time.Second)
		for _, write := range writes {
			sim.RequireEqual("whether the pause has delayed "+write.String(), write.Answer == nil, true)
		}
		for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.OrderGroup} {
			sim.RequireEqual("whether the pause is completed", isPauseCompleted(s, group), true)
		}
		s.RunFor(200 * time.Millisecond)
		for _, write := range writes {
			sim.RequireEqual("whether there is an answer to "+write.String(), write.Answer != nil, true)
		}
		s.RequireSold(1)
	})
}

func TestLongPauseIsCompleted(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		pause := testPause
		pause.Timeout = 20 * time.Second
		s.Maintain(sim.OrderGroup, pause)
		s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StartBackup, Number: pause.Number})
		checkout := s.Send(s.NewCheckout("key", 1))
		s.RunFor(15 * time.Second)
		sim.RequireEqual("whether the checkout has an outcome during the pause", checkout.Answer != nil, false)
		sim.RequireEqual("whether the pause is completed", isPauseCompleted(s, sim.OrderGroup), true)
		s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		s.RequireSold(1)
	})
}

func TestInterruptedPauseEndsAndIsNotCompleted(t *testing.T) {
	for _, hasLeaderChange := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			startPausedBarrier(s)
			if hasLeaderChange {
				s.RestartNodes(false, s.GetLeader(sim.OrderGroup))
			}
			s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
			s.Maintain(sim.OrderGroup, testPause) // A late copy must not revive it.
			sim.RequireEqual("whether the pause is completed", isPauseCompleted(s, sim.OrderGroup), false)
		})
	}
}

func TestRestoringParticipantDoesNotVote(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		setMode(s, sim.PaymentGroup, schema.ReserveRestore)
		sim.RequireEqual("the code", s.SubmitAt(s.Client, sim.OrderGroup, newDeposit())().Code, schema.Unavailable)
		setMode(s, sim.PaymentGroup, schema.CancelRestore)
		setMode(s, sim.PaymentGroup, schema.ResumeWrites)
		s.RunFor(10 * time.Second)
		sim.RequireEqual("the code of the key's outcome", s.Execute(s.NewKeyed(schema.GetOutcome, "key")).Code, schema.NotFound)
	})
}
