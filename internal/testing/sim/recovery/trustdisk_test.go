package recovery

import (
	"cmp"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// emptyPaymentQuorum restarts three members on empty disks after saleCount sales, and returns them.
func emptyPaymentQuorum(s *sim.Scenario, saleCount int) []*sim.Node {
	s.ExecuteCheckouts("before", saleCount)
	s.ClearFaultsAndWaitForRecovery()
	emptyMembers := s.ListMembers(sim.PaymentGroup)[:sim.QuorumSize]
	restartOnEmptyDisks(s, emptyMembers)
	return emptyMembers
}

func restartOnEmptyDisks(s *sim.Scenario, nodes []*sim.Node) {
	for _, n := range nodes {
		n.StopProcess(true)
		n.DamageDisk(sim.Emptied, sim.Emptied)
		n.StartProcess()
	}
	s.RunFor(3 * time.Second)
}

func trustPaymentDisks(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.PaymentGroup})
	}
}

func TestTrustDiskInRetryLoopElectsLeader(t *testing.T) {
	for _, interval := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			emptyMembers := emptyPaymentQuorum(s, 3)
			s.RunUntil("the verification of the trusted disks", func() bool {
				trustPaymentDisks(emptyMembers...)
				s.RunFor(interval)
				return !slices.ContainsFunc(emptyMembers, (*sim.Node).IsRecovering)
			})
			s.RequireSold(3)
		})
	}
}

// Each new floor raises the term by a gap, after which the only possible candidates delay their campaigns for seconds.
func TestRepeatedTrustDiskKeepsFloorOfRunningMember(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		emptyMembers := emptyPaymentQuorum(s, 3)
		s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
		trustPaymentDisks(emptyMembers[0])
		s.RunFor(time.Second)
		term := emptyMembers[0].GetStatus(sim.PaymentGroup).Term
		for range 20 {
			trustPaymentDisks(emptyMembers[0])
			s.RunFor(500 * time.Millisecond)
		}
		sim.RequireEqual("the term after the repeats", emptyMembers[0].GetStatus(sim.PaymentGroup).Term, term)
		s.Held = nil
		s.ReleaseMessages()
		s.RequireSold(3)
	})
}

func TestRepeatedTrustDiskReplacesFloorOfLostMembers(t *testing.T) {
	// For 30 s, a member that has stopped looks like one with a slow or interrupted link.
	for _, c := range []struct {
		isErased bool
		delay    time.Duration
	}{{true, 3 * time.Second}, {false, 31 * time.Second}} {
		sim.RunScript(t, func(s *sim.Scenario) {
			members, emptyMembers := s.ListMembers(sim.PaymentGroup), emptyPaymentQuorum(s, 0)
			s.HasSeveralHistories = true
			s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
			trustPaymentDisks(emptyMembers...)
			s.RunFor(time.Second)
			for _, n := range members {
				if !slices.Contains(emptyMembers, n) {
					if n.StopProcess(true); c.isErased {
						n.DamageDisk(sim.Emptied, sim.Emptied)
						n.StartProcess()
					}
				}
			}
			s.RunFor(c.delay)
			s.RequireWaitingFor(sim.PaymentGroup, "log entry")
			trustPaymentDisks(emptyMembers...)
			s.RunFor(3 * time.Second)
			sim.RequireEqual("whether a trusted member still recovers", slices.ContainsFunc(emptyMembers, (*sim.Node).IsRecovering), false)
		})
	}
}

// Each empty member has a floor, but no leader, when the repeat discards its reports.
func TestTrustDiskThatReplacesFloorAwaitsReportsOfSlowMembers(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		emptyMembers := emptyPaymentQuorum(s, 3)
		s.HoldMessages(func(m message.Message) bool {
			return (sim.HasType(m, message.RecoveryReport) || sim.HasType(m, message.Raft)) && !slices.Contains(emptyMembers, s.Nodes[m.From.Node]) &&
				slices.Contains(emptyMembers, s.Nodes[m.To.Node])
		})
		trustPaymentDisks(emptyMembers...)
		s.RunFor(35 * time.Second)
		s.RequireWaitingFor(sim.PaymentGroup, "log entry")
		trustPaymentDisks(emptyMembers...)
		s.RunFor(5 * time.Second)
		s.RequireWaitingFor(sim.PaymentGroup, "replies from")
		s.Held = nil
		s.ReleaseMessages()
		s.RequireSold(3)
	})
}

// On a slow link, a holder's own appends delay its probes by many seconds.
func TestRepeatedTrustDiskAwaitsSilentHolder(t *testing.T) {
	for _, isReset := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			emptyMembers := emptyPaymentQuorum(s, 3)
			s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
			trustPaymentDisks(emptyMembers...)
			s.RunFor(time.Second)
			s.HoldMessages(func(m message.Message) bool {
				return !slices.Contains(emptyMembers, s.Nodes[m.From.Node]) && slices.Contains(emptyMembers, s.Nodes[m.To.Node])
			})
			for range 20 {
				for _, holder := range s.ListOtherNodes(emptyMembers) {
					for _, n := range emptyMembers {
						if isReset {
							n.PostEvent(message.ReplicationPort, message.PeerDown{Node: holder.ID})
						}
					}
				}
				trustPaymentDisks(emptyMembers...)
				s.RunFor(time.Second)
			}
			sim.RequireEqual("whether a trusted member still recovers", slices.ContainsFunc(emptyMembers, (*sim.Node).IsRecovering), true)
			s.Held = nil
			s.ReleaseMessages()
			s.RequireSold(3)
		})
	}
}

