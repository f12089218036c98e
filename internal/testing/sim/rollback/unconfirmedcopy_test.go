package rollback

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The inventory group never learns its comparison, so the order group on its nodes is reconciled but stays unconfirmed.
func holdInventoryComparisons(s *sim.Scenario) {
	s.HoldMessages(func(m message.Message) bool {
		messageType, _ := m.Open()
		return messageType == message.StreamTallies && m.To.Port == message.GetGroupPort(sim.InventoryGroup)
	})
}

func TestConsistentCopyServesAfterRebootBeforeConfirmation(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		copies := s.CopyCluster()
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		restoreWithoutReboot(s, copies...)
		holdInventoryComparisons(s)
		s.RunFor(3 * time.Second)
		s.RestartNodes(true, s.ListMembers(sim.OrderGroup)...)
		s.ClearFaultsAndWaitForRecovery()
		s.ExecuteCheckouts("after", 1)
	})
}

// The payment group's missing member delays the confirmation.
func TestLateMemberOfCopyStaysOutAsExpected(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		copies := s.CopyCluster()
		s.ExecuteCheckouts("lost", 1)
		s.ClearFaultsAndWaitForRecovery()
		members, latePaymentNode := s.ListMembers(sim.OrderGroup), s.ListMembers(sim.PaymentGroup)[0]
		lateMember := members[len(members)-1]
		lateMember.StopProcess(true)
		restoreWithoutReboot(s, copies...)
		latePaymentNode.StopProcess(false)
		s.HoldMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.BootstrapReply && m.To.Node == lateMember.ID
		})
		s.RunFor(3 * time.Second)
		s.ReleaseMessages()
		s.RunFor(3 * time.Second)
		for _, n := range members[:2] {
			n.StopProcess(false)
		}
		latePaymentNode.StartProcess()
		s.RunFor(10 * time.Second)
		checkout := s.Send(s.NewCheckout("waiting", 1))
		s.RunFor(time.Second)
		isWaiting := checkout.Answer == nil
		if isWaiting {
			s.RequireWaitingFor(sim.OrderGroup, "a leader, or replies from")
			members[0].StartProcess()
		}
		s.ExecuteCheckouts("after", 1)
		sim.LogKnownIssue(t, isWaiting, "a checkout committed only after a fourth member had returned")
	})
}

// The inventory group has lost nothing, and has a leader on the old disks when the operator trusts the first latest one.
func TestTrustDiskBesideLeaderOfCopyHasNoLaterEffect(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		s.RunFor(time.Second)
		copies := s.CopyCluster()
		for _, n := range s.ListMembers(sim.PaymentGroup) {
			n.StopProcess(false)
		}
		s.HasSeveralHistories = true
		s.Network.Intercept = func(m message.Message) bool { return sim.IsBatchFor(m, sim.InventoryGroup) }
		read := applyUnwitnessedWrite(s, sim.OrderGroup)
		s.RunFor(time.Second)
		members, latest := s.ListMembers(sim.OrderGroup), map[*sim.Node]sim.DiskImage{}
		for _, n := range members {
			latest[n] = swapDisk(n, copies[sim.OrderGroup].Images[n], false)
		}
		s.Network.Intercept = nil
		s.RestartNodes(false, members...)
		for i, n := range members {
			s.RunFor(2 * time.Second)
			swapDisk(n, latest[n], false)
			s.RestartNodes(false, n)
			if i == 0 {
				s.RunFor(2 * time.Second)
				s.RequireWaitingFor(sim.InventoryGroup, "confirm the restored copy")
				n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.InventoryGroup})
			}
		}
		s.RestartNodes(false, s.ListMembers(sim.PaymentGroup)...)
		s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
		sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
		s.ExecuteCheckouts("after", 1)
	})
}

// The inventory group has lost nothing, so its first latest disk has the same evidence as a late member of the copy.
func TestLatestDiskStaysOutOfUnconfirmedConsistentCopy(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		s.RunFor(time.Second)
		copies := s.CopyCluster()
		members, payments := s.ListMembers(sim.OrderGroup), s.ListMembers(sim.PaymentGroup)
		s.HasSeveralHistories = true
		read := executeUnsharedWrite(s, sim.OrderGroup)
		s.RunFor(time.Second)
		payments[0].StopProcess(false) // The copy is never confirmed.
		restored, latest := slices.Concat(members, payments[1:]), map[*sim.Node]sim.DiskImage{}
		for _, group := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
			for _, n := range s.ListMembers(group) {
				if n != payments[0] {
					latest[n] = swapDisk(n, copies[group].Images[n], false)
				}
			}
		}
		s.RestartNodes(false, restored...)
		s.RunFor(3 * time.Second)
		first := s.ListFollowers(sim.InventoryGroup)[0]
		swapDisk(first, latest[first], false)
		s.RestartNodes(false, first)
		s.RunFor(3 * time.Second)
		for _, n := range restored {
			if n != first {
				swapDisk(n, latest[n], false)
			}
		}
		s.RestartNodes(false, slices.Concat(members, payments)...)
		s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
		sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
		s.ExecuteCheckouts("after", 1)
	})
}

