package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// acceptLoss runs trust-disk at the leader of group, and waits until the order group has no mismatch.
func (s *scenario) acceptLoss(group layout.GroupID) {
	s.getLeader(group).postEvent(message.GetGroupPort(group), commit.AcceptLoss{})
	s.runUntil("the end of the problem", func() bool { return s.describeRollback(orderGroup) == "" })
}

// executeUnsharedWrite makes a write that no tally of group covers, and returns a read of it.
func (s *scenario) executeUnsharedWrite(group layout.GroupID) (read *request) {
	if group == orderGroup {
		s.awaitOutcome(s.send(s.newKeyed(schema.Cancel, "cart")), schema.Cancelled)
		return s.newKeyed(schema.GetOutcome, "cart")
	}
	s.execute(s.newSKUCreation(schema.Row{Name: []byte("other"), PurchaseLimit: schema.NoPurchaseLimit}))
	return s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: []byte("other")})
}

func TestFiveShortLogsRefuseWithoutLostCommit(t *testing.T) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup} {
		for _, isAccepted := range []bool{false, true} {
			runScript(t, func(s *scenario) {
				old := s.copyGroup(group)
				read := s.executeUnsharedWrite(group)
				latest := s.copyGroup(group)
				s.restoreWithoutReboot(old)
				s.requireRefusal(read)
				s.restartNodes(true, s.listMembers(group)...) // The evidence must outlive the marks.
				s.requireRefusal(read)
				s.requireRollbackReport(group)
				if isAccepted {
					s.acceptLoss(group)
				} else {
					s.restoreWithoutReboot(latest)
				}
				s.healAndSettle()
				requireEqual("whether the write is absent", s.execute(read).Code == schema.NotFound, isAccepted)
				s.executeCheckouts("after", 1)
			})
		}
	}
}

func TestRebootOntoDisksWithoutUnsharedWriteIsRefused(t *testing.T) {
	// The first group has the write. The last case is that of an inventory group on the order group's disks.
	for _, groups := range [][]layout.GroupID{{orderGroup}, {inventoryGroup}, {inventoryGroup, orderGroup}} {
		for _, isAccepted := range []bool{false, true} {
			t.Run(fmt.Sprint(groups, isAccepted), func(t *testing.T) {
				runScript(t, func(s *scenario) {
					copyGroups := func() (copies []groupCopy) {
						s.runFor(time.Second)
						for _, group := range groups {
							copies = append(copies, s.copyGroup(group))
						}
						return copies
					}
					old := copyGroups()
					read := s.executeUnsharedWrite(groups[0])
					latest, reporter := copyGroups(), groups[len(groups)-1]
					s.restoreGroups(old...)
					s.requireRefusal(read)
					s.requireRollbackReport(reporter)
					if isAccepted {
						s.acceptLoss(reporter)
					} else {
						s.restoreGroups(latest...)
					}
					s.healAndSettle()
					requireEqual("whether the write is absent", s.execute(read).Code == schema.NotFound, isAccepted)
					s.executeCheckouts("after", 1)
					s.restartNodes(true, s.nodes...) // An accepted loss must not be reported again.
					s.healAndSettle()
					s.executeCheckouts("rebooted", 1)
				})
			})
		}
	}
}

func TestConsistentCopyServesWhicheverSetsHaveRebooted(t *testing.T) {
	for _, rebooted := range scenarioGroups {
		runScript(t, func(s *scenario) {
			copies := s.copyCluster()
			s.executeCheckouts("lost", 1)
			for _, n := range s.listMembers(rebooted) {
				n.stopProcess(true)
			}
			s.restoreWithoutReboot(copies...)
			for _, n := range s.listMembers(inventoryGroup) { // The order group changes its leader before it is reconciled.
				n.stopProcess(false)
			}
			s.runFor(time.Second)
			s.restartNodes(false, s.listMembers(orderGroup)...)
			s.runFor(time.Second)
			s.healAndSettle()
			s.executeCheckouts("after", 1)
		})
	}
}

