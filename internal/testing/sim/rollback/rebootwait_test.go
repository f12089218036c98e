package rollback

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// Only the second replica set learns of the write. Without that set, the first one cannot tell its old disks from a plain reboot.
func TestRebootedSetWaitsForOnlyWitnessOfLostWrite(t *testing.T) {
	// The first set has order-1 and inventory-0, and the second set the other order groups and inventory-1.
	const firstOrder, secondOrder, firstInventory, firstPayment layout.GroupID = 1, 0, 3, 5
	sim.RunScriptOnGroups(t, 2, [3]int{3, 2, 1}, func(s *sim.Scenario) {
		localSKU := s.CreateFreeSKU(s.FindName("local", firstInventory), sim.InitialStock, schema.NoPurchaseLimit)
		s.RunFor(time.Second)
		firstSet, secondSet := s.ListMembers(firstOrder), s.ListMembers(secondOrder)
		old := []sim.GroupCopy{s.CopyGroup(firstOrder), s.CopyRunningGroup(firstInventory)}
		s.SplitNetwork(firstSet, s.ListMembers(firstPayment), sim.Forever)
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("buyer", secondOrder), localSKU)), schema.OK)
		s.RunFor(time.Second)
		for _, n := range secondSet {
			n.StopProcess(false)
		}
		s.RestoreGroups(old...)
		s.SplitNetwork(firstSet, s.ListMembers(firstPayment), 0)
		requireRefusal(s, s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.GetOutcome, Owner: s.FindName("buyer", firstOrder), Key: []byte("cart")}))
	})
}
