package rollback

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// Old disks elect a lagging member in a term that the latest disks have used. Its fences end at the index of that term's
// first entry on the latest disks, where neither history has a new ID yet.
func TestRepeatedTermDoesNotHideMissingEntries(t *testing.T) {
	t.Run("in a leader's append", func(t *testing.T) { runRepeatedTerm(t, 0) })
	t.Run("in forwarded entries", func(t *testing.T) { runRepeatedTerm(t, 2*time.Second) })
}

// For campaignDelay after the latest disks' return, only the lagging members campaign.
func runRepeatedTerm(t *testing.T, campaignDelay time.Duration) {
	sim.RunScript(t, func(s *sim.Scenario) {
		const group = sim.PaymentGroup
		s.CheckpointLogBytes, s.CheckpointInterval = 1<<20, time.Hour // A snapshot would replace the rows.
		s.RestartNodes(false, s.ListMembers(group)...)
		old := s.CopyGroup(group)
		members := s.CommitOnQuorum(group, "key")
		holders, lagging := members[:sim.QuorumSize], members[sim.QuorumSize:]
		lastTerm := s.Groups[group].Term
		s.HoldMessages(func(m message.Message) bool { // A split vote would skip a term.
			return sim.IsRaftMessage(m, group, pb.MsgPreVote) && m.From.Node != holders[0].ID
		})
		s.RestartNodes(false, holders...)
		s.RunFor(time.Second)
		firstIndex := uint64(len(s.Groups[group].Committed))
		for s.Groups[group].Committed[firstIndex-2].Term > lastTerm {
			firstIndex--
		}
		repeatedTerm := s.Groups[group].Committed[firstIndex-1].Term

		s.HasSeveralHistories = true
		latest := map[*sim.Node]sim.DiskImage{}
		for _, n := range holders {
			latest[n] = swapDisk(n, old.Images[n], true)
		}
		s.Held = nil
		s.HealFaults()
		s.HoldMessages(func(m message.Message) bool {
			return sim.IsRaftMessage(m, group, pb.MsgApp) && slices.Contains(holders, s.Nodes[m.To.Node])
		})
		s.RestartNodes(false, holders...)
		getLastIndex := func() uint64 { return lagging[0].Process.Logs[group].LastIndex }
		laggingIndex := getLastIndex()
		s.RunUntil("a leader among the lagging members", func() bool { return getLastIndex() > laggingIndex })
		for index := getLastIndex(); index < firstIndex; index = getLastIndex() {
			s.RestartNodes(true, holders[0])
			s.RunUntil("a fence", func() bool { return getLastIndex() > index })
		}
		for _, n := range holders {
			n.StopProcess(true)
		}
		s.RestartNodes(false, lagging...)
		s.RunFor(time.Second)
		sim.RequireEqual("the lagging member's term and last index", [2]uint64{lagging[0].GetStatus(group).Term, getLastIndex()}, [2]uint64{repeatedTerm, firstIndex})

		s.Network.Intercept = func(m message.Message) bool {
			return sim.IsRaftMessage(m, group, pb.MsgPreVote) && slices.Contains(holders, s.Nodes[m.From.Node])
		}
		for _, n := range holders {
			swapDisk(n, latest[n], true)
			n.StartProcess()
		}
		s.RunFor(campaignDelay)
		s.Held, s.Network.Intercept = nil, nil
		s.RunFor(5 * time.Second)
		for _, n := range lagging {
			isCurrent := n.Process.Stores[group].Hash == holders[0].Process.Stores[group].Hash
			sim.RequireEqual("whether a lagging member has the group's rows or stays out", isCurrent || n.IsExcluded(), true)
			if n.IsExcluded() {
				s.RestartOnEmptyDisks(n)
			}
		}
		s.RequireSold(1)
	})
}