// restoreBackup loads a backup with one row for each participant into an empty cluster.
func (s *scenario) restoreBackup() {
	const backupID = 7
	for _, group := range scenarioGroups {
		s.maintain(group, schema.Maintenance{Action: schema.StopWrites})
		s.maintain(group, schema.Maintenance{Action: schema.StartRestore, BackupID: backupID})
	}
	for _, group := range []layout.GroupID{inventoryGroup, paymentGroup} {
		row := schema.Row{Name: map[layout.GroupID][]byte{inventoryGroup: skuName, paymentGroup: customerName}[group], Quantity: 1}
		s.maintain(group, schema.Maintenance{Action: schema.ImportItems, BackupID: backupID, Section: schema.RowSection, Items: codec.AppendBytes(nil, row.Append(nil))})
		s.maintain(group, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID, Number: 1})
	}
	requireEqual("the mode after the restore", s.maintain(orderGroup, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID}).Mode, schema.Serving)
}

// copyEmptyDisks returns copies of every group without any data.
func (s *scenario) copyEmptyDisks() []groupCopy {
	empty := s.copyCluster()
	for i := range empty {
		empty[i].history = newGroupHistory()
		for n := range empty[i].images {
			empty[i].images[n] = newDisk(n.hosted).diskImage
		}
	}
	return empty
}

func TestRollbackOfRestoredBackupIsDetected(t *testing.T) {
	runForEachGroup(t, func(s *scenario, group layout.GroupID) {
		s.restoreGroups(s.copyEmptyDisks()...)
		s.healAndSettle()
		s.runFor(time.Second)
		old := s.copyGroup(group)
		s.restoreBackup()
		s.healAndSettle()
		s.restoreGroups(old)
		s.requireRefusal(s.newRead(group))
		s.requireRollbackReport(group)
		s.acceptLoss(group)
		s.runFor(time.Second)
		s.restartNodes(true, s.nodes...)
		s.healAndSettle()
		s.execute(s.newRead(group))
	})
}

// Only the inventory group knows of the checkout that both other groups have lost.
func TestRolledBackOrderGroupConfirmsNoParticipant(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := []groupCopy{s.copyGroup(orderGroup), s.copyGroup(paymentGroup)}
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		s.restoreGroups(old...)
		s.requireRefusal(s.newRead(paymentGroup))
	})
}

func (s *scenario) trustWithoutMember(members []*node, group layout.GroupID) {
	members[0].stopProcess(true)
	s.restartNodes(true, members[1:]...)
	for _, n := range members[1:] {
		n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: group})
	}
}

// The abandoned payment disks have more commits than the order group, as they would after a loss of its own.
func TestTrustDiskAcceptsNoOtherHistoryOfParticipant(t *testing.T) {
	runScript(t, func(s *scenario) {
		copies := s.copyCluster()
		s.executeCheckouts("abandoned", 3)
		abandoned := s.copyGroup(paymentGroup)
		s.restoreGroups(copies...)
		s.executeCheckouts("current", 1)
		s.healAndSettle()
		s.trustWithoutMember(s.listMembers(orderGroup), orderGroup)
		s.restoreGroups(abandoned)
		s.requireRefusal(s.newRead(paymentGroup))
	})
}

// The first release recorded trust-disk only by a jump in the term, and its logs have no other term.
func TestJumpInTermsIsNoConsent(t *testing.T) {
	runScript(t, func(s *scenario) {
		old, members := s.copyGroup(paymentGroup), s.listMembers(orderGroup)
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		for _, n := range members {
			n.stopProcess(true)
			log, stored, err := wal.Open(wal.Options{Files: n.disk.logFiles, Groups: []layout.GroupID{orderGroup}, Random: randomReader{s.random}})
			requireEqual("the error of wal.Open", err, nil)
			state := raftlog.HardState{Term: stored[orderGroup].HardState.Term + 1<<12, Commit: stored[orderGroup].HardState.Commit}
			requireEqual("the error of Append", log.Append([]raftlog.Record{{Group: orderGroup, HardState: state}}), nil)
		}
		s.restoreGroups(old)
		s.healFaults()
		s.requireRefusal(s.newRead(paymentGroup))
	})
}

