package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// A checkout is on exactly three replicas. One of them loses it, and the other two are unreachable.
func TestDamagedHolderOfCommitElectsNoLeader(t *testing.T) {
	for name, damage := range map[string]sim.DamageType{"empty": sim.Emptied, "old": sim.RolledBack} {
		for _, isReboot := range []bool{false, true} {
			for role, damagedIndex := range map[string]int{"leader": 0, "follower": 1} {
				t.Run(fmt.Sprintf("%s disk of a %s, reboot %t", name, role, isReboot), func(t *testing.T) {
					sim.RunScenario(t, func(s *sim.Scenario) {
						members := s.ListMembers(sim.OrderGroup)
						holders, others, damagedNode := members[:sim.QuorumSize], members[sim.QuorumSize:], members[damagedIndex]
						damagedNode.Disk.TakeBackup()
						s.SplitNetwork(holders, others, sim.Forever)
						s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
						term := s.Groups[sim.OrderGroup].Term
						s.SplitNetwork(holders, s.Nodes, sim.Forever)
						damagedNode.StopProcess(isReboot)
						damagedNode.DamageDisk(damage, damage)
						damagedNode.StartProcess()
						s.SplitNetwork([]*sim.Node{damagedNode}, s.ListOtherNodes(holders), 0)
						read := s.Send(s.NewRead(sim.OrderGroup))
						s.RunFor(3 * time.Second)
						status := damagedNode.GetStatus(sim.OrderGroup)
						sim.RequireEqual("the term of the last leader", s.Groups[sim.OrderGroup].Term, term)
						sim.RequireEqual("the answer to a read", read.Answer, nil)
						sim.RequireEqual("the damaged replica's state", status.State, "recovering")
						sim.RequireEqual("whether it says what it waits for", status.WaitingFor != "", true)
						s.RequireSold(1)
					})
				})
			}
		}
	}
}

// The leader probes a lagging follower with every heartbeat, and each reply waits in memory until the disk is writable.
func TestFollowerWithFullDiskQueuesBoundedReplies(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.RetainedLogBytes = 1 << 20 // A snapshot would pause the probes.
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		s.ClearFaultsAndWaitForRecovery()
		follower := s.ListOtherNodes([]*sim.Node{s.GetLeader(sim.OrderGroup)})[1]
		follower.FillDisk(sim.Forever)
		s.ExecuteCheckouts("key", 1)
		s.RunFor(30 * time.Second)
		replyCount := 0
		s.Network.Intercept = func(m message.Message) bool {
			if m.From.Node == follower.ID && sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgAppResp) {
				replyCount++
			}
			return false
		}
		follower.Disk.SetFull(false)
		s.RunFor(time.Second)
		if replyCount == 0 || replyCount > 300 {
			sim.Failf("the follower sent %d replies after its disk became writable, expected 1 to 300", replyCount)
		}
	})
}

func TestAcknowledgementFromBeforeTheFenceDoesNotStallRecovery(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.RetainedLogBytes = 1 << 20 // A snapshot would hide the stall.
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		s.ClearFaultsAndWaitForRecovery()
		damagedNode := s.ListMembers(sim.OrderGroup)[1]
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Node == damagedNode.ID && sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgAppResp)
		})
		s.ExecuteCheckouts("key", 1)
		s.RunUntil("the acknowledgement", func() bool { return len(s.Held) > 0 })
		damagedNode.StopProcess(false)
		damagedNode.DamageDisk(sim.Emptied, sim.Emptied)
		damagedNode.StartProcess()
		fenceCount := 0
		s.Network.Intercept = func(m message.Message) bool {
			if messageType, _ := m.Open(); messageType == message.RecoveryFence {
				fenceCount++
				for _, acknowledgement := range s.Held {
					body, _ := sim.SplitTrailer(acknowledgement.Payload) // Its own trailer has a stale disk epoch.
					acknowledgement.Payload = slices.Concat(body, s.Groups[sim.OrderGroup].LeaderTrailer)
					s.Transmit(acknowledgement)
				}
				s.Held = nil
			}
			return false
		}
		s.RunUntil("the verification", func() bool { return !damagedNode.IsRecovering() })
		sim.RequireEqual("the number of fences", fenceCount, 1)
	})
}

