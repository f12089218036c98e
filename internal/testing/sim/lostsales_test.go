package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *scenario) readStock(sku []byte) int64 {
	return decodeRowState(s.execute(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku}))).Quantity
}

func TestRefundOfLostSaleRestocksNothing(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			s.setPurchaseLimit(9)
			kept := s.awaitOutcome(s.send(s.newCheckout("kept", 2)), schema.OK)
			old := s.copyGroup(inventoryGroup)
			lost := s.awaitOutcome(s.send(s.newCheckout("lost", 3)), schema.OK)
			s.returnToCopies(old)
			later := s.awaitOutcome(s.send(s.newCheckout("later", 4)), schema.OK)
			if isFailover {
				s.restartNodes(false, s.nodes...)
				s.healAndSettle()
			}
			s.awaitOutcome(s.send(s.newRestockingRefund("refund lost", lost)), schema.OK)
			requireEqual("the stock after the refund of the lost sale", s.readStock(skuName), initialStock-2-4)
			s.awaitOutcome(s.send(s.newRestockingRefund("refund kept", kept)), schema.OK)
			s.awaitOutcome(s.send(s.newRestockingRefund("refund later", later)), schema.OK)
			s.awaitOutcome(s.send(s.newCheckout("whole limit", 9)), schema.OK)
			s.requireSold(9)
		})
	}
}

// The other inventory group has the sale, and the refund arrives before the loss is recorded.
func TestRefundRestocksOnlyLinesThatWereNotLost(t *testing.T) {
	const lostGroup, intactGroup = 1, 2
	runScriptOnGroups(t, 2, [3]int{1, 2, 1}, func(s *scenario) {
		lostSKU := s.createFreeSKU(s.findName("lost", lostGroup), initialStock, schema.NoPurchaseLimit)
		intactSKU := s.createFreeSKU(s.findName("intact", intactGroup), initialStock, schema.NoPurchaseLimit)
		old := s.copyGroup(lostGroup)
		order := s.awaitOutcome(s.send(s.newCart(customerName, lostSKU, intactSKU)), schema.OK)
		s.healAndSettle()
		s.restoreGroups(old)
		refund := s.send(s.newRestockingRefund("refund", order))
		s.requireRollbackReport(lostGroup)
		s.acceptLoss(lostGroup)
		s.healAndSettle()
		s.awaitOutcome(s.send(refund), schema.OK)
		requireEqual("the stock of the group that lost the sale", s.readStock(lostSKU), initialStock)
		requireEqual("the stock of the intact group", s.readStock(intactSKU), initialStock)
	})
}

// The copy has the sale only as a prepare, which the stream's opening commits.
func TestRefundOfUndeliveredSaleRestocks(t *testing.T) {
	runScript(t, func(s *scenario) {
		checkout := s.prepareWithHeldVotes()
		old := s.copyRunningGroup(inventoryGroup)
		s.releaseMessages()
		order := s.awaitOutcome(checkout, schema.OK)
		s.awaitOutcome(s.send(s.newCheckout("lost", 3)), schema.OK)
		s.returnToCopies(old)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
		requireEqual("the stock", s.readStock(skuName), initialStock)
	})
}

func TestRefundRestocksSaleThatReturnedWithNewerCopy(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.awaitOutcome(s.send(s.newCheckout("kept", 1)), schema.OK)
		older := s.copyGroup(inventoryGroup)
		returned := s.awaitOutcome(s.send(s.newCheckout("returned", 3)), schema.OK)
		newer := s.copyGroup(inventoryGroup)
		lost := s.awaitOutcome(s.send(s.newCheckout("lost", 2)), schema.OK)
		s.returnToCopies(older)
		s.returnToCopies(newer)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund returned", returned)), schema.OK)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund lost", lost)), schema.OK)
		requireEqual("the stock", s.readStock(skuName), initialStock-1)
	})
}

// loseRecordOfLoss accepts that participant has lost checkout, and then that the order group has lost the record of that loss.
func (s *scenario) loseRecordOfLoss(participant layout.GroupID, checkout *request, isCheckpointed bool) schema.Record {
	oldParticipant := s.copyGroup(participant)
	order := s.awaitOutcome(s.send(checkout), schema.OK)
	oldCoordinator := s.copyGroup(orderGroup)
	s.returnToCopies(oldParticipant)
	s.executeUnsharedWrite(orderGroup) // It shows the second rollback.
	s.runFor(time.Second)
	if isCheckpointed {
		s.runFor(3 * time.Second)
		s.restartNodes(false, s.listMembers(participant)...)
	}
	s.returnToCopies(oldCoordinator)
	s.healAndSettle()
	return order
}

