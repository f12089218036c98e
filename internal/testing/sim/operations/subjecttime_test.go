package operations

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// A futureCredit stands for the refund of an order that a wrong clock of an earlier release has stamped.
const futureCredit = schema.GetCharge

var subjectTime = time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

func init() {
	operation.Register(&operation.Spec{
		Operation: futureCredit, KeyScope: operation.CustomerKey,
		Plan: func(plan *operation.Plan, request *schema.Request, _ []byte) {
			plan.AddAccountChange(commit.Supply, request.Owner, 1)
			plan.MinCreatedAt = subjectTime
		},
	})
}

func TestWriteFollowsItsSubjectWithoutAdvancingGroupTime(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		response := s.SubmitAt(s.Client, sim.OrderGroup, schema.Request{Operation: futureCredit, Owner: sim.CustomerName, Key: []byte("credit")})()
		sim.RequireEqual("the time of the credit", sim.MustDecode(schema.DecodeRecord(response.Body)).CreatedAt, subjectTime)
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		order := s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		sim.RequireEqual("the year of the next order", time.UnixMilli(order.CreatedAt).UTC().Year(), s.GetTrueTime().Year())
	})
}
