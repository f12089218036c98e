package resize

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// stopLeadersZone sends SIGTERM to the nodes in the inventory leader's zone. Each exits exitDelay after it has ceased to lead.
func stopLeadersZone(s *sim.Scenario, exitDelay time.Duration) {
	getZone := func(n *sim.Node) byte { return "aabbc"[n.ID%layout.ReplicaCount] }
	zone := getZone(s.GetLeader(sim.InventoryGroup))
	running := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *sim.Node) bool { return n == s.Client || getZone(n) != zone })
	for _, n := range running {
		n.PostEvent(message.ReplicationPort, replication.Drain{})
	}
	s.RunUntil("the end of the drain", func() bool {
		running = slices.DeleteFunc(running, func(n *sim.Node) bool {
			isLeader := slices.ContainsFunc(s.Layout.ListHostedGroups(n.ID), func(group *layout.Group) bool { return n.GetStatus(group.ID).State == "leader" })
			if !isLeader {
				s.Schedule(exitDelay, func() { n.StopProcess(false) })
			}
			return !isLeader
		})
		return len(running) == 0
	})
}

// The member that a draining leader prefers is in its own zone, and stops too.
func TestUnkeyedWritesSucceedAcrossStopOfLeadersZone(t *testing.T) {
	for _, exitDelay := range []time.Duration{replication.TickInterval, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("exit after ", exitDelay), func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				// With a scenario's short log, a follower may be installing a snapshot, and status --can-stop would fail.
				s.RetainedLogBytes = 1 << 20
				s.RestartNodes(false, s.Nodes...)
				s.ClearFaultsAndWaitForRecovery()
				s.RunFor(2 * time.Second) // The groups move to their preferred leaders.
				runUnkeyedWrites(s, func() {
					s.RunFor(100*time.Millisecond + s.DrawDuration(replication.TickInterval))
					stopLeadersZone(s, exitDelay)
				})
			})
		})
	}
}

func TestTransferToMemberThatDrainsIsRedirected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Second)
		leader := s.GetLeader(sim.OrderGroup)
		drainUntilTransfer(s)
		s.Nodes[s.Held[0].To.Node].PostEvent(message.ReplicationPort, replication.Drain{})
		s.RunFor(time.Millisecond)
		s.ReleaseMessages()
		startedAt := s.Now
		s.AwaitNewLeader(sim.OrderGroup, leader)
		sim.RequireEqual("whether the group has stopped for less than half of MaxHandoverDelay", s.Now-startedAt < replication.MaxHandoverDelay/2, true)
	})
}

// Each transfer stops the group for a tick.
func TestTransfersAreNotRepeatedWhileAllMembersDrain(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Second)
		for _, n := range s.ListMembers(sim.OrderGroup) {
			n.PostEvent(message.ReplicationPort, replication.Drain{})
		}
		s.RunFor(4 * replication.TickInterval)
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgTimeoutNow) })
		s.RunFor(20 * replication.TickInterval)
		sim.RequireEqual("the count of transfers to draining members", len(s.Held), 0)
		s.ReleaseMessages()
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
	})
}

// On a thread of its own, the replica may have proposed a write of which the Host has no sign yet.
func TestTransferWaitsUntilReplicaRefusesUnkeyedWrites(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Second)
		leader := s.GetLeader(sim.InventoryGroup)
		leader.BlockActors(replication.TickInterval, message.GetGroupPort(sim.InventoryGroup))
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgTimeoutNow) })
		leader.PostEvent(message.ReplicationPort, replication.Drain{})
		s.RunFor(replication.TickInterval - time.Millisecond)
		sim.RequireEqual("the count of transfers before the replica has run", len(s.Held), 0)
		s.ReleaseMessages()
		s.AwaitNewLeader(sim.InventoryGroup, leader)
	})
}

// The idle gateway has not heard of the transfer, and could not know that the exited node never received a first copy.
func TestRepeatedCreationAtIdleGatewayFailsAfterPlannedStopAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		createExistingSKU := func() schema.Code {
			request, isDone := schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{{Name: sim.SKUName}}}, false
			submission := &gateway.Submission{Calls: []gateway.Call{{Group: sim.InventoryGroup, Request: request.Append(nil)}}, Timeout: gateway.DefaultTimeout}
			submission.OnDone = func() { isDone = true }
			s.Client.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
			s.RunUntil("the answer", func() bool { return isDone })
			return submission.Calls[0].Response.Code
		}
		s.RunFor(2 * time.Second)
		sim.RequireEqual("the code before the stop", createExistingSKU(), schema.OK)
		s.RunFor(2 * time.Second)
		stopLeadersZone(s, 0)
		s.RunFor(time.Second)
		code := createExistingSKU()
		sim.RequireEqual("whether the code is ok or unavailable", code == schema.OK || code == schema.Unavailable, true)
		knownissue.ExpectFailure(t, knownissue.Deterministic, code == schema.Unavailable, "the first creation after the stop is unavailable")
		sim.RequireEqual("the code of the retry", createExistingSKU(), schema.OK)
	})
}

