package commit

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const pageSize = 1000

func newLookup(names ...[]byte) schema.Request {
	return schema.Request{Operation: schema.ListRows, Names: names, Limit: pageSize}
}

// commitWithoutDelivery leaves a committed checkout in doubt at its participants, until resumeDelivery.
func commitWithoutDelivery(s *sim.Scenario) (resumeDelivery func()) {
	leader := s.GetLeader(sim.OrderGroup)
	leader.SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
	s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
	return func() { leader.SetDecisionFailpoint(coordinator.DecisionFailpoint{}) }
}

func TestLookupOfAccountsWaitsOnlyForItsOwnRows(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.GatewayTimeout = 5 * time.Second
		getBalance := func(response schema.Response) int64 {
			return sim.MustDecode(schema.DecodeRow(sim.MustDecode(schema.DecodePage(response.Body)).Items[0])).Quantity
		}
		lookup := newLookup([]byte("absent"), sim.CustomerName)
		initialBalance := getBalance(s.SubmitAt(s.Client, sim.PaymentGroup, lookup)())
		resumeDelivery := commitWithoutDelivery(s)
		awaitLookup := s.SubmitAt(s.Client, sim.PaymentGroup, lookup)
		sim.RequireEqual("the code of another account's lookup", s.SubmitAt(s.Client, sim.PaymentGroup, newLookup([]byte("other")))().Code, schema.OK)
		s.RunFor(time.Second)
		resumeDelivery()
		sim.RequireEqual("whether the balance includes the checkout", getBalance(awaitLookup()) < initialBalance, true)
	})
}

// requirePromptBulkReads sends read to group, between the bulk requests of sendWaiting.
func requirePromptBulkReads(s *sim.Scenario, group layout.GroupID, read schema.Request, sendWaiting func()) {
	for step := range 16 {
		s.GatewayTimeout = 5 * time.Second
		sendWaiting()
		s.RunFor(400 * time.Millisecond)
		if s.GatewayTimeout = 200 * time.Millisecond; step >= 4 {
			sim.RequireEqual(fmt.Sprint("the code of the read in step ", step), s.SubmitAt(s.Client, group, read)().Code, schema.OK)
		}
	}
}

func TestBulkReadsOfRowInDoubtDelayNoOtherLookup(t *testing.T) {
	for name, test := range map[string]struct {
		group   layout.GroupID
		waiting schema.Request
	}{
		"SKUs":               {sim.InventoryGroup, newLookup(sim.SKUName)},
		"accounts":           {sim.PaymentGroup, newLookup(sim.CustomerName)},
		"all accounts":       {sim.PaymentGroup, newLookup()},
		"customer's charges": {sim.PaymentGroup, schema.Request{Operation: schema.ListCharges, Owner: sim.CustomerName, Limit: pageSize}},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				resumeDelivery := commitWithoutDelivery(s)
				s.RunFor(time.Second)
				requirePromptBulkReads(s, test.group, newLookup([]byte("other")), func() {
					for range 12 { // Their copies exceed the limit of suspended work.
						s.SubmitAt(s.Client, test.group, test.waiting)
					}
				})
				resumeDelivery()
			})
		})
	}
}

func TestCreationsInPaymentOutageDelayNoFeedPage(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.Network.Intercept = func(m message.Message) bool { return m.To.Port == message.GetGroupPort(sim.PaymentGroup) }
		s.RunFor(time.Second)
		creationCount := 0
		requirePromptBulkReads(s, sim.OrderGroup, schema.Request{Operation: schema.ListEvents, Limit: pageSize}, func() {
			creation := schema.Request{Operation: schema.CreateAccounts}
			for i := range 1000 {
				creation.Rows = append(creation.Rows, schema.Row{Name: fmt.Appendf(nil, "%060d-%d", creationCount, i)})
			}
			creationCount++
			s.SubmitAt(s.Client, sim.OrderGroup, creation)
		})
		s.RunFor(10 * time.Second)
		s.Network.Intercept = nil
	})
}