// A new floor needs the holder's report, which would wait behind its appends.
func TestRepeatedTrustDiskKeepsFloorDuringLongCatchUp(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		emptyMembers := emptyPaymentQuorum(s, 3)
		isSlow := false
		s.Network.Intercept = func(m message.Message) bool {
			return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgAppResp) && slices.Contains(emptyMembers, s.Nodes[m.From.Node]) ||
				isSlow && sim.HasType(m, message.RecoveryReport)
		}
		trustPaymentDisks(emptyMembers...)
		s.RunFor(time.Second)
		isSlow = true
		for range 70 {
			trustPaymentDisks(emptyMembers...)
			s.RunFor(time.Second)
			s.RequireWaitingFor(sim.PaymentGroup, "log entry")
		}
		s.ReleaseMessages()
		s.RequireSold(3)
	})
}

// On a very slow link, a holder's reports wait behind other groups' appends, and its probes can be overtaken.
func TestRepeatedTrustDiskAwaitsHolderThatStillSends(t *testing.T) {
	for _, isProbeLost := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			emptyMembers := emptyPaymentQuorum(s, 3)
			s.Network.Intercept = func(m message.Message) bool {
				if slices.Contains(emptyMembers, s.Nodes[m.From.Node]) { // The holders keep sending their requests.
					return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVoteResp)
				}
				return slices.Contains(emptyMembers, s.Nodes[m.To.Node]) && (sim.HasType(m, message.RecoveryReport) || isProbeLost && sim.HasType(m, message.Probe))
			}
			for range 100 {
				trustPaymentDisks(emptyMembers...)
				s.RunFor(time.Second)
			}
			s.RequireWaitingFor(sim.PaymentGroup, "replies from")
			s.ReleaseMessages()
			s.RequireSold(3)
		})
	}
}

// The restart discards the floor and the holders' reports.
func TestRepeatedTrustDiskAwaitsSilentHolderAfterRestart(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			emptyMembers := emptyPaymentQuorum(s, 3)
			s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
			trustPaymentDisks(emptyMembers...)
			s.RunFor(time.Second)
			s.HoldMessages(func(m message.Message) bool {
				return !slices.Contains(emptyMembers, s.Nodes[m.From.Node]) && slices.Contains(emptyMembers, s.Nodes[m.To.Node])
			})
			s.RunFor(time.Second)
			s.RestartNodes(isReboot, emptyMembers...)
			repeatPaymentTrustDisk(s, 20*time.Second, emptyMembers...)
			s.Held = nil
			s.ReleaseMessages()
			s.RequireSold(3)
		})
	}
}

// The holders neither reply to the new processes nor refuse their connections, as during a pause.
func TestTrustDiskGivesUpHolderThatIsSilentSinceStartAsExpected(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		emptyMembers := emptyPaymentQuorum(s, 3)
		s.HasSeveralHistories = true
		s.HoldMessages(func(m message.Message) bool {
			return !slices.Contains(emptyMembers, s.Nodes[m.From.Node]) && slices.Contains(emptyMembers, s.Nodes[m.To.Node])
		})
		s.RunFor(time.Second)
		s.RestartNodes(false, emptyMembers...)
		repeatPaymentTrustDisk(s, 20*time.Second, emptyMembers...)
		isGivenUp := !slices.ContainsFunc(emptyMembers, (*sim.Node).IsRecovering)
		if sim.LogKnownIssue(t, isGivenUp, "the empty members elected a leader before the holders had been silent for 30 s"); !isGivenUp {
			s.Held = nil
			s.ReleaseMessages()
			s.RequireSold(3)
		}
	})
}

func TestTrustDiskSkipsStoppedMemberThatNeverReported(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", 3)
		s.ClearFaultsAndWaitForRecovery()
		members := s.ListMembers(sim.PaymentGroup)
		emptyMembers, stopped := members[:sim.QuorumSize], members[sim.QuorumSize]
		s.Network.Intercept = func(m message.Message) bool {
			return sim.HasType(m, message.RecoveryReport) && m.From.Node == stopped.ID
		}
		restartOnEmptyDisks(s, emptyMembers)
		repeatPaymentTrustDisk(s, 3*time.Second, emptyMembers...)
		s.RequireWaitingFor(sim.PaymentGroup, "replies from")
		stopped.StopProcess(false)
		s.RunUntil("the verification of the trusted disks", func() bool { return !slices.ContainsFunc(emptyMembers, (*sim.Node).IsRecovering) })
		s.ReleaseMessages()
		s.RequireSold(3)
	})
}

func TestTrustDiskAwaitsMemberThatReportedOnlyInFirstRound(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", 3)
		s.ClearFaultsAndWaitForRecovery()
		members, firstNonces := s.ListMembers(sim.PaymentGroup), map[layout.NodeID]uint64{}
		s.Network.Intercept = func(m message.Message) bool {
			messageType, reader := m.Open()
			if messageType != message.RecoveryReport || m.From.Node != members[0].ID || layout.GroupID(reader.ReadUint()) != sim.PaymentGroup {
				return false
			}
			nonce := reader.ReadUint()
			firstNonces[m.To.Node] = cmp.Or(firstNonces[m.To.Node], nonce)
			return nonce != firstNonces[m.To.Node]
		}
		s.RestartNodes(true, members...)
		s.RunFor(3 * time.Second)
		repeatPaymentTrustDisk(s, 40*time.Second, members[1:]...)
		s.RequireWaitingFor(sim.PaymentGroup, "replies from")
		s.ReleaseMessages()
		s.RequireSold(3)
	})
}