func TestLossOutlastsRollbackOfOrderGroup(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			order := s.loseRecordOfLoss(inventoryGroup, s.newCheckout("lost", 3), isCheckpointed)
			s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
			requireEqual("the stock", s.readStock(skuName), initialStock)
			requireEqual("the number of losses", len(s.maintain(orderGroup, schema.Maintenance{Action: schema.GetState}).Losses), 1)
		})
		runScript(t, func(s *scenario) {
			s.loseRecordOfLoss(paymentGroup, s.newCardCheckout("lost", availableLine), isCheckpointed)
			s.awaitOutcome(s.send(s.newCardCheckout("repeated", availableLine)), schema.AuthorizationUsed)
		})
	}
}

const restoredSaleQuantity = 3

// restoreSale restores a backup that has losses and one sale from initialStock. beforeRestore runs on the empty cluster.
func (s *scenario) restoreSale(beforeRestore func(), losses ...schema.AcceptedLoss) schema.Record {
	const backupID = 7
	order := s.awaitOutcome(s.send(s.newCheckout("restored", restoredSaleQuantity)), schema.OK)
	order.Attempt.Term = backupMaxTerm
	s.restoreGroups(s.copyEmptyDisks()...)
	s.healAndSettle()
	beforeRestore()
	sku := schema.Row{Name: skuName, Quantity: initialStock - restoredSaleQuantity, Price: unitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
	items := map[layout.GroupID][]byte{
		orderGroup: order.Append(nil), inventoryGroup: sku.Append(nil), paymentGroup: (&schema.Row{Name: customerName, Quantity: initialBalance}).Append(nil),
	}
	for _, group := range scenarioGroups {
		s.maintain(group, schema.Maintenance{Action: schema.StopWrites})
		s.maintain(group, schema.Maintenance{Action: schema.StartRestore, BackupID: backupID, Number: backupMaxTerm})
	}
	for _, group := range scenarioGroups {
		section := map[bool]schema.Section{true: schema.RecordSection, false: schema.RowSection}[group == orderGroup]
		s.maintain(group, schema.Maintenance{Action: schema.ImportItems, BackupID: backupID, Section: section, Items: codec.AppendBytes(nil, items[group])})
		s.maintain(group, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID, Number: 1, Items: schema.AppendAcceptedLosses(nil, losses...)})
	}
	return order
}

// The inventory group's last attempt is from before the restore, and so precedes the restored ones.
func TestLossAfterRestoreOmitsRestoredSales(t *testing.T) {
	runScript(t, func(s *scenario) {
		order := s.restoreSale(func() { s.sendAndDisconnect(s.newCheckout("early", 1)) })
		old := s.copyGroup(inventoryGroup)
		s.awaitOutcome(s.send(s.newCheckout("lost", 1)), schema.OK)
		s.returnToCopies(old)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
		requireEqual("the stock", s.readStock(skuName), initialStock)
	})
}

// loseRestore returns the inventory group to disks from before a restore, and creates the SKU again.
func (s *scenario) loseRestore() (restored schema.Record, latest groupCopy) {
	var empty groupCopy
	restored = s.restoreSale(func() { empty = s.copyGroup(inventoryGroup) })
	latest = s.copyGroup(inventoryGroup)
	s.returnToCopies(empty)
	s.execute(s.newSKUCreation(schema.Row{Name: skuName, Quantity: initialStock, Price: unitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	return restored, latest
}

// Each case lists the disks that return after the loss of the restore. Only "latest" has the restored sale, and only "sold" the later one.
func TestLossOfRestoreFollowsReturningDisks(t *testing.T) {
	for _, labels := range [][]string{
		{}, {"latest"}, {"recreated"}, {"sold"}, {"latest", "recreated"}, {"latest", "sold"}, {"latest", "sold", "latest"},
	} {
		t.Run(fmt.Sprint(labels), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				restored, latest := s.loseRestore()
				copies := map[string]groupCopy{"latest": latest, "recreated": s.copyGroup(inventoryGroup)}
				later := s.awaitOutcome(s.send(s.newCheckout("later", 2)), schema.OK)
				copies["sold"] = s.copyGroup(inventoryGroup)
				last := s.awaitOutcome(s.send(s.newCheckout("last", 1)), schema.OK)
				for _, label := range labels {
					s.returnToCopies(copies[label])
					copies[label] = s.copyGroup(inventoryGroup) // A copy can be restored only once.
				}
				s.runFor(time.Second) // An immediate restart of all nodes can need another acceptance.
				s.restartNodes(false, s.nodes...)
				s.healAndSettle()
				for i, order := range []schema.Record{restored, later, last} {
					s.awaitOutcome(s.send(s.newRestockingRefund(fmt.Sprint("refund ", i), order)), schema.OK)
				}
				requireEqual("the stock", s.readStock(skuName), initialStock)
			})
		})
	}
}

