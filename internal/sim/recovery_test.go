package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/message"
	"heathmoor.example/checkoutdb/internal/replication"
	"heathmoor.example/checkoutdb/internal/schema"
)

// A checkout is on exactly three replicas. One of them loses it, and the other two are unreachable.
func TestDamagedHolderOfCommitElectsNoLeader(t *testing.T) {
	for name, damage := range map[string]damageType{"empty": emptied, "old": rolledBack} {
		for _, isReboot := range []bool{false, true} {
			for role, victimIndex := range map[string]int{"leader": 0, "follower": 1} {
				t.Run(fmt.Sprintf("%s disk of a %s, reboot %t", name, role, isReboot), func(t *testing.T) {
					runScenario(t, func(s *scenario) {
						members := s.listMembers(orderGroup)
						holders, others, victim := members[:quorumSize], members[quorumSize:], members[victimIndex]
						victim.disk.takeBackup()
						s.splitNetwork(holders, others, forever)
						s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
						term := s.groups[orderGroup].term
						s.splitNetwork(holders, s.nodes, forever)
						victim.stopProcess(isReboot)
						victim.damageDisk(damage, damage)
						victim.startProcess()
						s.splitNetwork([]*node{victim}, s.listOtherNodes(holders), 0)
						read := s.send(s.newRead(orderGroup))
						s.runFor(3 * time.Second)
						status := victim.getStatus(orderGroup)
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

func TestAcknowledgementFromBeforeTheFenceDoesNotStallRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.retainedLogBytes = 1 << 20 // A snapshot would hide the stall.
		s.restartNodes(false, s.listMembers(orderGroup)...)
		s.healAndSettle()
		victim := s.listMembers(orderGroup)[1]
		s.holdMessages(func(m message.Message) bool {
			return m.From.Node == victim.id && isRaftMessage(m, orderGroup, pb.MsgAppResp)
		})
		s.executeCheckouts("key", 1)
		s.runUntil("the acknowledgement", func() bool { return len(s.held) > 0 })
		victim.stopProcess(false)
		victim.damageDisk(emptied, emptied)
		victim.startProcess()
		fenceCount := 0
		s.network.intercept = func(m message.Message) bool {
			if messageType, _ := m.Open(); messageType == message.RecoveryFence {
				fenceCount++
				for _, acknowledgement := range s.held {
					s.transmit(acknowledgement)
				}
				s.held = nil
			}
			return false
		}
		s.runUntil("the verification", func() bool { return !victim.isRecovering() })
		requireEqual("the number of fences", fenceCount, 1)
	})
}

func TestBlockedIdleLeaderHandsOver(t *testing.T) {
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
		victim := s.listMembers(paymentGroup)[1]
		victim.disk.takeBackup()
		s.executeCheckouts("key", count)
		s.runFor(200 * time.Millisecond)
		victim.stopProcess(false)
		victim.damageDisk(intact, rolledBack)
		victim.startProcess()
		requireEqual("the state with a gap before the log", victim.getStatus(paymentGroup).State, "recovering")
		// The power fails between the installation of the snapshot and the reset of the log.
		for deadline := s.now + progressTimeout; victim.getStatus(paymentGroup).SnapshotCount == 0 && s.now < deadline; {
			s.runFor(s.actorDelay / 2)
		}
		requireEqual("the number of snapshots", victim.getStatus(paymentGroup).SnapshotCount, 1)
		s.restartNodes(true, victim)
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
