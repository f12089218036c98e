package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// emptyPaymentQuorum restarts three members on empty disks after saleCount sales, and returns them.
func (s *scenario) emptyPaymentQuorum(saleCount int) []*node {
	s.executeCheckouts("before", saleCount)
	s.healAndSettle()
	emptyMembers := s.listMembers(paymentGroup)[:quorumSize]
	s.restartOnEmptyDisks(emptyMembers)
	return emptyMembers
}

func (s *scenario) restartOnEmptyDisks(nodes []*node) {
	for _, n := range nodes {
		n.stopProcess(true)
		n.damageDisk(emptied, emptied)
		n.startProcess()
	}
	s.runFor(3 * time.Second)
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

// Each new floor raises the term by a gap, after which the only possible candidates delay their campaigns for seconds.
func TestRepeatedTrustDiskKeepsFloorOfRunningMember(t *testing.T) {
	runScenario(t, func(s *scenario) {
		emptyMembers := s.emptyPaymentQuorum(3)
		s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, paymentGroup, pb.MsgPreVote) })
		trustPaymentDisks(emptyMembers[0])
		s.runFor(time.Second)
		term := emptyMembers[0].getStatus(paymentGroup).Term
		for range 20 {
			trustPaymentDisks(emptyMembers[0])
			s.runFor(500 * time.Millisecond)
		}
		requireEqual("the term after the repeats", emptyMembers[0].getStatus(paymentGroup).Term, term)
		s.held = nil
		s.releaseMessages()
		s.requireSold(3)
	})
}

func TestRepeatedTrustDiskReplacesFloorOfLostMembers(t *testing.T) {
	// For 30 s, a member that has stopped looks like one with a slow or interrupted link.
	for _, c := range []struct {
		isErased bool
		delay    time.Duration
	}{{true, 3 * time.Second}, {false, 31 * time.Second}} {
		runScript(t, func(s *scenario) {
			members, emptyMembers := s.listMembers(paymentGroup), s.emptyPaymentQuorum(0)
			s.hasSeveralHistories = true
			s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, paymentGroup, pb.MsgPreVote) })
			trustPaymentDisks(emptyMembers...)
			s.runFor(time.Second)
			for _, n := range members {
				if !slices.Contains(emptyMembers, n) {
					if n.stopProcess(true); c.isErased {
						n.damageDisk(emptied, emptied)
						n.startProcess()
					}
				}
			}
			s.runFor(c.delay)
			s.requireWaitingFor(paymentGroup, "log entry")
			trustPaymentDisks(emptyMembers...)
			s.runFor(3 * time.Second)
			requireEqual("whether a trusted member still recovers", slices.ContainsFunc(emptyMembers, (*node).isRecovering), false)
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
		s.runFor(35 * time.Second)
		s.requireWaitingFor(paymentGroup, "log entry")
		trustPaymentDisks(emptyMembers...)
		s.runFor(5 * time.Second)
		s.requireWaitingFor(paymentGroup, "replies from")
		s.held = nil
		s.releaseMessages()
		s.requireSold(3)
	})
}

// On a slow link, a holder's own appends delay its probes by many seconds.
func TestRepeatedTrustDiskAwaitsSilentHolder(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			emptyMembers := s.emptyPaymentQuorum(3)
			s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, paymentGroup, pb.MsgPreVote) })
			trustPaymentDisks(emptyMembers...)
			s.runFor(time.Second)
			s.holdMessages(func(m message.Message) bool {
				return !slices.Contains(emptyMembers, s.nodes[m.From.Node]) && slices.Contains(emptyMembers, s.nodes[m.To.Node])
			})
			for range 20 {
				for _, holder := range s.listOtherNodes(emptyMembers) {
					for _, n := range emptyMembers {
						if isReset {
							n.postEvent(message.ReplicationPort, message.PeerDown{Node: holder.id})
						}
					}
				}
				trustPaymentDisks(emptyMembers...)
				s.runFor(time.Second)
			}
			requireEqual("whether a trusted member still recovers", slices.ContainsFunc(emptyMembers, (*node).isRecovering), true)
			s.held = nil
			s.releaseMessages()
			s.requireSold(3)
		})
	}
}

// A new floor needs the holder's report, which would wait behind its appends.
func TestRepeatedTrustDiskKeepsFloorDuringLongCatchUp(t *testing.T) {
	runScenario(t, func(s *scenario) {
		emptyMembers := s.emptyPaymentQuorum(3)
		isSlow := false
		s.network.intercept = func(m message.Message) bool {
			return isRaftMessage(m, paymentGroup, pb.MsgAppResp) && slices.Contains(emptyMembers, s.nodes[m.From.Node]) ||
				isSlow && hasType(m, message.RecoveryReport)
		}
		trustPaymentDisks(emptyMembers...)
		s.runFor(time.Second)
		isSlow = true
		for range 70 {
			trustPaymentDisks(emptyMembers...)
			s.runFor(time.Second)
			s.requireWaitingFor(paymentGroup, "log entry")
		}
		s.releaseMessages()
		s.requireSold(3)
	})
}

