package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/layout"
)

// Only leaders tick their RawNode. Followers use the timers below instead of the library's, whose timeouts are drawn
// from crypto/rand over a whole extra period: ranked timeouts elect sooner, and a seed can replay them.
const (
	// leaderTimeoutTicks is the silence after which a follower forgets its leader and will grant votes.
	// The first candidate waits one tick longer, so that the other followers have reached that point.
	leaderTimeoutTicks = 7
	// quorumCheckTicks is the period in which a leader must hear from a quorum, and the timeout of a transfer.
	quorumCheckTicks = 10
	// voteTimeoutTicks is the first allowance for a round of votes, which needs two log writes in sequence.
	voteTimeoutTicks = 3
	maxBackoffShift  = 4
	// diskStallTicks and applyStallTicks are the stalls after which a leader hands over to a follower.
	diskStallTicks  = 6
	applyStallTicks = 40
	// replicaProbeTicks spaces a leader's probes. A blocked Replica proposes nothing, so its backlog can stay empty.
	replicaProbeTicks = 8
	// rebalanceTicks is the time for which the preferred leader must be a healthy follower before it takes over.
	rebalanceTicks           = 40
	maxRebalanceBackoffShift = 6
	maxRebalanceLagEntries   = 64
	// stableLeaderTicks is the length of a leadership that resets the backoff of rebalanceTicks.
	stableLeaderTicks = 80
)

type election struct {
	silentTicks int
	// campaignTick is when a replica without a leader next campaigns.
	campaignTick int
	failedCount  int // rounds of votes since a leader was last known
	// hasYielded is set once a pre-vote has postponed the next campaign. A member that cannot receive sends them forever.
	hasYielded   bool
	healthyTicks int
	// rebalanceCount counts the requests for leadership since this replica last kept it for long.
	rebalanceCount     int
	lastAppliedIndex   uint64
	applyProgressTick  int
	lastCampaignedTerm uint64
	abdicatedTerm      uint64
	lastTransfereeID   uint64
	// leaderCommit is the highest commit index that a leader has announced.
	leaderCommit uint64
}

func (g *raftGroup) resetElection() {
	g.election = election{campaignTick: g.host.tickCount + 2*g.self, applyProgressTick: g.host.tickCount}
}

// getCampaignID returns the value that a vote request carries and its votes must repeat, in the otherwise unused field
// Commit. A replica with an old disk can campaign twice in one term, and a vote for the first campaign can be a forgotten one.
func (g *raftGroup) getCampaignID(term uint64) uint64 { return g.host.incarnation + term }

// observeElectionMessage runs after raft has processed m.
func (g *raftGroup) observeElectionMessage(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		g.observeLeader(m)
	case pb.MsgTimeoutNow:
		g.postponeCampaign()
	case pb.MsgPreVote, pb.MsgVote:
		switch status := g.node.BasicStatus(); {
		case status.Lead != raft.None || m.GetTerm() < status.GetTerm():
		case !(position{m.GetLogTerm(), m.GetIndex()}).isBefore(g.log.getLast()):
			// Among equal logs the lower rank goes first, so two pre-candidates do not both postpone forever.
			if m.GetType() == pb.MsgVote || (!g.election.hasYielded && (status.RaftState == raft.StateFollower || m.GetFrom() < status.ID)) {
				g.election.hasYielded = true
				g.postponeCampaign()
			}
		case m.GetType() == pb.MsgVote:
			// A quorum has granted that candidate's pre-vote. A campaign now would depose it just after it has won.
			g.postponeCampaign()
		case status.RaftState == raft.StateFollower && status.GetTerm() != g.election.lastCampaignedTerm:
			// That candidate may be unable to win without this replica's vote, so do not wait for the next rank.
			g.campaign()
		}
	}
}

func (g *raftGroup) observeLeader(m *pb.Message) {
	if m.GetTerm() >= g.leaderTerm {
		g.election.silentTicks, g.election.failedCount, g.election.hasYielded = 0, 0, false
		g.election.leaderCommit = max(g.election.leaderCommit, m.GetCommit())
	}
}

func (g *raftGroup) postponeCampaign() {
	delay := voteTimeoutTicks << min(g.election.failedCount, maxBackoffShift)
	g.election.campaignTick = max(g.election.campaignTick, g.host.tickCount+delay+g.host.Random.IntN(delay))
}

func (g *raftGroup) campaign() {
	if g.recovery != nil || g.host.isDraining || g.host.countStalledTicks() >= diskStallTicks {
		return
	}
	status := g.node.BasicStatus()
	if status.RaftState == raft.StateCandidate {
		g.election.failedCount++
	}
	g.election.lastCampaignedTerm, g.election.hasYielded = status.GetTerm(), false
	g.postponeCampaign()
	_ = g.node.Campaign() // It fails only for a node that is not a voter.
}

