package replication

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/model/layout"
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
	voteTimeoutTicks = 4
	maxBackoffShift  = 4
	// preVoteTimeoutTicks is the time in which a pre-candidate that can win asks for votes.
	preVoteTimeoutTicks = 2
	// hasHeardReceiver, in the otherwise unused field RejectHint of a repeated pre-vote request, confirms the receiver's reply.
	hasHeardReceiver = 1
	// maxYieldCount bounds a member's consecutive pre-vote requests that postpone a campaign, because a member that
	// reaches no quorum sends them forever. It outlasts leaderTimeoutTicks, for which another follower may ignore them.
	maxYieldCount = 12
	// diskStallTicks and applyStallTicks are the stalls after which a leader hands over to a follower.
	diskStallTicks  = 6
	applyStallTicks = 40
	// longDiskStallTicks is the stall after which it does so although its followers cannot commit. Another leader may
	// reach more of them, or have the disk space to send a snapshot.
	longDiskStallTicks = 80
	// replicaProbeTicks spaces a leader's probes. A blocked Replica proposes nothing, so its backlog can stay empty.
	replicaProbeTicks = 8
)

type election struct {
	silentTicks int
	// campaignTick is when a replica without a leader next campaigns.
	campaignTick int
	failedCount  int // rounds of votes since a leader was last known
	// yieldedToID is the member in whose favor this replica has ended its pre-vote. Two that pass together split the votes.
	yieldedToID       uint64
	rebalance         rebalance
	lastAppliedIndex  uint64
	applyProgressTick int
	abdicatedTerm     uint64
	lastTransfereeID  uint64
	// leaderCommit is the highest commit index that a leader has announced.
	leaderCommit uint64
}

func (g *raftGroup) resetElection() {
	g.election = election{campaignTick: g.host.tickCount + 2*g.GetRank(g.self), applyProgressTick: g.host.tickCount}
}

// getCampaignID returns the value that a vote request carries and its votes must repeat, in the otherwise unused field
// Commit. A replica with an old disk can campaign twice in one term, and a vote for the first campaign can be a forgotten one.
func (g *raftGroup) getCampaignID(term uint64) uint64 { return g.host.incarnation + term }

// admitElectionMessage reports whether raft may process m.
func (g *raftGroup) admitElectionMessage(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		// Raft would ignore these requests for leaderTimeoutTicks. But a leader that campaigns no longer leads, and a
		// candidate's higher term deposes the leader anyway.
		isVote, status := m.GetType() == pb.MsgVote, g.node.BasicStatus()
		if status.Lead != raft.None && m.GetTerm() > status.GetTerm() && (isVote || m.GetFrom() == status.Lead) {
			g.forgetLeader(status.Lead, preVoteTimeoutTicks)
		}
		if isVote {
			g.peers[m.GetFrom()-1].campaignID = m.GetCommit()
		}
	case pb.MsgPreVoteResp:
		// Raft would count a late grant for the current term, and let a late rejection hide its sender's grant.
		return m.GetTerm() > g.node.BasicStatus().GetTerm() && (m.GetReject() || g.election.yieldedToID == raft.None)
	case pb.MsgVoteResp:
		if !m.GetReject() && m.GetCommit() != g.getCampaignID(m.GetTerm()) {
			return false
		}
	case pb.MsgTransferLeader:
		if member := int(m.GetFrom()) - 1; g.mayReturnTo(member) {
			g.scheduleTransfer(member)
		}
		return false
	case pb.MsgTimeoutNow:
		return !g.host.isDraining
	}
	return true
}

// observeElectionMessage runs after raft has processed m.
func (g *raftGroup) observeElectionMessage(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		g.observeLeader(m)
	case pb.MsgPreVote:
		g.observePreVote(m)
	case pb.MsgVote:
		// After a split vote, only the preferred candidate keeps its earlier timer.
		if status := g.node.BasicStatus(); m.GetTerm() == status.GetTerm() && (status.RaftState != raft.StateCandidate || g.isPreferred(m)) {
			g.yieldCampaign(m.GetFrom())
		}
	}
}

// isPreferred reports whether the sender of a request should lead rather than this replica: by log, and then by rank.
func (g *raftGroup) isPreferred(m *pb.Message) bool {
	own, other := g.log.getLast(), position{m.GetLogTerm(), m.GetIndex()}
	return own.isBefore(other) || (own == other && g.isOutrankedBy(m.GetFrom()))
}

func (g *raftGroup) isOutrankedBy(id uint64) bool { return g.GetRank(int(id)-1) < g.GetRank(g.self) }

