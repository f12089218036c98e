package backup

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func setMode(s *sim.Scenario, group layout.GroupID, action schema.Action) {
	s.Maintain(group, schema.Maintenance{Action: action, Number: s.Maintain(group, schema.Maintenance{Action: schema.GetState}).ModeVersion})
}

func newCreation(operation schema.Operation) schema.Request {
	return schema.Request{Operation: operation, Rows: []schema.Row{{Name: []byte("new"), Quantity: 1}}}
}

func newDeposit() schema.Request {
	return schema.Request{Operation: schema.Deposit, Owner: sim.CustomerName, Key: []byte("key"), Amount: 1}
}

func TestResentWriteIsNotRefusedAfterItsFirstCopyApplied(t *testing.T) {
	for group, operation := range map[layout.GroupID]schema.Operation{sim.OrderGroup: schema.CreateAccounts, sim.InventoryGroup: schema.CreateSKUs} {
		sim.RunScript(t, func(s *sim.Scenario) {
			s.HoldMessages(func(m message.Message) bool {
				messageType, _ := m.Open()
				return messageType == message.Responses && m.To.Node == s.Client.ID && len(s.Held) == 0
			})
			awaitResponse := s.SubmitAt(s.Client, group, newCreation(operation))
			s.RunUntil("the lost response", func() bool { return len(s.Held) > 0 })
			setMode(s, group, schema.StopWrites)
			sim.RequireEqual("the code", awaitResponse().Code, schema.Unavailable)
			sim.RequireEqual("the code of the next request", s.SubmitAt(s.Client, group, newCreation(operation))().Code, schema.WritesStopped)
		})
	}
}

func TestWriteIsRefusedOnlyOnceAllItsCopiesAre(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			setMode(s, sim.OrderGroup, schema.StopWrites)
			copyCount := 0
			s.HoldMessages(func(m message.Message) bool {
				if !sim.ContainsOperation(m, schema.Deposit) {
					return false
				}
				copyCount++
				return copyCount == 1
			})
			awaitResponse, expected := s.SubmitAt(s.Client, sim.OrderGroup, newDeposit()), schema.Unavailable
			s.RunUntil("the second copy", func() bool { return copyCount > 1 })
			s.RunFor(20 * time.Millisecond)
			if isDelivered {
				s.ReleaseMessages()
				expected = schema.WritesStopped
			}
			sim.RequireEqual("the code", awaitResponse().Code, expected)
		})
	}
}

func TestDeposedLeaderDoesNotRefuseStoredWrite(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		setMode(s, sim.OrderGroup, schema.StopWrites)
		deposed := s.GetLeader(sim.OrderGroup)
		s.HoldMessages(func(m message.Message) bool { return m.To.Node == deposed.ID && m.From.Node != deposed.ID })
		s.FreezeLeader(sim.OrderGroup)
		setMode(s, sim.OrderGroup, schema.ResumeWrites)
		sim.RequireEqual("the code at the new leader", s.SubmitAt(s.Client, sim.OrderGroup, newDeposit())().Code, schema.OK)
		sim.RequireEqual("the code at the deposed leader", s.SubmitAt(deposed, sim.OrderGroup, newDeposit())().Code, schema.Unavailable)
	})
}

func TestCreationThatOutlivesLeadershipDoesNotCountItsRowsAsExisting(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		leader := s.GetLeader(sim.OrderGroup)
		s.HoldMessages(sim.IsVote)
		awaitResponse := s.SubmitAt(s.Client, sim.OrderGroup, newCreation(schema.CreateAccounts))
		s.RunUntil("the vote", func() bool { return len(s.Held) > 0 })
		s.ReleaseMessages()
		// The followers get the decision, but the leader does not learn that. The client still waits when it steps down.
		s.HoldMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return m.To.Node == leader.ID && m.To.Port == message.ReplicationPort || m.To.Node == s.Client.ID && messageType == message.LeaderHint
		})
		s.AwaitNewLeader(sim.OrderGroup, leader)
		s.HoldMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return m.To.Node == s.Client.ID && messageType == message.LeaderHint
		})
		s.RunFor(500 * time.Millisecond)
		s.ReleaseMessages()
		if response := awaitResponse(); response.Code != schema.Unavailable {
			reader := codec.NewReader(response.Body)
			sim.RequireEqual("the number of created rows", reader.ReadUint(), 1)
		}
	})
}

func TestReplayLeavesStoppedGroupIdle(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.AwaitOutcome(s.Send(s.NewCardCheckout("key", sim.AvailableLine)), schema.OK)
		finishRead := s.StallNextRead(0)
		stopped := s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.StopWrites})
		store := s.GetLeader(sim.OrderGroup).Process.Stores[sim.OrderGroup]
		store.ShouldDefer = func() bool { return true }
		replay := s.Send(s.NewCardCheckout("key", sim.AvailableLine))
		s.RunFor(20 * time.Millisecond)
		store.ShouldDefer = func() bool { return false }
		sim.RequireEqual("the number of pending transactions", s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.GetState}).PendingCount, 0)
		sim.RequireEqual("whether the replay has an answer before its read", replay.Answer != nil, false)
		finishRead()
		s.AwaitOutcome(replay, schema.OK)
		s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.ResumeWrites, Number: stopped.ModeVersion})
	})
}
