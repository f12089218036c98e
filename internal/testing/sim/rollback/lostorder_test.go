package rollback

import (
	"bytes"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// restartWithLostRow makes the first row of table unreadable on all members of group, and lets the verification start.
func restartWithLostRow(s *sim.Scenario, group layout.GroupID, table state.Table) {
	s.RunFor(time.Second) // The decisions that the network passes are delivered.
	var firstKey []byte
	s.GetLeader(group).Process.Stores[group].Scan(table, nil, func(key, _ []byte) bool {
		firstKey = bytes.Clone(key)
		return false
	})
	sim.RequireEqual("whether the table has a row", firstKey != nil, true)
	s.RestartNodes(false, s.Nodes...)
	for _, n := range s.ListMembers(group) {
		n.Process.Stores[group].LostRow = sim.LostRow{Table: table, Key: firstKey}
	}
	s.Network.Intercept = nil
}

func clearLostRow(s *sim.Scenario, group layout.GroupID) {
	for _, n := range s.ListMembers(group) {
		n.Process.Stores[group].LostRow = sim.LostRow{}
	}
}

// With two order groups, the one without damage must take part too.
func TestLostOutcomeDoesNotBlockVerification(t *testing.T) {
	for _, orderGroupCount := range []int{1, 2} {
		sim.RunScriptOnGroups(t, 2, [3]int{orderGroupCount, 1, 1}, func(s *sim.Scenario) {
			group := s.Layout.FindGroup(layout.Order, layout.HashSlot(sim.CustomerName))
			startUnverifiedCluster(s, isVerificationQuery)
			restartWithLostRow(s, group, state.Outcomes)
			checkout := s.NewCheckout("order", 1)
			s.SendUntilAnswered(checkout)
			s.RunFor(8 * time.Second)
			sim.RequireEqual("whether the checkout is answered while a repair can still allow the whole comparison", checkout.Answer != nil, false)
			s.RunFor(time.Duration(orderGroupCount) * 10 * time.Second)
			sim.RequireEqual("whether a checkout that needs no lost row is answered", checkout.Answer != nil, true)
			clearLostRow(s, group)
			s.AwaitOutcome(checkout, schema.OK)
		})
	}
}

// Only the record tells a new leader whether the participant's unresolved attempt has committed.
func TestLostUndeliveredDecisionBlocksStreamAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		startNewCluster(s)
		s.ClearFaultsAndWaitForRecovery()
		s.Network.Intercept = func(m message.Message) bool { return sim.HasItem(m, commit.CommitItem) }
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Deposit, "undelivered")), schema.OK)
		restartWithLostRow(s, sim.OrderGroup, state.Outcomes)
		deposit := s.NewKeyed(schema.Deposit, "later")
		s.SendUntilAnswered(deposit)
		s.RunFor(30 * time.Second)
		knownissue.ExpectFailure(t, knownissue.Deterministic, deposit.Answer == nil, "a deposit that needs no lost row is refused")
		clearLostRow(s, sim.OrderGroup)
		s.AwaitOutcome(deposit, schema.OK)
	})
}

// startWithRestoredOrder returns a refund of the only order, which waits for the verification.
func startWithRestoredOrder(s *sim.Scenario) (refund *sim.ClientRequest) {
	order := s.AwaitOutcome(s.Send(s.NewCheckout("order", 1)), schema.OK)
	startNewCluster(s)
	s.ClearFaultsAndWaitForRecovery()
	s.Network.Intercept = isVerificationQuery
	restoreOrder(s, order)
	refund = s.NewKeyed(schema.Refund, "refund")
	refund.Order = order.GetOrderID()
	return refund
}

func TestLostChargeOrSKUDoesNotBlockVerification(t *testing.T) {
	for group, table := range map[layout.GroupID]state.Table{sim.PaymentGroup: state.Charges, sim.InventoryGroup: state.Rows} {
		sim.RunScript(t, func(s *sim.Scenario) {
			refund := startWithRestoredOrder(s)
			restartWithLostRow(s, group, table)
			s.RunFor(8 * time.Second)
			sim.RequireEqual("whether the verification waits for a repair", hasProblem(s, sim.OrderGroup, "verifying_sales"), true)
			s.RunFor(7 * time.Second)
			sim.RequireEqual("whether the verification still waits", hasProblem(s, sim.OrderGroup, "verifying_sales"), false)
			clearLostRow(s, group)
			s.AwaitOutcome(s.Send(refund), schema.OK)
		})
	}
}

func TestDifferenceBesideLostRowStopsWrites(t *testing.T) {
	for name, isAltered := range map[string]func(message.Message) bool{
		"charges": func(m message.Message) bool { return hasReplyStatus(m, commit.PartialPaymentDigest) },
		"stock": func(m message.Message) bool {
			return sim.HasType(m, message.PartialSalesQuery) && m.To.Port == message.GetGroupPort(sim.InventoryGroup)
		},
	} {
		sim.RunScript(t, func(s *sim.Scenario) {
			startUnverifiedCluster(s, isVerificationQuery)
			restartWithLostRow(s, sim.OrderGroup, state.Outcomes)
			s.Network.Intercept = func(m message.Message) bool {
				if isAltered(m) {
					m.Payload[len(m.Payload)-1]++ // the checksum, or the units of the last bucket
				}
				return false
			}
			s.RunFor(15 * time.Second)
			sim.RequireEqual("whether other "+name+" need salvage", hasProblem(s, sim.OrderGroup, reconcile.SalvageRequiredProblem), true)
			clearLostRow(s, sim.OrderGroup)
		})
	}
}
