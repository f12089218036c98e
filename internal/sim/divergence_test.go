package sim

import (
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/message"
	"heathmoor.example/checkoutdb/internal/replication"
	"heathmoor.example/checkoutdb/internal/schema"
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
		for _, n := range members[:len(members)-1] {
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
	})
}
