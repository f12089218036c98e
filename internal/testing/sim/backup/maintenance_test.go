package backup

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestStoppedGroupFinishesItsTransactionsAndRefusesRestoreOverData(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.HoldMessages(sim.IsVote)
		checkout := s.Send(s.NewCheckout("key", 1))
		s.AwaitPrepared(1)
		stopped := s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StopWrites})
		sim.RequireEqual("the number of pending transactions", stopped.PendingCount, 1)
		s.ReleaseMessages()
		s.AwaitOutcome(checkout, schema.OK)
		sim.RequireEqual("the mode after a restore's start", s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StartRestore, BackupID: 1}).Mode, schema.ReadOnly)
		s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.ResumeWrites, Number: stopped.ModeVersion})
		sim.RequireEqual("the mode after a late copy of the stop", s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StopWrites}).Mode, schema.Serving)
		s.RequireSold(1)
	})
}
