package recovery

import (
	"maps"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// loseWrites runs write while no other group can learn of it. It then returns the payment group's disks and its history
// to before it, and gives up the member that keeps the writes, which is cut off for 10 s.
func loseWrites(s *sim.Scenario, write func(), returning *sim.Node) {
	members, h := s.ListMembers(sim.PaymentGroup), &s.Groups[sim.PaymentGroup]
	peers := s.ListOtherNodes(append(slices.Clone(members), s.Client))
	s.SplitNetwork(members, peers, sim.Forever)
	s.RunFor(50 * time.Millisecond)
	index, term := len(h.Committed), h.Term
	for _, n := range members {
		n.Disk.TakeBackup()
	}
	write()
	s.RunFor(200 * time.Millisecond)
	for _, n := range members {
		if n != returning {
			n.StopProcess(true)
			n.DamageDisk(sim.RolledBack, sim.RolledBack)
		}
	}
	s.SplitNetwork(members, s.Nodes, 0)
	s.SplitNetwork([]*sim.Node{returning}, s.Nodes, 10*time.Second)
	s.RunFor(100 * time.Millisecond)
	h.Committed, h.StateHashes, h.Term = h.Committed[:index], h.StateHashes[:index], term
	maps.DeleteFunc(h.Leaders, func(leaderTerm uint64, _ layout.NodeID) bool { return leaderTerm > term })
	for _, n := range members {
		n.StartProcess()
	}
	s.PostGiveUpDisks(returning)
}

func executePaymentReads(s *sim.Scenario, count int) {
	for range count {
		s.Execute(s.NewRead(sim.PaymentGroup)) // Each read commits an entry.
	}
}

// requireExclusionAfterCheckout requires that returning asks to be erased, and rejoins once it is.
func requireExclusionAfterCheckout(s *sim.Scenario, returning *sim.Node) {
	s.AwaitOutcome(s.Send(s.NewCheckout("after", 1)), schema.OK)
	requireExclusionUntilErasure(s, returning)
	s.RequireSold(1)
}

func TestGivenUpMemberWithCommittedWritesStaysOut(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := s.ListMembers(sim.PaymentGroup)
		s.RetainedLogBytes = 1 << 20 // A later snapshot would replace the member's rows instead.
		s.RestartNodes(false, members...)
		s.ClearFaultsAndWaitForRecovery()
		returning := members[len(members)-1]
		loseWrites(s, func() { executePaymentReads(s, 10) }, returning)
		requireExclusionAfterCheckout(s, returning)
	})
}

// The longest log ends with a deposed leader's entries, which reach beyond all that the returning member has committed.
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
		loseWrites(s, func() { s.AwaitNewLeader(sim.PaymentGroup, deposed) }, returning)
		requireExclusionAfterCheckout(s, returning)
	})
}

// The leader's log no longer has the entries that the returning member needs, and its checkpoint is not beyond the member's.
func TestMemberWithLostWritesDoesNotAcknowledgeSnapshot(t *testing.T) {
	for _, distance := range []uint64{0, 3} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			members := s.ListMembers(sim.PaymentGroup)
			returning := members[len(members)-1]
			loseWrites(s, func() { executePaymentReads(s, 30) }, returning)
			s.RunFor(time.Second) // The new leader's own entries must precede the count.
			for uint64(len(s.Groups[sim.PaymentGroup].Committed))+distance < returning.GetStatus(sim.PaymentGroup).AppliedIndex {
				s.Execute(s.NewRead(sim.PaymentGroup))
			}
			s.HoldMessages(func(m message.Message) bool {
				return m.From.Node == returning.ID && sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgAppResp)
			})
			requireExclusionUntilErasure(s, returning)
			sim.RequireEqual("the returned member's number of append responses", len(s.Held), 0)
			s.ReleaseMessages()
		})
	}
}
