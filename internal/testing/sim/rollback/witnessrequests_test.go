package rollback

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// No client waits when the network heals, so only the inventory group's own request can get its write witnessed.
func TestLostWitnessRequestIsResent(t *testing.T) {
	for name, injectFault := range map[string]func(*sim.Scenario){
		"same leaders":       func(*sim.Scenario) {},
		"order restart":      func(s *sim.Scenario) { s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...) },
		"inventory restart":  func(s *sim.Scenario) { s.RestartNodes(false, s.ListMembers(sim.InventoryGroup)...) },
		"inventory failover": func(s *sim.Scenario) { replaceLeader(s, sim.InventoryGroup) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				s.RunFor(time.Second)
				old := s.CopyGroup(sim.InventoryGroup)
				s.HoldMessages(isWitnessRequest)
				read := applyUnwitnessedWrite(s, sim.InventoryGroup)
				s.RunFor(10 * time.Second) // After a checkpoint, a restart does not apply the write again.
				injectFault(s)
				s.RunFor(3 * time.Second)
				sim.RequireEqual("whether a request was lost", len(s.Held) > 0, true)
				s.Held, s.Network.Intercept = nil, nil
				s.RunFor(time.Second)

				s.HoldMessages(isWitnessRequest)
				sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
				s.RunFor(time.Second)
				sim.RequireEqual("the number of requests after the witness", len(s.Held), 0)
				s.ReleaseMessages()

				s.RestoreGroups(old)
				requireRefusal(s, s.NewRead(sim.InventoryGroup))
				requireRollbackReport(s, sim.InventoryGroup)
			})
		})
	}
}
