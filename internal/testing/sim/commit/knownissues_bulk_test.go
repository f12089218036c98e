package commit

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// countShedResponses waits for all responses, and fails for a code that neither an overload nor an outage explains.
func countShedResponses(awaitResponses []func() schema.Response) (shedCount int) {
	for _, awaitResponse := range awaitResponses {
		switch code := awaitResponse().Code; code {
		case schema.Overloaded:
			shedCount++
		case schema.OK, schema.Unavailable:
		default:
			sim.Failf("a bulk request got %v, expected ok, overloaded or unavailable", code)
		}
	}
	return shedCount
}

// The lookups of the doubt's first 500 ms fill the bulk lane's window, which only the completion of a later request rotates.
func TestLookupFloodOfRowInDoubtShedsOtherLookupsAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.GatewayTimeout = 5 * time.Second
		floodLookup, otherLookup := newLookup(sim.CustomerName), newLookup([]byte("other"))
		for i := range 500 {
			floodLookup.Names = append(floodLookup.Names, fmt.Append(nil, "other-", i))
		}
		floodLookup.Limit, otherLookup.Limit = 501, 1
		resumeDelivery := commitWithoutDelivery(s)
		var lookups []func() schema.Response
		for step := range 800 {
			s.SubmitAt(s.Client, sim.PaymentGroup, floodLookup)
			s.RunFor(10 * time.Millisecond)
			if step >= 400 && step%10 == 0 {
				lookups = append(lookups, s.SubmitAt(s.Client, sim.PaymentGroup, otherLookup))
			}
		}
		resumeDelivery()
		shedCount := countShedResponses(lookups)
		knownissue.ExpectFailure(t, knownissue.Deterministic, shedCount > 0, "%d of %d lookups of another account are shed", shedCount, len(lookups))
		s.RunFor(5 * time.Second)
		sim.RequireEqual("the code of a later lookup", s.SubmitAt(s.Client, sim.PaymentGroup, otherLookup)().Code, schema.OK)
	})
}

// submitLargeCreation sends the calls of a request with 10,000 accounts, and returns a function that waits for each response.
func submitLargeCreation(s *sim.Scenario) (awaitResponses []func() schema.Response) {
	isDone := false
	submission := &gateway.Submission{Timeout: s.GatewayTimeout, OnDone: func() { isDone = true }}
	for callIndex := range 10 {
		creation := schema.Request{Operation: schema.CreateAccounts}
		for i := range 1000 {
			creation.Rows = append(creation.Rows, schema.Row{Name: fmt.Appendf(nil, "%08d-%d", callIndex, i)})
		}
		submission.Calls = append(submission.Calls, gateway.Call{Group: sim.OrderGroup, Request: creation.Append(nil)})
		awaitResponses = append(awaitResponses, func() schema.Response {
			s.RunUntil("the creation's response", func() bool { return isDone })
			return submission.Calls[callIndex].Response
		})
	}
	s.Client.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
	return awaitResponses
}

// Waiting checkouts make each creation pause the bulk lane. Its overload then sheds part of each later creation, which renews it.
func TestCreationsBesideCheckoutsInPaymentOutageOverloadBulkLaneAsExpected(t *testing.T) {
	const stepDuration, outageStepCount = 500 * time.Millisecond, 12
	sim.RunScript(t, func(s *sim.Scenario) {
		s.GatewayTimeout = 5 * time.Second
		s.Network.Intercept = func(m message.Message) bool { return m.To.Port == message.GetGroupPort(sim.PaymentGroup) }
		var pages, laterCalls []func() schema.Response
		for step := range outageStepCount {
			for i := range 10 {
				s.Send(s.NewCheckout(fmt.Sprint("key-", step, "-", i), 1))
			}
			submitLargeCreation(s)
			pages = append(pages, s.SubmitAt(s.Client, sim.OrderGroup, schema.Request{Operation: schema.ListEvents, Limit: pageSize}))
			s.RunFor(stepDuration)
		}
		s.Network.Intercept = nil
		for step := range 6 {
			if calls := submitLargeCreation(s); step >= 4 {
				laterCalls = append(laterCalls, calls...)
			}
			s.RunFor(stepDuration)
		}
		shedPageCount, shedCallCount := countShedResponses(pages), countShedResponses(laterCalls)
		knownissue.ExpectFailure(t, knownissue.Deterministic, shedPageCount > 0, "%d of %d feed pages are shed in the outage", shedPageCount, len(pages))
		knownissue.ExpectFailure(t, knownissue.Deterministic, shedCallCount > 0, "%d of %d creation calls are shed 2 s after it", shedCallCount, len(laterCalls))
		s.RunFor(5 * time.Second)
		sim.RequireEqual("the shed calls of a creation after a pause", countShedResponses(submitLargeCreation(s)), 0)
	})
}
