package rollback

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/storage/wal"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// newUnsharedWrite returns a write that no digest of group covers, and a read of it.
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
		t.Run(fmt.Sprint(groups), func(t *testing.T) {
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
				latest := copyGroups()
				s.RestoreGroups(old...)
				requireRefusal(s, read)
				requireRollbackReport(s, groups[len(groups)-1])
				s.RestoreGroups(latest...)
				s.ClearFaultsAndWaitForRecovery()
				sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
				s.ExecuteCheckouts("after", 1)
			})
		})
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
		latest := s.CopyGroup(group)
		s.RestoreGroups(old)
		requireRefusal(s, s.NewRead(group))
		requireRollbackReport(s, group)
		s.RestoreGroups(latest)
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
func TestJumpInTermsAcceptsNoLoss(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		old, members := s.CopyGroup(sim.PaymentGroup), s.ListMembers(sim.OrderGroup)
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		for _, n := range members {
			n.StopProcess(true)
			log, stored, err := wal.Open(wal.Options{Files: n.Disk.LogFiles, Groups: []layout.GroupID{sim.OrderGroup}, Random: sim.RandomReader{Random: s.Random}})
			sim.RequireEqual("the error of wal.Open", err, nil)
			state := raftlog.ReplicaState{HardState: raftlog.HardState{Term: stored[sim.OrderGroup].State.Term + 1<<12, Commit: stored[sim.OrderGroup].State.Commit}}
			sim.RequireEqual("the error of Append", log.Append([]raftlog.Record{{Group: sim.OrderGroup, State: state}}), nil)
		}
		s.RestoreGroups(old)
		s.HealFaults()
		requireRefusal(s, s.NewRead(sim.PaymentGroup))
	})
}

// Both groups of an adjustment share five disks, so their digests still match.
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
