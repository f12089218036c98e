package recovery

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/storage/wal"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

const checkpointedSaleCount = 20

// commitAfterLastCheckpoint is CommitOnQuorum on truncated logs. Each member has a backup from before that checkout.
func commitAfterLastCheckpoint(s *sim.Scenario, group layout.GroupID) []*sim.Node {
	s.ExecuteCheckouts("truncated", checkpointedSaleCount)
	s.ClearFaultsAndWaitForRecovery()
	s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, time.Hour
	s.RestartNodes(false, s.ListMembers(group)...)
	s.ClearFaultsAndWaitForRecovery()
	for _, n := range s.ListMembers(group) {
		n.Disk.TakeBackup()
	}
	return s.CommitOnQuorum(group, "key")
}

func holdMessagesOfType(s *sim.Scenario, heldType message.Type) {
	s.HoldMessages(func(m message.Message) bool {
		messageType, _ := m.Open()
		return messageType == heldType
	})
}

// Of the three holders of an entry, one has an undetectably old disk, one an empty disk, and one has lost only its store.
func TestTargetCoversDetachedLog(t *testing.T) {
	for name, c := range map[string]struct {
		isEmptyDiskGivenUp bool
		transferDuration   time.Duration
	}{
		"automatic recovery":                 {false, 3 * time.Second},
		"recover-quorum":                     {true, 3 * time.Second},
		"recover-quorum and a long transfer": {true, 45 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for _, group := range sim.ScenarioGroups {
				sim.RunScenario(t, func(s *sim.Scenario) {
					members := commitAfterLastCheckpoint(s, group)
					s.StopAndSaveDisks(members, true)
					members[0].DamageDisk(sim.Intact, sim.Emptied)
					members[1].DamageDisk(sim.RolledBack, sim.RolledBack)
					members[2].DamageDisk(sim.Emptied, sim.Emptied)
					s.HealFaults()
					holdMessagesOfType(s, message.CheckpointRequest)
					if c.isEmptyDiskGivenUp {
						s.PostGiveUpDisks(members[2])
					}
					s.RunFor(c.transferDuration)
					s.ReleaseMessages()
					s.RequireSold(checkpointedSaleCount + 1)
				})
			}
		})
	}
}

func TestLeaderOnOldDisksKeepsDetachedLog(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		restoreOldDisks := s.StopAndSaveDisks(s.ListMembers(sim.PaymentGroup), true)
		oldImages := map[*sim.Node]sim.DiskImage{}
		for _, n := range s.ListMembers(sim.PaymentGroup) {
			oldImages[n] = n.Disk.Clone()
		}
		restoreOldDisks()
		members := commitAfterLastCheckpoint(s, sim.PaymentGroup)
		s.ClearFaultsAndWaitForRecovery()
		s.HasSeveralHistories = true
		holder := members[0]
		s.StopAndSaveDisks(members, true)
		latestImage := holder.Disk.Clone()
		for _, n := range members {
			n.Disk.DiskImage = oldImages[n]
			n.StartProcess()
		}
		s.RunFor(time.Second)
		for range 3 { // The old disks reach the terms of the latest ones.
			s.RestartNodes(false, members...)
			s.RunFor(time.Second)
		}
		holder.StopProcess(true)
		holder.Disk.DiskImage = latestImage
		holder.DamageDisk(sim.Intact, sim.Emptied)
		holder.StartProcess()
		lastIndex := holder.Process.Logs[sim.PaymentGroup].LastIndex
		s.RunFor(5 * time.Second)
		sim.RequireEqual("the last index of the detached log", holder.Process.Logs[sim.PaymentGroup].LastIndex, lastIndex)
	})
}

// Only the leader knows that the entries before its log's start are committed, and only it has the last entry.
func TestDetachedLogProvesCommitOfItsStart(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := commitWithoutInformingFollowers(s)
		s.Send(s.NewKeyed(schema.Cancel, "uncommitted"))
		detachLogOfLeader(s, members)
	})
}

// commitWithoutInformingFollowers returns the order group's members, the leader first. Its outgoing links to the others stay cut.
func commitWithoutInformingFollowers(s *sim.Scenario) []*sim.Node {
	s.SegmentBytes, s.CheckpointLogBytes = 1, 1
	s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
	s.ClearFaultsAndWaitForRecovery()
	s.RunUntilBetweenHeartbeats()
	members := s.ListMembers(sim.OrderGroup)
	leader := members[0]
	commitIndex := leader.GetStatus(sim.OrderGroup).CommitIndex
	s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgAppResp) })
	cancellation := s.Send(s.NewKeyed(schema.Cancel, "committed"))
	s.RunUntil("the entry on all disks", func() bool {
		return !slices.ContainsFunc(members, func(n *sim.Node) bool { return n.Process.Logs[sim.OrderGroup].LastIndex <= commitIndex })
	})
	s.RunFor(2 * s.LinkDelay)
	s.CutLinks(members[:1], members[1:], sim.Forever)
	s.ReleaseMessages()
	s.AwaitOutcome(cancellation, schema.Cancelled)
	s.RunFor(15 * time.Millisecond)
	return members
}

