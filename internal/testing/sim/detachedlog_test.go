package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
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
	for name, c := range map[string]struct {
		isTrusted        bool
		transferDuration time.Duration
	}{
		"automatic recovery":              {false, 3 * time.Second},
		"trust-disk on the other members": {true, 3 * time.Second},
		"trust-disk and a long transfer":  {true, 45 * time.Second},
	} {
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
						if c.isTrusted {
							n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: group})
						}
					}
					s.runFor(c.transferDuration)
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

// truncateOrderLog makes the log of n start at its applied index, which it returns. It needs disablePeriodicCheckpoints.
func (s *scenario) truncateOrderLog(n *node) (baseIndex uint64) {
	n.postEvent(message.GetGroupPort(orderGroup), replication.CheckpointRequested{})
	s.runFor(2 * time.Second)
	return n.getStatus(orderGroup).AppliedIndex
}

// disablePeriodicCheckpoints also gives each write its own segment, so that a checkpoint releases all earlier entries.
func (s *scenario) disablePeriodicCheckpoints() {
	s.segmentBytes, s.checkpointLogBytes, s.checkpointInterval = 1, 1<<20, time.Hour
	s.restartNodes(false, s.listMembers(orderGroup)...)
	s.runFor(2 * time.Second) // The leadership moves to the preferred member.
	s.healAndSettle()
}

// Two lagging logs end at the start of the detached one, without its commit. No other disk has the later committed entries.
func TestDetachedLogBeyondAllOthersProvesCommitOfItsStart(t *testing.T) {
	for name, hasLaterLeadership := range map[string]bool{"one leadership": false, "two leaderships": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.disablePeriodicCheckpoints()
				members := s.listMembers(orderGroup)
				leader, quorum, lagging := members[0], members[:quorumSize], members[quorumSize:]
				commitIndex := leader.getStatus(orderGroup).CommitIndex
				s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgAppResp) })
				first := s.send(s.newKeyed(schema.Cancel, "first"))
				s.runUntil("the entry on all disks", func() bool {
					return !slices.ContainsFunc(members, func(n *node) bool { return n.process.logs[orderGroup].lastIndex <= commitIndex })
				})
				s.splitNetwork(quorum, lagging, forever)
				s.releaseMessages()
				s.awaitOutcome(first, schema.Cancelled)
				baseIndex := s.truncateOrderLog(leader)
				s.awaitOutcome(s.send(s.newKeyed(schema.Cancel, "second")), schema.Cancelled)
				if hasLaterLeadership {
					s.restartNodes(false, quorum...)
					s.awaitOutcome(s.send(s.newKeyed(schema.Cancel, "third")), schema.Cancelled)
				}
				s.runFor(time.Second)
				s.stopAndSaveDisks(quorum, false)
				requireEqual("the base index of the leader's log", leader.readStoredLog(orderGroup).BaseIndex, baseIndex)
				requireEqual("the last index of a lagging log", lagging[0].process.logs[orderGroup].lastIndex, baseIndex)
				requireEqual("the commit index of a lagging log", lagging[0].getStatus(orderGroup).CommitIndex, baseIndex-1)
				leader.damageDisk(intact, emptied)
				for _, n := range quorum[1:] {
					n.damageDisk(emptied, emptied)
				}
				s.healAndSettle()
				s.awaitOutcome(s.send(s.newCheckout("second", 1)), schema.Cancelled)
			})
		})
	}
}

func (s *scenario) executeCancellations(count int) {
	for range count {
		s.awaitOutcome(s.send(s.newKeyed(schema.Cancel, fmt.Sprint(len(s.history.requests)))), schema.Cancelled)
	}
}

