package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const earlierSaleCount = 3

// emptyPaymentQuorum restarts three members on empty disks after earlierSaleCount sales.
func emptyPaymentQuorum(s *sim.Scenario) (emptyMembers, holders []*sim.Node) {
	s.ExecuteCheckouts("before", earlierSaleCount)
	s.ClearFaultsAndWaitForRecovery()
	s.RunUntilBetweenHeartbeats()
	members := s.ListMembers(sim.PaymentGroup)
	s.RestartOnEmptyDisks(members[:sim.QuorumSize]...)
	s.RunFor(3 * time.Second)
	s.RequireWaitReason(sim.PaymentGroup, recovery.EmptyDisks)
	return members[:sim.QuorumSize], members[sim.QuorumSize:]
}

// rebootWithoutMembers stops the first deadCount members of group for good, and reboots the others.
func rebootWithoutMembers(s *sim.Scenario, group layout.GroupID, deadCount int) (dead, running []*sim.Node) {
	s.ExecuteCheckouts("before", earlierSaleCount)
	s.RunUntilBetweenHeartbeats()
	members := s.ListMembers(group)
	for _, n := range members[:deadCount] {
		n.StopProcess(true)
	}
	s.RestartNodes(true, members[deadCount:]...)
	s.RunFor(time.Second)
	s.RequireWaitReason(group, recovery.MissingReports)
	return members[:deadCount], members[deadCount:]
}

func requireNoLeader(s *sim.Scenario, group layout.GroupID, reason recovery.WaitReason) {
	sim.RequireEqual("whether the group has a leader", s.HasLeader(group), false)
	s.RequireWaitReason(group, reason)
}

func TestRecoverQuorumGivesUpDeadMembersForGood(t *testing.T) {
	for _, group := range sim.ScenarioGroups {
		for _, deadCount := range []int{1, 2} {
			sim.RunScenario(t, func(s *sim.Scenario) {
				dead, running := rebootWithoutMembers(s, group, deadCount)
				s.PostGiveUpDisks(dead...)
				s.ExecuteCheckouts("after", 1)
				s.RestartNodes(true, running...)
				s.ExecuteCheckouts("rebooted", 1)
				s.RequireSold(earlierSaleCount + 2)
			})
		}
	}
}

func TestMemberThatHasReturnedIsAwaitedAgain(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		dead, running := rebootWithoutMembers(s, sim.OrderGroup, 1)
		s.PostGiveUpDisks(dead...)
		s.ExecuteCheckouts("after", 1)
		s.ClearFaultsAndWaitForRecovery()
		sim.RequireEqual("the number of lost members", len(running[0].GetStatus(sim.OrderGroup).LostMembers), 0)
		dead[0].StopProcess(true)
		s.RestartNodes(true, running...)
		s.RunFor(time.Minute)
		requireNoLeader(s, sim.OrderGroup, recovery.MissingReports)
	})
}

// The group has a leader when the operator gives up the dead member, so the later power failure needs no operator.
func TestMemberThatIsGivenUpBesideLeaderIsNotAwaitedLater(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.PaymentGroup)
		members[0].StopProcess(true)
		s.RunRecoverQuorum(time.Second, members[0])
		s.ExecuteCheckouts("before", 1)
		s.RestartNodes(true, members[1:]...)
		s.ExecuteCheckouts("after", 1)
		s.RequireSold(2)
	})
}

func TestRecoverQuorumContinuesFromLongestLog(t *testing.T) {
	for _, group := range sim.ScenarioGroups {
		sim.RunScenario(t, func(s *sim.Scenario) {
			members := s.CommitOnQuorum(group, "key")
			lost := members[1:4] // Only the leader keeps the checkout.
			s.RestartNodes(true, members[0], members[4])
			s.RestartOnEmptyDisks(lost...)
			s.HealFaults()
			s.RunRecoverQuorum(time.Second, lost...)
			s.RequireSold(1)
		})
	}
}

func TestRepeatedRecoverQuorumElectsLeaderAfterOneTermGap(t *testing.T) {
	for _, interval := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			emptyMembers, _ := emptyPaymentQuorum(s)
			s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
			s.RunRecoverQuorum(time.Second, emptyMembers...)
			term := emptyMembers[0].GetStatus(sim.PaymentGroup).Term
			s.RunRecoverQuorum(10*time.Second, emptyMembers...)
			sim.RequireEqual("the term after the repeats", emptyMembers[0].GetStatus(sim.PaymentGroup).Term, term)
			s.Held = nil
			s.ReleaseMessages()
			s.RunUntil("the verification of the empty disks", func() bool {
				s.PostGiveUpDisks(emptyMembers...)
				s.RunFor(interval)
				return !slices.ContainsFunc(emptyMembers, (*sim.Node).IsRecovering)
			})
			s.RequireSold(earlierSaleCount)
		})
	}
}

