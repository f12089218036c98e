package recovery

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The trusted log ends with a deposed leader's entries, which reach beyond all that the returning member has committed.
func TestMemberWithWritesLostBehindOlderEntriesStaysOut(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.RetainedLogBytes = 1 << 20 // A snapshot would replace the member's rows instead.
		s.RestartNodes(false, s.ListMembers(sim.PaymentGroup)...)
		s.ClearFaultsAndWaitForRecovery()
		members := s.ListMembers(sim.PaymentGroup)
		deposed, returning := members[0], members[len(members)-1]
		s.SplitNetwork([]*sim.Node{deposed}, s.Nodes, sim.Forever)
		for range 10 { // Each read adds an entry that cannot commit.
			s.SendCall(s.NewRead(sim.PaymentGroup), deposed)
			s.RunFor(2 * time.Millisecond)
		}
		loseWrites(s, sim.PaymentGroup, func() { s.AwaitNewLeader(sim.PaymentGroup, deposed) }, returning)
		requireErasureAfterTrust(s, members[:len(members)-1], returning)
	})
}

// The leader's log no longer has the entries that the returning member needs, and its checkpoint is not beyond the member's.
func TestMemberWithLostWritesDoesNotAcknowledgeSnapshot(t *testing.T) {
	for _, distance := range []uint64{0, 3} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			members := s.ListMembers(sim.PaymentGroup)
			returning := members[len(members)-1]
			loseWrites(s, sim.PaymentGroup, func() {
				for range 20 {
					s.Execute(s.NewRead(sim.PaymentGroup)) // Each read commits an entry.
				}
			}, returning)
			for _, n := range members[:len(members)-1] {
				n.StartProcess()
				n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.PaymentGroup})
			}
			s.RunFor(time.Second) // The new leader's own entries must precede the count.
			for uint64(len(s.Groups[sim.PaymentGroup].Committed))+distance < returning.GetStatus(sim.PaymentGroup).AppliedIndex {
				s.Execute(s.NewRead(sim.PaymentGroup))
			}
			s.HoldMessages(func(m message.Message) bool {
				return m.From.Node == returning.ID && sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgAppResp)
			})
			s.RunFor(15 * time.Second)
			sim.RequireEqual("the returned member's number of append responses", len(s.Held), 0)
			sim.RequireEqual("whether the returned member asks to be erased", strings.Contains(returning.GetStatus(sim.PaymentGroup).WaitingFor, "erase"), true)

			s.ReleaseMessages()
			returning.StopProcess(false)
			returning.DamageDisk(sim.Emptied, sim.Emptied)
			returning.StartProcess()
		})
	}
}

// requireErasureAfterTrust restarts trusted with trust-disk. returning must then ask to be erased, and rejoin once it is.
func requireErasureAfterTrust(s *sim.Scenario, trusted []*sim.Node, returning *sim.Node) {
	for _, n := range trusted {
		n.StartProcess()
		n.PostEvent(message.ReplicationPort, replication.TrustDisk{Group: sim.PaymentGroup})
	}
	s.AwaitOutcome(s.Send(s.NewCheckout("after", 1)), schema.OK)
	s.RunFor(15 * time.Second)
	sim.RequireEqual("whether the returned member asks to be erased", strings.Contains(returning.GetStatus(sim.PaymentGroup).WaitingFor, "erase"), true)

	returning.StopProcess(false)
	returning.DamageDisk(sim.Emptied, sim.Emptied)
	returning.StartProcess()
	s.RequireSold(1)
}
