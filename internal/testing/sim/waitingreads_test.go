package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestAbandonedReadsOfRowInDoubtExpireAndBlockNoOtherRow(t *testing.T) {
	const readCount = 70_000
	runScript(t, func(s *scenario) {
		other := s.createFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
		s.getLeader(orderGroup).setHold(coordinator.Hold{Delivery: true})
		s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		unansweredCount := 0
		s.network.intercept = func(m message.Message) bool {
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
		s.gatewayTimeout = 90 * time.Millisecond
		for range readCount / 500 {
			for range 500 {
				s.send(s.newRead(inventoryGroup))
			}
			read := s.send(s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: other}))
			s.runFor(100 * time.Millisecond)
			requireEqual("whether the read of another SKU has an answer", read.answer != nil, true)
		}
		s.runFor(10 * time.Second)
		requireEqual("the number of reads that the leader retains", unansweredCount, 0)
	})
}

// readDuringStall reads a SKU in doubt for stallDuration, and then another SKU, before the decision arrives.
func (s *scenario) readDuringStall(readCount int, stallDuration time.Duration) map[schema.Code]int {
	const stepCount = 20
	other := s.createFreeSKU([]byte("other"), 1, schema.NoPurchaseLimit)
	leader := s.getLeader(orderGroup)
	leader.setHold(coordinator.Hold{Delivery: true})
	s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
	s.gatewayTimeout = 5 * time.Second
	var reads []func() schema.Response
	for range stepCount {
		for range readCount / stepCount {
			reads = append(reads, s.submitAt(s.client, inventoryGroup, schema.Request{Operation: schema.GetRow, Owner: skuName}))
		}
		s.runFor(stallDuration / stepCount)
	}
	otherRead := s.submitAt(s.client, inventoryGroup, schema.Request{Operation: schema.GetRow, Owner: other})
	requireEqual("the code of the other SKU's read", otherRead().Code, schema.OK)
	leader.setHold(coordinator.Hold{})
	countsByCode := map[schema.Code]int{}
	for _, read := range reads {
		countsByCode[read().Code]++
	}
	return countsByCode
}

func TestStallShedsNoReadsOfPopularRow(t *testing.T) {
	const readCount = 20_000
	runScript(t, func(s *scenario) {
		requireEqual("the number of served reads", s.readDuringStall(readCount, 2*time.Second)[schema.OK], readCount)
	})
}

func TestReadsOfRowBeyondLimitAreRefused(t *testing.T) {
	const readCount, maxRowReadCount = 70_000, 1 << 16
	runScript(t, func(s *scenario) {
		countsByCode := s.readDuringStall(readCount, 500*time.Millisecond)
		requireEqual("whether the reads beyond the limit were refused", countsByCode[schema.Overloaded] >= readCount-maxRowReadCount, true)
		requireEqual("the number of served or refused reads", countsByCode[schema.OK]+countsByCode[schema.Overloaded], readCount)
	})
}
