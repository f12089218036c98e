package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// groupCopy is a copy of all five disks of a group, with the history that the simulator had observed by then.
type groupCopy struct {
	group   layout.GroupID
	images  map[*node]diskImage
	history groupHistory
}

func (s *scenario) copyGroup(group layout.GroupID) groupCopy {
	s.healAndSettle()
	return s.copyRunningGroup(group)
}

func (s *scenario) copyRunningGroup(group layout.GroupID) groupCopy {
	c := groupCopy{group: group, images: map[*node]diskImage{}, history: s.groups[group]}
	c.history.committed, c.history.stateHashes = slices.Clone(c.history.committed), slices.Clone(c.history.stateHashes)
	c.history.leaders = maps.Clone(c.history.leaders)
	for _, n := range s.listMembers(group) {
		c.images[n] = n.disk.clone()
	}
	return c
}

func (s *scenario) copyCluster() (copies []groupCopy) {
	for _, group := range s.layout.Groups {
		copies = append(copies, s.copyGroup(group.ID))
	}
	return copies
}

// restoreGroups reboots the members of each group from a copy.
func (s *scenario) restoreGroups(copies ...groupCopy) { s.restoreDisks(true, copies) }

func (s *scenario) restoreDisks(isReboot bool, copies []groupCopy) {
	var members []*node
	for _, c := range copies {
		for _, n := range s.listMembers(c.group) {
			n.stopProcess(isReboot)
			n.disk.diskImage, n.hasOtherHistory, members = c.images[n], false, append(members, n)
		}
	}
	s.runFor(100 * time.Millisecond)
	for _, c := range copies {
		s.groups[c.group] = c.history
	}
	for _, n := range members {
		n.startProcess()
	}
}

func (s *scenario) describeRollback(group layout.GroupID) string {
	for _, problem := range s.getLeader(group).getStatus(group).Problems {
		if problem.Kind == commit.RolledBack {
			return problem.Detail
		}
	}
	return ""
}

// requireRollbackReport waits until both sides of a stream name the group that was rolled back.
func (s *scenario) requireRollbackReport(rolledBack layout.GroupID) {
	expected := s.layout.Groups[rolledBack].Name + " was rolled back"
	participant := rolledBack
	if rolledBack == orderGroup {
		participant = paymentGroup
	}
	s.runUntil("the problem "+expected, func() bool {
		return strings.HasPrefix(s.describeRollback(orderGroup), expected) && strings.HasPrefix(s.describeRollback(participant), expected)
	})
}

func runForEachGroup(t *testing.T, script func(s *scenario, group layout.GroupID)) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup, paymentGroup} {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) { runScript(t, func(s *scenario) { script(s, group) }) })
	}
}

func TestRolledBackGroupRefusesUntilItsLatestDisksReturn(t *testing.T) {
	runForEachGroup(t, func(s *scenario, group layout.GroupID) {
		s.executeCheckouts("before", 2)
		old := s.copyGroup(group)
		s.executeCheckouts("lost", 3)
		latest := s.copyGroup(group)
		s.restoreGroups(old)
		refused := []*request{s.send(s.newRead(group))}
		s.requireRollbackReport(group)
		refused = append(refused, s.send(s.newRead(group)), s.send(s.newCheckout("lost0", 1)), s.send(s.newKeyed(schema.Cancel, "lost1")))
		s.runFor(3 * time.Second)
		for _, r := range refused {
			requireEqual("the answer to "+r.String(), r.answer, nil)
		}
		s.restoreGroups(latest)
		s.runUntil("the end of the problem", func() bool { return s.describeRollback(orderGroup) == "" })
		s.executeCheckouts("after", 1)
		s.requireSold(6)
		s.checkGuarantees()
	})
}

// The rolled-back group has later terms than the latest disks and, after a small loss, a checkpoint beyond their logs.
func TestLatestDisksThatReturnOneAtATimeKeepTheirWrites(t *testing.T) {
	for _, lostCount := range []int{1, 20} {
		runForEachGroup(t, func(s *scenario, group layout.GroupID) { s.returnLatestDisksInTurn(group, lostCount) })
	}
}

