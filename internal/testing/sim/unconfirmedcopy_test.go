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
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The inventory group never learns its comparison, so the order group on its nodes is reconciled but stays unconfirmed.
func (s *scenario) holdInventoryComparisons() {
	s.holdMessages(func(m message.Message) bool {
		messageType, _ := m.Open()
		return messageType == message.StreamTallies && m.To.Port == message.GetGroupPort(inventoryGroup)
	})
}

func TestConsistentCopyServesAfterRebootBeforeConfirmation(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		copies := s.copyCluster()
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		s.restoreWithoutReboot(copies...)
		s.holdInventoryComparisons()
		s.runFor(3 * time.Second)
		s.restartNodes(true, s.listMembers(orderGroup)...)
		s.healAndSettle()
		s.executeCheckouts("after", 1)
	})
}

// The payment group's missing member delays the confirmation.
func TestLateMemberOfCopyStaysOutAsExpected(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		copies := s.copyCluster()
		s.executeCheckouts("lost", 1)
		s.healAndSettle()
		members, latePaymentNode := s.listMembers(orderGroup), s.listMembers(paymentGroup)[0]
		lateMember := members[len(members)-1]
		lateMember.stopProcess(true)
		s.restoreWithoutReboot(copies...)
		latePaymentNode.stopProcess(false)
		s.holdMessages(func(m message.Message) bool {
			messageType, _ := m.Open()
			return messageType == message.BootstrapReply && m.To.Node == lateMember.id
		})
		s.runFor(3 * time.Second)
		s.releaseMessages()
		s.runFor(3 * time.Second)
		for _, n := range members[:2] {
			n.stopProcess(false)
		}
		latePaymentNode.startProcess()
		s.runFor(10 * time.Second)
		checkout := s.send(s.newCheckout("waiting", 1))
		s.runFor(time.Second)
		isWaiting := checkout.answer == nil
		if isWaiting {
			s.requireWaitingFor(orderGroup, "a leader, or replies from")
			members[0].startProcess()
		}
		s.executeCheckouts("after", 1)
		logKnownIssue(t, isWaiting, "a checkout committed only after a fourth member had returned")
	})
}

// The inventory group has lost nothing, and has a leader on the old disks when the operator trusts the first latest one.
func TestTrustDiskBesideLeaderOfCopyHasNoLaterEffect(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		s.runFor(time.Second)
		copies := s.copyCluster()
		for _, n := range s.listMembers(paymentGroup) {
			n.stopProcess(false)
		}
		s.hasSeveralHistories = true
		read := s.executeUnsharedWrite(orderGroup)
		s.runFor(time.Second)
		members, latest := s.listMembers(orderGroup), map[*node]diskImage{}
		for _, n := range members {
			latest[n] = n.swapDisk(copies[orderGroup].images[n], false)
		}
		s.restartNodes(false, members...)
		for i, n := range members {
			s.runFor(2 * time.Second)
			n.swapDisk(latest[n], false)
			s.restartNodes(false, n)
			if i == 0 {
				s.runFor(2 * time.Second)
				s.requireWaitingFor(inventoryGroup, "confirm the restored copy")
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: inventoryGroup})
			}
		}
		s.restartNodes(false, s.listMembers(paymentGroup)...)
		s.runUntil("a healthy cluster", (&timeline{scenario: s}).isHealthy)
		requireEqual("the code of "+read.String(), s.execute(read).Code, schema.OK)
		s.executeCheckouts("after", 1)
	})
}

// The inventory group has lost nothing, so its first latest disk has the same evidence as a late member of the copy.
func TestLatestDiskStaysOutOfUnconfirmedConsistentCopy(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		s.runFor(time.Second)
		copies := s.copyCluster()
		members, payments := s.listMembers(orderGroup), s.listMembers(paymentGroup)
		s.hasSeveralHistories = true
		read := s.executeUnsharedWrite(orderGroup)
		s.runFor(time.Second)
		payments[0].stopProcess(false) // The copy is never confirmed.
		restored, latest := slices.Concat(members, payments[1:]), map[*node]diskImage{}
		for _, group := range []layout.GroupID{orderGroup, paymentGroup} {
			for _, n := range s.listMembers(group) {
				if n != payments[0] {
					latest[n] = n.swapDisk(copies[group].images[n], false)
				}
			}
		}
		s.restartNodes(false, restored...)
		s.runFor(3 * time.Second)
		first := s.listFollowers(inventoryGroup)[0]
		first.swapDisk(latest[first], false)
		s.restartNodes(false, first)
		s.runFor(3 * time.Second)
		for _, n := range restored {
			if n != first {
				n.swapDisk(latest[n], false)
			}
		}
		s.restartNodes(false, slices.Concat(members, payments)...)
		s.runUntil("a healthy cluster", (&timeline{scenario: s}).isHealthy)
		requireEqual("the code of "+read.String(), s.execute(read).Code, schema.OK)
		s.executeCheckouts("after", 1)
	})
}

