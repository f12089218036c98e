package rollback

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// repeatedTerm has a checkout on the latest disks of holders, which then start a term. Their old disks elect a lagging member
// in the same term. Its fences reach that term's first index on the latest disks, where neither history has a new ID yet.
type repeatedTerm struct {
	// lacksID keeps that term's ID from the followers among the holders. extraFenceCount lengthens the lagging members' logs.
	lacksID         bool
	extraFenceCount uint64
	// For campaignDelay after the latest disks' return, only the lagging members campaign.
	campaignDelay time.Duration

	holders, lagging []*sim.Node
	term, firstIndex uint64
}

func TestRepeatedTermDoesNotHideMissingEntries(t *testing.T) {
	for name, test := range map[string]repeatedTerm{
		"in a leader's append":       {},
		"in forwarded entries":       {campaignDelay: 2 * time.Second},
		"below a follower's commit":  {lacksID: true, extraFenceCount: 6},
		"forwarded below its commit": {lacksID: true, extraFenceCount: 6, campaignDelay: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				r := test
				s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, time.Hour // A snapshot would replace the rows.
				s.RestartNodes(false, s.ListMembers(sim.PaymentGroup)...)
				old := s.CopyGroup(sim.PaymentGroup)
				r.startTermOnLatestDisks(s)
				s.HasSeveralHistories = true
				latest := map[*sim.Node]sim.DiskImage{}
				for _, n := range r.holders {
					latest[n] = swapDisk(n, old.Images[n], true)
				}
				r.repeatTermOnOldDisks(s)
				r.returnLatestDisks(s, latest)
				r.requireOneHistory(s)
			})
		})
	}
}

func getPaymentLogEnd(n *sim.Node) uint64 { return n.Process.Logs[sim.PaymentGroup].LastIndex }

func (r *repeatedTerm) startTermOnLatestDisks(s *sim.Scenario) {
	members, history := s.CommitOnQuorum(sim.PaymentGroup, "key"), &s.Groups[sim.PaymentGroup]
	r.holders, r.lagging, r.firstIndex = members[:sim.QuorumSize], members[sim.QuorumSize:], getPaymentLogEnd(members[0])+1
	s.HoldMessages(func(m message.Message) bool {
		if sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgApp) {
			return r.lacksID && uint64(len(history.Committed)) >= r.firstIndex
		}
		return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) && m.From.Node != r.holders[0].ID // A split vote would skip a term.
	})
	s.RestartNodes(false, r.holders...)
	s.RunUntil("the term's first commit", func() bool { return uint64(len(history.Committed)) >= r.firstIndex })
	s.RunFor(200 * time.Millisecond)
	r.term, s.Held = history.Committed[r.firstIndex-1].Term, nil
}

func (r *repeatedTerm) repeatTermOnOldDisks(s *sim.Scenario) {
	s.HealFaults()
	s.HoldMessages(func(m message.Message) bool {
		return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgApp) && slices.Contains(r.holders, s.Nodes[m.To.Node]) ||
			sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) && m.From.Node != r.lagging[0].ID
	})
	s.RestartNodes(false, r.holders...)
	n, endIndex := r.lagging[0], r.firstIndex+r.extraFenceCount
	for index := getPaymentLogEnd(n); index < endIndex; index = getPaymentLogEnd(n) {
		s.RunUntil("the first entry, or a fence", func() bool { return getPaymentLogEnd(n) > index })
		if r.holders[0].StopProcess(true); getPaymentLogEnd(n) < endIndex {
			r.holders[0].StartProcess()
		}
	}
	for _, holder := range r.holders {
		holder.StopProcess(true)
	}
	s.RestartNodes(false, r.lagging...)
	s.RunFor(time.Second)
	sim.RequireEqual("a lagging member's term and last index", [2]uint64{n.GetStatus(sim.PaymentGroup).Term, getPaymentLogEnd(n)}, [2]uint64{r.term, endIndex})
}

func (r *repeatedTerm) returnLatestDisks(s *sim.Scenario, latest map[*sim.Node]sim.DiskImage) {
	s.HoldMessages(func(m message.Message) bool {
		return sim.IsRaftMessage(m, sim.PaymentGroup, pb.MsgPreVote) && slices.Contains(r.holders, s.Nodes[m.From.Node])
	})
	for _, n := range r.holders {
		swapDisk(n, latest[n], true)
		n.StartProcess()
	}
	s.RunFor(r.campaignDelay)
	s.Held, s.Network.Intercept = nil, nil
	s.RunFor(5 * time.Second)
}

func (r *repeatedTerm) requireOneHistory(s *sim.Scenario) {
	hashes := map[uint64]bool{}
	for _, n := range s.ListMembers(sim.PaymentGroup) {
		if !n.IsExcluded() {
			hashes[n.Process.Stores[sim.PaymentGroup].Hash] = true
		}
	}
	sim.RequireEqual("the number of different states among the members that are not excluded", len(hashes), 1)
	s.RestartOnEmptyDisks(r.lagging...)
	s.RestartNodes(false, r.holders...)
	s.RequireSold(1)
}