// startUnconfirmedCopy returns all nodes but one of the payment group to a copy, which that one keeps unconfirmed.
// It returns their latest disks, and the read of a write that the copy lacks.
func startUnconfirmedCopy(s *sim.Scenario) (latest map[*sim.Node]sim.DiskImage, read *sim.ClientRequest) {
	s.RunFor(time.Second)
	copies, missing := s.CopyCluster(), s.ListMembers(sim.PaymentGroup)[0]
	s.HasSeveralHistories = true
	read = executeUnsharedWrite(s, sim.OrderGroup)
	s.RunFor(time.Second)
	missing.StopProcess(false)
	latest = map[*sim.Node]sim.DiskImage{}
	var restored []*sim.Node
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.PaymentGroup} {
		for _, n := range s.ListMembers(group) {
			if n != missing {
				restored, latest[n] = append(restored, n), swapDisk(n, copies[group].Images[n], false)
			}
		}
	}
	s.RestartNodes(false, restored...)
	return latest, read
}

// returnLatestDisks restarts all members of the order and inventory groups with the latest disk of first, which gets the
// others' reports before they have elected a leader. Then it returns the other latest disks in one stop.
func returnLatestDisks(s *sim.Scenario, first *sim.Node, latest map[*sim.Node]sim.DiskImage, isReboot bool) {
	members := s.ListMembers(sim.OrderGroup)
	nodes := slices.Concat(members, s.ListMembers(sim.PaymentGroup))
	swapDisk(first, latest[first], false)
	s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgPreVote) })
	s.RestartNodes(isReboot, members...)
	s.RunFor(3 * time.Second)
	s.ReleaseMessages()
	s.RunFor(3 * time.Second)
	for _, n := range nodes {
		if image, isRestored := latest[n]; isRestored && n != first {
			swapDisk(n, image, false)
		}
	}
	s.RestartNodes(false, nodes...)
}

func TestLatestDiskStaysOutOfCopyBetweenLeaders(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
			latest, read := startUnconfirmedCopy(s)
			s.RunFor(3 * time.Second)
			returnLatestDisks(s, s.ListFollowers(sim.InventoryGroup)[0], latest, isReboot)
			s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
			sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
			s.ExecuteCheckouts("after", 1)
		})
	}
}

// The rebooted member misses the copy's first election, and the other four must recover again without it.
func TestCopyWithLateMemberServesAfterRestartBeforeConfirmation(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
			copies := s.CopyCluster()
			s.ExecuteCheckouts("lost", 1)
			s.ClearFaultsAndWaitForRecovery()
			members, latePaymentNode := s.ListMembers(sim.OrderGroup), s.ListMembers(sim.PaymentGroup)[0]
			lateMember := members[len(members)-1]
			lateMember.StopProcess(true)
			restoreWithoutReboot(s, copies...)
			latePaymentNode.StopProcess(false)
			s.HoldMessages(func(m message.Message) bool {
				return sim.HasType(m, message.BootstrapReply) && m.To.Node == lateMember.ID
			})
			s.RunFor(3 * time.Second)
			s.ReleaseMessages()
			s.RestartNodes(isReboot, members...)
			s.RunFor(3 * time.Second)
			s.ClearFaultsAndWaitForRecovery()
			s.ExecuteCheckouts("after", 1)
		})
	}
}

// Before the copy's first election, a latest disk has the same evidence as its fifth member after a reboot.
func TestLatestDiskJoinsFirstElectionOfCopyAsExpected(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		members := s.ListMembers(sim.OrderGroup)
		first := members[len(members)-1]
		latest, read := startUnconfirmedCopy(s)
		returnLatestDisks(s, first, latest, false)
		s.RunFor(40 * time.Second) // Longer than every timeout of a recovery.
		isWaiting := !(&timeline{Scenario: s}).isHealthy()
		if isWaiting {
			s.RequireWaitingFor(sim.InventoryGroup, fmt.Sprintf("the latest disks of [%d]", first.ID))
			for _, n := range members {
				n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.OrderGroup})
				n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.InventoryGroup})
			}
			s.RunUntil("a healthy cluster", (&timeline{Scenario: s}).isHealthy)
		}
		sim.RequireEqual("the code of "+read.String(), s.Execute(read).Code, schema.OK)
		s.ExecuteCheckouts("after", 1)
		sim.LogKnownIssue(t, isWaiting, "a cluster with all its latest disks served only after trust-disk")
	})
}