// Both histories have an entry of the same term at the start of the detached log, but only the abandoned one has committed it.
func TestDetachedLogOfAnotherHistoryProvesNoCommit(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.disablePeriodicCheckpoints()
		copies := s.copyCluster()
		s.restartNodes(true, s.listMembers(orderGroup)...)
		s.healAndSettle()
		returning := s.listFollowers(orderGroup)[0]
		s.executeCancellations(8)
		s.runFor(time.Second)
		baseIndex := s.truncateOrderLog(returning)
		s.executeCancellations(3)
		s.runFor(time.Second)
		abandoned := s.copyGroup(orderGroup)

		s.restoreGroups(copies...)
		s.healAndSettle()
		members := s.listMembers(orderGroup)
		holder := members[0]
		requireEqual("the term of the second history", s.groups[orderGroup].term, abandoned.history.term)
		for s.runFor(time.Second); holder.getStatus(orderGroup).CommitIndex < baseIndex-1; s.runFor(time.Second) {
			s.executeCancellations(1)
		}
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgApp) })
		s.send(s.newKeyed(schema.Cancel, "uncommitted"))
		s.runFor(50 * time.Millisecond)
		s.stopAndSaveDisks(members, false)
		s.held, s.network.intercept = nil, nil
		returning.disk.diskImage, returning.hasOtherHistory = abandoned.images[returning], true
		returning.damageDisk(intact, emptied)
		holder.startProcess()
		returning.startProcess()
		requireEqual("the base index of the detached log", returning.readStoredLog(orderGroup).BaseIndex, baseIndex)
		requireEqual("the last index of the other log", holder.process.logs[orderGroup].lastIndex, baseIndex)
		s.runFor(5 * time.Second)
		requireEqual("the commit index of the other log", holder.getStatus(orderGroup).CommitIndex, baseIndex-1)
	})
}

// In these seeds, only detached logs have the last committed entries. A change of any message can move it to other seeds.
func TestMixedDamageOfMajorityRecovers(t *testing.T) {
	for _, seed := range []uint64{40064002, 40082495} {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d failed %v", seed, err)
		}
	}
}

// detachLongestPaymentLog leaves one member with only its log, three empty ones, and a source that has reported its checkpoint.
func (s *scenario) detachLongestPaymentLog() (holder *node, emptyMembers []*node, source *node) {
	members := s.commitAfterLastCheckpoint(paymentGroup)
	holder, emptyMembers, source = members[0], members[1:4], members[4]
	s.stopAndSaveDisks(members, true)
	holder.damageDisk(intact, emptied)
	for _, n := range emptyMembers {
		n.damageDisk(emptied, emptied)
	}
	s.healFaults()
	s.holdMessagesOfType(message.CheckpointRequest)
	s.runFor(3 * time.Second)
	return holder, emptyMembers, source
}

func (s *scenario) repeatPaymentTrustDisk(duration time.Duration, nodes ...*node) {
	for range duration / time.Second {
		trustPaymentDisks(nodes...)
		s.runFor(time.Second)
	}
}

func TestTrustDiskGivesUpDetachedLogThatHasStopped(t *testing.T) {
	runScript(t, func(s *scenario) {
		holder, emptyMembers, _ := s.detachLongestPaymentLog()
		s.hasSeveralHistories = true
		holder.stopProcess(true)
		s.repeatPaymentTrustDisk(25*time.Second, emptyMembers...)
		s.requireWaitingFor(paymentGroup, "a checkpoint for")
		s.repeatPaymentTrustDisk(20*time.Second, emptyMembers...)
		requireEqual("whether a trusted member still recovers", slices.ContainsFunc(emptyMembers, (*node).isRecovering), false)
		requireEqual("whether a leader was elected after trust-disk", s.groups[paymentGroup].term >= 1<<12, true)
	})
}

func TestTrustDiskOnHolderGivesUpLogWhoseSourceHasStopped(t *testing.T) {
	runScript(t, func(s *scenario) {
		holder, emptyMembers, source := s.detachLongestPaymentLog()
		s.hasSeveralHistories = true
		source.stopProcess(true)
		s.repeatPaymentTrustDisk(45*time.Second, emptyMembers...)
		s.requireWaitingFor(paymentGroup, "or trust-disk there")
		s.repeatPaymentTrustDisk(20*time.Second, append([]*node{holder}, emptyMembers...)...)
		requireEqual("whether a trusted member still recovers", slices.ContainsFunc(emptyMembers, (*node).isRecovering), false)
		requireEqual("whether a leader was elected after trust-disk", s.groups[paymentGroup].term >= 1<<12, true)
	})
}