func (s *scenario) returnLatestDisksInTurn(group layout.GroupID, lostCount int) {
	old := s.copyGroup(group)
	s.executeCheckouts("lost", lostCount)
	latest, members := s.copyGroup(group), s.listMembers(group)
	s.restoreGroups(old)
	for range 3 {
		s.requireRollbackReport(group)
		s.runFor(2 * time.Second)
		s.restartNodes(true, members...)
	}
	requireWait := func() {
		s.runFor(3 * time.Second)
		requireEqual("whether a waiting member names the cause", strings.Contains(members[1].getStatus(group).WaitingFor, "rolled back"), true)
	}
	for _, n := range members[1:] {
		s.replaceDisk(n, latest.images[n])
		requireWait()
	}
	s.restartNodes(true, members...) // Only the first member's disk still has evidence of the rollback.
	requireWait()
	for _, n := range members[1:] {
		latest.images[n] = n.disk.clone()
	}
	s.restoreGroups(latest)
	s.runUntil("the end of the problem", func() bool { return s.describeRollback(orderGroup) == "" })
	s.executeCheckouts("after", 1)
	s.requireSold(int64(lostCount) + 1)
	s.checkGuarantees()
}

// replaceDisk reboots n from an image of another history than the one that the simulator observes.
func (s *scenario) replaceDisk(n *node, image diskImage) {
	n.stopProcess(true)
	n.disk.diskImage, n.hasOtherHistory = image, true
	n.startProcess()
}

func TestDiskFromAfterRestoredCopyStaysOut(t *testing.T) {
	for _, memberIndex := range []int{0, 1} { // The first member leads.
		runScript(t, func(s *scenario) {
			copies := []groupCopy{s.copyGroup(orderGroup), s.copyGroup(inventoryGroup), s.copyGroup(paymentGroup)}
			members := s.listMembers(orderGroup)
			returning := members[memberIndex]
			for round := range 3 {
				s.restartNodes(false, members...)
				s.executeCheckouts(fmt.Sprint("lost", round), 1)
			}
			abandoned := s.copyGroup(orderGroup)
			s.restoreGroups(copies...)
			s.executeCheckouts("before", 1)
			s.replaceDisk(returning, abandoned.images[returning])
			s.awaitErasureRequest(returning)
			s.executeCheckouts("after", 1)
		})
	}
}

// abandonShortHistory returns the order group's disks of a history with the present terms. The present history is
// longer, so Raft finds no conflict.
func (s *scenario) abandonShortHistory() groupCopy {
	s.retainedLogBytes, s.segmentBytes = 1<<20, 1<<20 // A snapshot would replace a returning member's rows instead.
	copies := []groupCopy{s.copyGroup(orderGroup), s.copyGroup(inventoryGroup), s.copyGroup(paymentGroup)}
	s.restartNodes(true, s.listMembers(orderGroup)...)
	s.executeCheckouts("lost", 1)
	abandoned := s.copyGroup(orderGroup)
	s.restoreGroups(copies...)
	s.executeCheckouts("before", 10)
	s.healAndSettle()
	requireEqual("the term of the second history", s.groups[orderGroup].term, abandoned.history.term)
	return abandoned
}

func (s *scenario) awaitErasureRequest(n *node) {
	s.runUntil("the member to ask for its erasure", func() bool { return strings.Contains(n.getStatus(orderGroup).WaitingFor, "erase") })
}

func TestShortAbandonedHistoryWithEqualTermsStaysOut(t *testing.T) {
	for _, isGroupRebooted := range []bool{false, true} {
		runScript(t, func(s *scenario) {
			abandoned, members := s.abandonShortHistory(), s.listMembers(orderGroup)
			returning := members[len(members)-1]
			s.replaceDisk(returning, abandoned.images[returning])
			if isGroupRebooted {
				s.restartNodes(true, members...)
			}
			s.awaitErasureRequest(returning)
			s.executeCheckouts("after", 1)
		})
	}
}

func TestAbandonedHistoryStaysOutWhenLeaderFailsAfterFence(t *testing.T) {
	for followerIndex := range layout.ReplicaCount - 1 {
		runScript(t, func(s *scenario) {
			abandoned, leader := s.abandonShortHistory(), s.getLeader(orderGroup)
			expected := s.execute(s.newRead(orderGroup))
			returning := slices.DeleteFunc(s.listMembers(orderGroup), func(n *node) bool { return n == leader })[followerIndex]
			leader.blockActors(forever, message.GetGroupPort(orderGroup))
			s.replaceDisk(returning, abandoned.images[returning])
			s.runFor(150 * time.Millisecond)
			leader.stopProcess(false)
			requireEqual("the customer's orders", fmt.Sprint(s.execute(s.newRead(orderGroup))), fmt.Sprint(expected))
			s.awaitErasureRequest(returning)
			s.executeCheckouts("after", 1)
		})
	}
}

// As a leader, the returning member would log an ID at which all others stop for good.
func TestAbandonedHistoryStaysOutBeforeAnyLeaderLogsItsID(t *testing.T) {
	runScript(t, func(s *scenario) {
		abandoned, members := s.abandonShortHistory(), s.listMembers(orderGroup)
		returning, others := members[0], members[1:]
		s.replaceDisk(returning, abandoned.images[returning])
		s.restartNodes(true, others...)
		for _, n := range others {
			n.blockActors(forever, message.GetGroupPort(orderGroup))
		}
		s.awaitErasureRequest(returning)
		s.restartNodes(false, others...)
		s.executeCheckouts("after", 1)
	})
}

