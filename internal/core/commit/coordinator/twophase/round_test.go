package twophase_test

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestBusyRoundEndsWithItsAnswersOnlyWhileMostOutcomesAreDeclines(t *testing.T) {
	f := twophasetest.NewFixture()
	for range 20 {
		startCheckout(f, "waiting")
	}
	for _, declinePercent := range []int{0, 30, 90, 30} {
		for i := range 1000 {
			code := schema.OK
			if i%10*10 < declinePercent {
				code = schema.OutOfStock
			}
			f.ConcludeAndAdvance(startCheckout(f, "ann"), code)
			f.FinishOldestProposal()
		}
		f.TakeItems(inventory)
		f.TakeItems(payment)
		if isFullInterval := f.GetRoundDeadline().Equal(f.Now.Add(message.RoundInterval)); isFullInterval != (declinePercent < 50) {
			t.Fatalf("with %d%% declines the round ends at %v, and it started at %v", declinePercent, f.GetRoundDeadline(), f.Now)
		}
	}
}
