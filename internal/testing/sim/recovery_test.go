package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A checkout is on exactly three replicas. One of them loses it, and the other two are unreachable.
func TestDamagedHolderOfCommitElectsNoLeader(t *testing.T) {
	for name, damage := range map[string]damageType{"empty": emptied, "old": rolledBack} {
		for _, isReboot := range []bool{false, true} {
			for role, damagedIndex := range map[string]int{"leader": 0, "follower": 1} {
				t.Run(fmt.Sprintf("%s disk of a %s, reboot %t", name, role, isReboot), func(t *testing.T) {
					runScenario(t, func(s *scenario) {
						members := s.listMembers(orderGroup)
						holders, others, damagedNode := members[:quorumSize], members[quorumSize:], members[damagedIndex]
						damagedNode.disk.takeBackup()
						s.splitNetwork(holders, others, forever)
						s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
						term := s.groups[orderGroup].term
						s.splitNetwork(holders, s.nodes, forever)
						damagedNode.stopProcess(isReboot)
						damagedNode.damageDisk(damage, damage)
						damagedNode.startProcess()
						s.splitNetwork([]*node{damagedNode}, s.listOtherNodes(holders), 0)
						read := s.send(s.newRead(orderGroup))
						s.runFor(3 * time.Second)
						status := damagedNode.getStatus(orderGroup)
						requireEqual("the term of the last leader", s.groups[orderGroup].term, term)
						requireEqual("the answer to a read", read.answer, nil)
						requireEqual("the damaged replica's state", status.State, "recovering")
						requireEqual("whether it says what it waits for", status.WaitingFor != "", true)
						s.requireSold(1)
					})
				})
			}
		}
	}
}

func TestTrustDiskResumesGroupWithoutItsMissingMember(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeCheckouts("before", 3)
		members := s.listMembers(orderGroup)
		members[0].stopProcess(true)
		s.restartNodes(true, members[1:]...)
		checkout := s.send(s.newCheckout("after", 1))
		s.runFor(time.Second)
		requireEqual("the answer before trust-disk", checkout.answer, nil)
		for _, n := range members[1:] {
			n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: orderGroup})
		}
		s.awaitOutcome(checkout, schema.OK)
		s.requireSold(4)
	})
}

// The longest log is on a member that the operator does not trust, and the commands are seconds apart.
func TestTrustDiskOnAnyThreeMembersElectsLeader(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeCheckouts("before", 3)
		s.healAndSettle()
		members, leader := s.listMembers(orderGroup), s.getLeader(orderGroup)
		followers := slices.DeleteFunc(slices.Clone(members), func(n *node) bool { return n == leader })
		for _, n := range followers {
			n.stopProcess(true)
		}
		s.send(s.newRead(orderGroup))
		s.runFor(20 * time.Millisecond)
		s.restartNodes(true, append(followers[:quorumSize:quorumSize], leader)...)
		for _, n := range followers[:quorumSize] {
			s.runFor(5 * time.Second)
			n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: orderGroup})
		}
		s.awaitOutcome(s.send(s.newCheckout("after", 1)), schema.OK)
		s.requireSold(4)
	})
}

// loseWrites runs write, and then stops a group and rolls all of its disks and its history back to before it.
// The members in cutOff keep running with their writes, but can reach nobody for a while.
func (s *scenario) loseWrites(group layout.GroupID, write func(), cutOff ...*node) {
	h := &s.groups[group]
	index, term := len(h.committed), h.term
	for _, n := range s.listMembers(group) {
		n.disk.takeBackup()
	}
	write()
	s.healAndSettle()
	s.splitNetwork(cutOff, s.nodes, 10*time.Second)
	for _, n := range s.listMembers(group) {
		if !slices.Contains(cutOff, n) {
			n.stopProcess(true)
			n.damageDisk(rolledBack, rolledBack)
		}
	}
	s.runFor(100 * time.Millisecond)
	h.committed, h.stateHashes, h.term = h.committed[:index], h.stateHashes[:index], term
	maps.DeleteFunc(h.leaders, func(leaderTerm uint64, _ layout.NodeID) bool { return leaderTerm > term })
}

// resumeByTrustDisk starts a stopped group without its last member, whose disk it erases.
func (s *scenario) resumeByTrustDisk(group layout.GroupID) {
	members := s.listMembers(group)
	members[len(members)-1].damageDisk(emptied, emptied)
	for _, n := range members[:len(members)-1] {
		n.startProcess()
		n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: group})
	}
}

