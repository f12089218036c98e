package rollback

import (
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// abandonHistory returns the cluster to common, and returns copies of the disks that it leaves.
func abandonHistory(s *sim.Scenario, common []sim.GroupCopy) []sim.GroupCopy {
	s.ExecuteCheckouts("abandoned", 3)
	s.RunFor(2 * time.Second)
	abandoned := s.CopyCluster()
	s.RestoreGroups(common...)
	return abandoned
}

// abandonHistoryWithFastClocks is abandonHistory with order nodes whose clocks are a day ahead until the return.
func abandonHistoryWithFastClocks(s *sim.Scenario, common []sim.GroupCopy) []sim.GroupCopy {
	setClocks := func(offset time.Duration) {
		for _, n := range s.ListMembers(sim.OrderGroup) {
			n.SetClock(offset)
		}
	}
	setClocks(24 * time.Hour)
	s.ClearFaultsAndWaitForRecovery()
	s.RunFor(2 * time.Second)
	abandoned := s.CopyCluster()
	setClocks(0)
	s.RestoreGroups(common...)
	return abandoned
}

// splitCopies returns the copies of the replica set that has group, and those of the other one.
func splitCopies(copies []sim.GroupCopy, group layout.GroupID) (own, other []sim.GroupCopy) {
	own, other = []sim.GroupCopy{copies[sim.OrderGroup], copies[sim.InventoryGroup]}, []sim.GroupCopy{copies[sim.PaymentGroup]}
	if group == sim.PaymentGroup {
		return other, own
	}
	return own, other
}

// isKeyRepeatedAfterReturns commits a checkout, reboots the database of first and then the other one onto abandoned, and retries it.
func isKeyRepeatedAfterReturns(s *sim.Scenario, abandoned []sim.GroupCopy, first layout.GroupID) bool {
	lost := s.AwaitOutcome(s.Send(s.NewCheckout("lost", 1)), schema.OK)
	s.ClearFaultsAndWaitForRecovery()
	firstSet, secondSet := splitCopies(abandoned, first)
	s.RestoreGroups(firstSet...)
	s.RunUntil("a mismatch", func() bool { return describeRollback(s, sim.OrderGroup) != "" })
	s.RestoreGroups(secondSet...)
	s.HealFaults()
	s.RunFor(5 * time.Second)
	retry := s.Send(s.NewCheckout("lost", 1))
	s.RunFor(10 * time.Second)
	return retry.Answer != nil && s.AwaitOutcome(retry, schema.OK).Attempt != lost.Attempt
}

// Each side lacks entries that the other knows. The one whose history has served first stores the mismatch.
func TestMutualRollbackEndsWithSecondReturn(t *testing.T) {
	for _, first := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
		sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
			abandoned := abandonHistory(s, s.CopyCluster())
			sim.RequireEqual("whether the key has committed again", isKeyRepeatedAfterReturns(s, abandoned, first), false)
			requireRollbackReport(s, first)
		})
	}
}

// The abandoned history has more commits, so the counts would name the other side.
func TestReportNamesGroupOnAbandonedDisks(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
		sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
			abandoned, _ := splitCopies(abandonHistory(s, s.CopyCluster()), group)
			s.ExecuteCheckouts("current", 1)
			s.RestoreGroups(abandoned...)
			s.RunUntil("the name of the abandoned group", func() bool {
				return strings.HasPrefix(describeRollback(s, sim.OrderGroup), s.Layout.Groups[group].Name+" was rolled back")
			})
		})
	}
}

func TestAbandonedPeerWithFutureTimeLeavesNoEvidenceOnLatestDisks(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
		sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
			abandoned, _ := splitCopies(abandonHistoryWithFastClocks(s, s.CopyCluster()), group)
			s.ExecuteCheckouts("current", 1)
			latest, _ := splitCopies(s.CopyCluster(), group)
			s.RestoreGroups(abandoned...)
			s.RunUntil("a mismatch", func() bool { return describeRollback(s, sim.OrderGroup) != "" })
			requireRefusal(s, s.NewRead(sim.OrderGroup))
			s.RestoreGroups(latest...)
			s.RequireSold(1)
		})
	}
}

// A copy that has run elsewhere is started later than the cluster's last election, but the cluster has served since.
func TestHistoryThatKeepsServingOutranksLaterStartedCopy(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		common := s.CopyCluster()
		setClocks := func(offset time.Duration) {
			for _, n := range s.ListMembers(sim.OrderGroup) {
				n.SetClock(offset)
			}
		}
		// The simulator has one set of machines, so the copy runs first, with the clocks of a later time.
		setClocks(15 * time.Second)
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(2 * time.Second)
		drill, _ := splitCopies(s.CopyCluster(), sim.PaymentGroup)
		setClocks(0)
		s.RestoreGroups(common...)
		s.ExecuteCheckouts("current", 1)
		s.RunFor(25 * time.Second)
		latest, _ := splitCopies(s.CopyCluster(), sim.PaymentGroup)
		s.RestoreGroups(drill...)
		s.RunUntil("a mismatch", func() bool { return describeRollback(s, sim.OrderGroup) != "" })
		s.RunFor(2 * time.Second)
		s.RestoreGroups(latest...)
		s.RequireSold(1)
	})
}