// No commit follows the loss, so the tallies are equal in each opening.
func TestLossOfRestoreEndsOnlyWithRestoredDisks(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			restored, latest := s.loseRestore()
			s.runFor(time.Second)
			s.restartNodes(false, s.nodes...)
			if hasReturned {
				s.returnToCopies(latest)
			}
			s.healAndSettle()
			s.awaitOutcome(s.send(s.newRestockingRefund("refund", restored)), schema.OK)
			requireEqual("the stock", s.readStock(skuName), initialStock)
		})
	}
}

// returnAndAcceptLosses returns once the losses are recorded.
func (s *scenario) returnAndAcceptLosses(disks groupCopy) {
	s.healAndSettle()
	s.restoreGroups(disks)
	s.acceptAllLosses()
	s.runFor(3 * time.Second)
}

// The order group learns the superseded loss of the restore again. The restored disks have the sale "kept", and not "lost".
func TestRelearnedLossOfRestoreEndsWithRestoredDisks(t *testing.T) {
	runScript(t, func(s *scenario) {
		var empty groupCopy
		restored := s.restoreSale(func() { empty = s.copyGroup(inventoryGroup) })
		kept := s.awaitOutcome(s.send(s.newCheckout("kept", 1)), schema.OK)
		latest, oldCoordinator := s.copyGroup(inventoryGroup), s.copyGroup(orderGroup)
		s.returnAndAcceptLosses(empty)
		adopted := s.copyGroup(inventoryGroup)
		s.returnAndAcceptLosses(latest)
		later := s.awaitOutcome(s.send(s.newCheckout("later", 2)), schema.OK)
		s.awaitOutcome(s.send(s.newRestockingRefund("refund later", later)), schema.OK)
		latest = s.copyGroup(inventoryGroup)
		s.returnAndAcceptLosses(oldCoordinator)
		lost := s.awaitOutcome(s.send(s.newCheckout("lost", 4)), schema.OK)
		s.returnAndAcceptLosses(adopted)
		s.returnAndAcceptLosses(latest)
		for i, order := range []schema.Record{restored, kept, lost} {
			s.awaitOutcome(s.send(s.newRestockingRefund(fmt.Sprint("refund ", i), order)), schema.OK)
		}
		requireEqual("the stock", s.readStock(skuName), initialStock)
	})
}

// returnWithAbandonedLoss copies the cluster, and loses a sale and the restore by a return to empty. The cluster then serves from
// the copy, before the order group returns with the record of that loss.
func (s *scenario) returnWithAbandonedLoss(empty groupCopy) (lost schema.Record) {
	consistent := s.copyCluster()
	lost = s.awaitOutcome(s.send(s.newCheckout("lost", 2)), schema.OK)
	s.returnAndAcceptLosses(empty)
	withRecord := s.copyGroup(orderGroup)
	s.restoreGroups(consistent...)
	for range 10 { // The next attempt's term must follow that of the record.
		s.healAndSettle()
		s.restartNodes(false, s.nodes...)
	}
	s.healAndSettle()
	onCopy := s.awaitOutcome(s.send(s.newCheckout("on copy", 1)), schema.OK)
	s.awaitOutcome(s.send(s.newRestockingRefund("refund on copy", onCopy)), schema.OK)
	s.returnAndAcceptLosses(withRecord)
	return lost
}

func TestLossOfRestoreEndsDespiteLaterAttempt(t *testing.T) {
	runScript(t, func(s *scenario) {
		var empty groupCopy
		restored := s.restoreSale(func() { empty = s.copyGroup(inventoryGroup) })
		lost := s.returnWithAbandonedLoss(empty)
		for i, order := range []schema.Record{restored, lost} {
			s.awaitOutcome(s.send(s.newRestockingRefund(fmt.Sprint("refund ", i), order)), schema.OK)
		}
		requireEqual("the stock", s.readStock(skuName), initialStock)
	})
}

// A restore can merge order groups, whose attempts have overlapping IDs.
func TestRestoredLossCoversOnlySalesOfItsOrderGroup(t *testing.T) {
	slot := layout.HashSlot(customerName)
	for firstSlot, expectedStock := range map[layout.Slot]int64{slot: initialStock - restoredSaleQuantity, slot + 1: initialStock} {
		runScript(t, func(s *scenario) {
			order := s.restoreSale(func() {}, schema.AcceptedLoss{
				Coordinator: schema.GroupSpan{Kind: layout.Order, FirstSlot: firstSlot, EndSlot: firstSlot + 1},
				Participant: schema.NewGroupSpan(&s.layout.Groups[inventoryGroup]),
				From:        schema.AttemptID{Term: 1}, To: schema.AttemptID{Term: backupMaxTerm, Sequence: math.MaxUint64},
			})
			s.awaitOutcome(s.send(s.newRestockingRefund("refund", order)), schema.OK)
			requireEqual("the stock", s.readStock(skuName), expectedStock)
		})
	}
}