// detachLogOfLeader stops all members, the first after it has truncated its log, and erases that member's store.
func detachLogOfLeader(s *sim.Scenario, members []*sim.Node) {
	leader := members[0]
	s.RunFor(60 * time.Millisecond)
	s.StopAndSaveDisks(members[1:], true)
	leader.PostEvent(message.GetGroupPort(sim.OrderGroup), replication.CheckpointRequested{})
	s.RunFor(2 * time.Second)
	leader.StopProcess(false)
	leader.DamageDisk(sim.Intact, sim.Emptied)
}

// truncateOrderLog makes the log of n start at its applied index, which it returns. It needs disablePeriodicCheckpoints.
func truncateOrderLog(s *sim.Scenario, n *sim.Node) (baseIndex uint64) {
	baseIndex = n.GetStatus(sim.OrderGroup).AppliedIndex
	n.PostEvent(message.GetGroupPort(sim.OrderGroup), replication.CheckpointRequested{})
	s.RunFor(2 * time.Second)
	return baseIndex
}

// disablePeriodicCheckpoints also gives each write its own segment, so that a checkpoint releases all earlier entries.
func disablePeriodicCheckpoints(s *sim.Scenario) {
	s.SegmentBytes, s.CheckpointLogBytes, s.CheckpointInterval = 1, 1<<20, time.Hour
	s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
	s.RunFor(2 * time.Second) // The leadership moves to the preferred member.
	s.ClearFaultsAndWaitForRecovery()
}

// Two lagging logs end at the start of the detached one, without its commit. No other disk has the later committed entries.
func TestDetachedLogBeyondAllOthersProvesCommitOfItsStart(t *testing.T) {
	for name, hasLaterLeadership := range map[string]bool{"one leadership": false, "two leaderships": true} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				disablePeriodicCheckpoints(s)
				s.RunUntilBetweenHeartbeats()
				members := s.ListMembers(sim.OrderGroup)
				leader, quorum, lagging := members[0], members[:sim.QuorumSize], members[sim.QuorumSize:]
				commitIndex := leader.GetStatus(sim.OrderGroup).CommitIndex
				s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgAppResp) })
				first := s.Send(s.NewKeyed(schema.Cancel, "first"))
				s.RunUntil("the entry on all disks", func() bool {
					return !slices.ContainsFunc(members, func(n *sim.Node) bool { return n.Process.Logs[sim.OrderGroup].LastIndex <= commitIndex })
				})
				s.SplitNetwork(quorum, lagging, sim.Forever)
				s.ReleaseMessages()
				s.AwaitOutcome(first, schema.Cancelled)
				baseIndex := truncateOrderLog(s, leader)
				s.AwaitOutcome(s.Send(s.NewKeyed(schema.Cancel, "second")), schema.Cancelled)
				if hasLaterLeadership {
					s.RestartNodes(false, quorum...)
					s.AwaitOutcome(s.Send(s.NewKeyed(schema.Cancel, "third")), schema.Cancelled)
				}
				s.RunFor(time.Second)
				s.StopAndSaveDisks(quorum, false)
				sim.RequireEqual("the base index of the leader's log", leader.ReadStoredLog(sim.OrderGroup).BaseIndex, baseIndex)
				sim.RequireEqual("the last index of a lagging log", lagging[0].Process.Logs[sim.OrderGroup].LastIndex, baseIndex)
				sim.RequireEqual("the commit index of a lagging log", lagging[0].GetStatus(sim.OrderGroup).CommitIndex, baseIndex-1)
				leader.DamageDisk(sim.Intact, sim.Emptied)
				for _, n := range quorum[1:] {
					n.DamageDisk(sim.Emptied, sim.Emptied)
				}
				s.ClearFaultsAndWaitForRecovery()
				s.AwaitOutcome(s.Send(s.NewCheckout("second", 1)), schema.Cancelled)
			})
		})
	}
}

func executeCancellations(s *sim.Scenario, count int) {
	for range count {
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Cancel, fmt.Sprint(len(s.History.Requests)))), schema.Cancelled)
	}
}

