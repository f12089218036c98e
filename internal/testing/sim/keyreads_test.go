package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (s *scenario) newRemoval(sku []byte, key string, quantity int64) *request {
	return s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: sku, Key: []byte(key), Amount: -quantity})
}

func newAdjustmentRead(adjustment *request) schema.Request {
	return schema.Request{Operation: schema.GetAdjustment, Owner: adjustment.Owner, Key: adjustment.Key}
}

func isDequeuedVote(m message.Message) bool {
	messageType, reader := m.Open()
	commit.ReadHeader(&reader)
	return messageType == message.StreamReply && commit.Status(reader.ReadUint8()) == commit.Dequeued
}

// The removal is between two attempts at the read, which therefore does not wait. The other adjustment's vote precedes the restock.
func TestAdjustmentKeyReadExcludesEarlierSharedVote(t *testing.T) {
	const adjustmentGroup, refundGroup = 0, 1
	runScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *scenario) {
		holdVotes := func(group layout.GroupID) {
			s.holdMessages(func(m message.Message) bool {
				return (isVote(m) || isDequeuedVote(m)) && m.To.Port == message.GetGroupPort(group)
			})
		}
		sku := s.createFreeSKU(s.findName("sku", adjustmentGroup), 1, schema.NoPurchaseLimit)
		holdVotes(refundGroup)
		checkout := s.send(s.newCart(s.findName("customer", refundGroup), sku))
		s.runFor(20 * time.Millisecond)
		removal := s.send(s.newRemoval(sku, "removal", 1))
		s.runFor(20 * time.Millisecond)
		s.releaseMessages()
		holdVotes(adjustmentGroup)
		s.awaitOutcome(checkout, schema.OK)
		s.runFor(600 * time.Millisecond)
		requireEqual("the number of the removal's dequeued votes", len(s.held), 1)
		s.held = nil // Without that vote, its attempt expires after 1 s.

		voter := s.send(s.newRemoval(sku, "voter", 1))
		s.runFor(20 * time.Millisecond)
		s.refundCheckout(checkout)
		s.runFor(500 * time.Millisecond)
		requireEqual("the code of the key's read", s.submitAt(s.client, adjustmentGroup, newAdjustmentRead(removal))().Code, schema.NotFound)
		s.releaseMessages()
		s.awaitOutcome(voter, schema.OutOfStock)
		s.awaitOutcome(removal, schema.OK)
	})
}

// A read ends a confirmation that has timed out, but the late reply lengthens the timeout of the next one.
func TestKeyReadsDoNotStarveDeclineAtSlowGateway(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond} {
		runScript(t, func(s *scenario) {
			s.network.intercept = func(m message.Message) bool {
				if !hasType(m, message.WaitReplies) {
					return false
				}
				s.queue.push(s.now+delay, &packet{s.nodes[m.To.Node], m, s.now})
				return true
			}
			removal := s.send(s.newRemoval(skuName, "removal", initialStock+1))
			for end := s.now + s.gatewayTimeout; removal.answer == nil && s.now < end; s.runFor(10 * time.Millisecond) {
				s.submitAt(s.getLeader(orderGroup), orderGroup, newAdjustmentRead(removal))
			}
			requireEqual("whether the removal has an answer during the reads", removal.answer != nil, true)
			s.awaitOutcome(removal, schema.OutOfStock)
		})
	}
}

// Each response after the Hold shows a read that the leader has retained.
func TestAbandonedKeyReadsExpire(t *testing.T) {
	runScript(t, func(s *scenario) {
		leader := s.getLeader(orderGroup)
		leader.postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{Decisions: true})
		removal := s.send(s.newRemoval(skuName, "removal", initialStock+1))
		s.runFor(20 * time.Millisecond)
		for range 100 {
			s.submitAt(s.client, orderGroup, newAdjustmentRead(removal))
		}
		s.runFor(15 * time.Second)
		waiting := s.submitAt(s.client, orderGroup, newAdjustmentRead(removal))
		s.runFor(3 * time.Second)
		responseCount := 0
		s.network.intercept = func(m message.Message) bool {
			responseCount += countResponses(m, schema.NotFound)
			return false
		}
		leader.postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{})
		requireEqual("the code of the waiting read", waiting().Code, schema.NotFound)
		requireEqual("the number of responses to reads", responseCount, 1)
	})
}

// The reads of a key that wait are limited, and the refusal of further ones does not limit the gateway's other reads.
func TestKeyReadsBeyondLimitAreRefused(t *testing.T) {
	const maxDeferredKeyReadCount = 256
	runScript(t, func(s *scenario) {
		leader := s.getLeader(orderGroup)
		leader.postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{Decisions: true})
		removal, other := s.send(s.newRemoval(skuName, "removal", initialStock+1)), s.send(s.newRemoval(skuName, "other", initialStock+1))
		s.runFor(20 * time.Millisecond)
		var reads []func() schema.Response
		for range 2 * maxDeferredKeyReadCount {
			reads = append(reads, s.submitAt(s.client, orderGroup, newAdjustmentRead(removal)))
		}
		s.runFor(50 * time.Millisecond)
		otherRead := s.submitAt(s.client, orderGroup, newAdjustmentRead(other))
		s.runFor(time.Second)
		leader.postEvent(message.GetGroupPort(orderGroup), coordinator.Hold{})
		countsByCode := map[schema.Code]int{}
		for _, read := range reads {
			countsByCode[read().Code]++
		}
		requireEqual("the number of served reads", countsByCode[schema.OK], maxDeferredKeyReadCount)
		requireEqual("the number of refused reads", countsByCode[schema.Overloaded], maxDeferredKeyReadCount)
		requireEqual("the code of the other key's read", otherRead().Code, schema.OK)
	})
}

func countResponses(m message.Message, code schema.Code) (count int) {
	if messageType, reader := m.Open(); messageType == message.Responses {
		rpc.ReadResponseHeader(&reader)
		for _, response := range rpc.ReadResponses(&reader) {
			if response.Code == code {
				count++
			}
		}
	}
	return count
}
