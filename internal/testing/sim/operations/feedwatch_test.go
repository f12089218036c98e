package operations

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestFeedWatchReportsEachEventAndEachNewLeader(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		bucket := schema.GetFeedBucket(layout.HashSlot(sim.CustomerName))
		own, other := schema.GetPartition(bucket, schema.MaxPartitionCount), schema.GetPartition(bucket^1, schema.MaxPartitionCount)
		var token []byte
		// requireChange runs cause while the watch waits.
		requireChange := func(subject string, cause func(), expected [3]bool) {
			startedAt := s.GetTrueTime()
			getResponse := s.SubmitAt(s.Client, sim.OrderGroup, schema.Request{Operation: schema.WatchEvents, Cursor: token, Limit: 1})
			cause()
			change := sim.MustDecode(schema.DecodeFeedChange(getResponse().Body))
			token = change.Token
			isHeld := s.GetTrueTime().Sub(startedAt) >= schema.MaxWatchDuration
			sim.RequireEqual("the customer's bucket, another bucket and the expiry "+subject, [3]bool{change.Affects(own), change.Affects(other), isHeld}, expected)
		}
		requireChange("at the start", func() {}, [3]bool{true, true, false})
		requireChange("after a decline", func() { s.AwaitOutcome(s.Send(s.NewCheckout("declined", sim.InitialStock+1)), schema.OutOfStock) }, [3]bool{false, false, true})
		requireChange("after an order", func() {
			s.RunFor(100 * time.Millisecond)
			s.Send(s.NewCheckout("during", 1))
		}, [3]bool{true, false, false})
		s.AwaitOutcome(s.Send(s.NewCheckout("between", 1)), schema.OK)
		requireChange("after an order between two watches", func() {}, [3]bool{true, false, false})
		s.RestartNodes(false, s.GetLeader(sim.OrderGroup))
		s.Execute(s.NewRead(sim.OrderGroup))
		requireChange("at a new leader", func() {}, [3]bool{true, true, false})
	})
}
