package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const checkpointedSaleCount = 20

// commitAfterLastCheckpoint is commitOnQuorum on truncated logs. Each member has a backup from before that checkout.
func (s *scenario) commitAfterLastCheckpoint(group layout.GroupID) []*node {
	s.executeCheckouts("truncated", checkpointedSaleCount)
	s.healAndSettle()
	s.checkpointLogBytes, s.checkpointInterval = 1<<20, time.Hour
	s.restartNodes(false, s.listMembers(group)...)
	s.healAndSettle()
	for _, n := range s.listMembers(group) {
		n.disk.takeBackup()
	}
	return s.commitOnQuorum(group, "key")
}

func (s *scenario) holdMessagesOfType(heldType message.Type) {
	s.holdMessages(func(m message.Message) bool {
		messageType, _ := m.Open()
		return messageType == heldType
	})
}

// Of the three holders of an entry, one has an undetectably old disk, one an empty disk, and one has lost only its store.
func TestFloorCoversDetachedLog(t *testing.T) {
	for name, isTrusted := range map[string]bool{"automatic recovery": false, "trust-disk on the other members": true} {
		t.Run(name, func(t *testing.T) {
			for _, group := range scenarioGroups {
				runScenario(t, func(s *scenario) {
					members := s.commitAfterLastCheckpoint(group)
					s.stopAndSaveDisks(members, true)
					members[0].damageDisk(intact, emptied)
					members[1].damageDisk(rolledBack, rolledBack)
					members[2].damageDisk(emptied, emptied)
					s.healFaults()
					s.holdMessagesOfType(message.CheckpointRequest)
					for _, n := range members[1:] {
						if isTrusted {
							n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: group})
						}
					}
					s.runFor(3 * time.Second)
					s.releaseMessages()
					s.requireSold(checkpointedSaleCount + 1)
				})
			}
		})
	}
}

func TestLeaderOnOldDisksKeepsDetachedLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		restoreOldDisks := s.stopAndSaveDisks(s.listMembers(paymentGroup), true)
		oldImages := map[*node]diskImage{}
		for _, n := range s.listMembers(paymentGroup) {
			oldImages[n] = n.disk.clone()
		}
		restoreOldDisks()
		members := s.commitAfterLastCheckpoint(paymentGroup)
		s.healAndSettle()
		s.hasSeveralHistories = true
		holder := members[0]
		s.stopAndSaveDisks(members, true)
		latestImage := holder.disk.clone()
		for _, n := range members {
			n.disk.diskImage = oldImages[n]
			n.startProcess()
		}
		s.runFor(time.Second)
		for range 3 { // The old disks reach the terms of the latest ones.
			s.restartNodes(false, members...)
			s.runFor(time.Second)
		}
		holder.stopProcess(true)
		holder.disk.diskImage = latestImage
		holder.damageDisk(intact, emptied)
		holder.startProcess()
		lastIndex := holder.process.logs[paymentGroup].lastIndex
		s.runFor(5 * time.Second)
		requireEqual("the last index of the detached log", holder.process.logs[paymentGroup].lastIndex, lastIndex)
	})
}

func TestLateTrustDiskAwaitsReportsOfSlowMembers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeCheckouts("before", 3)
		s.healAndSettle()
		emptyMembers := s.listMembers(paymentGroup)[:quorumSize]
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.RecoveryReport && !slices.Contains(emptyMembers, s.nodes[m.From.Node])
		})
		for _, n := range emptyMembers {
			n.stopProcess(true)
			n.damageDisk(emptied, emptied)
			n.startProcess()
		}
		s.runFor(35 * time.Second)
		for _, n := range emptyMembers {
			n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
		}
		s.runFor(5 * time.Second)
		s.held = nil
		s.releaseMessages()
		s.requireSold(3)
	})
}

// Only the leader knows that the entries before its log's start are committed, and only it has the last entry.
func TestDetachedLogProvesCommitOfItsStart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.commitWithoutInformingFollowers()
		s.send(s.newKeyed(schema.Cancel, "uncommitted"))
		s.detachLogOfLeader(members)
	})
}

// commitWithoutInformingFollowers returns the order group's members, the leader first. Its outgoing links to the others stay cut.
func (s *scenario) commitWithoutInformingFollowers() []*node {
	s.segmentBytes, s.checkpointLogBytes = 1, 1
	s.restartNodes(false, s.listMembers(orderGroup)...)
	s.healAndSettle()
	members := s.listMembers(orderGroup)
	leader := members[0]
	commitIndex := leader.getStatus(orderGroup).CommitIndex
	s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgAppResp) })
	cancellation := s.send(s.newKeyed(schema.Cancel, "committed"))
	s.runUntil("the entry on all disks", func() bool {
		return !slices.ContainsFunc(members, func(n *node) bool { return n.process.logs[orderGroup].lastIndex <= commitIndex })
	})
	s.runFor(2 * s.linkDelay)
	s.cutLinks(members[:1], members[1:], forever)
	s.releaseMessages()
	s.awaitOutcome(cancellation, schema.Cancelled)
	s.runFor(15 * time.Millisecond)
	return members
}

// detachLogOfLeader stops all members, the first after it has truncated its log, and erases that member's store.
func (s *scenario) detachLogOfLeader(members []*node) {
	leader := members[0]
	s.runFor(60 * time.Millisecond)
	s.stopAndSaveDisks(members[1:], true)
	leader.postEvent(message.GetGroupPort(orderGroup), replication.CheckpointRequested{})
	s.runFor(2 * time.Second)
	leader.stopProcess(false)
	leader.damageDisk(intact, emptied)
}
