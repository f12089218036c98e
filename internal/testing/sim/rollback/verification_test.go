package rollback

import (
	"slices"
	"testing"
	"time"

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

// startUnverifiedCluster returns the order of a cluster that has yet to compare its orders and charges, as after an upgrade.
func startUnverifiedCluster(s *sim.Scenario) schema.Record {
	startNewCluster(s)
	s.Network.Intercept = func(m message.Message) bool { return sim.HasType(m, message.PaymentDigestQuery) }
	s.RunFor(2 * time.Second)
	s.Execute(s.NewSKUCreation(schema.Row{Name: sim.SKUName, Quantity: sim.InitialStock, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	deposit := s.NewKeyed(schema.Deposit, "deposit")
	deposit.Amount = sim.InitialBalance
	s.AwaitOutcome(s.Send(deposit), schema.OK)
	return s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
}

func TestCardCheckoutsAndRefundsWaitForVerification(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		order := startUnverifiedCluster(s)
		refund := s.NewKeyed(schema.Refund, "refund")
		refund.Order = order.GetOrderID()
		card := s.NewCardCheckout("card", sim.AvailableLine)
		requireRefusal(s, refund)
		requireRefusal(s, card)
		sim.RequireEqual("whether the status names the verification", hasProblem(s, sim.OrderGroup, "verifying_payments"), true)

		// The next leader's scan includes a checkout that the payment group has only prepared.
		s.Network.Intercept = func(m message.Message) bool {
			return sim.HasType(m, message.PaymentDigestQuery) || sim.HasItem(m, commit.CommitItem)
		}
		s.ExecuteCheckouts("undelivered", 1)
		replaceLeader(s, sim.OrderGroup)
		s.Network.Intercept = func(m message.Message) bool { return sim.HasItem(m, commit.CommitItem) }
		s.RunFor(time.Second)
		s.Network.Intercept = nil
		s.AwaitOutcome(s.Send(refund), schema.OK)
		s.AwaitOutcome(s.Send(card), schema.OK)

		s.RunFor(5 * time.Second)
		s.HoldMessages(func(m message.Message) bool { return sim.HasType(m, message.PaymentDigestQuery) })
		s.RestartNodes(false, s.Nodes...)
		s.ExecuteCheckouts("later", 1)
		sim.RequireEqual("the number of queries after the verification", len(s.Held), 0)
	})
}

func TestDifferentChargesStopWritesOfEveryGroupForGood(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		startUnverifiedCluster(s)
		s.Network.Intercept = func(m message.Message) bool {
			messageType, reader := m.Open()
			if commit.ReadHeader(&reader); messageType == message.StreamReply && commit.Status(reader.ReadUint8()) == commit.PaymentDigest && m.To.Port == message.GetGroupPort(0) {
				reader.PeekRest()[0]++ // the count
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
			s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
			s.Execute(listSKUReads(s, sim.SKUName)[0])
			s.Network.Intercept = nil
			s.RestartNodes(isReboot, s.Nodes...)
		}
	})
}
