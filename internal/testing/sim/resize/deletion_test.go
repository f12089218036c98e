package resize

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func isHosting(n *sim.Node, group layout.GroupID) bool {
	return slices.ContainsFunc(n.Hosted, func(g *layout.Group) bool { return g.ID == group })
}

func TestMemberThatMissedTheResizeDeletesItsGroup(t *testing.T) {
	for _, source := range []layout.GroupID{sim.InventoryGroup, sim.PaymentGroup} {
		t.Run(fmt.Sprint("group ", source), func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				s.ExecuteCheckouts("before", 2)
				members := s.ListMembers(source)
				members[4].StopProcess(true)
				s.StartMove(source)
				s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
				s.CommitSetting("retired_group_retention", "1s")
				s.RunUntil("the deletion", func() bool {
					return !slices.ContainsFunc(members[:4], func(n *sim.Node) bool { return isHosting(n, source) })
				})
				members[4].StartProcess()
				s.RunUntil("the deletion on the member that was down", func() bool { return !isHosting(members[4], source) })
			})
		})
	}
}

func TestRetiredGroupOutlastsSuccessorWithEmptyDisks(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", 2)
		target := s.StartMove(sim.PaymentGroup)
		s.FinishResize()
		members := s.ListMembers(target)
		restoreDisks := s.StopAndSaveDisks(members, true)
		s.RestartOnEmptyDisks(members...)
		s.RunFor(10 * time.Second)
		s.CommitSetting("retired_group_retention", "1s")
		s.RunFor(10 * time.Second)
		sim.RequireEqual("the state of the source", s.Layout.Groups[sim.PaymentGroup].State, layout.RetiredGroup)
		restoreDisks()
		s.AwaitDeletion()
	})
}

func TestMembersDoNotRestartBesideDeadMemberAndFullDisk(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		desired, members := slices.Clone(s.Layout.Groups), s.ListMembers(sim.PaymentGroup)
		upper := desired[sim.PaymentGroup]
		desired[sim.PaymentGroup].EndSlot, upper.FirstSlot = layout.SlotCount/2, layout.SlotCount/2
		s.StartResize(append(desired, upper), time.Hour)
		s.FinishResize()
		slices.SortFunc(members, func(a, b *sim.Node) int { return cmp.Compare(a.ID, b.ID) })
		members[4].StopProcess(true)
		members[3].Disk.SetFull(true)
		s.RunFor(5 * time.Second)
		s.CommitSetting("retired_group_retention", "1s")
		s.AwaitDeletion()
		s.RunFor(10 * time.Second)
		hasDeleted := func(n *sim.Node) bool { return !isHosting(n, sim.PaymentGroup) }
		sim.RequireEqual("whether one of the three voters has restarted", slices.ContainsFunc(members[:3], hasDeleted), false)
		s.HealFaults()
		s.RunUntil("the restarts", func() bool { return hasDeleted(members[2]) })
	})
}

func TestRetentionLastsWhileRetiredFeedIsRead(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", 2)
		s.StartMove(sim.OrderGroup)
		s.FinishResize()
		s.CommitSetting("retired_group_retention", "10s")
		for range 8 {
			response := s.SubmitAt(s.Client, sim.OrderGroup, schema.Request{Operation: schema.ListEvents, Limit: 1})()
			sim.RequireEqual("the code of a page of the retired group's feed", response.Code, schema.OK)
			s.RunFor(4 * time.Second)
		}
		s.AwaitDeletion()
	})
}

func TestEmptyDisksDoNotCreateTargetAgain(t *testing.T) { requireTargetIsCreatedOnce(t, sim.Emptied) }

// Such a disk keeps its topology, as when only the log's volume is not mounted.
func TestDisksWithoutLogsDoNotCreateTargetAgain(t *testing.T) {
	requireTargetIsCreatedOnce(t, sim.Intact)
}

