package rollback

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/storage/wal"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// acceptLoss runs trust-disk at the leader of group, and waits until the order group has no mismatch.
func acceptLoss(s *sim.Scenario, group layout.GroupID) {
	s.GetLeader(group).PostEvent(message.GetGroupPort(group), commit.AcceptLoss{})
	s.RunUntil("the end of the problem", func() bool { return describeRollback(s, sim.OrderGroup) == "" })
}

// newUnsharedWrite returns a write that no tally of group covers, and a read of it.
func newUnsharedWrite(s *sim.Scenario, group layout.GroupID) (write, read *sim.ClientRequest) {
	if group == sim.OrderGroup {
		return s.NewKeyed(schema.Cancel, "cart"), s.NewKeyed(schema.GetOutcome, "cart")
	}
	write = s.NewSKUCreation(schema.Row{Name: []byte("other"), PurchaseLimit: schema.NoPurchaseLimit})
	return write, s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: []byte("other")})
}

func executeUnsharedWrite(s *sim.Scenario, group layout.GroupID) (read *sim.ClientRequest) {
	write, read := newUnsharedWrite(s, group)
	sim.RequireEqual("the code of "+write.String(), s.Execute(write).Code, schema.OK)
	return read
}

// applyUnwitnessedWrite is executeUnsharedWrite for a group whose witnesses are unreachable, so the write gets no answer.
func applyUnwitnessedWrite(s *sim.Scenario, group layout.GroupID) (read *sim.ClientRequest) {
	write, read := newUnsharedWrite(s, group)
	s.SendAndAwaitApply(write).IsCancelled.Store(true)
	return read
}

func TestRebootOntoDisksWithoutUnsharedWriteIsRefused(t *testing.T) {
	// The first group has the write. The last case is that of an inventory group on the order group's disks.
	for _, groups := range [][]layout.GroupID{{sim.OrderGroup}, {sim.InventoryGroup}, {sim.InventoryGroup, sim.OrderGroup}} {
		for _, isAccepted := range []bool{false, true} {
			t.Run(fmt.Sprint(groups, isAccepted), func(t *testing.T) {
				sim.RunScript(t, func(s *sim.Scenario) {
					copyGroups := func() (copies []sim.GroupCopy) {
						s.RunFor(time.Second)
						for _, group := range groups {
							copies = append(copies, s.CopyGroup(group))
						}
						return copies
					}
					old := copyGroups()
					read := executeUnsharedWrite(s, groups[0])
					latest, reporter := copyGroups(), groups[len(groups)-1]
					s.RestoreGroups(old...)
					requireRefusal(s, read)
					requireRollbackReport(s, reporter)
					if isAccepted {
						acceptLoss(s, reporter)
					} else {
						s.RestoreGroups(latest...)
					}
					s.ClearFaultsAndWaitForRecovery()
					sim.RequireEqual("whether the write is absent", s.Execute(read).Code == schema.NotFound, isAccepted)
					s.ExecuteCheckouts("after", 1)
					s.RestartNodes(true, s.Nodes...) // An accepted loss must not be reported again.
					s.ClearFaultsAndWaitForRecovery()
					s.ExecuteCheckouts("rebooted", 1)
				})
			})
		}
	}
}

// restoreBackup loads a backup with one row for each participant into an empty cluster.
func restoreBackup(s *sim.Scenario) {
	const backupID = 7
	for _, group := range sim.ScenarioGroups {
		s.Maintain(group, schema.Maintenance{Action: schema.StopWrites})
		s.Maintain(group, schema.Maintenance{Action: schema.StartRestore, BackupID: backupID})
	}
	for _, group := range []layout.GroupID{sim.InventoryGroup, sim.PaymentGroup} {
		row := schema.Row{Name: map[layout.GroupID][]byte{sim.InventoryGroup: sim.SKUName, sim.PaymentGroup: sim.CustomerName}[group], Quantity: 1}
		s.Maintain(group, schema.Maintenance{Action: schema.ImportItems, BackupID: backupID, Section: schema.RowSection, Items: codec.AppendBytes(nil, row.Append(nil))})
		s.Maintain(group, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID, Number: 1})
	}
	sim.RequireEqual("the mode after the restore", s.Maintain(sim.OrderGroup, schema.Maintenance{Action: schema.FinishRestore, BackupID: backupID}).Mode, schema.Serving)
}

// startNewCluster replaces every disk by an empty one, and bootstraps those.
func startNewCluster(s *sim.Scenario) {
	empty := s.CopyCluster()
	for i := range empty {
		empty[i].History = sim.NewGroupHistory()
		for n := range empty[i].Images {
			empty[i].Images[n] = sim.NewDisk(n.Hosted).DiskImage
		}
	}
	s.RestoreGroups(empty...)
	s.StartBootstrap()
}