// Both histories have an entry of the same term at the start of the detached log, but only the abandoned one has committed it.
func TestDetachedLogOfAnotherHistoryProvesNoCommit(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		disablePeriodicCheckpoints(s)
		copies := s.CopyCluster()
		s.RestartNodes(true, s.ListMembers(sim.OrderGroup)...)
		s.ClearFaultsAndWaitForRecovery()
		returning := s.ListFollowers(sim.OrderGroup)[0]
		executeCancellations(s, 8)
		s.RunUntilBetweenHeartbeats()
		baseIndex := truncateOrderLog(s, returning)
		executeCancellations(s, 3)
		s.RunFor(time.Second)
		abandoned := s.CopyGroup(sim.OrderGroup)

		s.RestoreGroups(copies...)
		s.ClearFaultsAndWaitForRecovery()
		members := s.ListMembers(sim.OrderGroup)
		holder := members[0]
		sim.RequireEqual("the term of the second history", s.Groups[sim.OrderGroup].Term, abandoned.History.Term)
		s.RunUntil("the heartbeats up to the start of the detached log", func() bool { return holder.GetStatus(sim.OrderGroup).CommitIndex >= baseIndex-1 })
		s.RunFor(100 * time.Millisecond)
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) })
		s.Send(s.NewKeyed(schema.Cancel, "uncommitted"))
		s.RunFor(50 * time.Millisecond)
		s.StopAndSaveDisks(members, false)
		s.Held, s.Network.Intercept = nil, nil
		returning.Disk.DiskImage, returning.HasOtherHistory = abandoned.Images[returning], true
		returning.DamageDisk(sim.Intact, sim.Emptied)
		holder.StartProcess()
		returning.StartProcess()
		sim.RequireEqual("the base index of the detached log", returning.ReadStoredLog(sim.OrderGroup).BaseIndex, baseIndex)
		sim.RequireEqual("the last index of the other log", holder.Process.Logs[sim.OrderGroup].LastIndex, baseIndex)
		s.RunFor(5 * time.Second)
		sim.RequireEqual("the commit index of the other log", holder.GetStatus(sim.OrderGroup).CommitIndex, baseIndex-1)
	})
}

// In these seeds, only detached logs have the last committed entries. A change of any message can move it to other seeds.
func TestMixedDamageOfMajorityRecovers(t *testing.T) {
	for _, seed := range []uint64{40064002, 40082495} {
		if err := sim.Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d failed %v", seed, err)
		}
	}
}

// detachLongestPaymentLog leaves one member with only its log, three empty ones, and a source that has reported its checkpoint.
func detachLongestPaymentLog(s *sim.Scenario) (holder *sim.Node, emptyMembers []*sim.Node, source *sim.Node) {
	members := commitAfterLastCheckpoint(s, sim.PaymentGroup)
	holder, emptyMembers, source = members[0], members[1:4], members[4]
	s.StopAndSaveDisks(members, true)
	holder.DamageDisk(sim.Intact, sim.Emptied)
	for _, n := range emptyMembers {
		n.DamageDisk(sim.Emptied, sim.Emptied)
	}
	s.HealFaults()
	holdMessagesOfType(s, message.CheckpointRequest)
	s.RunFor(3 * time.Second)
	return holder, emptyMembers, source
}

// Neither a stop of the holder or of the source nor a long transfer makes the others continue without the longest log.
func TestRecoverQuorumAwaitsDetachedLogOfUnnamedMember(t *testing.T) {
	for name, interrupt := range map[string]func(s *sim.Scenario, holder, source *sim.Node){
		"stopped holder": func(_ *sim.Scenario, holder, _ *sim.Node) { holder.StopProcess(true) },
		"stopped source": func(_ *sim.Scenario, _, source *sim.Node) { source.StopProcess(true) },
		"long transfer": func(s *sim.Scenario, _, _ *sim.Node) {
			s.Network.SnapshotDelay = 80 * time.Second
			s.ReleaseMessages()
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				holder, emptyMembers, source := detachLongestPaymentLog(s)
				interrupt(s, holder, source)
				for range 2 {
					s.RunRecoverQuorum(35*time.Second, emptyMembers...)
					sim.RequireEqual("whether the group has a leader", s.HasLeader(sim.PaymentGroup), false)
					s.RestartNodes(false, emptyMembers...)
				}
				s.Network.SnapshotDelay = 0
				s.ReleaseMessages()
				s.RequireSold(checkpointedSaleCount + 1)
			})
		})
	}
}