func TestTrustDiskAwaitsCheckpointOfSourceThatRestarts(t *testing.T) {
	for name, restartsEmptyMembers := range map[string]bool{"a source that has reported": false, "a source that never reported": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				_, emptyMembers, source := s.detachLongestPaymentLog()
				s.repeatPaymentTrustDisk(35*time.Second, emptyMembers...)
				source.stopProcess(true)
				if restartsEmptyMembers {
					s.runFor(time.Second)
					s.restartNodes(false, emptyMembers...)
				}
				s.repeatPaymentTrustDisk(70*time.Second, emptyMembers...)
				source.startProcess()
				s.repeatPaymentTrustDisk(10*time.Second, emptyMembers...)
				s.releaseMessages()
				s.requireSold(checkpointedSaleCount + 1)
			})
		})
	}
}

// The runbook asks for trust-disk on every waiting member, which includes the holder.
func TestTrustDiskKeepsLogDuringCheckpointTransfer(t *testing.T) {
	for name, restartsHolder := range map[string]bool{"during the transfer": false, "before the first request": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				holder, emptyMembers, _ := s.detachLongestPaymentLog()
				s.network.snapshotDelay = 45 * time.Second
				s.releaseMessages()
				s.runFor(3 * time.Second)
				s.network.snapshotDelay = 0
				if restartsHolder {
					s.restartNodes(false, holder)
				}
				s.repeatPaymentTrustDisk(50*time.Second, append([]*node{holder}, emptyMembers...)...)
				s.requireSold(checkpointedSaleCount + 1)
			})
		})
	}
}

// No member that has reported can write the checkpoint, and the log is not intact.
func TestTrustDiskAwaitsCorruptLogOfRunningMember(t *testing.T) {
	runScript(t, func(s *scenario) {
		holder, emptyMembers, source := s.detachLongestPaymentLog()
		s.hasSeveralHistories = true
		s.stopAndSaveDisks([]*node{holder, source}, false)
		image := holder.disk.clone()
		for stored := holder.readStoredLog(paymentGroup); stored.HardState.Damage != raftlog.Corrupt || len(stored.Entries) == 0; stored = holder.readStoredLog(paymentGroup) {
			holder.disk.diskImage = image.clone()
			holder.disk.logFiles.CorruptByte(s.random)
		}
		holder.startProcess()
		s.restartNodes(false, emptyMembers...)
		s.repeatPaymentTrustDisk(45*time.Second, emptyMembers...)
		s.requireWaitingFor(paymentGroup, "or trust-disk there")
	})
}

// Each reply arrives after the holder has turned to the next member.
func TestTrustDiskKeepsLogDuringTransferWithLateReplies(t *testing.T) {
	runScenario(t, func(s *scenario) {
		holder, emptyMembers, _ := s.detachLongestPaymentLog()
		s.network.snapshotDelay = 45 * time.Second
		s.releaseMessages()
		s.network.intercept = func(m message.Message) bool {
			if !hasType(m, message.CheckpointReply) {
				return false
			}
			s.schedule(800*time.Millisecond, (&packet{s.nodes[m.To.Node], m, s.now}).execute)
			return true
		}
		s.runFor(5 * time.Second)
		s.network.snapshotDelay = 0
		s.repeatPaymentTrustDisk(50*time.Second, append([]*node{holder}, emptyMembers...)...)
		s.releaseMessages()
		s.requireSold(checkpointedSaleCount + 1)
	})
}

func TestTrustedTermWithoutEntriesAllowsCheckpoint(t *testing.T) {
	runScenario(t, func(s *scenario) {
		members := s.commitAfterLastCheckpoint(paymentGroup)
		holder := members[0]
		s.stopAndSaveDisks(members, true)
		for _, n := range members[1:4] {
			n.damageDisk(emptied, emptied)
		}
		s.healFaults()
		s.runFor(3 * time.Second)
		trustPaymentDisks(holder)
		s.runFor(3 * time.Second)
		holder.stopProcess(true)
		holder.damageDisk(intact, emptied)
		holder.startProcess()
		s.runFor(5 * time.Second)
		s.repeatPaymentTrustDisk(10*time.Second, members...)
		s.requireSold(checkpointedSaleCount + 1)
	})
}
