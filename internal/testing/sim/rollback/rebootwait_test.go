package rollback

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// findSKUOfGroups returns a name in inventory whose adjustments have coordinator.
func findSKUOfGroups(s *sim.Scenario, inventory, coordinator layout.GroupID) []byte {
	for i := 0; ; i++ {
		if name := s.FindName(fmt.Sprint("remote", i), inventory); s.Layout.FindGroup(layout.Order, layout.HashSlot(name)) == coordinator {
			return name
		}
	}
}

// Only the second replica set learns of the write. Without that set, the first one cannot tell its old disks from a plain reboot.
func TestRebootedSetWaitsForOnlyWitnessOfLostWrite(t *testing.T) {
	// The first set has order-1 and inventory-0, and the second set the other order groups and inventory-1.
	const firstOrder, secondOrder, firstInventory, secondInventory, firstPayment layout.GroupID = 1, 0, 3, 4, 5
	for _, write := range []string{"adjustment by its order group", "sale by its inventory group"} {
		t.Run(write, func(t *testing.T) {
			sim.RunScriptOnGroups(t, 2, [3]int{3, 2, 1}, func(s *sim.Scenario) {
				localSKU, remoteSKU := s.FindName("local", firstInventory), findSKUOfGroups(s, secondInventory, firstOrder)
				s.CreateFreeSKU(localSKU, sim.InitialStock, schema.NoPurchaseLimit)
				s.CreateFreeSKU(remoteSKU, sim.InitialStock, schema.NoPurchaseLimit)
				s.RunFor(time.Second)
				firstSet, secondSet := s.ListMembers(firstOrder), s.ListMembers(secondOrder)
				old := []sim.GroupCopy{s.CopyGroup(firstOrder), s.CopyRunningGroup(firstInventory)}
				s.SplitNetwork(firstSet, s.ListMembers(firstPayment), sim.Forever)
				if write == "sale by its inventory group" {
					s.AwaitOutcome(s.Send(s.NewCart(s.FindName("buyer", secondOrder), localSKU)), schema.OK)
				} else {
					s.AdjustStock(remoteSKU, "restock", 1)
				}
				s.RunFor(time.Second)
				for _, n := range secondSet {
					n.StopProcess(false)
				}
				s.RestoreGroups(old...)
				s.SplitNetwork(firstSet, s.ListMembers(firstPayment), 0)
				requireRefusal(s, s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Cancel, Owner: s.FindName("buyer", firstOrder), Key: []byte("cart")}))
			})
		})
	}
}
