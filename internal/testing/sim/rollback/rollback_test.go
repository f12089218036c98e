package rollback

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func describeRollback(s *sim.Scenario, group layout.GroupID) string {
	for _, problem := range s.GetLeader(group).GetStatus(group).Problems {
		if problem.Kind == control.RolledBackProblem {
			return problem.Detail
		}
	}
	return ""
}

// requireRollbackReport waits until both sides of a stream name the group that was rolled back.
func requireRollbackReport(s *sim.Scenario, rolledBack layout.GroupID) {
	expected := s.Layout.Groups[rolledBack].Name + " was rolled back"
	participant := rolledBack
	if rolledBack == sim.OrderGroup {
		participant = sim.PaymentGroup
	}
	s.RunUntil("the problem "+expected, func() bool {
		return strings.HasPrefix(describeRollback(s, sim.OrderGroup), expected) && strings.HasPrefix(describeRollback(s, participant), expected)
	})
}

func runForEachGroup(t *testing.T, script func(s *sim.Scenario, group layout.GroupID)) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) { sim.RunScript(t, func(s *sim.Scenario) { script(s, group) }) })
	}
}

func TestRolledBackGroupRefusesUntilItsLatestDisksReturn(t *testing.T) {
	runForEachGroup(t, func(s *sim.Scenario, group layout.GroupID) {
		s.ExecuteCheckouts("before", 2)
		old := s.CopyGroup(group)
		s.ExecuteCheckouts("lost", 3)
		latest := s.CopyGroup(group)
		s.RestoreGroups(old)
		refused := []*sim.ClientRequest{s.Send(s.NewRead(group))}
		requireRollbackReport(s, group)
		refused = append(refused, s.Send(s.NewRead(group)), s.Send(s.NewCheckout("lost0", 1)), s.Send(s.NewKeyed(schema.Cancel, "lost1")))
		s.RunFor(3 * time.Second)
		for _, r := range refused {
			sim.RequireEqual("the answer to "+r.String(), r.Answer, nil)
		}
		s.RestoreGroups(latest)
		s.RunUntil("the end of the problem", func() bool { return describeRollback(s, sim.OrderGroup) == "" })
		s.ExecuteCheckouts("after", 1)
		s.RequireSold(6)
		s.CheckGuarantees()
	})
}

// The rolled-back group has later terms than the latest disks and, after a small loss, a checkpoint beyond their logs.
func TestLatestDisksThatReturnOneAtATimeKeepTheirWrites(t *testing.T) {
	for _, lostCount := range []int{1, 20} {
		runForEachGroup(t, func(s *sim.Scenario, group layout.GroupID) { returnLatestDisksInTurn(s, group, lostCount) })
	}
}

func returnLatestDisksInTurn(s *sim.Scenario, group layout.GroupID, lostCount int) {
	old := s.CopyGroup(group)
	s.ExecuteCheckouts("lost", lostCount)
	latest, members := s.CopyGroup(group), s.ListMembers(group)
	s.RestoreGroups(old)
	for range 3 {
		requireRollbackReport(s, group)
		s.RunFor(2 * time.Second)
		s.RestartNodes(true, members...)
	}
	requireWait := func() {
		s.RunFor(3 * time.Second)
		sim.RequireEqual("whether a waiting member names the cause", strings.Contains(members[1].GetStatus(group).WaitingFor, "rolled back"), true)
	}
	for _, n := range members[1:] {
		replaceDisk(s, n, latest.Images[n])
		requireWait()
	}
	s.RestartNodes(true, members...) // Only the first member's disk still has evidence of the rollback.
	requireWait()
	for _, n := range members[1:] {
		latest.Images[n] = n.Disk.Clone()
	}
	s.RestoreGroups(latest)
	s.RunUntil("the end of the problem", func() bool { return describeRollback(s, sim.OrderGroup) == "" })
	s.ExecuteCheckouts("after", 1)
	s.RequireSold(int64(lostCount) + 1)
	s.CheckGuarantees()
}

// replaceDisk reboots n from an image of another history than the one that the simulator observes.
func replaceDisk(s *sim.Scenario, n *sim.Node, image sim.DiskImage) {
	n.StopProcess(true)
	n.Disk.DiskImage, n.HasOtherHistory = image, true
	n.StartProcess()
}