// The creation needs a witness from the payment group, which is itself changing its leader when a whole zone stops.
func TestPlannedStopWaitsForWitnessOfCreation(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Second)
		leader := s.GetLeader(sim.InventoryGroup)
		for _, n := range s.ListMembers(sim.PaymentGroup) {
			n.BlockActors(replication.MaxHandoverDelay+100*time.Millisecond, message.GetGroupPort(sim.PaymentGroup))
		}
		request, isDone := schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{{Name: []byte("new")}}}, false
		submission := &gateway.Submission{Calls: []gateway.Call{{Group: sim.InventoryGroup, Request: request.Append(nil)}}, Timeout: gateway.DefaultTimeout}
		submission.OnDone = func() { isDone = true }
		s.Client.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
		s.RunFor(replication.TickInterval)
		leader.PostEvent(message.ReplicationPort, replication.Drain{})
		s.RunUntil("the answer", func() bool { return isDone })
		sim.RequireEqual("the code", submission.Calls[0].Response.Code, schema.OK)
		s.AwaitNewLeader(sim.InventoryGroup, leader)
	})
}

func TestReturnOfLeadershipWaitsForWitnessOfCreation(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Second)
		preferred := s.GetLeader(sim.InventoryGroup)
		preferred.StopProcess(false)
		s.AwaitNewLeader(sim.InventoryGroup, preferred)
		successor := s.GetLeader(sim.InventoryGroup)
		preferred.StartProcess()
		for i := 0; successor.GetStatus(sim.InventoryGroup).State == "leader"; i++ {
			sim.RequireEqual("whether the leadership has moved within 100 creations", i < 100, true)
			s.HoldMessages(func(m message.Message) bool {
				return m.To.Port == message.GetGroupPort(sim.PaymentGroup) && m.From.Port == message.GetGroupPort(sim.OrderGroup)
			})
			getResponse := s.SubmitAt(s.Client, sim.InventoryGroup, schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{{Name: fmt.Append(nil, "new-", i)}}})
			s.RunFor(4 * replication.MaxHandoverDelay)
			s.ReleaseMessages()
			sim.RequireEqual("the code", getResponse().Code, schema.OK)
		}
	})
}

// drainUntilTransfer returns once the order leader has sent a MsgTimeoutNow. All of those stay in s.Held.
func drainUntilTransfer(s *sim.Scenario) {
	s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgTimeoutNow) })
	s.GetLeader(sim.OrderGroup).PostEvent(message.ReplicationPort, replication.Drain{})
	s.RunUntil("the transfer", func() bool { return len(s.Held) > 0 })
}

func TestDrainingLeaderTriesAnotherFollowerAfterFailedTransfer(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunFor(2 * time.Second)
		drainUntilTransfer(s)
		failed := s.Held[0].To.Node
		s.RunUntil("a transfer to another follower", func() bool { return s.Held[len(s.Held)-1].To.Node != failed })
	})
}

// A slow set has long protocol ticks, but its nodes wait no longer for their transfers before they exit.
func TestDrainingLeaderOfSlowSetStartsTransferAtNextTick(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.LinkDelay = 200 * time.Millisecond
		s.RunFor(20 * time.Second)
		startedAt := s.Now
		drainUntilTransfer(s)
		maxDelay := 2*replication.TickInterval + 2*s.LinkDelay // The successor must first acknowledge the last entry.
		if delay := s.Now - startedAt; delay > maxDelay {
			sim.Failf("the successor was asked to take over after %v, expected at most %v", delay, maxDelay)
		}
	})
}

// The transfer takes two round trips, which here exceed MaxHandoverDelay.
func TestUnkeyedWritesSucceedAcrossTransferOnSlowLinks(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RetainedLogBytes = 1 << 20
		s.RestartNodes(false, s.Nodes...)
		s.ClearFaultsAndWaitForRecovery()
		s.LinkDelay = 120 * time.Millisecond
		s.RunFor(20 * time.Second)
		leader, isStopped := s.GetLeader(sim.InventoryGroup), false
		var codes []schema.Code
		var submitCreation func()
		startedCount := 0
		submitCreation = func() {
			startedCount++
			request := schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{{Name: fmt.Append(nil, "new-", startedCount)}}}
			submission := &gateway.Submission{Calls: []gateway.Call{{Group: sim.InventoryGroup, Request: request.Append(nil)}}, Timeout: gateway.DefaultTimeout}
			submission.OnDone = func() { codes = append(codes, submission.Calls[0].Response.Code) }
			leader.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
			s.Schedule(10*time.Millisecond, func() {
				if !isStopped {
					submitCreation()
				}
			})
		}
		leader.PostEvent(message.ReplicationPort, replication.Drain{})
		s.RunFor(replication.TickInterval)
		submitCreation()
		s.AwaitNewLeader(sim.InventoryGroup, leader)
		isStopped = true
		s.RunUntil("all answers", func() bool { return len(codes) == startedCount })
		sim.RequireEqual("the count of failed creations", len(slices.DeleteFunc(codes, func(code schema.Code) bool { return code == schema.OK })), 0)
	})
}