// A participant that returns to its disks from the upgrade has the first release's refused prepares again.
func TestParticipantWithoutCountedCommitIsToldToAbortFormat1Prepares(t *testing.T) {
	runScript(t, func(s *scenario) {
		old := s.copyGroup(inventoryGroup)
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		s.restoreGroups(old)
		s.requireRollbackReport(inventoryGroup)
		s.holdMessages(func(m message.Message) bool { return hasItem(m, commit.AbortFormat1Item) })
		s.acceptLoss(inventoryGroup)
		s.runFor(time.Second)
		isForInventory := func(m message.Message) bool { return m.To.Port == message.GetGroupPort(inventoryGroup) }
		requireEqual(fmt.Sprint("whether group ", inventoryGroup, " was sent the item"), slices.ContainsFunc(s.held, isForInventory), true)
	})
}

func TestReportedShortLogsOutliveRebootOfPeers(t *testing.T) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup} {
		runScript(t, func(s *scenario) {
			copies := s.copyCluster()
			read := s.executeUnsharedWrite(group)
			s.healAndSettle()
			s.restoreWithoutReboot(copies[group])
			s.requireRollbackReport(group)
			s.runFor(time.Second)
			s.restartNodes(true, s.nodes...)
			s.requireRefusal(read)
			s.restoreGroups(slices.Delete(copies, int(group), int(group)+1)...) // That completes a consistent copy.
			s.runFor(3 * time.Second)
			s.executeCheckouts("after", 1)
		})
	}
}

// The upgrade from the first release revokes every mark, so that every group recovers.
func TestShortLogsAreRefusedBesidePeersWithRevokedMarks(t *testing.T) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup} {
		runScript(t, func(s *scenario) {
			old := s.copyGroup(group)
			read := s.executeUnsharedWrite(group)
			s.healAndSettle()
			for _, n := range s.nodes {
				n.stopProcess(false)
				requireEqual("the error of RevokeMark", wal.RevokeMark(n.disk.runFiles), nil)
			}
			s.restoreWithoutReboot(old)
			s.healFaults()
			s.requireRefusal(read)
		})
	}
}

func TestConsistentCopyServesIfOneMachinePerSetHasRebooted(t *testing.T) {
	runScript(t, func(s *scenario) {
		copies := s.copyCluster()
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		for _, group := range scenarioGroups {
			s.listMembers(group)[s.random.IntN(layout.ReplicaCount)].stopProcess(true)
		}
		s.restoreWithoutReboot(copies...)
		s.executeCheckouts("after", 1)
	})
}

func TestShortLogsAreRefusedAfterRestartOfUnconfirmedPeers(t *testing.T) {
	runScript(t, func(s *scenario) {
		old, peers := s.copyGroup(orderGroup), slices.Concat(s.listMembers(inventoryGroup), s.listMembers(paymentGroup))
		for _, n := range peers {
			n.stopProcess(false)
			requireEqual("the error of RevokeMark", wal.RevokeMark(n.disk.runFiles), nil)
		}
		read := s.executeUnsharedWrite(orderGroup)
		s.stopAndSaveDisks(s.listMembers(orderGroup), false)
		for range 2 {
			s.restartNodes(false, peers...)
			s.runFor(time.Second)
		}
		s.restoreWithoutReboot(old)
		s.requireRefusal(read)
	})
}

// Both groups of an adjustment share five disks, so their tallies still match.
func TestRebootOntoDisksWithoutAdjustmentIsRefused(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		copySet := func() []groupCopy {
			s.runFor(2 * time.Second)
			return []groupCopy{s.copyGroup(orderGroup), s.copyRunningGroup(inventoryGroup)}
		}
		old := copySet()
		s.adjustStock(skuName, "removal", -1)
		latest := copySet()
		s.restoreGroups(old...)
		s.requireRefusal(s.newRead(inventoryGroup))
		s.requireRollbackReport(orderGroup)
		s.restoreGroups(latest...)
		s.healAndSettle()
		requireEqual("the stock", decodeRowState(s.execute(s.newRead(inventoryGroup))).Quantity, initialStock-1)
	})
}
