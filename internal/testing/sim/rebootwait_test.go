package sim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// findSKUOfGroups returns a name in inventory whose adjustments have coordinator.
func (s *scenario) findSKUOfGroups(inventory, coordinator layout.GroupID) []byte {
	for i := 0; ; i++ {
		if name := s.findName(fmt.Sprint("remote", i), inventory); s.layout.FindGroup(layout.Order, layout.HashSlot(name)) == coordinator {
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
			runScriptOnGroups(t, 2, [3]int{3, 2, 1}, func(s *scenario) {
				localSKU, remoteSKU := s.findName("local", firstInventory), s.findSKUOfGroups(secondInventory, firstOrder)
				s.createFreeSKU(localSKU, initialStock, schema.NoPurchaseLimit)
				s.createFreeSKU(remoteSKU, initialStock, schema.NoPurchaseLimit)
				s.runFor(time.Second)
				firstSet, secondSet := s.listMembers(firstOrder), s.listMembers(secondOrder)
				old := []groupCopy{s.copyGroup(firstOrder), s.copyRunningGroup(firstInventory)}
				s.splitNetwork(firstSet, s.listMembers(firstPayment), forever)
				if write == "sale by its inventory group" {
					s.awaitOutcome(s.send(s.newCart(s.findName("buyer", secondOrder), localSKU)), schema.OK)
				} else {
					s.adjustStock(remoteSKU, "restock", 1)
				}
				s.runFor(time.Second)
				for _, n := range secondSet {
					n.stopProcess(false)
				}
				s.restoreGroups(old...)
				s.splitNetwork(firstSet, s.listMembers(firstPayment), 0)
				s.requireRefusal(s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Cancel, Owner: s.findName("buyer", firstOrder), Key: []byte("cart")}))
			})
		})
	}
}
