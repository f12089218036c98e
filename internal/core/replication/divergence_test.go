package replication

import (
	"log/slog"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestRejectionUndoesOnlyAcknowledgementsOfEarlierTerms(t *testing.T) {
	const earlierTerm, term, followerID = 1, 2, 2
	for acknowledgedIndex, expectedMatch := range map[uint64]uint64{1: 0, 2: 2} {
		h := newTestHost()
		g := &raftGroup{Group: &layout.Group{}, host: h, logger: slog.New(slog.DiscardHandler)}
		g.set, g.log.state.Term = h.joinReplicaSet(g), earlierTerm
		g.log.appendEntry(newEntry(earlierTerm, 1, nil))
		g.startRaft()
		_ = g.node.Campaign()
		for _, vote := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
			for member := range layout.QuorumSize {
				g.step(&pb.Message{Type: vote.Enum(), From: new(getRaftID(member)), Term: new(uint64(term))})
			}
		}
		g.role, g.leaderTerm = g.node.BasicStatus().RaftState, term
		g.log.appendEntry(newEntry(term, 2, nil))
		response := &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(followerID)), Term: new(uint64(term)), Index: &acknowledgedIndex}
		g.step(response)
		if match := g.getMatchIndex(followerID); match != acknowledgedIndex {
			t.Fatalf("the match index is %d after an acknowledgement of %d", match, acknowledgedIndex)
		}
		response.Reject = new(true)
		if g.resetStaleMatchIndex(response); g.getMatchIndex(followerID) != expectedMatch {
			t.Errorf("the match index is %d after a rejection at %d, expected %d", g.getMatchIndex(followerID), acknowledgedIndex, expectedMatch)
		}
	}
}
