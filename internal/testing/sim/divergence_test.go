package sim

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The trusted log ends with a deposed leader's entries, which reach beyond all that the returning member has committed.
func TestMemberWithWritesLostBehindOlderEntriesStaysOut(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.retainedLogBytes = 1 << 20 // A snapshot would replace the member's rows instead.
		s.restartNodes(false, s.listMembers(paymentGroup)...)
		s.healAndSettle()
		members := s.listMembers(paymentGroup)
		deposed, returning := members[0], members[len(members)-1]
		s.splitNetwork([]*node{deposed}, s.nodes, forever)
		for range 10 { // Each read adds an entry that cannot commit.
			s.sendCall(s.newRead(paymentGroup), deposed)
			s.runFor(2 * time.Millisecond)
		}
		s.loseWrites(paymentGroup, func() { s.awaitNewLeader(paymentGroup, deposed) }, returning)
		s.requireErasureAfterTrust(members[:len(members)-1], returning)
	})
}

// The leader's log no longer has the entries that the returning member needs, and its checkpoint is not beyond the member's.
func TestMemberWithLostWritesDoesNotAcknowledgeSnapshot(t *testing.T) {
	for _, distance := range []uint64{0, 3} {
		runScenario(t, func(s *scenario) {
			members := s.listMembers(paymentGroup)
			returning := members[len(members)-1]
			s.loseWrites(paymentGroup, func() {
				for range 20 {
					s.execute(s.newRead(paymentGroup)) // Each read commits an entry.
				}
			}, returning)
			for _, n := range members[:len(members)-1] {
				n.startProcess()
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
			}
			s.runFor(time.Second) // The new leader's own entries must precede the count.
			for uint64(len(s.groups[paymentGroup].committed))+distance < returning.getStatus(paymentGroup).AppliedIndex {
				s.execute(s.newRead(paymentGroup))
			}
			s.holdMessages(func(m message.Message) bool {
				return m.From.Node == returning.id && isRaftMessage(m, paymentGroup, pb.MsgAppResp)
			})
			s.runFor(15 * time.Second)
			requireEqual("the returned member's number of append responses", len(s.held), 0)
			requireEqual("whether the returned member asks to be erased", strings.Contains(returning.getStatus(paymentGroup).WaitingFor, "erase"), true)

			s.releaseMessages()
			returning.stopProcess(false)
			returning.damageDisk(emptied, emptied)
			returning.startProcess()
		})
	}
}

// requireErasureAfterTrust restarts trusted with trust-disk. returning must then ask to be erased, and rejoin once it is.
func (s *scenario) requireErasureAfterTrust(trusted []*node, returning *node) {
	for _, n := range trusted {
		n.startProcess()
		n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
	}
	s.awaitOutcome(s.send(s.newCheckout("after", 1)), schema.OK)
	s.runFor(15 * time.Second)
	requireEqual("whether the returned member asks to be erased", strings.Contains(returning.getStatus(paymentGroup).WaitingFor, "erase"), true)

	returning.stopProcess(false)
	returning.damageDisk(emptied, emptied)
	returning.startProcess()
	s.requireSold(1)
}