func (g *raftGroup) observePreVote(m *pb.Message) {
	e, status := &g.election, g.node.BasicStatus()
	if m.GetTerm() <= status.GetTerm() {
		return
	}
	p := &g.peers[m.GetFrom()-1]
	if g.host.tickCount-p.preVoteTick > voteTimeoutTicks {
		p.preVoteCount, p.unconfirmedCount = 0, 0
	}
	if p.unconfirmedCount++; status.Lead != raft.None || m.GetRejectHint() == hasHeardReceiver {
		p.unconfirmedCount = 0
	}
	switch p.preVoteCount, p.preVoteTick = p.preVoteCount+1, g.host.tickCount; {
	case status.Lead != raft.None || p.preVoteCount > maxYieldCount:
	case p.unconfirmedCount > preVoteTimeoutTicks:
		// The sender cannot receive, or is so distant that its request for votes will still come first.
		if e.yieldedToID == m.GetFrom() {
			e.campaignTick = min(e.campaignTick, g.host.tickCount)
		}
	case g.isPreferred(m):
		g.yieldCampaign(m.GetFrom())
	case status.RaftState == raft.StatePreCandidate && e.yieldedToID == raft.None:
	case g.log.getLast() == position{m.GetLogTerm(), m.GetIndex()}:
		g.yieldCampaign(m.GetFrom())
	case p.preVoteCount == 1 || e.campaignTick > g.host.tickCount+preVoteTimeoutTicks:
		// That shorter log may be unable to win without this replica's vote, so do not wait for the next rank.
		e.campaignTick = g.host.tickCount + preVoteTimeoutTicks
	}
}

func (g *raftGroup) observeLeader(m *pb.Message) {
	if m.GetTerm() >= g.leaderTerm {
		g.election.silentTicks, g.election.failedCount = int(min(m.GetRejectHint(), leaderTimeoutTicks)), 0
		g.election.leaderCommit = max(g.election.leaderCommit, m.GetCommit())
	}
}

func (g *raftGroup) getVoteTimeoutTicks() int {
	return voteTimeoutTicks << min(g.election.failedCount, maxBackoffShift)
}

// yieldCampaign leaves another member the time to win, or else to start its next round first.
func (g *raftGroup) yieldCampaign(candidateID uint64) {
	delay := g.getVoteTimeoutTicks()
	g.election.campaignTick, g.election.yieldedToID = g.host.tickCount+delay+preVoteTimeoutTicks+g.host.Random.IntN(delay), candidateID
}

func (g *raftGroup) campaign() {
	if g.recovery != nil || g.host.isDraining || g.host.countStalledTicks() >= diskStallTicks || g.isBootstrapPending() {
		return
	}
	if g.node.BasicStatus().RaftState == raft.StateCandidate {
		g.election.failedCount++
	}
	delay := g.getVoteTimeoutTicks()
	g.election.campaignTick, g.election.yieldedToID = g.host.tickCount+delay+g.host.Random.IntN(delay), raft.None
	_ = g.node.Campaign() // It fails only for a node that is not a voter.
}

// repeatPreVote reaches the followers that had not yet forgotten the leader. A new campaign would discard the grants so far.
func (g *raftGroup) repeatPreVote(term uint64) {
	last := g.log.getLast()
	for member := range g.peers {
		request := &pb.Message{Type: pb.MsgPreVote.Enum(), Term: new(term + 1), LogTerm: &last.term, Index: &last.index}
		if g.host.tickCount-g.peers[member].heardTick <= voteTimeoutTicks {
			request.RejectHint = new(uint64(hasHeardReceiver))
		}
		if member != g.self {
			g.sendToMember(member, encodeRaftMessage(g.ID, request))
		}
	}
}

// forgetLeader schedules this replica's campaign by its rank among the other members.
func (g *raftGroup) forgetLeader(leaderID uint64, delayTicks int) {
	rank := g.GetRank(g.self)
	if g.isOutrankedBy(leaderID) {
		rank--
	}
	g.election.campaignTick = g.host.tickCount + delayTicks + rank
	_ = g.node.ForgetLeader() // It never fails for a follower.
	if delayTicks+rank == 0 {
		g.campaign()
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
	status := g.node.BasicStatus()
	g.tickRebalance(status)
	switch {
	case status.RaftState == raft.StateLeader:
		g.tickLeader(status)
	case status.Lead != raft.None:
		if e.silentTicks++; e.silentTicks > leaderTimeoutTicks {
			g.logger.Warn("the leader is silent", "term", status.GetTerm())
			g.forgetLeader(status.Lead, 1)
		}
	case g.host.tickCount >= e.campaignTick:
		g.campaign()
	case status.RaftState == raft.StatePreCandidate && e.yieldedToID == raft.None:
		g.repeatPreVote(status.GetTerm())
	}
}

func (g *raftGroup) tickLeader(status raft.BasicStatus) {
	if g.host.tickCount%replicaProbeTicks == 0 && !g.replica.isProbePending.Swap(true) {
		g.postToReplica(replicaProbe{})
	}
	// If followers have committed what this node cannot write, its own disk is at fault, not the load.
	stalledTicks := g.host.countStalledTicks()
	isDiskStalled := (stalledTicks >= diskStallTicks && status.GetCommit() > g.deliveredIndex) || stalledTicks >= longDiskStallTicks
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
