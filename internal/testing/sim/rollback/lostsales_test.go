package rollback

import (
	"fmt"
	"math"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func readStock(s *sim.Scenario, sku []byte) int64 {
	return sim.DecodeRowState(s.Execute(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku}))).Quantity
}

func TestRefundOfLostSaleRestocksNothing(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			s.SetPurchaseLimit(9)
			kept := s.AwaitOutcome(s.Send(s.NewCheckout("kept", 2)), schema.OK)
			old := s.CopyGroup(sim.InventoryGroup)
			lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", 3)), schema.OK)
			returnToCopies(s, old)
			later := s.AwaitOutcome(s.Send(s.NewCheckout("later", 4)), schema.OK)
			if isFailover {
				s.RestartNodes(false, s.Nodes...)
				s.ClearFaultsAndWaitForRecovery()
			}
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund lost", lost)), schema.OK)
			sim.RequireEqual("the stock after the refund of the lost sale", readStock(s, sim.SKUName), sim.InitialStock-2-4)
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund kept", kept)), schema.OK)
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund later", later)), schema.OK)
			s.AwaitOutcome(s.Send(s.NewCheckout("whole limit", 9)), schema.OK)
			s.RequireSold(9)
		})
	}
}

// The other inventory group has the sale, and the refund arrives before the loss is recorded.
func TestRefundRestocksOnlyLinesThatWereNotLost(t *testing.T) {
	const lostGroup, intactGroup = 1, 2
	sim.RunScriptOnGroups(t, 2, [3]int{1, 2, 1}, func(s *sim.Scenario) {
		lostSKU := s.CreateFreeSKU(s.FindName("lost", lostGroup), sim.InitialStock, schema.NoPurchaseLimit)
		intactSKU := s.CreateFreeSKU(s.FindName("intact", intactGroup), sim.InitialStock, schema.NoPurchaseLimit)
		old := s.CopyGroup(lostGroup)
		order := s.AwaitOutcome(s.Send(s.NewCart(sim.CustomerName, lostSKU, intactSKU)), schema.OK)
		s.ClearFaultsAndWaitForRecovery()
		s.RestoreGroups(old)
		refund := s.Send(newRestockingRefund(s, "refund", order))
		requireRollbackReport(s, lostGroup)
		acceptLoss(s, lostGroup)
		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(s.Send(refund), schema.OK)
		sim.RequireEqual("the stock of the group that lost the sale", readStock(s, lostSKU), sim.InitialStock)
		sim.RequireEqual("the stock of the intact group", readStock(s, intactSKU), sim.InitialStock)
	})
}

// The copy has the sale only as a prepare, which the stream's opening commits.
func TestRefundOfUndeliveredSaleRestocks(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		checkout := s.PrepareWithHeldVotes()
		old := s.CopyRunningGroup(sim.InventoryGroup)
		s.ReleaseMessages()
		order := s.AwaitOutcome(checkout, schema.OK)
		s.AwaitOutcome(s.Send(s.NewCheckout("lost", 3)), schema.OK)
		returnToCopies(s, old)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
		sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock)
	})
}

func TestRefundRestocksSaleThatReturnedWithNewerCopy(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.AwaitOutcome(s.Send(s.NewCheckout("kept", 1)), schema.OK)
		older := s.CopyGroup(sim.InventoryGroup)
		returned := s.AwaitOutcome(s.Send(s.NewCheckout("returned", 3)), schema.OK)
		newer := s.CopyGroup(sim.InventoryGroup)
		lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", 2)), schema.OK)
		returnToCopies(s, older)
		returnToCopies(s, newer)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund returned", returned)), schema.OK)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund lost", lost)), schema.OK)
		sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock-1)
	})
}

// loseRecordOfLoss accepts that participant has lost checkout, and then that the order group has lost the record of that loss.
func loseRecordOfLoss(s *sim.Scenario, participant layout.GroupID, checkout *sim.ClientRequest, isCheckpointed bool) schema.Record {
	oldParticipant := s.CopyGroup(participant)
	order := s.AwaitOutcome(s.Send(checkout), schema.OK)
	oldCoordinator := s.CopyGroup(sim.OrderGroup)
	returnToCopies(s, oldParticipant)
	executeUnsharedWrite(s, sim.OrderGroup) // It shows the second rollback.
	s.RunFor(time.Second)
	if isCheckpointed {
		s.RunFor(3 * time.Second)
		s.RestartNodes(false, s.ListMembers(participant)...)
	}
	returnToCopies(s, oldCoordinator)
	s.ClearFaultsAndWaitForRecovery()
	return order
}

