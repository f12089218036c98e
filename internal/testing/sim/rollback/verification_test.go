package rollback

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func hasProblem(s *sim.Scenario, group layout.GroupID, kind control.ProblemKind) bool {
	return slices.ContainsFunc(s.GetLeader(group).GetStatus(group).Problems, func(problem control.Problem) bool { return problem.Kind == kind })
}

func isVerificationQuery(m message.Message) bool {
	return sim.HasType(m, message.PaymentDigestQuery) || sim.HasType(m, message.StockQuery)
}

// startUnverifiedCluster loses the queries that match isLost, so the cluster has yet to compare its orders, as after an upgrade.
func startUnverifiedCluster(s *sim.Scenario, isLost func(message.Message) bool) (deposit *sim.ClientRequest) {
	startNewCluster(s)
	s.Network.Intercept = isLost
	s.RunFor(2 * time.Second)
	s.Execute(s.NewSKUCreation(schema.Row{Name: sim.SKUName, Quantity: sim.InitialStock, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	deposit = s.NewKeyed(schema.Deposit, "deposit")
	deposit.Amount = sim.InitialBalance
	s.AwaitOutcome(s.Send(deposit), schema.OK)
	return deposit
}

func TestCheckoutsWaitForVerification(t *testing.T) {
	for name, isLost := range map[string]func(message.Message) bool{
		"charges": func(m message.Message) bool { return sim.HasType(m, message.PaymentDigestQuery) },
		"stock":   func(m message.Message) bool { return sim.HasType(m, message.StockQuery) },
	} {
		t.Run(name, func(t *testing.T) { requireWaitForVerification(t, isLost) })
	}
}

func requireWaitForVerification(t *testing.T, isLost func(message.Message) bool) {
	sim.RunScript(t, func(s *sim.Scenario) {
		startUnverifiedCluster(s, isLost)
		checkouts := []*sim.ClientRequest{s.NewCheckout("order", 1), s.NewCardCheckout("card", sim.AvailableLine)}
		for _, checkout := range checkouts {
			requireRefusal(s, checkout)
		}
		sim.RequireEqual("whether the status names the verification", hasProblem(s, sim.OrderGroup, "verifying_sales"), true)
		replaceLeader(s, sim.OrderGroup)
		s.Network.Intercept = nil
		for _, checkout := range checkouts {
			s.AwaitOutcome(s.Send(checkout), schema.OK)
		}

		s.RunFor(5 * time.Second)
		s.HoldMessages(isVerificationQuery)
		s.RestartNodes(false, s.Nodes...)
		s.ExecuteCheckouts("later", 1)
		sim.RequireEqual("the number of queries after the verification", len(s.Held), 0)
	})
}

// After an upgrade such an attempt can be a checkout, whose charge the scan would miss. Here only a deposit can start.
func TestScanWaitsForDecisionsOfEarlierTerms(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		startUnverifiedCluster(s, isVerificationQuery)
		s.RunFor(time.Second)
		s.Network.Intercept = func(m message.Message) bool { return isVerificationQuery(m) || sim.HasItem(m, commit.CommitItem) }
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Deposit, "undelivered")), schema.OK)
		replaceLeader(s, sim.OrderGroup)
		var queryCount, replyCount int
		s.Network.Intercept = func(m message.Message) bool {
			if sim.HasType(m, message.PaymentDigestQuery) {
				queryCount++
			} else if hasReplyStatus(m, commit.PaymentDigest) {
				replyCount++
			}
			return sim.HasItem(m, commit.CommitItem)
		}
		s.RunFor(2 * time.Second)
		sim.RequireEqual("whether the new leader has sent a query", queryCount > 0, true)
		sim.RequireEqual("the number of digests before the decision", replyCount, 0)
		s.Network.Intercept = nil
		s.ExecuteCheckouts("verified", 1)
	})
}

// restoreOrder loads a backup with order, of one unit, into an empty cluster.
func restoreOrder(s *sim.Scenario, order schema.Record) { restoreOrderAndHolds(s, order, 0, nil) }

