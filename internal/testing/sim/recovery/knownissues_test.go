package recovery

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// Only the leader has stored the commit of its log's base, and only it has the first entry of its next term.
func TestDetachedLogOfNewTermNeedsRecoverQuorumAsExpected(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		members := commitWithoutInformingFollowers(s)
		leader := members[0]
		s.RunFor(100 * time.Millisecond) // The leader stores the commit.
		s.RestartNodes(false, leader)    // An idle leader would append another entry in its present term.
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
		s.HealFaults()
		s.RunFor(40 * time.Second) // Longer than every timeout of a recovery.
		isWaiting := !s.HasLeader(sim.OrderGroup)
		if isWaiting {
			s.RequireWaitReason(sim.OrderGroup, recovery.DetachedLogs)
			s.PostGiveUpDisks(leader)
		}
		s.ExecuteCheckouts("after", 1)
		s.AwaitOutcome(s.Send(s.NewCheckout("committed", 1)), schema.Cancelled)
		knownissue.ExpectFailure(t, knownissue.Deterministic, isWaiting, "the checkout committed only after recover-quorum")
	})
}
