package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// startStagedCheckout returns a checkout whose payment prepare waits for an inventory vote, which is held.
func startStagedCheckout(s *sim.Scenario) *sim.ClientRequest {
	s.CreateSoldOutSKU()
	s.AdjustStock(sim.ScarceLine.SKU, "restock", 1)
	s.ClearFaultsAndWaitForRecovery()
	staged := s.NewCheckout("staged", 1)
	staged.Cart.Lines = append(staged.Cart.Lines, sim.ScarceLine)
	holdFirstInventoryVote(s)
	s.Send(staged)
	s.RunUntil("the vote", func() bool { return len(s.Held) > 0 })
	return staged
}

func holdFirstInventoryVote(s *sim.Scenario) {
	s.HoldMessages(func(m message.Message) bool {
		return sim.IsInventoryVote(m) && (len(s.Held) == 0 || sim.ParseVotes(m)[0].Sequence == sim.ParseVotes(s.Held[0])[0].Sequence)
	})
}

func TestPatchBetweenTwoCheckoutsLimitsOnlyTheSecond(t *testing.T) {
	for _, test := range []struct {
		oldLimit, newLimit int64
		expected           schema.Code
	}{{schema.NoPurchaseLimit, 1, schema.PurchaseLimitExceeded}, {1, schema.NoPurchaseLimit, schema.OK}} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.SetPurchaseLimit(test.oldLimit)
			first := startStagedCheckout(s)
			s.SetPurchaseLimit(test.newLimit)
			second := s.Send(s.NewCheckout("second", 1))
			s.RunFor(50 * time.Millisecond)
			s.ReleaseMessages()
			s.AwaitOutcome(first, schema.OK)
			s.AwaitOutcome(second, test.expected)
		})
	}
}

// Lists and restores order a customer's commits by attempt, and the feed by log position.
func TestCustomerCommitsInAttemptOrder(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		first := startStagedCheckout(s)
		second := s.Send(s.NewCheckout("second", 1))
		s.RunFor(50 * time.Millisecond)
		isSecondEarlier := second.Answer != nil
		s.ReleaseMessages()
		firstID, secondID := s.AwaitOutcome(first, schema.OK).Attempt, s.AwaitOutcome(second, schema.OK).Attempt
		sim.RequireEqual("whether the second checkout has the earlier attempt", secondID.Compare(firstID) < 0, isSecondEarlier)
	})
}
