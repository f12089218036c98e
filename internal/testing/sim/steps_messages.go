package sim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func IsPaymentVote(m message.Message) bool { return IsVote(m) && !IsInventoryVote(m) }

// AttemptTimeout is the coordinator's.
const AttemptTimeout = time.Second

// PrepareWithHeldVotes returns a checkout that both participants have reserved, without the coordinator knowing.
func (s *Scenario) PrepareWithHeldVotes() *ClientRequest {
	s.HoldMessages(IsVote)
	checkout := s.Send(s.NewCheckout("key", 1))
	s.AwaitPrepared(1)
	return checkout
}

func HasType(m message.Message, expected message.Type) bool {
	messageType, _ := m.Open()
	return messageType == expected
}

func IsInventoryVote(m message.Message) bool {
	return IsVote(m) && m.From.Port == message.GetGroupPort(InventoryGroup)
}

func IsBatchFor(m message.Message, group layout.GroupID) bool {
	return HasType(m, message.StreamBatch) && m.To.Port == message.GetGroupPort(group)
}

// RunUntilBetweenHeartbeats leaves over 200 ms until an idle order group's next log entry, and no batch unanswered.
func (s *Scenario) RunUntilBetweenHeartbeats() {
	s.RunFor(time.Second)
	hasHeartbeat := false
	s.Network.Intercept = func(m message.Message) bool {
		hasHeartbeat = hasHeartbeat || HasType(m, message.StreamBatch)
		return false
	}
	s.RunUntil("a heartbeat", func() bool { return hasHeartbeat })
	s.Network.Intercept = nil
	s.RunFor(100 * time.Millisecond)
}

// FindRelay returns the follower that the client uses once the leader has asked for one.
func (s *Scenario) FindRelay() (relay *Node) {
	s.needsRelays = true
	s.Network.Intercept = func(m message.Message) bool {
		if IsRelayedRequest(m) {
			relay = s.Nodes[m.To.Node]
		}
		return false
	}
	s.Execute(s.NewKeyed(schema.GetOutcome, "absent"))
	s.Execute(s.NewKeyed(schema.GetOutcome, "absent"))
	RequireEqual("whether the client uses a relay", relay != nil, true)
	return relay
}