// captureAndRollBack withholds all that a node sends until it sends a messageType to receiver, and then rolls back its
// disk. It returns that message once the node is verified again.
func captureAndRollBack(s *sim.Scenario, n, receiver *sim.Node, messageType pb.MessageType) message.Message {
	isAwaited := func(m message.Message) bool {
		return m.To.Node == receiver.ID && sim.IsRaftMessage(m, sim.OrderGroup, messageType)
	}
	s.HoldMessages(func(m message.Message) bool { return m.From.Node == n.ID })
	s.RunUntil(messageType.String(), func() bool { return slices.ContainsFunc(s.Held, isAwaited) })
	captured := s.Held[slices.IndexFunc(s.Held, isAwaited)]
	s.Held, s.Network.Intercept = nil, nil
	rollBack(s, n)
	s.SplitNetwork([]*sim.Node{n}, s.Nodes, 0)
	s.RunUntil("the verification", func() bool { return !n.Disk.IsDamaged[sim.OrderGroup] })
	s.RunFor(100 * time.Millisecond)
	body, _ := sim.SplitTrailer(captured.Payload) // Its own trailer has a stale disk epoch, for which it would be dropped at once.
	captured.Payload = slices.Concat(body, s.Groups[sim.OrderGroup].LeaderTrailer)
	return captured
}

// A candidate forgets its campaign, and a voter then grants that campaign's delayed request and forgets its vote.
// The delayed vote arrives when the candidate, now without a committed checkout, campaigns in the same term again.
func TestVoteForForgottenCampaignIsNotCounted(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		candidate, voter, lagging := members[1], members[2], members[3]
		candidate.Disk.TakeBackup()
		voter.Disk.TakeBackup()
		s.SplitNetwork([]*sim.Node{voter}, s.Nodes, sim.Forever)
		s.TransferLeadership(candidate)
		voteRequest := captureAndRollBack(s, candidate, voter, pb.MsgVote)
		voter.Process.Deliver(voteRequest)
		vote := captureAndRollBack(s, voter, candidate, pb.MsgVoteResp)
		s.ClearFaultsAndWaitForRecovery()

		minority, term := []*sim.Node{candidate, lagging}, s.Groups[sim.OrderGroup].Term
		s.SplitNetwork(minority, s.ListOtherNodes(minority), sim.Forever)
		s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		s.TransferLeadership(candidate)
		s.RunFor(10 * time.Millisecond)
		sim.RequireEqual("the state of the candidate", candidate.GetStatus(sim.OrderGroup).State, "candidate")
		candidate.Process.Deliver(vote)
		s.RunFor(10 * time.Millisecond)
		sim.RequireEqual("the term of the last leader", s.Groups[sim.OrderGroup].Term, term)
		s.RequireSold(1)
	})
}

// A checkout's three holders are all rolled back, never more than two at a time. The first one hears from the second
// while that is damaged, and from the third after the second has recovered and the third is damaged.
func TestReportsFromDifferentTimesGiveNoTarget(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		holders, others := members[:sim.QuorumSize], members[sim.QuorumSize:]
		third, first, second := holders[0], holders[1], holders[2]
		for _, n := range holders {
			n.Disk.TakeBackup()
		}
		s.SplitNetwork(holders, others, sim.Forever)
		s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		s.RestartNodes(false, third)
		connectOnly := func(nodes ...*sim.Node) {
			s.SplitNetwork(members, members, sim.Forever)
			s.SplitNetwork(nodes, nodes, 0)
		}
		connectOnly(first, second, others[0], others[1])
		rollBack(s, first)
		rollBack(s, second)
		s.RunFor(200 * time.Millisecond)

		connectOnly(second, third, others[0], others[1])
		s.SplitNetwork([]*sim.Node{second}, []*sim.Node{first}, 0)
		electionAt := s.Now + 200*time.Millisecond // The second holder first gets its target from reports.
		s.HoldMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return (messageType == message.RecoveryReport && m.To.Node == first.ID) ||
				(sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgPreVote) && s.Now < electionAt) ||
				(sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) && m.To.Node != second.ID)
		})
		s.RunUntil("the second holder's verification", func() bool { return !second.Disk.IsDamaged[sim.OrderGroup] })
		s.Held, s.Network.Intercept = nil, nil
		connectOnly(first, third)
		rollBack(s, third)
		s.RunFor(200 * time.Millisecond)

		term := s.Groups[sim.OrderGroup].Term
		connectOnly(first, others[0], others[1])
		s.RunFor(2 * time.Second)
		sim.RequireEqual("the term of the last leader", s.Groups[sim.OrderGroup].Term, term)
		s.RequireSold(1)
	})
}