// forgetLeader schedules this replica's campaign by its rank among the other members.
func (g *raftGroup) forgetLeader(leaderID uint64, delayTicks int) {
	rank := g.self
	if leaderID < getRaftID(g.self) {
		rank--
	}
	g.election.campaignTick = g.host.tickCount + delayTicks + rank
	_ = g.node.ForgetLeader() // It never fails for a follower.
	if delayTicks+rank == 0 {
		g.campaign()
		// The other followers may not have seen the failure yet, and then ignore this round.
		g.election.campaignTick = g.host.tickCount + 1
	}
}

func (g *raftGroup) handlePeerDown(node layout.NodeID) {
	if member := g.FindMember(node); g.node != nil && member >= 0 && member != g.self && g.node.BasicStatus().Lead == getRaftID(member) {
		g.forgetLeader(getRaftID(member), 0)
	}
}

func (g *raftGroup) tickElection() {
	e := &g.election
	appliedIndex := g.replica.GetAppliedIndex()
	if appliedIndex != e.lastAppliedIndex || (appliedIndex >= g.deliveredIndex && !g.replica.isProbePending.Load()) {
		e.lastAppliedIndex, e.applyProgressTick = appliedIndex, g.host.tickCount
	}
	switch status := g.node.BasicStatus(); {
	case status.RaftState == raft.StateLeader:
		g.tickLeader(status)
	case status.Lead != raft.None:
		if e.silentTicks++; e.silentTicks > leaderTimeoutTicks {
			g.forgetLeader(status.Lead, 1)
		} else if g.self == 0 {
			g.requestLeadership()
		}
	default:
		e.healthyTicks = 0
		if g.host.tickCount >= e.campaignTick {
			g.campaign()
		}
	}
}

func (g *raftGroup) tickLeader(status raft.BasicStatus) {
	e := &g.election
	if e.healthyTicks++; e.healthyTicks > stableLeaderTicks {
		e.rebalanceCount = 0
	}
	if g.host.tickCount%replicaProbeTicks == 0 && !g.replica.isProbePending.Swap(true) {
		g.postToReplica(replicaProbe{})
	}
	// If followers have committed what this node cannot write, its own disk is at fault, not the load.
	isDiskStalled := g.host.countStalledTicks() >= diskStallTicks && status.GetCommit() > g.deliveredIndex
	if status.LeadTransferee == raft.None && (g.host.isDraining || isDiskStalled || g.isApplyStalled()) {
		g.transferLeadership()
	}
	g.abdicateIfUnheard()
	g.node.Tick()
}

func (g *raftGroup) isApplyStalled() bool {
	return g.host.tickCount-g.election.applyProgressTick >= applyStallTicks
}

// transferLeadership hands over to the follower with the longest log, if this node leads.
func (g *raftGroup) transferLeadership() {
	if g.node == nil || g.role != raft.StateLeader {
		return
	}
	var bestID, bestMatch uint64
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != getRaftID(g.self) && id != g.election.lastTransfereeID && progress.State == tracker.StateReplicate && progress.Match > bestMatch {
			bestID, bestMatch = id, progress.Match
		}
	})
	// If this transfer fails, the next one goes to another follower.
	if g.election.lastTransfereeID = bestID; bestID != raft.None {
		g.logger.Info("transferring leadership", "to_member", bestID-1, "is_draining", g.host.isDraining, "stalled_ticks", g.host.countStalledTicks())
		g.node.TransferLeader(bestID)
	}
}

// requestLeadership returns a group to its preferred leader, which keeps leaders balanced after failures.
// The backoff limits the harm of a node that looks healthy as a follower and fails as a leader.
func (g *raftGroup) requestLeadership() {
	e := &g.election
	isHealthy := g.recovery == nil && !g.host.isDraining && g.host.countStalledTicks() < diskStallTicks && !g.isApplyStalled() &&
		g.election.leaderCommit <= g.replica.GetAppliedIndex()+maxRebalanceLagEntries
	if e.healthyTicks++; !isHealthy {
		e.healthyTicks = 0
	}
	requiredTicks := rebalanceTicks << min(e.rebalanceCount, maxRebalanceBackoffShift)
	if g.host.IsScaledOut {
		// When a zone returns, its hosts are busy catching up for seconds, and not all groups should move at once.
		requiredTicks += rebalanceTicks * (4 + int(g.ID)%5)
	}
	if e.healthyTicks >= requiredTicks {
		e.healthyTicks = 0
		e.rebalanceCount++
		g.node.TransferLeader(getRaftID(g.self))
	}
}
