package sim

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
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

// The two members with full disks must still refuse an earlier disk of a recovered member after their processes restart.
func TestRebootedMajorityRecoversBesideTwoFullDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.listMembers(orderGroup)
		moved, full := members[2], members[3:]
		for _, n := range full {
			n.fillDisk(forever)
		}
		moved.stopProcess(false)
		first := moved.disk
		moved.disk = newDisk(moved.hosted)
		s.restartNodes(true, members[:3]...)
		s.runUntil("the recovery of the majority", func() bool { return !slices.ContainsFunc(members[:3], (*node).isRecovering) })
		s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
		for _, n := range members {
			n.stopProcess(false)
			n.disk.setFull(false)
		}
		moved.disk = first
		term := s.groups[orderGroup].term
		s.restartNodes(false, members[2:]...)
		s.runFor(3 * time.Second)
		requireEqual("whether the first disk waits", moved.isRecovering(), true)
		requireEqual("the term", s.groups[orderGroup].term, term)
		s.requireSold(1)
	})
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

// The member's old disk hears of the confirmation of a later term, but receives none of that term's entries.
func TestConfirmationOfLaterTermDoesNotCoverOldDisks(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.copyGroup(inventoryGroup)
		s.executeCheckouts("lost", 1)
		s.restartNodes(true, s.listMembers(inventoryGroup)...)
		s.executeCheckouts("confirmed", 1)
		s.healAndSettle()
		first := s.listFollowers(inventoryGroup)[0]
		s.holdMessages(func(m message.Message) bool {
			return m.To.Node == first.id && isRaftMessage(m, inventoryGroup, pb.MsgApp)
		})
		s.replaceDisk(first, old.images[first])
		s.runFor(300 * time.Millisecond)
		s.held, s.network.intercept = nil, nil
		for _, n := range s.listMembers(orderGroup) {
			n.stopProcess(false)
		}
		s.restoreGroups(old)
		s.requireRefusal(s.newRead(inventoryGroup))
	})
}

// corruptLastFrame changes the checksum of the frame with the highest sequence.
func (n *node) corruptLastFrame() {
	const frameHeaderSize = 20
	files := n.disk.logFiles
	var lastName string
	var lastOffset int
	var lastSequence uint64
	for _, name := range mustDecode(files.ListFiles()) {
		data := mustDecode(files.ReadFile(name, math.MaxInt))
		for offset := 0; offset+frameHeaderSize <= len(data); offset += files.GetBlockSize() {
			size := frameHeaderSize + int(binary.LittleEndian.Uint32(data[offset+4:])) + int(binary.LittleEndian.Uint32(data[offset+8:]))
			if sequence := binary.LittleEndian.Uint64(data[offset+12:]); size%files.GetBlockSize() == 0 && size <= len(data) && sequence > lastSequence {
				lastName, lastOffset, lastSequence = name, offset, sequence
			}
		}
	}
	file := mustDecode(files.OpenFile(lastName, false))
	mustDecode(file.WriteAt([]byte("junk"), int64(lastOffset)))
	requireEqual("the error of Sync", file.Sync(), nil)
}

func TestCorruptLastFrameOfThreeLogsLosesNothing(t *testing.T) {
	for _, holderCount := range []int{quorumSize, layout.ReplicaCount} {
		runScript(t, func(s *scenario) {
			s.segmentBytes, s.checkpointLogBytes, s.checkpointInterval = 1<<20, 1<<20, time.Hour
			s.restartNodes(false, s.listMembers(orderGroup)...)
			s.healAndSettle()
			members := s.listMembers(orderGroup)
			s.splitNetwork(members[holderCount:], s.nodes, forever)
			read := s.executeUnsharedWrite(orderGroup)
			s.runFor(200 * time.Millisecond)
			for i, n := range members {
				if n.stopProcess(true); i < quorumSize {
					n.corruptLastFrame()
				}
			}
			s.healAndSettle()
			requireEqual("the code of the cancelled key's outcome", s.execute(read).Code, schema.OK)
		})
	}
}

// Only one member knows the epoch of the first replacement disk, and is cut off while the second one recovers.
func TestUnfinishedRecoveryDoesNotEndVerificationOfLaterDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		followers := s.listFollowers(orderGroup)
		replaced, witness := followers[0], followers[1]
		s.splitNetwork([]*node{witness}, s.listOtherNodes([]*node{replaced}), forever)
		s.splitNetwork([]*node{replaced}, s.listOtherNodes([]*node{witness}), forever)
		for range 5 {
			s.restartNodes(true, replaced)
			s.runFor(100 * time.Millisecond)
		}
		replaced.swapDisk(newDisk(replaced.hosted).diskImage, true)
		s.splitNetwork([]*node{replaced}, s.nodes, 0)
		s.splitNetwork([]*node{witness}, s.nodes, forever)
		replaced.startProcess()
		s.runFor(2 * time.Second)
		requireEqual("whether the second disk waits", replaced.isRecovering(), false)
		followers[2].stopProcess(false)
		followers[3].stopProcess(false)
		s.splitNetwork([]*node{witness}, s.nodes, 0)
		s.runFor(2 * time.Second)
		s.executeCheckouts("key", 1)
	})
}

// Only the member with the longest log is verified when it campaigns. The other database has rebooted, so it is no witness.
func TestRestoredCopyServesAfterCrashDuringFirstElection(t *testing.T) {
	runScript(t, func(s *scenario) {
		copies, members := s.copyCluster(), s.listMembers(orderGroup)
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) })
		s.sendCall(s.newRead(orderGroup), members[0]) // The read adds an entry.
		s.runFor(20 * time.Millisecond)
		copies[orderGroup].images[members[0]] = members[0].disk.clone()
		s.releaseMessages()
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		s.hasSeveralHistories = true
		for _, n := range s.listMembers(paymentGroup) {
			n.stopProcess(true)
		}
		s.restoreWithoutReboot(copies...)
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) })
		s.runUntil("an append of the first leader", func() bool { return len(s.held) > 0 })
		s.restartNodes(false, members...)
		s.held, s.network.intercept = nil, nil
		s.executeCheckouts("after", 1)
	})
}