func requireTargetIsCreatedOnce(t *testing.T, stateDamage sim.DamageType) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", 2)
		s.Network.Intercept = isReshardMessage
		target := s.StartMove(sim.PaymentGroup)
		s.RunUntil("a leader of the target", func() bool { return s.HasLeader(target) })
		members := s.ListMembers(target)
		restoreDisks := s.StopAndSaveDisks(members, true)
		for _, n := range members {
			n.DamageDisk(sim.Emptied, stateDamage)
			n.StartProcess()
		}
		s.RunFor(10 * time.Second)
		for _, n := range members {
			sim.RequireEqual("whether the replica is empty", n.GetStatus(target).IsEmpty, true)
		}
		restoreDisks()
		s.FinishResize()
		s.ExecuteCheckouts("after", 2)
		s.RequireSold(4)
	})
}

func isReshardMessage(m message.Message) bool { return sim.HasType(m, message.Reshard) }

// A rebooted replica applies nothing until its peers have verified it, which those of a deleted group never do.
func TestMemberThatRebootedAfterCutoverDeletesItsGroup(t *testing.T) {
	for _, source := range []layout.GroupID{sim.InventoryGroup, sim.PaymentGroup} {
		t.Run(fmt.Sprint("group ", source), func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				s.CheckpointLogBytes, s.CheckpointInterval = 1<<30, time.Hour // A checkpoint would have the cutover.
				for _, member := range s.ListMembers(source) {
					member.StopProcess(false)
					member.StartProcess()
				}
				s.ExecuteCheckouts("before", 2)
				s.StartMove(source)
				s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
				s.RunFor(2 * time.Second)
				requireDeletionAfterReboot(s, source, func() { s.CommitSetting("retired_group_retention", "1s") })
			})
		})
	}
}

func TestMemberThatRebootedBeforeCancellationDeletesItsTarget(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.CheckpointLogBytes, s.CheckpointInterval, s.Network.Intercept = 1<<30, time.Hour, isReshardMessage
		target := s.StartMove(sim.PaymentGroup)
		s.RunUntil("a leader of the target", func() bool { return s.HasLeader(target) })
		s.RunFor(2 * time.Second)
		requireDeletionAfterReboot(s, target, s.CancelResize)
	})
}

// requireDeletionAfterReboot keeps one member of group down from before startDeletion until the others have deleted their replicas.
func requireDeletionAfterReboot(s *sim.Scenario, group layout.GroupID, startDeletion func()) {
	members := s.ListMembers(group)
	members[4].StopProcess(true)
	startDeletion()
	s.RunUntil("the deletion", func() bool {
		return !slices.ContainsFunc(members[:4], func(n *sim.Node) bool { return isHosting(n, group) })
	})
	members[4].StartProcess()
	s.RunUntil("the deletion on the member that has rebooted", func() bool { return !isHosting(members[4], group) })
}

func TestRetiredFeedReadsBlockNoReplacement(t *testing.T) {
	for _, retention := range []string{"2s", "15s"} {
		t.Run(retention, func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				s.ExecuteCheckouts("before", 2)
				s.StartMove(sim.OrderGroup)
				s.FinishResize()
				readFeed := func() {
					response := s.SubmitAt(s.Client, sim.OrderGroup, schema.Request{Operation: schema.ListEvents, Limit: 1})()
					sim.RequireEqual("the code of a page of the retired group's feed", response.Code, schema.OK)
					s.RunFor(300 * time.Millisecond)
				}
				readFeed()
				s.CommitSetting("dead_node_timeout", "10s")
				s.CommitSetting("retired_group_retention", retention)
				s.ListMembers(sim.PaymentGroup)[0].StopProcess(true)
				for deadline := s.Now + 40*time.Second; s.Now < deadline; {
					readFeed()
				}
				sim.RequireEqual("the number of replacements", s.Counters["replacements"], 1)
				s.RunFor(10 * time.Second)
				s.AwaitDeletion()
			})
		})
	}
}
