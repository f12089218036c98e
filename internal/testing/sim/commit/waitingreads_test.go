package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestAbandonedReadsOfRowInDoubtExpireAndBlockNoOtherRow(t *testing.T) {
	const readCount = 70_000
	sim.RunScript(t, func(s *sim.Scenario) {
		other := s.CreateFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
		s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		unansweredCount := 0
		s.Network.Intercept = func(m message.Message) bool {
			switch messageType, reader := m.Open(); messageType {
			case message.Requests:
				for range rpc.ReadRequests(m.From.Node, &reader) {
					unansweredCount++
				}
			case message.Responses:
				rpc.ReadResponseHeader(&reader)
				for range rpc.ReadResponses(&reader) {
					unansweredCount--
				}
			}
			return false
		}
		s.GatewayTimeout = 90 * time.Millisecond
		for range readCount / 500 {
			for range 500 {
				s.Send(s.NewRead(sim.InventoryGroup))
			}
			read := s.Send(s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: other}))
			s.RunFor(100 * time.Millisecond)
			sim.RequireEqual("whether the read of another SKU has an answer", read.Answer != nil, true)
		}
		s.RunFor(10 * time.Second)
		sim.RequireEqual("the number of reads that the leader retains", unansweredCount, 0)
	})
}

// readDuringStall reads a SKU in doubt for stallDuration, and then another SKU, before the decision arrives.
func readDuringStall(s *sim.Scenario, readCount int, stallDuration time.Duration) map[schema.Code]int {
	const stepCount = 20
	other := s.CreateFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
	leader := s.GetLeader(sim.OrderGroup)
	leader.SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
	s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
	s.GatewayTimeout = 5 * time.Second
	var reads []func() schema.Response
	for range stepCount {
		for range readCount / stepCount {
			reads = append(reads, s.SubmitAt(s.Client, sim.InventoryGroup, schema.Request{Operation: schema.GetRow, Owner: sim.SKUName}))
		}
		s.RunFor(stallDuration / stepCount)
	}
	otherRead := s.SubmitAt(s.Client, sim.InventoryGroup, schema.Request{Operation: schema.GetRow, Owner: other})
	sim.RequireEqual("the code of the other SKU's read", otherRead().Code, schema.OK)
	leader.SetDecisionFailpoint(coordinator.DecisionFailpoint{})
	countsByCode := map[schema.Code]int{}
	for _, read := range reads {
		countsByCode[read().Code]++
	}
	return countsByCode
}

func TestStallShedsNoReadsOfPopularRow(t *testing.T) {
	const readCount = 20_000
	sim.RunScript(t, func(s *sim.Scenario) {
		sim.RequireEqual("the number of served reads", readDuringStall(s, readCount, 2*time.Second)[schema.OK], readCount)
	})
}

func TestReadsOfRowBeyondLimitAreRefused(t *testing.T) {
	const readCount, maxRowReadCount = 70_000, 1 << 16
	sim.RunScript(t, func(s *sim.Scenario) {
		countsByCode := readDuringStall(s, readCount, 500*time.Millisecond)
		sim.RequireEqual("whether the reads beyond the limit were refused", countsByCode[schema.Overloaded] >= readCount-maxRowReadCount, true)
		sim.RequireEqual("the number of served or refused reads", countsByCode[schema.OK]+countsByCode[schema.Overloaded], readCount)
	})
}
