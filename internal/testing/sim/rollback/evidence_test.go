package rollback

import (
	"encoding/binary"
	"math"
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

func TestEmptyDisksStayDamagedWhileOtherDatabaseIsEmpty(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		members[0].StopProcess(false)
		s.ExecuteCheckouts("key", 1)
		emptyNodes := slices.Concat(members[1:], s.ListMembers(sim.PaymentGroup))
		restoreDisks, term := s.StopAndSaveDisks(emptyNodes, true), s.Groups[sim.OrderGroup].Term
		for _, n := range emptyNodes {
			n.DamageDisk(sim.Emptied, sim.Emptied)
		}
		s.HealFaults()
		s.RunFor(3 * time.Second)
		sim.RequireEqual("the term of the last leader", s.Groups[sim.OrderGroup].Term, term)
		s.RequireWaitingFor(sim.OrderGroup, "4 of 5 disks are empty")
		restoreDisks()
		s.RequireSold(1)
	})
}

// The member's first disk still has its mark, but the checkout is only on its second disk and two unreachable ones.
func TestProvenDiskDoesNotVoteAfterItsMemberRanOnAnother(t *testing.T) {
	for _, hasLeader := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			members := s.ListMembers(sim.OrderGroup)
			moved := members[2]
			moved.StopProcess(false)
			first := moved.Disk
			moved.Disk = sim.NewDisk(moved.Hosted)
			s.ClearFaultsAndWaitForRecovery()
			s.CommitOnQuorum(sim.OrderGroup, "key")
			moved.StopProcess(false)
			if !hasLeader {
				members[0].StopProcess(false)
				members[1].StopProcess(false)
			}
			moved.Disk = first
			term := s.Groups[sim.OrderGroup].Term
			s.SplitNetwork(members, members, 0)
			s.RestartNodes(false, members[2:]...)
			s.RunFor(3 * time.Second)
			sim.RequireEqual("whether the first disk waits", moved.IsRecovering(), !hasLeader)
			sim.RequireEqual("whether a leader was elected without the checkout", !hasLeader && s.Groups[sim.OrderGroup].Term > term, false)
			s.RequireSold(1)
		})
	}
}

// The two members with full disks must still refuse an earlier disk of a recovered member after their processes restart.
func TestRebootedMajorityRecoversBesideTwoFullDisks(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		moved, full := members[2], members[3:]
		for _, n := range full {
			n.FillDisk(sim.Forever)
		}
		moved.StopProcess(false)
		first := moved.Disk
		moved.Disk = sim.NewDisk(moved.Hosted)
		s.RestartNodes(true, members[:3]...)
		s.RunUntil("the recovery of the majority", func() bool { return !slices.ContainsFunc(members[:3], (*sim.Node).IsRecovering) })
		s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
		for _, n := range members {
			n.StopProcess(false)
			n.Disk.SetFull(false)
		}
		moved.Disk = first
		term := s.Groups[sim.OrderGroup].Term
		s.RestartNodes(false, members[2:]...)
		s.RunFor(3 * time.Second)
		sim.RequireEqual("whether the first disk waits", moved.IsRecovering(), true)
		sim.RequireEqual("the term", s.Groups[sim.OrderGroup].Term, term)
		s.RequireSold(1)
	})
}

// restoreWithoutReboot is RestoreGroups with the marks that the members have now.
func restoreWithoutReboot(s *sim.Scenario, copies ...sim.GroupCopy) { s.RestoreDisks(false, copies) }

func TestLeaderWithFullFollowerYieldsToRecoveryFromReports(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		followers := s.ListFollowers(sim.OrderGroup)
		followers[0].FillDisk(sim.Forever)
		s.RestartNodes(true, followers[2:]...)
		s.RunFor(8 * time.Second)
		s.ExecuteCheckouts("key", 1)
	})
}

func TestReportOfDeadLeaderExpires(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		leader, followers := s.GetLeader(sim.OrderGroup), s.ListFollowers(sim.OrderGroup)
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) })
		s.RestartNodes(true, followers[2:]...)
		s.RunFor(120 * time.Millisecond)
		s.RequireWaitingFor(sim.OrderGroup, "the leader to commit")
		leader.StopProcess(true)
		s.Held, s.Network.Intercept = nil, nil
		s.RunFor(5 * time.Second)
		s.RequireWaitReason(sim.OrderGroup, recovery.MissingReports)
	})
}

// The member's old disk hears of the confirmation of a later term, but receives none of that term's entries.
func TestConfirmationOfLaterTermDoesNotCoverOldDisks(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := s.CopyGroup(sim.InventoryGroup)
		s.ExecuteCheckouts("lost", 1)
		s.RestartNodes(true, s.ListMembers(sim.InventoryGroup)...)
		s.ExecuteCheckouts("confirmed", 1)
		s.ClearFaultsAndWaitForRecovery()
		first := s.ListFollowers(sim.InventoryGroup)[0]
		s.HoldMessages(func(m message.Message) bool {
			return m.To.Node == first.ID && sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgApp)
		})
		s.Network.SnapshotDelay = time.Hour // A snapshot would make it the latest disk.
		replaceDisk(s, first, old.Images[first])
		s.RunFor(300 * time.Millisecond)
		s.Held, s.Network.Intercept, s.Network.SnapshotDelay = nil, nil, 0
		for _, n := range s.ListMembers(sim.OrderGroup) {
			n.StopProcess(false)
		}
		s.RestoreGroups(old)
		requireUnconfirmedRefusal(s, sim.InventoryGroup)
	})
}