// No checkpoint arrives for the three logs, but another member has their entries.
func TestRecoverQuorumDiscardsDetachedLogsOfNamedMembers(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := commitAfterLastCheckpoint(s, sim.PaymentGroup)
		lost := members[1:4]
		s.StopAndSaveDisks(members, true)
		for _, n := range lost {
			n.DamageDisk(sim.Intact, sim.Emptied)
		}
		s.HealFaults()
		holdMessagesOfType(s, message.CheckpointRequest)
		s.RunFor(3 * time.Second)
		requireNoLeader(s, sim.PaymentGroup, recovery.Checkpoint)
		expected := readEntries(lost[0], lost[0].Disk.LogFiles)
		s.PostGiveUpDisks(lost...)
		s.ExecuteCheckouts("after", 1)
		s.Held = nil
		s.ReleaseMessages()
		s.RequireSold(checkpointedSaleCount + 2)
		requireSavedEntries(s, lost[0], expected)
	})
}

// The checkpoint that the returning disk receives is of the history that has given up its last entry.
func TestCheckpointDestroysNoDetachedLogWithGivenUpTail(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("truncated", checkpointedSaleCount)
		returning, _ := appendUncommittedTail(s)
		returning.StopProcess(true)
		s.RunRecoverQuorum(time.Second, returning)
		s.ExecuteCheckouts("after", checkpointedSaleCount)
		returning.DamageDisk(sim.Intact, sim.Emptied)
		expected := readEntries(returning, returning.Disk.LogFiles)
		s.RequireSold(2 * checkpointedSaleCount)
		requireSavedEntries(s, returning, expected)
	})
}

func readEntries(n *sim.Node, files wal.FileSystem) []raftlog.Entry {
	logs, damage, err := wal.ReadLogs(files, []layout.GroupID{sim.PaymentGroup})
	sim.RequireEqual("the error of the log of "+n.String(), errors.Join(damage, err), nil)
	return logs[sim.PaymentGroup].Entries
}

// requireSavedEntries restores the node's saved log as an operator would, after a power failure.
func requireSavedEntries(s *sim.Scenario, n *sim.Node, expected []raftlog.Entry) {
	s.RestartNodes(true, n)
	restored := wal.NewMemoryFileSystem()
	for _, name := range sim.MustDecode(n.Disk.LogFiles.ListFiles()) {
		if segmentName, _, isSaved := strings.Cut(name, ".given-up-"); isSaved {
			file := sim.MustDecode(restored.OpenFile(segmentName, false))
			sim.MustDecode(file.WriteAt(sim.MustDecode(n.Disk.LogFiles.ReadFile(name, math.MaxInt)), 0))
		}
	}
	sim.RequireEqual("whether the saved log has the discarded entries", len(expected) > 0 && reflect.DeepEqual(readEntries(n, restored), expected), true)
}

func TestTermGapWithoutEntriesAllowsCheckpoint(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := commitAfterLastCheckpoint(s, sim.PaymentGroup)
		holder := members[0]
		s.StopAndSaveDisks(members, true)
		s.RestartOnEmptyDisks(members[1:4]...)
		s.HealFaults()
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
		s.RunRecoverQuorum(time.Second, members[1:4]...)
		sim.RequireEqual("whether the holder has skipped terms", recovery.HasTermGap(s.Groups[sim.PaymentGroup].Term, holder.GetStatus(sim.PaymentGroup).Term), true)
		holder.StopProcess(true)
		holder.DamageDisk(sim.Intact, sim.Emptied)
		holder.StartProcess()
		s.RunFor(5 * time.Second)
		s.Held = nil
		s.ReleaseMessages()
		s.RequireSold(checkpointedSaleCount + 1)
	})
}

// Only the leader has stored the commit of its log's base, and only it has the first entry of its next term.
func TestDetachedLogOfNewTermProvesCommitOfItsBase(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := commitWithoutInformingFollowers(s)
		leader := members[0]
		s.RunFor(100 * time.Millisecond) // The leader stores the commit.
		s.RestartNodes(false, leader)    // An idle leader would append another entry in its present term.
		baseIndex := leader.Process.Logs[sim.OrderGroup].LastIndex
		s.HealFaults()
		s.HoldMessages(func(m message.Message) bool {
			if m.From.Node != leader.ID {
				return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgPreVote) || sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgVote)
			}
			return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) || sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgHeartbeat)
		})
		s.RunUntil("the first entry of the next term", func() bool { return leader.Process.Logs[sim.OrderGroup].LastIndex > baseIndex })
		detachLogOfLeader(s, members)
		s.HealFaults()
		s.ExecuteCheckouts("after", 1)
		s.AwaitOutcome(s.Send(s.NewCheckout("committed", 1)), schema.Cancelled)
	})
}
