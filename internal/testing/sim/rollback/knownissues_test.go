package rollback

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// With the lagging member's latest disk, only two disks are known to be old, so the group elects a leader. That disk then
// has committed entries of the old disks' history.
func TestLaggingLatestDiskThatReturnsFirstNeedsErasureAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := s.CopyGroup(sim.PaymentGroup)
		s.ExecuteCheckouts("everywhere", 1)
		s.ClearFaultsAndWaitForRecovery()
		members := s.CommitOnQuorum(sim.PaymentGroup, "key")
		s.RunFor(time.Second)
		s.HasSeveralHistories = true
		others, lagging := members[:len(members)-1], members[len(members)-1]
		latest := map[*sim.Node]sim.DiskImage{}
		for index, n := range members {
			latest[n] = swapDisk(n, old.Images[n], index < 2) // The reboots leave three marks.
		}
		s.HealFaults()
		s.RunFor(2 * time.Second)
		s.RequireWaitReason(sim.PaymentGroup, recovery.OldDisks)
		for _, returning := range [][]*sim.Node{{lagging}, others} {
			for _, n := range returning {
				swapDisk(n, latest[n], false)
			}
			s.HealFaults()
			s.RunFor(10 * time.Second)
		}
		isWaiting := !(&timeline{Scenario: s}).isServing(&s.Layout.Groups[sim.PaymentGroup])
		if isWaiting {
			s.RequireWaitingFor(sim.PaymentGroup, "Empty ones suffice")
			sim.RequireEqual("whether the status advises an empty disk for the lagging member", lagging.IsExcluded(), true)
			s.RestartOnEmptyDisks(lagging)
			s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
		}
		sim.RequireEqual("the balance", sim.DecodeRowState(s.Execute(s.NewRead(sim.PaymentGroup))).Quantity, sim.InitialBalance-2*sim.UnitPrice)
		knownissue.ExpectFailure(t, knownissue.Deterministic, isWaiting, "the latest disks served only after one of them was erased")
	})
}

// Two members of each set are down from before the copy, so no disk has anything from after it; see docs/concepts/fault-model.md.
func TestOldDisksBesideStoppedMembersLoseCheckoutAsExpected(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		groups, stoppedCount := []layout.GroupID{sim.OrderGroup, sim.PaymentGroup}, layout.ReplicaCount-sim.QuorumSize
		var running []*sim.Node
		for _, group := range groups {
			members := s.ListMembers(group)
			running = append(running, members[stoppedCount:]...)
			for _, n := range members[:stoppedCount] {
				n.StopProcess(false)
			}
		}
		s.RunFor(2 * time.Second)
		copies := map[*sim.Node]sim.DiskImage{}
		for _, n := range running {
			copies[n] = n.Disk.Clone()
		}
		s.RunFor(2 * time.Second)
		acknowledged := s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		s.RunFor(2 * time.Second)
		s.HasSeveralHistories = true
		for _, n := range running {
			swapDisk(n, copies[n], true)
		}
		s.HealFaults()
		retry := s.Send(s.NewCheckout("key", 1))
		s.RunFor(10 * time.Second)
		isLost := false
		if retry.Answer != nil {
			repeated := s.AwaitOutcome(retry, schema.OK)
			isLost = repeated.GetOrderID() != acknowledged.GetOrderID()
		}
		knownissue.ExpectFailure(t, knownissue.Deterministic, isLost, "the retry of an acknowledged checkout has created a second order")
	})
}

// Nothing orders the two histories, and the latest disks must not be refused for good.
func TestMutualRollbackAfterWrongClocksEndsWithSecondReturnAsExpected(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		common := s.CopyCluster()
		abandoned := abandonHistoryWithFastClocks(s, common)
		isRepeated := isKeyRepeatedAfterReturns(s, abandoned, sim.OrderGroup)
		knownissue.ExpectFailure(t, knownissue.Deterministic, isRepeated, "the key of an acknowledged checkout has committed again")
	})
}

// The marks show writes that the original disks lack, and cannot tell whether a client has made any of them.
func TestOriginalDisksStayRefusedAfterStartOfTheirCopyAsExpected(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		s.ClearFaultsAndWaitForRecovery()
		for _, n := range s.ListOtherNodes([]*sim.Node{s.Client}) {
			n.StopProcess(false)
		}
		originals := copyRunningCluster(s)
		s.HealFaults() // The nodes continue on what are now the copies.
		s.RunFor(2 * time.Second)
		restoreWithoutReboot(s, originals...)
		s.RunFor(2 * time.Second)
		s.RestartNodes(true, s.ListOtherNodes([]*sim.Node{s.Client})...)
		read := s.Send(s.NewRead(sim.OrderGroup))
		s.RunFor(10 * time.Second)
		knownissue.ExpectFailure(t, knownissue.Deterministic, read.Answer == nil, "the original disks report: %s", describeRollback(s, sim.OrderGroup))
	})
}

func copyRunningCluster(s *sim.Scenario) (copies []sim.GroupCopy) {
	for group := range layout.GroupID(len(s.Groups)) {
		copies = append(copies, s.CopyRunningGroup(group))
	}
	return copies
}

// Every disk and run directory is then as after an earlier power loss.
func TestPowerLossOfDisksThatIgnoreSyncLosesCheckoutAsExpected(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		s.ClearFaultsAndWaitForRecovery()
		written := copyRunningCluster(s)
		acknowledged := s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		s.RestoreGroups(written...)
		repeated := s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		knownissue.ExpectFailure(t, knownissue.Deterministic, repeated.Attempt != acknowledged.Attempt, "the retry of an acknowledged checkout has created a second order")
	})
}

// The third release must be able to read the log until then, and has no command for a missing position.
func TestRollbackBeforeFinalizedUpgradeEndsWithSecondReturnAsExpected(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) { // It starts at version.Initial.
		s.ClearFaultsAndWaitForRecovery()
		var copies []sim.GroupCopy
		for _, group := range sim.ScenarioGroups {
			copies = append(copies, s.CopyRunningGroup(group))
		}
		sim.RequireEqual("the checkout's code", s.SubmitAt(s.Client, sim.OrderGroup, s.NewCheckout("lost", 1).Request)().Code, schema.OK)
		s.RunFor(2 * time.Second)
		s.HasSeveralHistories = true
		orderSet, paymentSet := splitCopies(copies, sim.OrderGroup)
		s.RestoreGroups(orderSet...)
		requireRollbackReport(s, sim.OrderGroup)
		s.RunFor(time.Second)
		s.RestoreGroups(paymentSet...)
		s.RunFor(5 * time.Second)
		outcome := s.SubmitAt(s.Client, sim.OrderGroup, s.NewKeyed(schema.GetOutcome, "lost").Request)()
		knownissue.ExpectFailure(t, knownissue.Deterministic, outcome.Code == schema.NotFound, "the key of an acknowledged checkout is unused")
	})
}
