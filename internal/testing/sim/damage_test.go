package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var scenarioGroups = []layout.GroupID{orderGroup, inventoryGroup, paymentGroup}

// commitOnQuorum commits a checkout on exactly three members of group, and returns all members with those three first.
func (s *scenario) commitOnQuorum(group layout.GroupID, key string) []*node {
	members := s.listMembers(group)
	s.splitNetwork(members[:quorumSize], members[quorumSize:], forever)
	checkout := s.newCheckout(key, 1)
	s.runUntil("an answer", func() bool { // A coordinator sheds requests just after a participant's outage.
		s.send(checkout)
		s.runFor(2 * s.getCommitTime())
		return checkout.answer != nil
	})
	s.awaitOutcome(checkout, schema.OK)
	return members
}

// stopAndSaveDisks returns a function that restarts nodes with the disks that they have now.
func (s *scenario) stopAndSaveDisks(nodes []*node, isReboot bool) (restoreDisks func()) {
	var images []diskImage
	for _, n := range nodes {
		n.stopProcess(isReboot)
		images = append(images, n.disk.clone())
	}
	return func() {
		for i, n := range nodes {
			n.stopProcess(true)
			n.disk.diskImage = images[i]
		}
		s.healAndSettle()
	}
}

func (s *scenario) requireWaitingFor(group layout.GroupID, text string) {
	if !slices.ContainsFunc(s.listMembers(group), func(n *node) bool { return strings.Contains(n.getStatus(group).WaitingFor, text) }) {
		failf("no member of group %d waits for %q\n%s", group, text, s.describeCluster())
	}
}

func TestIntactLogsOutliveDamagedStores(t *testing.T) {
	for _, group := range scenarioGroups {
		runScenario(t, func(s *scenario) {
			s.executeCheckouts("truncated", 20)
			s.healAndSettle()
			s.checkpointLogBytes, s.checkpointInterval = 1<<20, time.Hour // Only the three logs will have the next checkout.
			s.restartNodes(false, s.listMembers(group)...)
			s.healAndSettle()
			members := s.commitOnQuorum(group, "key")
			s.stopAndSaveDisks(members, s.drawChance(50))
			for _, n := range members[:quorumSize] {
				n.damageDisk(intact, emptied)
			}
			s.healFaults()
			s.requireWaitingFor(group, "checkpoint")
			s.requireSold(21)
		})
	}
}

// The checks of every applied entry and verified log detect a group that continues without an acknowledged write.
func TestDamagedMajorityAnswersRightOrRefuses(t *testing.T) {
	recoveryCount, refusalCount := 0, 0
	runScenario(t, func(s *scenario) {
		const roundCount = 25
		for round := range roundCount {
			group := drawElement(s.random, scenarioGroups...)
			members := s.commitOnQuorum(group, fmt.Sprint("key", round))
			// After a reboot, a corrupt last frame looks like a torn write.
			isReboot, logDamages := s.drawChance(50), []damageType{intact, intact, emptied}
			if !isReboot {
				logDamages = append(logDamages, corrupted, corrupted, corrupted)
			}
			restoreDisks, term := s.stopAndSaveDisks(members, isReboot), s.groups[group].term
			for _, n := range members[:quorumSize+s.random.IntN(3)] {
				n.damageDisk(drawElement(s.random, logDamages...), drawElement(s.random, intact, emptied, corrupted))
			}
			s.healFaults()
			s.runFor(2 * time.Second)
			if s.groups[group].term > term {
				recoveryCount++
			} else {
				refusalCount++
				s.requireWaitingFor(group, "trust-disk")
				restoreDisks()
			}
			s.requireSold(int64(round + 1))
		}
	})
	if recoveryCount == 0 || refusalCount == 0 {
		t.Errorf("the groups recovered %d times and refused %d times, expected both", recoveryCount, refusalCount)
	}
}

func TestLatentCorruptionOfAllLogsIsRepaired(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.checkpointLogBytes, s.checkpointInterval = 1<<20, time.Hour
		s.restartNodes(false, s.nodes...)
		s.executeCheckouts("before", 10)
		members := s.listMembers(paymentGroup)
		for _, n := range members {
			for range 30 {
				n.disk.logFiles.CorruptByte(s.random)
			}
		}
		s.executeCheckouts("latent", 5)
		for _, n := range members {
			s.runUntil("the detection", func() bool { return n.disk.logVerifier.VerifyNextSegment() != nil })
			n.postEvent(message.ReplicationPort, replication.RewriteLog{})
		}
		s.executeCheckouts("after", 5)
		s.restartNodes(true, members...)
		s.requireSold(20)
	})
}

func TestGroupWithEmptyDisksDoesNotBootstrapAgain(t *testing.T) {
	for _, groups := range [][]layout.GroupID{
		{orderGroup}, {inventoryGroup}, {paymentGroup}, {orderGroup, inventoryGroup}, {paymentGroup, orderGroup}, {paymentGroup, inventoryGroup},
	} {
		runScenario(t, func(s *scenario) {
			s.executeCheckouts("key", 1)
			var emptyNodes []*node
			for _, group := range groups {
				emptyNodes = append(emptyNodes, s.listMembers(group)...)
			}
			restoreDisks := s.stopAndSaveDisks(emptyNodes, true)
			s.splitNetwork(emptyNodes, s.listOtherNodes(emptyNodes), 2*time.Second)
			for _, n := range emptyNodes {
				n.damageDisk(emptied, emptied)
				n.startProcess()
			}
			s.runFor(2 * time.Second)
			s.requireWaitingFor(groups[0], "to confirm that the cluster is new")
			s.restartNodes(true, s.nodes...)
			s.runFor(2 * time.Second)
			s.requireWaitingFor(groups[0], "the cluster is not new")
			for _, n := range emptyNodes {
				requireEqual("whether a node with an empty disk waits", n.isRecovering(), true)
			}
			restoreDisks()
			s.requireSold(1)
		})
	}
}