// requireUnconfirmedRefusal also reads the stored state, because a read can be refused for want of a witness too.
func requireUnconfirmedRefusal(s *sim.Scenario, group layout.GroupID) {
	requireRefusal(s, s.NewRead(group))
	sim.RequireEqual("whether the group has a leader", s.HasLeader(group), true)
	sim.RequireEqual("whether the leader is confirmed", s.GetLeader(group).Process.Logs[group].IsConfirmed, false)
}

// The lagging member stays verified, so no recovery of its own lowers a confirmation that it has taken from a heartbeat.
func TestLaggingMemberCarriesNoConfirmationToOldDisks(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old, members := s.CopyGroup(sim.InventoryGroup), s.ListMembers(sim.InventoryGroup)
		lagging, others := members[len(members)-1], members[:len(members)-1]
		s.Network.SnapshotDelay = time.Hour
		s.Network.Intercept = func(m message.Message) bool {
			return m.From.Node == lagging.ID && sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgPreVote) ||
				m.To.Node == lagging.ID && (sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgApp) || sim.HasType(m, message.ForwardedEntries))
		}
		s.RestartNodes(true, others...)
		s.ExecuteCheckouts("lost", 1)
		s.RunFor(time.Second)
		for _, n := range s.ListMembers(sim.OrderGroup) {
			n.StopProcess(false)
		}
		s.HasSeveralHistories = true
		for _, n := range others {
			swapDisk(n, old.Images[n], true)
		}
		s.RestartNodes(false, members...)
		s.Network.Intercept, s.Network.SnapshotDelay = nil, 0
		requireUnconfirmedRefusal(s, sim.InventoryGroup)
	})
}

// corruptLastFrame changes the checksum of the frame with the highest sequence.
func corruptLastFrame(n *sim.Node) {
	const frameHeaderSize = 20
	files := n.Disk.LogFiles
	var lastName string
	var lastOffset int
	var lastSequence uint64
	for _, name := range sim.MustDecode(files.ListFiles()) {
		data := sim.MustDecode(files.ReadFile(name, math.MaxInt))
		for offset := 0; offset+frameHeaderSize <= len(data); offset += files.GetBlockSize() {
			size := frameHeaderSize + int(binary.LittleEndian.Uint32(data[offset+4:])) + int(binary.LittleEndian.Uint32(data[offset+8:]))
			if sequence := binary.LittleEndian.Uint64(data[offset+12:]); size%files.GetBlockSize() == 0 && size <= len(data) && sequence > lastSequence {
				lastName, lastOffset, lastSequence = name, offset, sequence
			}
		}
	}
	file := sim.MustDecode(files.OpenFile(lastName, false))
	sim.MustDecode(file.WriteAt([]byte("junk"), int64(lastOffset)))
	sim.RequireEqual("the error of Sync", file.Sync(), nil)
}

func TestCorruptLastFrameOfThreeLogsLosesNothing(t *testing.T) {
	for _, holderCount := range []int{sim.QuorumSize, layout.ReplicaCount} {
		sim.RunScript(t, func(s *sim.Scenario) {
			s.SegmentBytes, s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, 1<<20, time.Hour
			s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
			s.ClearFaultsAndWaitForRecovery()
			members := s.ListMembers(sim.OrderGroup)
			s.SplitNetwork(members[holderCount:], s.Nodes, sim.Forever)
			read := executeUnsharedWrite(s, sim.OrderGroup)
			s.RunFor(200 * time.Millisecond)
			for i, n := range members {
				if n.StopProcess(true); i < sim.QuorumSize {
					corruptLastFrame(n)
				}
			}
			s.ClearFaultsAndWaitForRecovery()
			sim.RequireEqual("the code of the cancelled key's outcome", s.Execute(read).Code, schema.OK)
		})
	}
}

// Only one member knows the epoch of the first replacement disk, and is cut off while the second one recovers.
func TestUnfinishedRecoveryDoesNotEndVerificationOfLaterDisk(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		followers := s.ListFollowers(sim.OrderGroup)
		replaced, witness := followers[0], followers[1]
		s.SplitNetwork([]*sim.Node{witness}, s.ListOtherNodes([]*sim.Node{replaced}), sim.Forever)
		s.SplitNetwork([]*sim.Node{replaced}, s.ListOtherNodes([]*sim.Node{witness}), sim.Forever)
		for range 5 {
			s.RestartNodes(true, replaced)
			s.RunFor(100 * time.Millisecond)
		}
		swapDisk(replaced, sim.NewDisk(replaced.Hosted).DiskImage, true)
		s.SplitNetwork([]*sim.Node{replaced}, s.Nodes, 0)
		s.SplitNetwork([]*sim.Node{witness}, s.Nodes, sim.Forever)
		replaced.StartProcess()
		s.RunFor(2 * time.Second)
		sim.RequireEqual("whether the second disk waits", replaced.IsRecovering(), false)
		followers[2].StopProcess(false)
		followers[3].StopProcess(false)
		s.SplitNetwork([]*sim.Node{witness}, s.Nodes, 0)
		s.RunFor(2 * time.Second)
		s.ExecuteCheckouts("key", 1)
	})
}