// restoreOrderAndHolds adds the records of holds and their releases, which leave heldQuantity units held.
func restoreOrderAndHolds(s *sim.Scenario, order schema.Record, heldQuantity int64, holdRecords []schema.Record) {
	const backupID = 7
	charge := schema.Charge{Attempt: order.Attempt, Customer: sim.CustomerName, Amount: sim.UnitPrice, CreatedAt: order.CreatedAt}
	sku, account := schema.Row{Name: sim.SKUName, Supplied: 1 + heldQuantity}, schema.Row{Name: sim.CustomerName, Supplied: sim.UnitPrice}
	for _, group := range sim.ScenarioGroups {
		modeVersion := s.Maintain(group, schema.Maintenance{Action: schema.GetState}).ModeVersion
		s.Maintain(group, schema.Maintenance{Action: schema.StopWrites, Number: modeVersion})
		s.Maintain(group, schema.Maintenance{Action: schema.StartRestore, BackupID: backupID, Number: order.Attempt.Term})
	}
	itemCounts := map[layout.GroupID]uint64{}
	importItem := func(group layout.GroupID, section schema.Section, item []byte) {
		s.Maintain(group, schema.Maintenance{Action: schema.ImportItems, BackupID: backupID, Number: itemCounts[group], Section: section, Items: codec.AppendBytes(nil, item)})
		itemCounts[group]++
	}
	for _, record := range append(holdRecords, order) {
		importItem(sim.OrderGroup, schema.RecordSection, record.Append(nil))
	}
	importItem(sim.InventoryGroup, schema.RowSection, sku.Append(nil))
	importItem(sim.PaymentGroup, schema.RowSection, account.Append(nil))
	importItem(sim.PaymentGroup, schema.ChargeSection, charge.Append(nil))
	for _, group := range []layout.GroupID{sim.InventoryGroup, sim.PaymentGroup, sim.OrderGroup} {
		finish := schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID, Number: itemCounts[group]}
		sim.RequireEqual("the mode after the restore", s.Maintain(group, finish).Mode, schema.Serving)
	}
}

func TestRefundOfRestoredOrderWaitsForVerification(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
		startNewCluster(s)
		s.ClearFaultsAndWaitForRecovery()
		s.Network.Intercept = isVerificationQuery
		restoreOrder(s, order)
		refund := s.NewKeyed(schema.Refund, "refund")
		refund.Order = order.GetOrderID()
		requireRefusal(s, refund)
		s.Network.Intercept = nil
		s.AwaitOutcome(s.Send(refund), schema.OK)
	})
}

// One order group sells while the other has not learned the result, which a new inventory leader must not compute again.
func TestStockVerificationOutlastsRestartsAndLaterSales(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		early := s.Layout.FindGroup(layout.Order, layout.HashSlot(s.NewCheckout("order", 1).Owner))
		late := 1 - early
		startUnverifiedCluster(s, func(m message.Message) bool {
			return sim.HasType(m, message.StockQuery) && m.From.Port == message.GetGroupPort(late)
		})
		requireRefusal(s, s.NewCheckout("order", 1))
		s.Network.Intercept = func(m message.Message) bool {
			return hasReplyStatus(m, commit.StockVerified) && m.To.Port == message.GetGroupPort(late)
		}
		s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
		s.RunFor(20 * time.Second)
		sim.RequireEqual("whether the other order group still waits", hasProblem(s, late, "verifying_sales"), true)
		s.RestartNodes(false, s.Nodes...)
		s.Network.Intercept = nil
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("buyer", late), sim.SKUName)), schema.PriceChanged) // Its price is 0.
	})
}

func hasReplyStatus(m message.Message, status commit.Status) bool {
	messageType, reader := m.Open()
	commit.ReadHeader(&reader)
	return messageType == message.StreamReply && commit.Status(reader.ReadUint8()) == status
}

func TestDifferentChargesStopWritesOfEveryGroupForGood(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		deposit := startUnverifiedCluster(s, isVerificationQuery)
		s.Network.Intercept = func(m message.Message) bool {
			if hasReplyStatus(m, commit.PaymentDigest) && m.To.Port == message.GetGroupPort(0) {
				m.Payload[len(m.Payload)-1]++ // the checksum
			}
			return false
		}
		for _, isReboot := range []bool{false, true} {
			s.RunFor(5 * time.Second)
			for _, group := range s.Layout.Groups {
				sim.RequireEqual("whether "+group.Name+" needs salvage", hasProblem(s, group.ID, reconcile.SalvageRequiredProblem), true)
			}
			for _, write := range []*sim.ClientRequest{
				s.NewCart(s.FindName("buyer", 0), sim.SKUName), s.NewCart(s.FindName("buyer", 1), sim.SKUName), s.NewKeyed(schema.Cancel, "cart"), s.NewSKUCreation(schema.Row{Name: otherSKU}),
			} {
				write.ExpectedRefusal = schema.SalvageRequired
				sim.RequireEqual("the code of "+write.String(), s.Execute(write).Code, schema.SalvageRequired)
			}
			s.AwaitOutcome(s.Send(deposit), schema.OK)
			s.Execute(listSKUReads(s, sim.SKUName)[0])
			s.Network.Intercept = nil
			s.RestartNodes(isReboot, s.Nodes...)
		}
	})
}
