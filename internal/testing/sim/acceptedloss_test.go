package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestRepeatedTrustDiskAwaitsReportsOfSlowMembers(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 5 * time.Second} {
		runScenario(t, func(s *scenario) {
			s.executeCheckouts("before", 3)
			s.healAndSettle()
			emptyMembers := s.listMembers(paymentGroup)[:quorumSize]
			for _, n := range emptyMembers {
				n.stopProcess(true)
				n.damageDisk(emptied, emptied)
				n.startProcess()
			}
			s.runFor(3 * time.Second)
			s.holdMessages(func(m message.Message) bool {
				messageType, _ := m.Open()
				return messageType == message.RecoveryReport && !slices.Contains(emptyMembers, s.nodes[m.From.Node])
			})
			// Each member adopts a floor and is trusted again, so that no quorum has one at the same time.
			for _, n := range emptyMembers {
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
				s.runFor(70 * time.Millisecond)
				n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
			}
			s.runFor(delay)
			s.releaseMessages()
			s.requireSold(3)
		})
	}
}
