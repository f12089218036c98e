package declines

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func newRemoval(s *sim.Scenario, sku []byte, key string, quantity int64) *sim.ClientRequest {
	return s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: sku, Key: []byte(key), Amount: -quantity})
}

func newAdjustmentRead(adjustment *sim.ClientRequest) schema.Request {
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
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		holdVotes := func(group layout.GroupID) {
			s.HoldMessages(func(m message.Message) bool {
				return (sim.IsVote(m) || isDequeuedVote(m)) && m.To.Port == message.GetGroupPort(group)
			})
		}
		sku := s.CreateFreeSKU(s.FindName("sku", adjustmentGroup), 1, schema.NoPurchaseLimit)
		holdVotes(refundGroup)
		checkout := s.Send(s.NewCart(s.FindName("customer", refundGroup), sku))
		s.RunFor(20 * time.Millisecond)
		removal := s.Send(newRemoval(s, sku, "removal", 1))
		s.RunFor(20 * time.Millisecond)
		s.ReleaseMessages()
		holdVotes(adjustmentGroup)
		s.AwaitOutcome(checkout, schema.OK)
		s.RunFor(600 * time.Millisecond)
		sim.RequireEqual("the number of the removal's dequeued votes", len(s.Held), 1)
		s.Held = nil // Without that vote, its attempt expires after 1 s.

		voter := s.Send(newRemoval(s, sku, "voter", 1))
		s.RunFor(20 * time.Millisecond)
		refundCheckout(s, checkout)
		s.RunFor(500 * time.Millisecond)
		sim.RequireEqual("the code of the key's read", s.SubmitAt(s.Client, adjustmentGroup, newAdjustmentRead(removal))().Code, schema.NotFound)
		s.ReleaseMessages()
		s.AwaitOutcome(voter, schema.OutOfStock)
		s.AwaitOutcome(removal, schema.OK)
	})
}

// A read ends a confirmation that has timed out, but the late reply lengthens the timeout of the next one.
func TestKeyReadsDoNotStarveDeclineAtSlowGateway(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond} {
		sim.RunScript(t, func(s *sim.Scenario) {
			s.Network.Intercept = func(m message.Message) bool {
				if !sim.HasType(m, message.WaitReplies) {
					return false
				}
				s.Queue.Push(s.Now+delay, s.NewPacket(m))
				return true
			}
			removal := s.Send(newRemoval(s, sim.SKUName, "removal", sim.InitialStock+1))
			for end := s.Now + s.GatewayTimeout; removal.Answer == nil && s.Now < end; s.RunFor(10 * time.Millisecond) {
				s.SubmitAt(s.GetLeader(sim.OrderGroup), sim.OrderGroup, newAdjustmentRead(removal))
			}
			sim.RequireEqual("whether the removal has an answer during the reads", removal.Answer != nil, true)
			s.AwaitOutcome(removal, schema.OutOfStock)
		})
	}
}

// Each response after the DecisionFailpoint shows a read that the leader has retained.
func TestAbandonedKeyReadsExpire(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		leader := s.GetLeader(sim.OrderGroup)
		leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{Decisions: true})
		removal := s.Send(newRemoval(s, sim.SKUName, "removal", sim.InitialStock+1))
		s.RunFor(20 * time.Millisecond)
		for range 100 {
			s.SubmitAt(s.Client, sim.OrderGroup, newAdjustmentRead(removal))
		}
		s.RunFor(15 * time.Second)
		waiting := s.SubmitAt(s.Client, sim.OrderGroup, newAdjustmentRead(removal))
		s.RunFor(3 * time.Second)
		responseCount := 0
		s.Network.Intercept = func(m message.Message) bool {
			responseCount += countResponses(m, schema.NotFound)
			return false
		}
		leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{})
		sim.RequireEqual("the code of the waiting read", waiting().Code, schema.NotFound)
		sim.RequireEqual("the number of responses to reads", responseCount, 1)
	})
}

// The reads of a key that wait are limited, and the refusal of further ones does not limit the gateway's other reads.
func TestKeyReadsBeyondLimitAreRefused(t *testing.T) {
	const maxDeferredKeyReadCount = 256
	sim.RunScript(t, func(s *sim.Scenario) {
		leader := s.GetLeader(sim.OrderGroup)
		leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{Decisions: true})
		removal, other := s.Send(newRemoval(s, sim.SKUName, "removal", sim.InitialStock+1)), s.Send(newRemoval(s, sim.SKUName, "other", sim.InitialStock+1))
		s.RunFor(20 * time.Millisecond)
		var reads []func() schema.Response
		for range 2 * maxDeferredKeyReadCount {
			reads = append(reads, s.SubmitAt(s.Client, sim.OrderGroup, newAdjustmentRead(removal)))
		}
		s.RunFor(50 * time.Millisecond)
		otherRead := s.SubmitAt(s.Client, sim.OrderGroup, newAdjustmentRead(other))
		s.RunFor(time.Second)
		leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{})
		countsByCode := map[schema.Code]int{}
		for _, read := range reads {
			countsByCode[read().Code]++
		}
		sim.RequireEqual("the number of served reads", countsByCode[schema.OK], maxDeferredKeyReadCount)
		sim.RequireEqual("the number of refused reads", countsByCode[schema.Overloaded], maxDeferredKeyReadCount)
		sim.RequireEqual("the code of the other key's read", otherRead().Code, schema.OK)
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

// A read of the SKU can already have the adjustment, which is therefore ordered before any later patch.
func TestAdjustmentKeyReadWaitsForConcludedCommit(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		leader := s.GetLeader(sim.OrderGroup)
		leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{Decisions: true})
		removal := s.Send(newRemoval(s, sim.SKUName, "removal", 1))
		s.RunFor(20 * time.Millisecond)
		read := s.SubmitAt(s.Client, sim.OrderGroup, newAdjustmentRead(removal))
		s.RunFor(100 * time.Millisecond)
		leader.PostEvent(message.GetGroupPort(sim.OrderGroup), coordinator.DecisionFailpoint{})
		sim.RequireEqual("the code of the key's read", read().Code, schema.OK)
		s.AwaitOutcome(removal, schema.OK)
	})
}