func TestDiskFromAfterRestoredCopyStaysOut(t *testing.T) {
	for _, memberIndex := range []int{0, 1} { // The first member leads.
		sim.RunScript(t, func(s *sim.Scenario) {
			copies := []sim.GroupCopy{s.CopyGroup(sim.OrderGroup), s.CopyGroup(sim.InventoryGroup), s.CopyGroup(sim.PaymentGroup)}
			members := s.ListMembers(sim.OrderGroup)
			returning := members[memberIndex]
			for round := range 3 {
				s.RestartNodes(false, members...)
				s.ExecuteCheckouts(fmt.Sprint("lost", round), 1)
			}
			abandoned := s.CopyGroup(sim.OrderGroup)
			s.RestoreGroups(copies...)
			s.ExecuteCheckouts("before", 1)
			replaceDisk(s, returning, abandoned.Images[returning])
			awaitErasureRequest(s, returning)
			s.ExecuteCheckouts("after", 1)
		})
	}
}

// abandonShortHistory returns the order group's disks of a history with the present terms. The present history is
// longer, so Raft finds no conflict.
func abandonShortHistory(s *sim.Scenario) sim.GroupCopy {
	s.RetainedLogBytes, s.SegmentBytes = 1<<20, 1<<20 // A snapshot would replace a returning member's rows instead.
	copies := []sim.GroupCopy{s.CopyGroup(sim.OrderGroup), s.CopyGroup(sim.InventoryGroup), s.CopyGroup(sim.PaymentGroup)}
	s.RestartNodes(true, s.ListMembers(sim.OrderGroup)...)
	s.ExecuteCheckouts("lost", 1)
	abandoned := s.CopyGroup(sim.OrderGroup)
	s.RestoreGroups(copies...)
	s.ExecuteCheckouts("before", 10)
	s.ClearFaultsAndWaitForRecovery()
	sim.RequireEqual("the term of the second history", s.Groups[sim.OrderGroup].Term, abandoned.History.Term)
	return abandoned
}

func awaitErasureRequest(s *sim.Scenario, n *sim.Node) {
	s.RunUntil("the member to ask for its erasure", func() bool { return strings.Contains(n.GetStatus(sim.OrderGroup).WaitingFor, "erase") })
}

func TestShortAbandonedHistoryWithEqualTermsStaysOut(t *testing.T) {
	for _, isGroupRebooted := range []bool{false, true} {
		sim.RunScript(t, func(s *sim.Scenario) {
			abandoned, members := abandonShortHistory(s), s.ListMembers(sim.OrderGroup)
			returning := members[len(members)-1]
			replaceDisk(s, returning, abandoned.Images[returning])
			if isGroupRebooted {
				s.RestartNodes(true, members...)
			}
			awaitErasureRequest(s, returning)
			s.ExecuteCheckouts("after", 1)
		})
	}
}

func TestAbandonedHistoryStaysOutWhenLeaderFailsAfterFence(t *testing.T) {
	for followerIndex := range layout.ReplicaCount - 1 {
		sim.RunScript(t, func(s *sim.Scenario) {
			abandoned, leader := abandonShortHistory(s), s.GetLeader(sim.OrderGroup)
			expected := s.Execute(s.NewRead(sim.OrderGroup))
			returning := slices.DeleteFunc(s.ListMembers(sim.OrderGroup), func(n *sim.Node) bool { return n == leader })[followerIndex]
			leader.BlockActors(sim.Forever, message.GetGroupPort(sim.OrderGroup))
			replaceDisk(s, returning, abandoned.Images[returning])
			s.RunFor(150 * time.Millisecond)
			leader.StopProcess(false)
			sim.RequireEqual("the customer's orders", fmt.Sprint(s.Execute(s.NewRead(sim.OrderGroup))), fmt.Sprint(expected))
			awaitErasureRequest(s, returning)
			s.ExecuteCheckouts("after", 1)
		})
	}
}

// As a leader, the returning member would log an ID at which all others stop for good.
func TestAbandonedHistoryStaysOutBeforeAnyLeaderLogsItsID(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		abandoned, members := abandonShortHistory(s), s.ListMembers(sim.OrderGroup)
		returning, others := members[0], members[1:]
		replaceDisk(s, returning, abandoned.Images[returning])
		s.RestartNodes(true, others...)
		for _, n := range others {
			n.BlockActors(sim.Forever, message.GetGroupPort(sim.OrderGroup))
		}
		awaitErasureRequest(s, returning)
		s.RestartNodes(false, others...)
		s.ExecuteCheckouts("after", 1)
	})
}

func TestRestartedGroupStillWaitsForItsPeers(t *testing.T) {
	for group, other := range map[layout.GroupID]layout.GroupID{sim.OrderGroup: sim.PaymentGroup, sim.InventoryGroup: sim.OrderGroup, sim.PaymentGroup: sim.OrderGroup} {
		sim.RunScript(t, func(s *sim.Scenario) {
			old := s.CopyGroup(group)
			s.ExecuteCheckouts("lost", 1)
			s.ClearFaultsAndWaitForRecovery()
			for _, n := range s.ListMembers(other) {
				n.StopProcess(false)
			}
			s.RestoreGroups(old)
			s.RunFor(3 * time.Second)
			s.RestartNodes(false, s.ListMembers(group)...)
			read := s.Send(s.NewRead(group))
			s.RunFor(5 * time.Second)
			sim.RequireEqual("the answer to "+read.String(), read.Answer, nil)
		})
	}
}

