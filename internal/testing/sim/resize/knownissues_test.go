package resize

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// A cutover is a sequence of commits in several groups, each of which waits for a core.
func TestCutoverOnBusyCoresExceedsDocumentedWaitAsExpected(t *testing.T) {
	const documentedWait, coreWait = 400 * time.Millisecond, 10 * time.Millisecond
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.FinalizeUpgrade()
		s.ActorDelay = coreWait
		var checkoutCount int64
		measureLongestWait := func(shouldContinue func() bool) (longestWait time.Duration) {
			for ; shouldContinue(); checkoutCount++ {
				start := s.Now
				s.AwaitOutcome(s.Send(s.NewCheckout(fmt.Sprint("key-", checkoutCount), 1)), schema.OK)
				longestWait = max(longestWait, s.Now-start)
			}
			return longestWait
		}
		normalWait := measureLongestWait(func() bool { return checkoutCount < 20 })
		sim.RequireEqual("whether checkouts are fast without a resize", normalWait < documentedWait/2, true)
		s.StartMove(sim.InventoryGroup)
		longestWait := measureLongestWait(s.IsResizing)
		s.RequireSold(checkoutCount)
		knownissue.ExpectFailure(t, knownissue.Deterministic, longestWait > documentedWait, "a checkout waited %v in the resize, and at most %v before it", longestWait, normalWait)
	})
}
