package sim

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// emptyPaymentQuorum restarts three members on empty disks after saleCount sales, and returns them.
func (s *scenario) emptyPaymentQuorum(saleCount int) []*node {
	s.executeCheckouts("before", saleCount)
	s.healAndSettle()
	emptyMembers := s.listMembers(paymentGroup)[:quorumSize]
	for _, n := range emptyMembers {
		n.stopProcess(true)
		n.damageDisk(emptied, emptied)
		n.startProcess()
	}
	s.runFor(3 * time.Second)
	return emptyMembers
}

func trustPaymentDisks(nodes ...*node) {
	for _, n := range nodes {
		n.postEvent(message.ReplicationPort, replication.TrustDisk{Group: paymentGroup})
	}
}

func TestTrustDiskInRetryLoopElectsLeader(t *testing.T) {
	for _, interval := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		runScenario(t, func(s *scenario) {
			emptyMembers := s.emptyPaymentQuorum(3)
			s.runUntil("the verification of the trusted disks", func() bool {
				trustPaymentDisks(emptyMembers...)
				s.runFor(interval)
				return !slices.ContainsFunc(emptyMembers, (*node).isRecovering)
			})
			s.requireSold(3)
		})
	}
}

// Each empty member has a floor, but no leader, when the repeat discards its reports.
func TestTrustDiskThatReplacesFloorAwaitsReportsOfSlowMembers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		emptyMembers := s.emptyPaymentQuorum(3)
		s.holdMessages(func(m message.Message) bool {
			return (hasType(m, message.RecoveryReport) || hasType(m, message.Raft)) && !slices.Contains(emptyMembers, s.nodes[m.From.Node]) &&
				slices.Contains(emptyMembers, s.nodes[m.To.Node])
		})
		trustPaymentDisks(emptyMembers...)
		s.runFor(3 * time.Second)
		s.requireWaitingFor(paymentGroup, "log entry")
		trustPaymentDisks(emptyMembers...)
		s.runFor(5 * time.Second)
		s.requireWaitingFor(paymentGroup, "replies from")
		s.held = nil
		s.releaseMessages()
		s.requireSold(3)
	})
}