func TestLossOutlastsRollbackOfOrderGroup(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			order := loseRecordOfLoss(s, sim.InventoryGroup, s.NewCheckout("lost", 3), isCheckpointed)
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
			sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock)
			sim.RequireEqual("the number of losses", len(s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.GetState}).Losses), 1)
		})
		sim.RunScript(t, func(s *sim.Scenario) {
			loseRecordOfLoss(s, sim.PaymentGroup, s.NewCardCheckout("lost", sim.AvailableLine), isCheckpointed)
			s.AwaitOutcome(s.Send(s.NewCardCheckout("repeated", sim.AvailableLine)), schema.AuthorizationUsed)
		})
	}
}

const restoredSaleQuantity = 3

// restoreSale restores a backup that has losses and one sale from InitialStock. beforeRestore runs on the empty cluster.
func restoreSale(s *sim.Scenario, beforeRestore func(), losses ...schema.AcceptedLoss) schema.Record {
	const backupID = 7
	order := s.AwaitOutcome(s.Send(s.NewCheckout("restored", restoredSaleQuantity)), schema.OK)
	order.Attempt.Term = backupMaxTerm
	startNewCluster(s)
	s.ClearFaultsAndWaitForRecovery()
	beforeRestore()
	sku := schema.Row{Name: sim.SKUName, Quantity: sim.InitialStock - restoredSaleQuantity, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
	items := map[layout.GroupID][]byte{
		sim.OrderGroup: order.Append(nil), sim.InventoryGroup: sku.Append(nil), sim.PaymentGroup: (&schema.Row{Name: sim.CustomerName, Quantity: sim.InitialBalance}).Append(nil),
	}
	for _, group := range sim.ScenarioGroups {
		s.Maintain(group, schema.Maintenance{Action: schema.StopWrites})
		s.Maintain(group, schema.Maintenance{Action: schema.StartRestore, BackupID: backupID, Number: backupMaxTerm})
	}
	for _, group := range sim.ScenarioGroups {
		section := map[bool]schema.Section{true: schema.RecordSection, false: schema.RowSection}[group == sim.OrderGroup]
		s.Maintain(group, schema.Maintenance{Action: schema.ImportItems, BackupID: backupID, Section: section, Items: codec.AppendBytes(nil, items[group])})
		s.Maintain(group, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID, Number: 1, Items: schema.AppendAcceptedLosses(nil, losses...)})
	}
	return order
}

// The inventory group's last attempt is from before the restore, and so precedes the restored ones.
func TestLossAfterRestoreOmitsRestoredSales(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		order := restoreSale(s, func() { s.SendAndDisconnect(s.NewCheckout("early", 1)) })
		old := s.CopyGroup(sim.InventoryGroup)
		s.AwaitOutcome(s.Send(s.NewCheckout("lost", 1)), schema.OK)
		returnToCopies(s, old)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
		sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock)
	})
}

// loseRestore returns the inventory group to disks from before a restore, and creates the SKU again.
func loseRestore(s *sim.Scenario) (restored schema.Record, latest sim.GroupCopy) {
	var empty sim.GroupCopy
	restored = restoreSale(s, func() { empty = s.CopyGroup(sim.InventoryGroup) })
	latest = s.CopyGroup(sim.InventoryGroup)
	returnToCopies(s, empty)
	s.Execute(s.NewSKUCreation(schema.Row{Name: sim.SKUName, Quantity: sim.InitialStock, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	return restored, latest
}

// Each case lists the disks that return after the loss of the restore. Only "latest" has the restored sale, and only "sold" the later one.
func TestLossOfRestoreFollowsReturningDisks(t *testing.T) {
	for _, labels := range [][]string{
		{}, {"latest"}, {"recreated"}, {"sold"}, {"latest", "recreated"}, {"latest", "sold"}, {"latest", "sold", "latest"},
	} {
		t.Run(fmt.Sprint(labels), func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				restored, latest := loseRestore(s)
				copies := map[string]sim.GroupCopy{"latest": latest, "recreated": s.CopyGroup(sim.InventoryGroup)}
				later := s.AwaitOutcome(s.Send(s.NewCheckout("later", 2)), schema.OK)
				copies["sold"] = s.CopyGroup(sim.InventoryGroup)
				last := s.AwaitOutcome(s.Send(s.NewCheckout("last", 1)), schema.OK)
				for _, label := range labels {
					returnToCopies(s, copies[label])
					copies[label] = s.CopyGroup(sim.InventoryGroup) // A copy can be restored only once.
				}
				s.RunFor(time.Second) // An immediate restart of all nodes can need another acceptance.
				s.RestartNodes(false, s.Nodes...)
				s.ClearFaultsAndWaitForRecovery()
				for i, order := range []schema.Record{restored, later, last} {
					s.AwaitOutcome(s.Send(newRestockingRefund(s, fmt.Sprint("refund ", i), order)), schema.OK)
				}
				sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock)
			})
		})
	}
}

