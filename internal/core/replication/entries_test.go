package replication

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const testTerm = 1

func newTestHost() *Host {
	return NewHost(HostOptions{Layout: layout.New(nil, 0), Random: rand.New(rand.NewPCG(1, 2))})
}

// addLeadingGroup returns a group that two other members have elected in testTerm.
func addLeadingGroup(t *testing.T, h *Host) *raftGroup {
	g := &raftGroup{Group: &layout.Group{ID: layout.GroupID(len(h.groups))}, host: h, logger: slog.New(slog.DiscardHandler)}
	h.groups = append(h.groups, g)
	g.set = h.joinReplicaSet(g)
	g.startRaft()
	_ = g.node.Campaign()
	for _, vote := range []pb.MessageType{pb.MsgPreVoteResp, pb.MsgVoteResp} {
		for member := range 3 {
			g.step(&pb.Message{Type: vote.Enum(), From: new(getRaftID(member)), To: new(getRaftID(0)), Term: new(uint64(testTerm))})
		}
	}
	if !g.isLeaderInTerm(testTerm) {
		t.Fatalf("the status is %+v, expected a leader of term %d", g.node.BasicStatus(), testTerm)
	}
	requireNewEntries(t, g, "")
	return g
}

func addProposals(g *raftGroup, term uint64, contents ...string) {
	for _, data := range contents {
		g.proposals = append(g.proposals, proposal{g.ID, term, []byte(data)})
	}
}

// requireNewEntries checks the data that raft has appended since the last call.
func requireNewEntries(t *testing.T, g *raftGroup, expected ...string) {
	t.Helper()
	var actual []string
	for _, entry := range g.node.Ready().Entries {
		actual = append(actual, string(entry.Data))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("group %d has the new entries %.20q, expected %.20q", g.ID, actual, expected)
	}
}

func TestProposalsOfEndedTermAreDiscarded(t *testing.T) {
	g := addLeadingGroup(t, newTestHost())
	addProposals(g, testTerm-1, "stale")
	addProposals(g, testTerm, "a", "b")
	g.submitProposals()
	requireNewEntries(t, g, "a", "b")

	g.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(getRaftID(1)), To: new(getRaftID(0)), Term: new(uint64(testTerm + 1))})
	addProposals(g, testTerm, "deposed")
	g.submitProposals()
	if len(g.proposals) > 0 {
		t.Errorf("a follower keeps %d proposals, expected 0", len(g.proposals))
	}
	requireNewEntries(t, g)
}

// If a command commits, so must all earlier ones of its term.
func TestProposalsSurviveFailedTransferInOrder(t *testing.T) {
	g := addLeadingGroup(t, newTestHost())
	g.node.TransferLeader(getRaftID(1))
	for _, data := range []string{"a", "b"} {
		addProposals(g, testTerm, data)
		g.submitProposals()
		requireNewEntries(t, g)
	}
	for range quorumCheckTicks {
		for member := 2; member <= 3; member++ {
			g.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(getRaftID(member)), To: new(getRaftID(0)), Term: new(uint64(testTerm))})
		}
		g.node.Tick()
	}
	addProposals(g, testTerm, "c")
	g.submitProposals()
	requireNewEntries(t, g, "a", "b", "c")
}
