package recovery

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// Only the leader has stored the commit of its log's base, and only it has the first entry of its next term.
func TestDetachedLogOfNewTermNeedsTrustDiskAsExpected(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := commitWithoutInformingFollowers(s)
		leader := members[0]
		baseIndex := leader.Process.Logs[sim.OrderGroup].LastIndex
		s.HealFaults()
		s.HoldMessages(func(m message.Message) bool {
			if m.From.Node != leader.ID {
				return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgPreVote) || sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgVote)
			}
			return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) || sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgHeartbeat)
		})
		s.RunUntil("the first entry of the next term", func() bool { return leader.Process.Logs[sim.OrderGroup].LastIndex > baseIndex })
		detachLogOfLeader(s, members)
		s.TolerateWaitForTrustDisk(t, "no other log has the last entries")
	})
}
