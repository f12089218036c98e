package rollback

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestCancellationWaitsForPaymentDatabaseAsExpected(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		const outageDuration = 10 * time.Second
		for _, n := range s.ListMembers(sim.PaymentGroup) {
			n.StopProcess(false)
		}
		cancellation := s.NewKeyed(schema.Cancel, "key")
		s.SendUntilAnswered(cancellation)
		s.RunFor(outageDuration)
		knownissue.ExpectFailure(t, knownissue.Deterministic, cancellation.Answer == nil, "a cancellation is unanswered after %v", outageDuration)
		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(cancellation, schema.Cancelled)
	})
}
