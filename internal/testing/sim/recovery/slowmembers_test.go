package recovery

import (
	"cmp"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The named members request a new target, for which the holders' reports wait behind their appends, as on a slow link.
func TestRepeatedRecoverQuorumAwaitsHoldersDuringLongCatchUp(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		emptyMembers, _ := emptyPaymentQuorum(s)
		isSlow := false
		s.Network.Intercept = func(m message.Message) bool {
			return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgAppResp) && slices.Contains(emptyMembers, s.Nodes[m.From.Node]) ||
				isSlow && sim.HasType(m, message.RecoveryReport)
		}
		s.RunRecoverQuorum(time.Second, emptyMembers...)
		isSlow = true
		s.RunRecoverQuorum(70*time.Second, emptyMembers...)
		requireNoLeader(s, sim.PaymentGroup, recovery.MissingReports)
		s.ReleaseMessages()
		s.RequireSold(earlierSaleCount)
	})
}

// The members already have a target that only the longest log reaches.
func TestRecoverQuorumReplacesTargetOfMemberThatIsGivenUpLater(t *testing.T) {
	for name, loseMember := range map[string]func(s *sim.Scenario, n *sim.Node){
		"stopped": func(_ *sim.Scenario, n *sim.Node) { n.StopProcess(true) },
		"erased":  func(s *sim.Scenario, n *sim.Node) { s.RestartOnEmptyDisks(n) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				s.ExecuteCheckouts("before", earlierSaleCount)
				holder, others := appendUncommittedTail(s)
				emptyMembers := others[:sim.QuorumSize]
				s.RestartOnEmptyDisks(emptyMembers...)
				s.RestartNodes(true, holder)
				s.HealFaults()
				s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) })
				s.RunRecoverQuorum(time.Second, emptyMembers...)
				s.RequireWaitingFor(sim.PaymentGroup, "log entry")
				loseMember(s, holder)
				s.Held, s.Network.Intercept = nil, nil
				s.RunRecoverQuorum(3*time.Second, append(slices.Clone(emptyMembers), holder)...)
				s.ExecuteCheckouts("after", 1)
				s.RestartOnEmptyDisks(holder)
				s.RequireSold(earlierSaleCount + 1)
			})
		})
	}
}

func TestRecoverQuorumAwaitsUnnamedMemberThatReportedOnlyInFirstRound(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.ExecuteCheckouts("before", earlierSaleCount)
		s.ClearFaultsAndWaitForRecovery()
		members, firstNonces := s.ListMembers(sim.PaymentGroup), map[layout.NodeID]uint64{}
		slow, dead := members[0], members[1]
		dead.StopProcess(true)
		s.RestartNodes(true, slices.Concat(members[:1], members[2:])...)
		s.Network.Intercept = func(m message.Message) bool {
			messageType, reader := m.Open()
			if messageType != message.RecoveryReport || m.From.Node != slow.ID || layout.GroupID(reader.ReadUint()) != sim.PaymentGroup {
				return false
			}
			nonce := reader.ReadUint()
			firstNonces[m.To.Node] = cmp.Or(firstNonces[m.To.Node], nonce)
			return nonce != firstNonces[m.To.Node]
		}
		s.RunRecoverQuorum(40*time.Second, dead)
		requireNoLeader(s, sim.PaymentGroup, recovery.MissingReports)
		s.ReleaseMessages()
		s.ExecuteCheckouts("after", 1)
		s.RequireSold(earlierSaleCount + 1)
	})
}

// Each reply arrives after the holder has turned to the next member.
func TestRecoverQuorumKeepsDetachedLogDuringTransferWithLateReplies(t *testing.T) {
	for _, restartsHolder := range []bool{false, true} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			holder, emptyMembers, _ := detachLongestPaymentLog(s)
			s.Network.SnapshotDelay = 45 * time.Second
			s.ReleaseMessages()
			s.Network.Intercept = func(m message.Message) bool {
				if !sim.HasType(m, message.CheckpointReply) {
					return false
				}
				s.Schedule(800*time.Millisecond, s.NewPacket(m).Execute)
				return true
			}
			s.RunFor(5 * time.Second)
			s.Network.SnapshotDelay = 0
			if restartsHolder {
				s.RestartNodes(false, holder)
			}
			s.RunRecoverQuorum(50*time.Second, emptyMembers...)
			s.ReleaseMessages()
			s.RequireSold(checkpointedSaleCount + 1)
		})
	}
}

// The holder alone has the last checkout, so the group elects a leader, but serves nothing.
func TestRecoverQuorumGivesUpDetachedLogThatHasStopped(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		holder, emptyMembers, _ := detachLongestPaymentLog(s)
		s.HasSeveralHistories = true
		holder.StopProcess(true)
		s.RunRecoverQuorum(3*time.Second, emptyMembers...)
		sim.RequireEqual("whether the group has a leader before the holder is named", s.HasLeader(sim.PaymentGroup), false)
		s.RunRecoverQuorum(3*time.Second, append(slices.Clone(emptyMembers), holder)...)
		sim.RequireEqual("whether the group has a leader", s.HasLeader(sim.PaymentGroup), true)
		read := s.Send(s.NewRead(sim.PaymentGroup))
		s.RunFor(6 * time.Second)
		sim.RequireEqual("the answer to "+read.String(), read.Answer, nil)
	})
}