// The holders neither reply nor refuse their connections, as during a pause, and the named members restart meanwhile.
func TestNoTimerGivesUpUnnamedMember(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			emptyMembers, holders := emptyPaymentQuorum(s)
			s.SplitNetwork(emptyMembers, holders, sim.Forever)
			for range 3 {
				s.RestartNodes(isReboot, emptyMembers...)
				s.RunRecoverQuorum(40*time.Second, emptyMembers...)
				sim.RequireEqual("whether the group has a leader", s.HasLeader(sim.PaymentGroup), false)
			}
			s.SplitNetwork(emptyMembers, holders[:1], 0)
			s.RunRecoverQuorum(40*time.Second, emptyMembers...)
			requireNoLeader(s, sim.PaymentGroup, recovery.MissingReports)
			s.RequireSold(earlierSaleCount)
		})
	}
}

func TestRecoverQuorumSurvivesRebootsBeforeElection(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			emptyMembers, holders := emptyPaymentQuorum(s)
			emptyMembers[0].StopProcess(true)
			s.RunFor(time.Second)
			s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
			s.PostGiveUpDisks(emptyMembers...)
			s.RunFor(delay)
			s.RestartNodes(true, slices.Concat(emptyMembers[1:], holders)...)
			s.Held = nil
			s.ReleaseMessages()
			s.ExecuteCheckouts("after", 1)
			s.RequireSold(earlierSaleCount + 1)
		})
	}
}

func TestRecoverQuorumGivesUpNoUnnamedDamagedDisk(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		emptyMembers, _ := emptyPaymentQuorum(s)
		s.RunRecoverQuorum(time.Minute, emptyMembers[1:]...)
		requireNoLeader(s, sim.PaymentGroup, recovery.EmptyDisks)
		s.PostGiveUpDisks(emptyMembers[0])
		s.RequireSold(earlierSaleCount)
	})
}

func TestRecoverQuorumLeavesRunningMemberWithIntactLogAlone(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		_, running := rebootWithoutMembers(s, sim.OrderGroup, 1)
		s.RunRecoverQuorum(3*time.Second, running[0])
		for _, n := range running {
			sim.RequireEqual("the number of lost members", len(n.GetStatus(sim.OrderGroup).LostMembers), 0)
		}
		requireNoLeader(s, sim.OrderGroup, recovery.MissingReports)
	})
}

func TestRecoverQuorumNeedsThreeRunningMembers(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		dead, _ := rebootWithoutMembers(s, sim.PaymentGroup, sim.QuorumSize)
		s.RunRecoverQuorum(3*time.Second, dead...)
		requireNoLeader(s, sim.PaymentGroup, recovery.TooFewMembers)
		s.RestartOnEmptyDisks(dead[0])
		s.RunRecoverQuorum(time.Second, dead...)
		s.ExecuteCheckouts("after", 1)
		s.RestartOnEmptyDisks(dead[1:]...)
		s.RequireSold(earlierSaleCount + 1)
	})
}

// appendUncommittedTail leaves entries on the leader of the payment group alone. No disk shows whether they are committed.
func appendUncommittedTail(s *sim.Scenario) (leader *sim.Node, others []*sim.Node) {
	s.RunUntilBetweenHeartbeats()
	leader, others = s.GetLeader(sim.PaymentGroup), s.ListFollowers(sim.PaymentGroup)
	s.SplitNetwork([]*sim.Node{leader}, s.Nodes, sim.Forever)
	s.SendCall(s.NewRead(sim.PaymentGroup), leader) // The read adds an entry.
	s.RunFor(20 * time.Millisecond)
	s.RestartNodes(true, others...)
	return leader, others
}

func requireExclusionUntilErasure(s *sim.Scenario, returning *sim.Node) {
	lastIndex := returning.Process.Logs[sim.PaymentGroup].LastIndex
	s.RunFor(15 * time.Second)
	sim.RequireEqual("whether the returned member stays out", returning.IsWaitingFor(sim.PaymentGroup, recovery.DivergedHistory), true)
	sim.RequireEqual("the last index of its log", returning.Process.Logs[sim.PaymentGroup].LastIndex, lastIndex)
	s.RestartOnEmptyDisks(returning)
}