// No commit follows the loss, so the tallies are equal in each opening.
func TestLossOfRestoreEndsOnlyWithRestoredDisks(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			restored, latest := loseRestore(s)
			s.RunFor(time.Second)
			s.RestartNodes(false, s.Nodes...)
			if hasReturned {
				returnToCopies(s, latest)
			}
			s.ClearFaultsAndWaitForRecovery()
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", restored)), schema.OK)
			sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock)
		})
	}
}

// returnAndAcceptLosses returns once the losses are recorded.
func returnAndAcceptLosses(s *sim.Scenario, disks sim.GroupCopy) {
	s.ClearFaultsAndWaitForRecovery()
	s.RestoreGroups(disks)
	acceptAllLosses(s)
	s.RunFor(3 * time.Second)
}

// The order group learns the superseded loss of the restore again. The restored disks have the sale "kept", and not "lost".
func TestRelearnedLossOfRestoreEndsWithRestoredDisks(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		var empty sim.GroupCopy
		restored := restoreSale(s, func() { empty = s.CopyGroup(sim.InventoryGroup) })
		kept := s.AwaitOutcome(s.Send(s.NewCheckout("kept", 1)), schema.OK)
		latest, oldCoordinator := s.CopyGroup(sim.InventoryGroup), s.CopyGroup(sim.OrderGroup)
		returnAndAcceptLosses(s, empty)
		adopted := s.CopyGroup(sim.InventoryGroup)
		returnAndAcceptLosses(s, latest)
		later := s.AwaitOutcome(s.Send(s.NewCheckout("later", 2)), schema.OK)
		s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund later", later)), schema.OK)
		latest = s.CopyGroup(sim.InventoryGroup)
		returnAndAcceptLosses(s, oldCoordinator)
		lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", 4)), schema.OK)
		returnAndAcceptLosses(s, adopted)
		returnAndAcceptLosses(s, latest)
		for i, order := range []schema.Record{restored, kept, lost} {
			s.AwaitOutcome(s.Send(newRestockingRefund(s, fmt.Sprint("refund ", i), order)), schema.OK)
		}
		sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock)
	})
}

// returnWithAbandonedLoss copies the cluster, and loses a sale and the restore by a return to empty. The cluster then serves from
// the copy, before the order group returns with the record of that loss.
func returnWithAbandonedLoss(s *sim.Scenario, empty sim.GroupCopy) (lost schema.Record) {
	consistent := s.CopyCluster()
	lost = s.AwaitOutcome(s.Send(s.NewCheckout("lost", 2)), schema.OK)
	returnAndAcceptLosses(s, empty)
	withRecord := s.CopyGroup(sim.OrderGroup)
	s.RestoreGroups(consistent...)
	for range 10 { // The next attempt's term must follow that of the record.
		s.ClearFaultsAndWaitForRecovery()
		s.RestartNodes(false, s.Nodes...)
	}
	s.ClearFaultsAndWaitForRecovery()
	onCopy := s.AwaitOutcome(s.Send(s.NewCheckout("on copy", 1)), schema.OK)
	s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund on copy", onCopy)), schema.OK)
	returnAndAcceptLosses(s, withRecord)
	return lost
}

func TestLossOfRestoreEndsDespiteLaterAttempt(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		var empty sim.GroupCopy
		restored := restoreSale(s, func() { empty = s.CopyGroup(sim.InventoryGroup) })
		lost := returnWithAbandonedLoss(s, empty)
		for i, order := range []schema.Record{restored, lost} {
			s.AwaitOutcome(s.Send(newRestockingRefund(s, fmt.Sprint("refund ", i), order)), schema.OK)
		}
		sim.RequireEqual("the stock", readStock(s, sim.SKUName), sim.InitialStock)
	})
}

// A restore can merge order groups, whose attempts have overlapping IDs.
func TestRestoredLossCoversOnlySalesOfItsOrderGroup(t *testing.T) {
	slot := layout.HashSlot(sim.CustomerName)
	for firstSlot, expectedStock := range map[layout.Slot]int64{slot: sim.InitialStock - restoredSaleQuantity, slot + 1: sim.InitialStock} {
		sim.RunScript(t, func(s *sim.Scenario) {
			order := restoreSale(s, func() {}, schema.AcceptedLoss{
				Coordinator: schema.GroupSpan{Kind: layout.Order, FirstSlot: firstSlot, EndSlot: firstSlot + 1},
				Participant: schema.NewGroupSpan(&s.Layout.Groups[sim.InventoryGroup]),
				From:        schema.AttemptID{Term: 1}, To: schema.AttemptID{Term: backupMaxTerm, Sequence: math.MaxUint64},
			})
			s.AwaitOutcome(s.Send(newRestockingRefund(s, "refund", order)), schema.OK)
			sim.RequireEqual("the stock", readStock(s, sim.SKUName), expectedStock)
		})
	}
}