func TestRestartedGroupStillWaitsForItsPeers(t *testing.T) {
	for group, other := range map[layout.GroupID]layout.GroupID{orderGroup: paymentGroup, inventoryGroup: orderGroup, paymentGroup: orderGroup} {
		runScript(t, func(s *scenario) {
			old := s.copyGroup(group)
			s.executeCheckouts("lost", 1)
			s.healAndSettle()
			for _, n := range s.listMembers(other) {
				n.stopProcess(false)
			}
			s.restoreGroups(old)
			s.runFor(3 * time.Second)
			s.restartNodes(false, s.listMembers(group)...)
			read := s.send(s.newRead(group))
			s.runFor(5 * time.Second)
			requireEqual("the answer to "+read.String(), read.answer, nil)
		})
	}
}

func TestAcceptedLossResumesCheckoutsButExcusesNoLaterRollback(t *testing.T) {
	runForEachGroup(t, func(s *scenario, group layout.GroupID) {
		for round := range 2 {
			old := s.copyGroup(group)
			s.executeCheckouts(fmt.Sprint("lost", round), 2)
			s.healAndSettle()
			s.restoreGroups(old)
			s.requireRollbackReport(group)
			s.getLeader(group).postEvent(message.GetGroupPort(group), commit.AcceptLoss{})
			s.runUntil("the end of the problem", func() bool { return s.describeRollback(orderGroup) == "" })
			s.executeCheckouts(fmt.Sprint("after", round), 1)
			s.restartNodes(true, s.listMembers(orderGroup)...)
			s.executeCheckouts(fmt.Sprint("rebooted", round), 1)
		}
	})
}

// The order group repeats terms that its participants have already fenced, and cannot know whether it had committed the prepare.
func TestPrepareOfLostLeadershipIsResolvedOnlyWithConsent(t *testing.T) {
	for _, lostTermCount := range []int{1, 4} {
		runScenario(t, func(s *scenario) {
			old := s.copyGroup(orderGroup)
			for range lostTermCount {
				s.restartNodes(false, s.listMembers(orderGroup)...)
				s.healAndSettle()
			}
			s.holdMessages(isVote)
			checkout := s.send(s.newCheckout("key", 1))
			s.awaitPrepared(1)
			s.restoreGroups(old)
			s.held, s.network.intercept = nil, nil
			s.requireRollbackReport(orderGroup)
			s.runFor(time.Second)
			requireEqual("the number of reservations", s.countInDoubt(paymentGroup), 1)
			s.getLeader(orderGroup).postEvent(message.GetGroupPort(orderGroup), commit.AcceptLoss{})
			s.runUntil("the end of the problem", func() bool { return s.describeRollback(orderGroup) == "" })
			s.awaitOutcome(s.send(checkout), schema.OK)
			s.requireSold(1)
		})
	}
}

func TestConsistentRestoreRepeatsNoOrderIDAndInvalidatesLaterCursors(t *testing.T) {
	runScript(t, func(s *scenario) {
		readEvents := func(cursor []byte) schema.Response {
			read := s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.ListEvents, Cursor: cursor, Limit: schema.MaxPageSize})
			read.expectedRefusal = schema.CursorInvalidated
			return s.execute(read)
		}
		getEndCursor := func() []byte { return mustDecode(schema.DecodePage(readEvents(nil).Body)).Cursor }
		s.executeCheckouts("before", 1)
		earlierCursor := getEndCursor()
		copies := []groupCopy{s.copyGroup(orderGroup), s.copyGroup(inventoryGroup), s.copyGroup(paymentGroup)}
		s.restartNodes(true, s.listMembers(orderGroup)...)
		lost := s.awaitOutcome(s.send(s.newCheckout("lost", 1)), schema.OK)
		laterCursor := getEndCursor()

		s.restoreGroups(copies...)
		for i := range 5 {
			order := s.awaitOutcome(s.send(s.newCheckout(fmt.Sprint("after", i), 1)), schema.OK)
			requireEqual("whether an order has the lost order's ID", order.GetOrderID() == lost.GetOrderID(), false)
			requireEqual("the answer to a cursor of the lost history", readEvents(laterCursor).Code, schema.CursorInvalidated)
		}
		requireEqual("the number of events after the earlier cursor", len(mustDecode(schema.DecodePage(readEvents(earlierCursor).Body)).Items), 5)
	})
}
