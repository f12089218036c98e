package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestEmptyDisksStayDamagedWhileOtherDatabaseIsEmpty(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(orderGroup)
		members[0].stopProcess(false)
		s.executeCheckouts("key", 1)
		emptyNodes := slices.Concat(members[1:], s.listMembers(paymentGroup))
		restoreDisks, term := s.stopAndSaveDisks(emptyNodes, true), s.groups[orderGroup].term
		for _, n := range emptyNodes {
			n.damageDisk(emptied, emptied)
		}
		s.healFaults()
		s.runFor(3 * time.Second)
		requireEqual("the term of the last leader", s.groups[orderGroup].term, term)
		s.requireWaitingFor(orderGroup, "4 of 5 disks are empty")
		restoreDisks()
		s.requireSold(1)
	})
}

// The member's first disk still has its mark, but the checkout is only on its second disk and two unreachable ones.
func TestProvenDiskDoesNotVoteAfterItsMemberRanOnAnother(t *testing.T) {
	for _, hasLeader := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			members := s.listMembers(orderGroup)
			moved := members[2]
			moved.stopProcess(false)
			first := moved.disk
			moved.disk = newDisk(moved.hosted)
			s.healAndSettle()
			s.commitOnQuorum(orderGroup, "key")
			moved.stopProcess(false)
			if !hasLeader {
				members[0].stopProcess(false)
				members[1].stopProcess(false)
			}
			moved.disk = first
			term := s.groups[orderGroup].term
			s.splitNetwork(members, members, 0)
			s.restartNodes(false, members[2:]...)
			s.runFor(3 * time.Second)
			requireEqual("whether the first disk waits", moved.isRecovering(), !hasLeader)
			requireEqual("whether a leader was elected without the checkout", !hasLeader && s.groups[orderGroup].term > term, false)
			s.requireSold(1)
		})
	}
}

func TestRestoredCopyServesAfterCrashOfFirstRecoveredMember(t *testing.T) {
	runScript(t, func(s *scenario) {
		copies := s.copyCluster()
		s.executeCheckouts("lost", 1)
		members := s.listMembers(orderGroup)
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.RecoveryReport && slices.Contains(members[1:], s.nodes[m.To.Node]) && m.From.Node == members[0].id
		})
		s.restoreWithoutReboot(copies...)
		s.runFor(time.Second)
		requireEqual("whether the first member waits", members[0].isRecovering(), false)
		s.restartNodes(false, members[0])
		s.held, s.network.intercept = nil, nil
		s.executeCheckouts("after", 1)
	})
}

// restoreWithoutReboot is restoreGroups with the marks that the members have now.
func (s *scenario) restoreWithoutReboot(copies ...groupCopy) { s.restoreDisks(false, copies) }

func TestLeaderWithFullFollowerYieldsToRecoveryFromReports(t *testing.T) {
	runScenario(t, func(s *scenario) {
		followers := s.listFollowers(orderGroup)
		followers[0].fillDisk(forever)
		s.restartNodes(true, followers[2:]...)
		s.runFor(8 * time.Second)
		s.executeCheckouts("key", 1)
	})
}

func TestReportOfDeadLeaderExpires(t *testing.T) {
	runScenario(t, func(s *scenario) {
		leader, followers := s.getLeader(orderGroup), s.listFollowers(orderGroup)
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) })
		s.restartNodes(true, followers[2:]...)
		s.runFor(120 * time.Millisecond)
		s.requireWaitingFor(orderGroup, "the leader to commit")
		leader.stopProcess(true)
		s.held, s.network.intercept = nil, nil
		s.runFor(5 * time.Second)
		s.requireWaitingFor(orderGroup, "or trust-disk")
	})
}

func (s *scenario) listFollowers(group layout.GroupID) []*node {
	return slices.DeleteFunc(s.listMembers(group), func(n *node) bool { return n == s.getLeader(group) })
}