// startUnconfirmedCopy returns all nodes but one of the payment group to a copy, which that one keeps unconfirmed.
// It returns their latest disks, and the read of a write that the copy lacks.
func (s *scenario) startUnconfirmedCopy() (latest map[*node]diskImage, read *request) {
	s.runFor(time.Second)
	copies, missing := s.copyCluster(), s.listMembers(paymentGroup)[0]
	s.hasSeveralHistories = true
	read = s.executeUnsharedWrite(orderGroup)
	s.runFor(time.Second)
	missing.stopProcess(false)
	latest = map[*node]diskImage{}
	var restored []*node
	for _, group := range []layout.GroupID{orderGroup, paymentGroup} {
		for _, n := range s.listMembers(group) {
			if n != missing {
				restored, latest[n] = append(restored, n), n.swapDisk(copies[group].images[n], false)
			}
		}
	}
	s.restartNodes(false, restored...)
	return latest, read
}

// returnLatestDisks restarts all members of the order and inventory groups with the latest disk of first, which gets the
// others' reports before they have elected a leader. Then it returns the other latest disks in one stop.
func (s *scenario) returnLatestDisks(first *node, latest map[*node]diskImage, isReboot bool) {
	members := s.listMembers(orderGroup)
	nodes := slices.Concat(members, s.listMembers(paymentGroup))
	first.swapDisk(latest[first], false)
	s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, inventoryGroup, pb.MsgPreVote) })
	s.restartNodes(isReboot, members...)
	s.runFor(3 * time.Second)
	s.releaseMessages()
	s.runFor(3 * time.Second)
	for _, n := range nodes {
		if image, isRestored := latest[n]; isRestored && n != first {
			n.swapDisk(image, false)
		}
	}
	s.restartNodes(false, nodes...)
}

func TestLatestDiskStaysOutOfCopyBetweenLeaders(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		runScriptOnSets(t, 1, func(s *scenario) {
			latest, read := s.startUnconfirmedCopy()
			s.runFor(3 * time.Second)
			s.returnLatestDisks(s.listFollowers(inventoryGroup)[0], latest, isReboot)
			s.runUntil("a healthy cluster", (&timeline{scenario: s}).isHealthy)
			requireEqual("the code of "+read.String(), s.execute(read).Code, schema.OK)
			s.executeCheckouts("after", 1)
		})
	}
}

// The rebooted member misses the copy's first election, and the other four must recover again without it.
func TestCopyWithLateMemberServesAfterRestartBeforeConfirmation(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		runScriptOnSets(t, 1, func(s *scenario) {
			copies := s.copyCluster()
			s.executeCheckouts("lost", 1)
			s.healAndSettle()
			members, latePaymentNode := s.listMembers(orderGroup), s.listMembers(paymentGroup)[0]
			lateMember := members[len(members)-1]
			lateMember.stopProcess(true)
			s.restoreWithoutReboot(copies...)
			latePaymentNode.stopProcess(false)
			s.holdMessages(func(m message.Message) bool { return hasType(m, message.BootstrapReply) && m.To.Node == lateMember.id })
			s.runFor(3 * time.Second)
			s.releaseMessages()
			s.restartNodes(isReboot, members...)
			s.runFor(3 * time.Second)
			s.healAndSettle()
			s.executeCheckouts("after", 1)
		})
	}
}

// Before the copy's first election, a latest disk has the same evidence as its fifth member after a reboot.
func TestLatestDiskJoinsFirstElectionOfCopyAsExpected(t *testing.T) {
	runScriptOnSets(t, 1, func(s *scenario) {
		members := s.listMembers(orderGroup)
		first := members[len(members)-1]
		latest, read := s.startUnconfirmedCopy()
		s.returnLatestDisks(first, latest, false)
		s.runFor(40 * time.Second) // Longer than every timeout of a recovery.
		isWaiting := !(&timeline{scenario: s}).isHealthy()
		if isWaiting {
			s.requireWaitingFor(inventoryGroup, fmt.Sprintf("the latest disks of [%d]", first.id))
			for _, n := range members {
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: orderGroup})
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: inventoryGroup})
			}
			s.runUntil("a healthy cluster", (&timeline{scenario: s}).isHealthy)
		}
		requireEqual("the code of "+read.String(), s.execute(read).Code, schema.OK)
		s.executeCheckouts("after", 1)
		logKnownIssue(t, isWaiting, "a cluster with all its latest disks served only after trust-disk")
	})
}