func TestMismatchOutlastsRestartsAndReboots(t *testing.T) {
	runForEachGroup(t, func(s *sim.Scenario, group layout.GroupID) {
		old := s.CopyGroup(group)
		s.ExecuteCheckouts("lost", 2)
		s.ClearFaultsAndWaitForRecovery()
		s.RestoreGroups(old)
		for _, isReboot := range []bool{false, true, false} {
			requireRefusal(s, s.NewCheckout("after", 1))
			requireRollbackReport(s, group)
			s.RestartNodes(isReboot, s.Nodes...)
		}
		requireRefusal(s, s.NewRead(group))
	})
}

func TestRolledBackInventoryGroupStopsAllOrderGroups(t *testing.T) {
	const inventory layout.GroupID = 2
	sim.RunScriptOnGroups(t, 3, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		sku := s.CreateFreeSKU([]byte("free"), sim.InitialStock, schema.NoPurchaseLimit)
		old := s.CopyGroup(inventory)
		s.AwaitOutcome(s.Send(s.NewCart(s.FindName("buyer", 0), sku)), schema.OK)
		latest := s.CopyGroup(inventory)
		s.RestoreGroups(old)
		checkout := s.NewCart(s.FindName("buyer", 1), sku)
		requireRefusal(s, checkout)
		s.RestoreGroups(latest)
		s.ClearFaultsAndWaitForRecovery()
		s.AwaitOutcome(s.Send(checkout), schema.OK)
	})
}

// The order group repeats terms that its participants have already fenced, and cannot know whether it had committed the prepare.
func TestPrepareOfLostLeadershipIsResolvedOnlyByLatestDisks(t *testing.T) {
	for _, lostTermCount := range []int{1, 4} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			old := s.CopyGroup(sim.OrderGroup)
			for range lostTermCount {
				s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
				s.ClearFaultsAndWaitForRecovery()
			}
			s.HoldMessages(sim.IsVote)
			checkout := s.Send(s.NewCheckout("key", 1))
			s.AwaitPrepared(1)
			latest := s.CopyRunningGroup(sim.OrderGroup)
			s.RestoreGroups(old)
			s.Held, s.Network.Intercept = nil, nil
			requireRollbackReport(s, sim.OrderGroup)
			s.RunFor(time.Second)
			sim.RequireEqual("the number of reservations", s.CountInDoubt(sim.PaymentGroup), 1)
			s.RestoreGroups(latest)
			s.RunUntil("the end of the problem", func() bool { return describeRollback(s, sim.OrderGroup) == "" })
			s.AwaitOutcome(s.Send(checkout), schema.OK)
			s.RequireSold(1)
		})
	}
}

func TestConsistentRestoreRepeatsNoOrderIDAndInvalidatesLaterCursors(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		readEvents := func(cursor []byte) schema.Response {
			read := s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.ListEvents, Cursor: cursor, Limit: schema.MaxPageSize})
			read.ExpectedRefusal = schema.CursorInvalidated
			return s.Execute(read)
		}
		getEndCursor := func() []byte { return sim.MustDecode(schema.DecodePage(readEvents(nil).Body)).Cursor }
		s.ExecuteCheckouts("before", 1)
		earlierCursor := getEndCursor()
		copies := []sim.GroupCopy{s.CopyGroup(sim.OrderGroup), s.CopyGroup(sim.InventoryGroup), s.CopyGroup(sim.PaymentGroup)}
		s.RestartNodes(true, s.ListMembers(sim.OrderGroup)...)
		lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", 1)), schema.OK)
		laterCursor := getEndCursor()

		s.RestoreGroups(copies...)
		for i := range 5 {
			order := s.AwaitOutcome(s.Send(s.NewCheckout(fmt.Sprint("after", i), 1)), schema.OK)
			sim.RequireEqual("whether an order has the lost order's ID", order.GetOrderID() == lost.GetOrderID(), false)
			sim.RequireEqual("the answer to a cursor of the lost history", readEvents(laterCursor).Code, schema.CursorInvalidated)
		}
		sim.RequireEqual("the number of events after the earlier cursor", len(sim.MustDecode(schema.DecodePage(readEvents(earlierCursor).Body)).Items), 5)
	})
}