// On a very slow link, a holder's reports wait behind other groups' appends, and its probes can be overtaken.
func TestRepeatedTrustDiskAwaitsHolderThatStillSends(t *testing.T) {
	for _, isProbeLost := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			emptyMembers := s.emptyPaymentQuorum(3)
			s.network.intercept = func(m message.Message) bool {
				if slices.Contains(emptyMembers, s.nodes[m.From.Node]) { // The holders keep sending their requests.
					return isRaftMessage(m, paymentGroup, pb.MsgPreVoteResp)
				}
				return slices.Contains(emptyMembers, s.nodes[m.To.Node]) && (hasType(m, message.RecoveryReport) || isProbeLost && hasType(m, message.Probe))
			}
			for range 100 {
				trustPaymentDisks(emptyMembers...)
				s.runFor(time.Second)
			}
			s.requireWaitingFor(paymentGroup, "replies from")
			s.releaseMessages()
			s.requireSold(3)
		})
	}
}

// The restart discards the floor and the holders' reports.
func TestRepeatedTrustDiskAwaitsSilentHolderAfterRestart(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			emptyMembers := s.emptyPaymentQuorum(3)
			s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, paymentGroup, pb.MsgPreVote) })
			trustPaymentDisks(emptyMembers...)
			s.runFor(time.Second)
			s.holdMessages(func(m message.Message) bool {
				return !slices.Contains(emptyMembers, s.nodes[m.From.Node]) && slices.Contains(emptyMembers, s.nodes[m.To.Node])
			})
			s.runFor(time.Second)
			s.restartNodes(isReboot, emptyMembers...)
			s.repeatPaymentTrustDisk(20*time.Second, emptyMembers...)
			s.held = nil
			s.releaseMessages()
			s.requireSold(3)
		})
	}
}

// The holders neither reply to the new processes nor refuse their connections, as during a pause.
func TestTrustDiskGivesUpHolderThatIsSilentSinceStartAsExpected(t *testing.T) {
	runScript(t, func(s *scenario) {
		emptyMembers := s.emptyPaymentQuorum(3)
		s.hasSeveralHistories = true
		s.holdMessages(func(m message.Message) bool {
			return !slices.Contains(emptyMembers, s.nodes[m.From.Node]) && slices.Contains(emptyMembers, s.nodes[m.To.Node])
		})
		s.runFor(time.Second)
		s.restartNodes(false, emptyMembers...)
		s.repeatPaymentTrustDisk(20*time.Second, emptyMembers...)
		isGivenUp := !slices.ContainsFunc(emptyMembers, (*node).isRecovering)
		if logKnownIssue(t, isGivenUp, "the empty members elected a leader before the holders had been silent for 30 s"); !isGivenUp {
			s.held = nil
			s.releaseMessages()
			s.requireSold(3)
		}
	})
}

func TestTrustDiskSkipsStoppedMemberThatNeverReported(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeCheckouts("before", 3)
		s.healAndSettle()
		members := s.listMembers(paymentGroup)
		emptyMembers, stopped := members[:quorumSize], members[quorumSize]
		s.network.intercept = func(m message.Message) bool { return hasType(m, message.RecoveryReport) && m.From.Node == stopped.id }
		s.restartOnEmptyDisks(emptyMembers)
		s.repeatPaymentTrustDisk(3*time.Second, emptyMembers...)
		s.requireWaitingFor(paymentGroup, "replies from")
		stopped.stopProcess(false)
		s.runUntil("the verification of the trusted disks", func() bool { return !slices.ContainsFunc(emptyMembers, (*node).isRecovering) })
		s.releaseMessages()
		s.requireSold(3)
	})
}

func TestTrustDiskAwaitsMemberThatReportedOnlyInFirstRound(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.executeCheckouts("before", 3)
		s.healAndSettle()
		members, firstNonces := s.listMembers(paymentGroup), map[layout.NodeID]uint64{}
		s.network.intercept = func(m message.Message) bool {
			messageType, reader := m.Open()
			if messageType != message.RecoveryReport || m.From.Node != members[0].id || layout.GroupID(reader.ReadUint()) != paymentGroup {
				return false
			}
			nonce := reader.ReadUint()
			firstNonces[m.To.Node] = cmp.Or(firstNonces[m.To.Node], nonce)
			return nonce != firstNonces[m.To.Node]
		}
		s.restartNodes(true, members...)
		s.runFor(3 * time.Second)
		s.repeatPaymentTrustDisk(40*time.Second, members[1:]...)
		s.requireWaitingFor(paymentGroup, "replies from")
		s.releaseMessages()
		s.requireSold(3)
	})
}
