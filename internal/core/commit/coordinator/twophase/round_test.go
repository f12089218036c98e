package twophase_test

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase/twophasetest"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/model/layout"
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

func TestPipelineClockingWaitsOnlyWhileBatchesQueue(t *testing.T) {
	f := twophasetest.NewFixture(twophasetest.FirstInventory)
	group := layout.Group{ID: twophasetest.FirstInventory, Kind: layout.Inventory}
	tracker := leaders.NewTracker(layout.New(nil, 1), f.Outbox)
	s := twophase.NewStream(twophase.StreamOptions{Participant: &group, Outbox: f.Outbox, Tracker: tracker, Clocking: twophase.PipelineClocking})
	f.AddStream(s)
	for _, test := range []struct {
		latency    time.Duration
		batchCount int
	}{{5 * time.Millisecond, 3}, {15 * time.Millisecond, 1}, {5 * time.Millisecond, 3}} {
		batchCount := 0
		for range 50 {
			for batchCount = 0; batchCount < 10; batchCount++ {
				if s.AddItem(f.Now, []byte{0}); !f.StartRound(f.Now) {
					break
				}
			}
			for f.Now = f.Now.Add(test.latency); s.HasUnanswered(); {
				s.MarkAnswered(f.Now, s.GetFirstNumber())
			}
		}
		if batchCount != test.batchCount {
			t.Errorf("%d batches are unanswered at a latency of %v, expected %d", batchCount, test.latency, test.batchCount)
		}
	}
}