func TestGivenUpDiskWithLongerLogIsNotOverwritten(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		for _, saleCount := range []int{1, 20} { // The second count truncates the leader's log.
			t.Run(fmt.Sprintf("rebooted %t, %d sales", isRebooted, saleCount), func(t *testing.T) {
				sim.RunScenario(t, func(s *sim.Scenario) {
					returning, others := appendUncommittedTail(s)
					s.RunRecoverQuorum(time.Second, returning)
					s.ExecuteCheckouts("after", saleCount)
					s.RestartNodes(true, others...) // The protection must outlive the processes and another recovery.
					s.ExecuteCheckouts("rebooted", 1)
					if isRebooted {
						s.RestartNodes(true, returning)
					}
					s.HealFaults()
					requireExclusionUntilErasure(s, returning)
					s.RequireSold(int64(saleCount) + 1)
				})
			})
		}
	}
}

// returnBeforeElection has a given-up disk with the longest log verified by the others' reports, and keeps holding all campaigns.
func returnBeforeElection(s *sim.Scenario) *sim.Node {
	returning, _ := appendUncommittedTail(s)
	s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
	s.RunRecoverQuorum(time.Second, returning)
	s.RestartNodes(true, returning)
	s.HealFaults()
	s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
	s.RunUntil("the verification", func() bool { return !returning.IsRecovering() })
	return returning
}

// The disk misses the election, and returns after the leader has truncated its log.
func TestGivenUpDiskThatReturnsBeforeElectionRefusesSnapshot(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		const saleCount = 20
		returning := returnBeforeElection(s)
		s.SplitNetwork([]*sim.Node{returning}, s.Nodes, sim.Forever)
		s.Held = nil
		s.ReleaseMessages()
		s.ExecuteCheckouts("after", saleCount)
		s.RunFor(3 * time.Second)
		s.HealFaults()
		requireExclusionUntilErasure(s, returning)
		s.RequireSold(saleCount)
	})
}

// The disk loses the election to a log that the others chose without it.
func TestGivenUpDiskThatReturnsBeforeElectionIsNotOverwritten(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		returning := returnBeforeElection(s)
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Node == returning.ID && sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote)
		})
		requireExclusionUntilErasure(s, returning)
		s.Held = nil
		s.ReleaseMessages()
		s.AwaitOutcome(s.Send(s.NewCheckout("after", 1)), schema.OK)
	})
}

// The operator names members that still serve on the other side of a partition.
func TestMembersThatWereGivenUpByMistakeKeepTheirWrites(t *testing.T) {
	for _, group := range sim.ScenarioGroups {
		sim.RunScenario(t, func(s *sim.Scenario) {
			members := s.CommitOnQuorum(group, "key")
			holders, others := members[:sim.QuorumSize], members[sim.QuorumSize:]
			s.RestartNodes(true, others...)
			s.RunRecoverQuorum(3*time.Second, holders...)
			sim.RequireEqual("the number of lost members", len(others[0].GetStatus(group).LostMembers), len(holders))
			s.ExecuteCheckouts("partitioned", 1)
			s.RequireSold(2)
		})
	}
}

// The deposed leader's entries reach beyond the index of the first entry after the term gap, but its log is not the longest.
func TestUnnamedMemberWithDeposedLeadersEntriesRejoins(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.RetainedLogBytes = 1 << 20 // A snapshot would replace the entries instead.
		s.RestartNodes(false, s.ListMembers(sim.PaymentGroup)...)
		s.ClearFaultsAndWaitForRecovery()
		deposed := s.GetLeader(sim.PaymentGroup)
		s.SplitNetwork([]*sim.Node{deposed}, s.Nodes, sim.Forever)
		for range 30 { // Each read adds an entry that cannot commit.
			s.SendCall(s.NewRead(sim.PaymentGroup), deposed)
			s.RunFor(4 * time.Millisecond)
		}
		s.AwaitNewLeader(sim.PaymentGroup, deposed)
		s.RunFor(50 * time.Millisecond)
		lastIndex := s.GetLeader(sim.PaymentGroup).Process.Logs[sim.PaymentGroup].LastIndex
		sim.RequireEqual("whether the deposed leader has the higher last index", deposed.Process.Logs[sim.PaymentGroup].LastIndex > lastIndex, true)
		followers := s.ListFollowers(sim.PaymentGroup)
		dead := followers[slices.IndexFunc(followers, func(n *sim.Node) bool { return n != deposed })]
		s.RestartNodes(true, s.ListMembers(sim.PaymentGroup)...)
		dead.StopProcess(true)
		s.SplitNetwork([]*sim.Node{deposed}, s.Nodes, 0)
		s.RunRecoverQuorum(2*time.Second, dead)
		sim.RequireEqual("the state of the deposed leader", deposed.IsRecovering(), false)
		s.ExecuteCheckouts("after", 1)
	})
}