func rollBack(s *sim.Scenario, n *sim.Node) {
	sim.RequireEqual("whether the fault model allows the damage", n.CanDamage(), true)
	n.StopProcess(true) // Without a reboot, the mark would show the damage.
	n.DamageDisk(sim.RolledBack, sim.RolledBack)
	n.StartProcess()
}

// A member that sends but does not receive asks for pre-votes forever, and can do so faster than the others' backoff.
func TestRepeatedPreVotesDoNotPreventElection(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		leader, members := s.GetLeader(sim.OrderGroup), s.Layout.Groups[sim.OrderGroup].Members
		sender := s.Nodes[members[0]] // Among equal logs, the others give way to the lowest rank.
		if sender == leader {
			sender = s.Nodes[members[1]]
		}
		s.CutLinks(s.Nodes, []*sim.Node{sender}, sim.Forever)
		s.HoldMessages(func(m message.Message) bool {
			return m.From.Node == sender.ID && sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgPreVote)
		})
		s.RunUntil("the requests", func() bool { return len(s.Held) > 0 })
		requests := s.Held
		leader.BlockActors(sim.Forever)
		s.RunUntil("a new leader", func() bool {
			for _, m := range requests {
				s.Transmit(m)
			}
			return s.GetLeader(sim.OrderGroup) != leader
		})
	})
}

func TestBlockedIdleLeaderTransfersLeadership(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.GetLeader(group).BlockActors(sim.Forever, message.GetGroupPort(group))
			s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		})
	}
}

// The check of every applied index against the other replicas is what makes this fail.
func TestPowerLossDuringApplyKeepsReplicasEqual(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		const count = 20
		for i := range count {
			checkout := s.Send(s.NewCheckout(fmt.Sprint("key", i), 1))
			s.RunFor(time.Duration(i) * 500 * time.Microsecond)
			for _, group := range s.Layout.Groups {
				s.RestartNodes(true, s.ListMembers(group.ID)[i%2])
			}
			s.AwaitOutcome(checkout, schema.OK)
			s.ClearFaultsAndWaitForRecovery()
		}
		s.RequireSold(count)
	})
}

func TestStateOlderThanLogIsNotServed(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		const count = 20
		damagedNode := s.ListMembers(sim.PaymentGroup)[1]
		damagedNode.Disk.TakeBackup()
		s.ExecuteCheckouts("key", count)
		s.RunFor(200 * time.Millisecond)
		damagedNode.StopProcess(false)
		damagedNode.DamageDisk(sim.Intact, sim.RolledBack)
		damagedNode.StartProcess()
		sim.RequireEqual("the state with a gap before the log", damagedNode.GetStatus(sim.PaymentGroup).State, "recovering")
		// The power fails between the installation of the snapshot and the reset of the log.
		for deadline := s.Now + sim.ProgressTimeout; damagedNode.GetStatus(sim.PaymentGroup).SnapshotCount == 0 && s.Now < deadline; {
			s.RunFor(s.ActorDelay / 2)
		}
		sim.RequireEqual("the number of snapshots", damagedNode.GetStatus(sim.PaymentGroup).SnapshotCount, 1)
		s.RestartNodes(true, damagedNode)
		s.RequireSold(count)
	})
}

func TestConflictingTailNeedsFewSnapshots(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		const count = 20
		leader := s.GetLeader(sim.PaymentGroup)
		s.SplitNetwork([]*sim.Node{leader}, s.Nodes, sim.Forever)
		for range 3 * count { // Each read adds an entry that cannot commit.
			s.SendCall(s.NewRead(sim.PaymentGroup), leader)
			s.RunFor(2 * time.Millisecond)
		}
		for _, r := range s.History.Requests {
			r.LastCallTime = 0 // The clients of these reads time out.
		}
		s.ExecuteCheckouts("isolated", count)
		s.RunFor(200 * time.Millisecond)
		s.SplitNetwork([]*sim.Node{leader}, s.Nodes, 0)
		s.ExecuteCheckouts("healed", count)
		s.RequireSold(2 * count)
		if snapshotCount := leader.GetStatus(sim.PaymentGroup).SnapshotCount; snapshotCount < 1 || snapshotCount > 2 {
			sim.Failf("the former leader installed %d snapshots, expected 1 or 2", snapshotCount)
		}
	})
}
