package sim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// submitAt sends a write that is not part of the history. The returned function waits for its response, even an unknown one.
func (s *scenario) submitAt(n *node, group layout.GroupID, request schema.Request) func() schema.Response {
	isDone := false
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: group, Request: request.Append(nil)}}, Timeout: s.gatewayTimeout, OnDone: func() { isDone = true }}
	n.postEvent(message.GatewayPort, []*gateway.Submission{submission})
	return func() schema.Response {
		s.runUntil("the response", func() bool { return isDone })
		return submission.Calls[0].Response
	}
}

func (s *scenario) setMode(group layout.GroupID, action schema.Action) {
	s.maintain(group, schema.Maintenance{Action: action, Number: s.maintain(group, schema.Maintenance{Action: schema.GetState}).ModeVersion})
}

func newCreation(operation schema.Operation) schema.Request {
	return schema.Request{Operation: operation, Rows: []schema.Row{{Name: []byte("new"), Quantity: 1}}}
}

func newDeposit() schema.Request {
	return schema.Request{Operation: schema.Deposit, Owner: customerName, Key: []byte("key"), Amount: 1}
}

func TestResentWriteIsNotRefusedAfterItsFirstCopyApplied(t *testing.T) {
	for group, operation := range map[layout.GroupID]schema.Operation{orderGroup: schema.CreateAccounts, inventoryGroup: schema.CreateSKUs} {
		runScript(t, func(s *scenario) {
			s.holdMessages(func(m message.Message) bool {
				messageType, _ := m.Open()
				return messageType == message.Responses && m.To.Node == s.client.id && len(s.held) == 0
			})
			awaitResponse := s.submitAt(s.client, group, newCreation(operation))
			s.runUntil("the lost response", func() bool { return len(s.held) > 0 })
			s.setMode(group, schema.StopWrites)
			requireEqual("the code", awaitResponse().Code, schema.Unavailable)
			requireEqual("the code of the next request", s.submitAt(s.client, group, newCreation(operation))().Code, schema.WritesStopped)
		})
	}
}

func TestWriteIsRefusedOnlyOnceAllItsCopiesAre(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			s.setMode(orderGroup, schema.StopWrites)
			copyCount := 0
			s.holdMessages(func(m message.Message) bool {
				if !containsOperation(m, schema.Deposit) {
					return false
				}
				copyCount++
				return copyCount == 1
			})
			awaitResponse, expected := s.submitAt(s.client, orderGroup, newDeposit()), schema.Unavailable
			s.runUntil("the second copy", func() bool { return copyCount > 1 })
			s.runFor(20 * time.Millisecond)
			if isDelivered {
				s.releaseMessages()
				expected = schema.WritesStopped
			}
			requireEqual("the code", awaitResponse().Code, expected)
		})
	}
}

func TestDeposedLeaderDoesNotRefuseStoredWrite(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.setMode(orderGroup, schema.StopWrites)
		deposed := s.getLeader(orderGroup)
		s.holdMessages(func(m message.Message) bool { return m.To.Node == deposed.id && m.From.Node != deposed.id })
		s.freezeLeader(orderGroup)
		s.setMode(orderGroup, schema.ResumeWrites)
		requireEqual("the code at the new leader", s.submitAt(s.client, orderGroup, newDeposit())().Code, schema.OK)
		requireEqual("the code at the deposed leader", s.submitAt(deposed, orderGroup, newDeposit())().Code, schema.Unavailable)
	})
}

func TestCreationThatOutlivesLeadershipDoesNotCountItsRowsAsExisting(t *testing.T) {
	runScript(t, func(s *scenario) {
		leader := s.getLeader(orderGroup)
		s.holdMessages(isVote)
		awaitResponse := s.submitAt(s.client, orderGroup, newCreation(schema.CreateAccounts))
		s.runUntil("the vote", func() bool { return len(s.held) > 0 })
		s.releaseMessages()
		// The followers get the decision, but the leader does not learn that. The client still waits when it steps down.
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return m.To.Node == leader.id && m.To.Port == message.ReplicationPort || m.To.Node == s.client.id && messageType == message.LeaderHint
		})
		s.awaitNewLeader(orderGroup, leader)
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return m.To.Node == s.client.id && messageType == message.LeaderHint
		})
		s.runFor(500 * time.Millisecond)
		s.releaseMessages()
		if response := awaitResponse(); response.Code != schema.Unavailable {
			reader := codec.NewReader(response.Body)
			requireEqual("the number of created rows", reader.ReadUint(), 1)
		}
	})
}

func TestRelayedReadIsMarkedWhileWritesAreStopped(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setMode(orderGroup, schema.StopWrites)
		s.findRelay()
		isRelayed := false
		s.holdMessages(func(m message.Message) bool {
			isRelayed = isRelayed || isRelayedRequest(m)
			return false
		})
		requireEqual("the mark", s.execute(s.newKeyed(schema.GetOutcome, "absent")).IsReadOnly, true)
		requireEqual("whether the read was relayed", isRelayed, true)
		s.setMode(orderGroup, schema.ResumeWrites)
	})
}