func TestCheckoutsResumeAfterTrustDiskLosesStreamPosition(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseWrites(paymentGroup, func() { s.awaitOutcome(s.send(s.newCheckout("declined", initialStock+1)), schema.OutOfStock) })
		s.resumeByTrustDisk(paymentGroup)
		s.awaitOutcome(s.send(s.newCheckout("after", 1)), schema.OK)
		s.requireSold(1)
	})
}

func TestCheckoutsResumeAfterTrustDiskLosesCoordinatorTerms(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseWrites(orderGroup, func() {
			for range 5 {
				s.restartNodes(false, s.listMembers(orderGroup)...)
				s.healAndSettle()
			}
		})
		s.resumeByTrustDisk(orderGroup)
		s.awaitOutcome(s.send(s.newCheckout("after", 1)), schema.OK)
		s.requireSold(1)
	})
}

// The leader probes a lagging follower with every heartbeat, and each reply waits in memory until the disk is writable.
func TestFollowerWithFullDiskQueuesBoundedReplies(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.retainedLogBytes = 1 << 20 // A snapshot would pause the probes.
		s.restartNodes(false, s.listMembers(orderGroup)...)
		s.healAndSettle()
		follower := s.listOtherNodes([]*node{s.getLeader(orderGroup)})[1]
		follower.fillDisk(forever)
		s.executeCheckouts("key", 1)
		s.runFor(30 * time.Second)
		replyCount := 0
		s.network.intercept = func(m message.Message) bool {
			if m.From.Node == follower.id && isRaftMessage(m, orderGroup, pb.MsgAppResp) {
				replyCount++
			}
			return false
		}
		follower.disk.setFull(false)
		s.runFor(time.Second)
		if replyCount == 0 || replyCount > 300 {
			failf("the follower sent %d replies after its disk became writable, expected 1 to 300", replyCount)
		}
	})
}

func TestAcknowledgementFromBeforeTheFenceDoesNotStallRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.retainedLogBytes = 1 << 20 // A snapshot would hide the stall.
		s.restartNodes(false, s.listMembers(orderGroup)...)
		s.healAndSettle()
		damagedNode := s.listMembers(orderGroup)[1]
		s.holdMessages(func(m message.Message) bool {
			return m.From.Node == damagedNode.id && isRaftMessage(m, orderGroup, pb.MsgAppResp)
		})
		s.executeCheckouts("key", 1)
		s.runUntil("the acknowledgement", func() bool { return len(s.held) > 0 })
		damagedNode.stopProcess(false)
		damagedNode.damageDisk(emptied, emptied)
		damagedNode.startProcess()
		fenceCount := 0
		s.network.intercept = func(m message.Message) bool {
			if messageType, _ := m.Open(); messageType == message.RecoveryFence {
				fenceCount++
				for _, acknowledgement := range s.held {
					body, _ := splitTrailer(acknowledgement.Payload) // Its own trailer has a stale disk epoch.
					acknowledgement.Payload = slices.Concat(body, s.groups[orderGroup].leaderTrailer)
					s.transmit(acknowledgement)
				}
				s.held = nil
			}
			return false
		}
		s.runUntil("the verification", func() bool { return !damagedNode.isRecovering() })
		requireEqual("the number of fences", fenceCount, 1)
	})
}

// transferLeadership gives candidate the message with which the order group's leader transfers its leadership.
func (s *scenario) transferLeadership(candidate *node) {
	payload := codec.AppendUint([]byte{byte(message.Raft), byte(orderGroup), byte(pb.MsgTimeoutNow)}, s.groups[orderGroup].term)
	candidate.process.deliver(message.Message{
		From: message.Address{Node: s.getLeader(orderGroup).id}, To: message.Address{Node: candidate.id}, Payload: slices.Concat(payload, make([]byte, 6), s.groups[orderGroup].leaderTrailer),
	})
}