func TestRollbackOfRestoredBackupIsDetected(t *testing.T) {
	runForEachGroup(t, func(s *sim.Scenario, group layout.GroupID) {
		startNewCluster(s)
		s.ClearFaultsAndWaitForRecovery()
		s.RunFor(time.Second)
		old := s.CopyGroup(group)
		restoreBackup(s)
		s.ClearFaultsAndWaitForRecovery()
		s.RestoreGroups(old)
		requireRefusal(s, s.NewRead(group))
		requireRollbackReport(s, group)
		acceptLoss(s, group)
		s.RunFor(time.Second)
		s.RestartNodes(true, s.Nodes...)
		s.ClearFaultsAndWaitForRecovery()
		s.Execute(s.NewRead(group))
	})
}

// Only the inventory group knows of the checkout that both other groups have lost.
func TestRolledBackOrderGroupConfirmsNoParticipant(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := []sim.GroupCopy{s.CopyGroup(sim.OrderGroup), s.CopyGroup(sim.PaymentGroup)}
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		s.RestoreGroups(old...)
		requireRefusal(s, s.NewRead(sim.PaymentGroup))
	})
}

// The abandoned payment disks have more commits than the order group, as they would after a loss of its own.
func TestRecoverQuorumAcceptsNoOtherHistoryOfParticipant(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		copies := s.CopyCluster()
		s.ExecuteCheckouts("abandoned", 3)
		abandoned := s.CopyGroup(sim.PaymentGroup)
		s.RestoreGroups(copies...)
		s.ExecuteCheckouts("current", 1)
		s.ClearFaultsAndWaitForRecovery()
		giveUpMember(s, sim.OrderGroup)
		s.RestoreGroups(abandoned)
		requireRefusal(s, s.NewRead(sim.PaymentGroup))
	})
}

// The first release recorded trust-disk only by a jump in the term, and its logs have no other term.
func TestJumpInTermsIsNoConsent(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old, members := s.CopyGroup(sim.PaymentGroup), s.ListMembers(sim.OrderGroup)
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		for _, n := range members {
			n.StopProcess(true)
			log, stored, err := wal.Open(wal.Options{Files: n.Disk.LogFiles, Groups: []layout.GroupID{sim.OrderGroup}, Random: sim.RandomReader{Random: s.Random}})
			sim.RequireEqual("the error of wal.Open", err, nil)
			state := raftlog.HardState{Term: stored[sim.OrderGroup].HardState.Term + 1<<12, Commit: stored[sim.OrderGroup].HardState.Commit}
			sim.RequireEqual("the error of Append", log.Append([]raftlog.Record{{Group: sim.OrderGroup, HardState: state}}), nil)
		}
		s.RestoreGroups(old)
		s.HealFaults()
		requireRefusal(s, s.NewRead(sim.PaymentGroup))
	})
}

// A participant that returns to its disks from the upgrade has the first release's refused prepares again.
func TestParticipantWithoutCountedCommitIsToldToAbortFormat1Prepares(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old := s.CopyGroup(sim.InventoryGroup)
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		s.RestoreGroups(old)
		requireRollbackReport(s, sim.InventoryGroup)
		s.HoldMessages(func(m message.Message) bool { return sim.HasItem(m, commit.AbortFormat1Item) })
		acceptLoss(s, sim.InventoryGroup)
		s.RunFor(time.Second)
		isForInventory := func(m message.Message) bool { return m.To.Port == message.GetGroupPort(sim.InventoryGroup) }
		sim.RequireEqual(fmt.Sprint("whether group ", sim.InventoryGroup, " was sent the item"), slices.ContainsFunc(s.Held, isForInventory), true)
	})
}

// Both groups of an adjustment share five disks, so their tallies still match.
func TestRebootOntoDisksWithoutAdjustmentIsRefused(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		copySet := func() []sim.GroupCopy {
			s.RunFor(2 * time.Second)
			return []sim.GroupCopy{s.CopyGroup(sim.OrderGroup), s.CopyRunningGroup(sim.InventoryGroup)}
		}
		old := copySet()
		s.AdjustStock(sim.SKUName, "removal", -1)
		latest := copySet()
		s.RestoreGroups(old...)
		requireRefusal(s, s.NewRead(sim.InventoryGroup))
		requireRollbackReport(s, sim.OrderGroup)
		s.RestoreGroups(latest...)
		s.ClearFaultsAndWaitForRecovery()
		sim.RequireEqual("the stock", sim.DecodeRowState(s.Execute(s.NewRead(sim.InventoryGroup))).Quantity, sim.InitialStock-1)
	})
}