// captureAndRollBack withholds all that a node sends until it sends a messageType to receiver, and then rolls back its
// disk. It returns that message once the node is verified again.
func (s *scenario) captureAndRollBack(n, receiver *node, messageType pb.MessageType) message.Message {
	isAwaited := func(m message.Message) bool {
		return m.To.Node == receiver.id && isRaftMessage(m, orderGroup, messageType)
	}
	s.holdMessages(func(m message.Message) bool { return m.From.Node == n.id })
	s.runUntil(messageType.String(), func() bool { return slices.ContainsFunc(s.held, isAwaited) })
	captured := s.held[slices.IndexFunc(s.held, isAwaited)]
	s.held, s.network.intercept = nil, nil
	s.rollBack(n)
	s.splitNetwork([]*node{n}, s.nodes, 0)
	s.runUntil("the verification", func() bool { return !n.disk.isDamaged[orderGroup] })
	s.runFor(100 * time.Millisecond)
	body, _ := splitTrailer(captured.Payload) // Its own trailer has a stale disk epoch, for which it would be dropped at once.
	captured.Payload = slices.Concat(body, s.groups[orderGroup].leaderTrailer)
	return captured
}

// A candidate forgets its campaign, and a voter then grants that campaign's delayed request and forgets its vote.
// The delayed vote arrives when the candidate, now without a committed checkout, campaigns in the same term again.
func TestVoteForForgottenCampaignIsNotCounted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(orderGroup)
		candidate, voter, lagging := members[1], members[2], members[3]
		candidate.disk.takeBackup()
		voter.disk.takeBackup()
		s.splitNetwork([]*node{voter}, s.nodes, forever)
		s.transferLeadership(candidate)
		voteRequest := s.captureAndRollBack(candidate, voter, pb.MsgVote)
		voter.process.deliver(voteRequest)
		vote := s.captureAndRollBack(voter, candidate, pb.MsgVoteResp)
		s.healAndSettle()

		minority, term := []*node{candidate, lagging}, s.groups[orderGroup].term
		s.splitNetwork(minority, s.listOtherNodes(minority), forever)
		s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		s.transferLeadership(candidate)
		s.runFor(10 * time.Millisecond)
		requireEqual("the state of the candidate", candidate.getStatus(orderGroup).State, "candidate")
		candidate.process.deliver(vote)
		s.runFor(10 * time.Millisecond)
		requireEqual("the term of the last leader", s.groups[orderGroup].term, term)
		s.requireSold(1)
	})
}

// A checkout's three holders are all rolled back, never more than two at a time. The first one hears from the second
// while that is damaged, and from the third after the second has recovered and the third is damaged.
func TestReportsFromDifferentTimesGiveNoFloor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(orderGroup)
		holders, others := members[:quorumSize], members[quorumSize:]
		third, first, second := holders[0], holders[1], holders[2]
		for _, n := range holders {
			n.disk.takeBackup()
		}
		s.splitNetwork(holders, others, forever)
		s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		s.restartNodes(false, third)
		connectOnly := func(nodes ...*node) {
			s.splitNetwork(members, members, forever)
			s.splitNetwork(nodes, nodes, 0)
		}
		connectOnly(first, second, others[0], others[1])
		s.rollBack(first)
		s.rollBack(second)
		s.runFor(200 * time.Millisecond)

		connectOnly(second, third, others[0], others[1])
		s.splitNetwork([]*node{second}, []*node{first}, 0)
		electionAt := s.now + 200*time.Millisecond // The second holder first gets its floor from reports.
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return (messageType == message.RecoveryReport && m.To.Node == first.id) ||
				(isRaftMessage(m, orderGroup, pb.MsgPreVote) && s.now < electionAt) ||
				(isRaftMessage(m, orderGroup, pb.MsgApp) && m.To.Node != second.id)
		})
		s.runUntil("the second holder's verification", func() bool { return !second.disk.isDamaged[orderGroup] })
		s.held, s.network.intercept = nil, nil
		connectOnly(first, third)
		s.rollBack(third)
		s.runFor(200 * time.Millisecond)

		term := s.groups[orderGroup].term
		connectOnly(first, others[0], others[1])
		s.runFor(2 * time.Second)
		requireEqual("the term of the last leader", s.groups[orderGroup].term, term)
		s.requireSold(1)
	})
}

func (s *scenario) rollBack(n *node) {
	requireEqual("whether the fault model allows the damage", n.canDamage(), true)
	n.stopProcess(true) // Without a reboot, the mark would show the damage.
	n.damageDisk(rolledBack, rolledBack)
	n.startProcess()
}

// A member that sends but does not receive asks for pre-votes forever, and can do so faster than the others' backoff.
func TestRepeatedPreVotesDoNotPreventElection(t *testing.T) {
	runScenario(t, func(s *scenario) {
		leader, members := s.getLeader(orderGroup), s.layout.Groups[orderGroup].Members
		sender := s.nodes[members[0]] // Among equal logs, the others give way to the lowest rank.
		if sender == leader {
			sender = s.nodes[members[1]]
		}
		s.cutLinks(s.nodes, []*node{sender}, forever)
		s.holdMessages(func(m message.Message) bool {
			return m.From.Node == sender.id && isRaftMessage(m, orderGroup, pb.MsgPreVote)
		})
		s.runUntil("the requests", func() bool { return len(s.held) > 0 })
		requests := s.held
		leader.blockActors(forever)
		s.runUntil("a new leader", func() bool {
			for _, m := range requests {
				s.transmit(m)
			}
			return s.getLeader(orderGroup) != leader
		})
	})
}

func TestBlockedIdleLeaderTransfersLeadership(t *testing.T) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup, paymentGroup} {
		runScenario(t, func(s *scenario) {
			s.getLeader(group).blockActors(forever, message.GetGroupPort(group))
			s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		})
	}
}

// The check of every applied index against the other replicas is what makes this fail.
func TestPowerLossDuringApplyKeepsReplicasEqual(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const count = 20
		for i := range count {
			checkout := s.send(s.newCheckout(fmt.Sprint("key", i), 1))
			s.runFor(time.Duration(i) * 500 * time.Microsecond)
			for _, group := range s.layout.Groups {
				s.restartNodes(true, s.listMembers(group.ID)[i%2])
			}
			s.awaitOutcome(checkout, schema.OK)
			s.healAndSettle()
		}
		s.requireSold(count)
	})
}

func TestStateOlderThanLogIsNotServed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const count = 20
		damagedNode := s.listMembers(paymentGroup)[1]
		damagedNode.disk.takeBackup()
		s.executeCheckouts("key", count)
		s.runFor(200 * time.Millisecond)
		damagedNode.stopProcess(false)
		damagedNode.damageDisk(intact, rolledBack)
		damagedNode.startProcess()
		requireEqual("the state with a gap before the log", damagedNode.getStatus(paymentGroup).State, "recovering")
		// The power fails between the installation of the snapshot and the reset of the log.
		for deadline := s.now + progressTimeout; damagedNode.getStatus(paymentGroup).SnapshotCount == 0 && s.now < deadline; {
			s.runFor(s.actorDelay / 2)
		}
		requireEqual("the number of snapshots", damagedNode.getStatus(paymentGroup).SnapshotCount, 1)
		s.restartNodes(true, damagedNode)
		s.requireSold(count)
	})
}

func TestConflictingTailNeedsFewSnapshots(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const count = 20
		leader := s.getLeader(paymentGroup)
		s.splitNetwork([]*node{leader}, s.nodes, forever)
		for range 3 * count { // Each read adds an entry that cannot commit.
			s.sendCall(s.newRead(paymentGroup), leader)
			s.runFor(2 * time.Millisecond)
		}
		for _, r := range s.history.requests {
			r.lastCallTime = 0 // The clients of these reads time out.
		}
		s.executeCheckouts("isolated", count)
		s.runFor(200 * time.Millisecond)
		s.splitNetwork([]*node{leader}, s.nodes, 0)
		s.executeCheckouts("healed", count)
		s.requireSold(2 * count)
		if snapshotCount := leader.getStatus(paymentGroup).SnapshotCount; snapshotCount < 1 || snapshotCount > 2 {
			failf("the former leader installed %d snapshots, expected 1 or 2", snapshotCount)
		}
	})
}

func TestMemberWithWritesLostByTrustDiskStaysOut(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(paymentGroup)
		s.retainedLogBytes = 1 << 20 // A later snapshot would replace the member's rows instead.
		s.restartNodes(false, members...)
		s.healAndSettle()
		returning := members[len(members)-1]
		s.loseWrites(paymentGroup, func() {
			for range 10 {
				s.execute(s.newRead(paymentGroup)) // Each read commits an entry.
			}
		}, returning)
		s.requireErasureAfterTrust(members[:len(members)-1], returning)
	})
}
