package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// Only leaders tick their RawNode. Followers use the timers below instead of the library's, whose timeouts are drawn
// from crypto/rand over a whole extra period: ranked timeouts elect sooner, and a seed can replay them.
// All but liveness.HeartbeatTicks count the ticks of the set's liveness.Clock.
const (
	// leaderTimeoutTicks is the silence after which a follower forgets its leader and will grant votes.
	leaderTimeoutTicks = 7
	// quorumCheckTicks is the period in which a leader must hear from a quorum, and the timeout of a transfer.
	quorumCheckTicks = 10
	// voteTimeoutTicks is the first allowance for a round of votes, which needs two log writes in sequence.
	voteTimeoutTicks = 4
	maxBackoffShift  = 4
	// preVoteTimeoutTicks is the time in which a pre-candidate that can win asks for votes.
	preVoteTimeoutTicks = 2
	// maxYieldCount bounds a member's consecutive pre-vote requests that postpone a campaign, because a member that
	// reaches no quorum sends them forever. It outlasts leaderTimeoutTicks, for which another follower may ignore them.
	maxYieldCount = 12
	// exclusionTicks is the time that the other members get to replace a degraded leader. If they fail, they follow it
	// for as long before they try again, so that the detector can never cost a group its progress.
	exclusionTicks = 80
)

type election struct {
	silentTicks int
	// campaignTick is when a replica without a leader next campaigns.
	campaignTick int
	// lastLedTerm is the last term with a known leader, or the one in which this replica joined.
	lastLedTerm uint64
	// yieldedToID is the member in whose favor this replica has ended its pre-vote. Two that pass together split the votes.
	yieldedToID uint64
	// leaderlessTicks counts the ticks since the group last had a leader that is not degraded.
	leaderlessTicks int
	// leaderCommit is the highest commit index that a leader has announced.
	leaderCommit uint64
	// leaderExpiryTick is the tick of the Host until which a successor demotes this node.
	leaderExpiryTick int
	// electedTick is the tick of the Host at which this node last became the leader.
	electedTick int
}

func (g *raftGroup) resetElection() {
	g.election = election{campaignTick: g.set.Clock.TickCount + 2*g.GetRank(g.self), lastLedTerm: g.log.state.Term}
}

// getCampaignID returns the value that a vote request carries and its votes must repeat.
// A replica with an old disk can campaign twice in one term, and a vote for the first campaign can be a forgotten one.
func (g *raftGroup) getCampaignID(term uint64) uint64 { return g.host.incarnation + term }

// admitElectionMessage reports whether raft may process m.
func (g *raftGroup) admitElectionMessage(m *pb.Message, campaignID uint64) bool {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		// A deposed leader's message is answered, so that it steps down.
		return !g.isExcluded(m.GetFrom()) || m.GetTerm() < g.leaderTerm
	case pb.MsgPreVote, pb.MsgVote:
		if m.GetType() == pb.MsgPreVote && g.isExcluded(m.GetFrom()) {
			return false
		}
		// Raft would ignore these requests for leaderTimeoutTicks. But a leader that campaigns no longer leads, and a
		// candidate's higher term deposes the leader anyway.
		isVote, status := m.GetType() == pb.MsgVote, g.node.BasicStatus()
		if status.Lead != raft.None && m.GetTerm() > status.GetTerm() && (isVote || m.GetFrom() == status.Lead) {
			g.forgetLeader(status.Lead, preVoteTimeoutTicks)
		}
		if isVote {
			g.peers[m.GetFrom()-1].campaignID = campaignID
		}
	case pb.MsgPreVoteResp:
		// Raft would count a late grant for the current term, and let a late rejection hide its sender's grant.
		return m.GetTerm() > g.node.BasicStatus().GetTerm() && (m.GetReject() || g.election.yieldedToID == raft.None)
	case pb.MsgVoteResp:
		if !m.GetReject() && campaignID != g.getCampaignID(m.GetTerm()) && failpoint.Active != failpoint.CountStaleVote {
			return false
		}
	case pb.MsgTimeoutNow:
		return !g.host.isDraining
	}
	return true
}

// isExcluded reports whether this replica refuses to follow or elect a member.
func (g *raftGroup) isExcluded(id uint64) bool {
	member := g.getSetMember(int(id) - 1)
	return g.set.IsDegraded(member) && g.election.leaderlessTicks/exclusionTicks%2 == 0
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
	own, other := g.log.getLast(), raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	return own.IsBefore(other) || (own == other && g.isOutrankedBy(m.GetFrom()))
}

func (g *raftGroup) isOutrankedBy(id uint64) bool {
	return g.getAnnouncedRank(int(id)-1) < g.getAnnouncedRank(g.self)
}

func (g *raftGroup) observePreVote(m *pb.Message) {
	e, status := &g.election, g.node.BasicStatus()
	if m.GetTerm() <= status.GetTerm() {
		return
	}
	p := &g.peers[m.GetFrom()-1]
	if g.set.Clock.TickCount-p.preVoteTick > voteTimeoutTicks {
		p.preVoteCount = 0
	}
	p.preVoteCount, p.preVoteTick = p.preVoteCount+1, g.set.Clock.TickCount
	switch {
	case status.Lead != raft.None:
		p.ignoredPreVote = m
	case p.preVoteCount > maxYieldCount:
	case g.isPreferred(m):
		g.yieldCampaign(m.GetFrom())
	case g.shouldForwardEntries(m):
		g.forwardEntries(m)
		g.yieldCampaign(m.GetFrom())
	case status.RaftState == raft.StatePreCandidate && e.yieldedToID == raft.None:
	case g.log.getLast() == raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}:
		g.yieldCampaign(m.GetFrom())
	case p.preVoteCount == 1 || e.campaignTick > g.set.Clock.TickCount+preVoteTimeoutTicks:
		// That shorter log may be unable to win without this replica's vote, so do not wait for the next rank.
		e.campaignTick = g.set.Clock.TickCount + preVoteTimeoutTicks
	}
}

func (g *raftGroup) observeLeader(m *pb.Message) {
	if m.GetTerm() >= g.leaderTerm {
		g.election.silentTicks = 0
		g.election.leaderCommit = max(g.election.leaderCommit, m.GetCommit())
	}
}

// getVoteTimeoutTicks doubles with each term that has ended without a leader, on candidates and voters alike.
func (g *raftGroup) getVoteTimeoutTicks() int {
	failedCount := max(recovery.CountCampaigns(g.election.lastLedTerm, g.node.BasicStatus().GetTerm()), 1) - 1
	return voteTimeoutTicks << min(failedCount, maxBackoffShift)
}

// yieldCampaign leaves another member the time to win, or else to start its next round first.
func (g *raftGroup) yieldCampaign(candidateID uint64) {
	delay := g.getVoteTimeoutTicks()
	g.election.campaignTick, g.election.yieldedToID = g.set.Clock.TickCount+delay+preVoteTimeoutTicks+g.host.Random.IntN(delay), candidateID
}

func (g *raftGroup) campaign() {
	isDiskStalled := time.Duration(g.host.countStalledTicks())*TickInterval >= leaderTimeoutTicks*g.set.Clock.Interval
	if g.state != recovery.Verified || g.host.isDraining || isDiskStalled {
		return
	}
	delay := g.getVoteTimeoutTicks()
	g.election.campaignTick, g.election.yieldedToID = g.set.Clock.TickCount+delay+g.host.Random.IntN(delay), raft.None
	_ = g.node.Campaign() // It fails only for a node that is not a voter.
}

// repeatPreVote reaches the followers that had not yet forgotten the leader. A new campaign would discard the grants so far.
func (g *raftGroup) repeatPreVote(term uint64) {
	last := g.log.getLast()
	payload := encodeRaftMessage(g.ID, &pb.Message{Type: pb.MsgPreVote.Enum(), Term: new(term + 1), LogTerm: &last.Term, Index: &last.Index}, 0)
	for member := range g.peers {
		if member != g.self {
			g.sendToMember(member, payload)
		}
	}
}

// forgetLeader schedules this replica's campaign after those of the other members with better scores.
func (g *raftGroup) forgetLeader(leaderID uint64, delayTicks int) {
	_ = g.node.ForgetLeader() // It never fails for a follower.
	g.set.planner.UpdatePlan(g.set.updateView())
	betterCount := 0
	for member := range g.Members {
		if getRaftID(member) != leaderID && g.getScore(member) < g.getScore(g.self) {
			betterCount++
		}
	}
	if betterCount > 0 {
		delayTicks += betterCount + 1 // The next tick may be imminent.
	}
	g.election.campaignTick, g.election.yieldedToID = g.set.Clock.TickCount+delayTicks, raft.None
	if delayTicks == 0 {
		g.campaign()
	}
}

// replaceLeader starts an election. It answers the members that have noticed the failure first.
func (g *raftGroup) replaceLeader(leaderID uint64) {
	g.set.IncreaseBackoff(g.getSetMember(int(leaderID) - 1))
	g.forgetLeader(leaderID, 0)
	for member := range g.peers {
		p := &g.peers[member]
		if p.ignoredPreVote != nil && g.set.Clock.TickCount-p.preVoteTick <= preVoteTimeoutTicks {
			g.receiveRaftMessage(p.ignoredPreVote, 0)
		}
		p.ignoredPreVote = nil
	}
}

// handleFailedMember stops waiting for a node that has ended or is degraded, whether as the leader or as a candidate.
func (g *raftGroup) handleFailedMember(node layout.NodeID) {
	id := getRaftID(g.FindMember(node))
	if g.node == nil || id == getRaftID(g.self) {
		return
	}
	status, yieldedToID := g.node.BasicStatus(), g.election.yieldedToID
	isAwaited := yieldedToID == id || (yieldedToID == raft.None && status.RaftState == raft.StateFollower)
	if status.Lead == id {
		g.replaceLeader(id)
	} else if status.Lead == raft.None && isAwaited {
		g.forgetLeader(id, 0)
	}
}

func (g *raftGroup) tickElection() {
	e, status := &g.election, g.node.BasicStatus()
	if status.RaftState == raft.StateLeader && status.LeadTransferee != raft.None {
		g.prolongHandover()
	}
	if !g.set.Clock.HasTicked {
		if status.RaftState == raft.StateLeader { // Heartbeats keep their interval. Raft accepts MsgBeat only from a local thread.
			g.step(&pb.Message{Type: pb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
			if g.host.isDraining && status.LeadTransferee == raft.None { // The node's exit does not wait for longer ticks.
				g.transferToAnyFollower()
			}
		}
		return
	}
	e.leaderlessTicks++
	if status.Lead != raft.None && !g.set.IsDegraded(g.getSetMember(int(status.Lead)-1)) {
		e.leaderlessTicks = 0
	}
	switch {
	case status.RaftState == raft.StateLeader:
		g.tickTransfer(status)
		g.node.Tick()
	case status.Lead != raft.None:
		// The detector covers nodes. This also covers a leader that has stepped down, and a set without a quorum of suspicions.
		e.silentTicks++
		allowedLatency := g.set.GetAllowedLatency(g.getSetMember(int(status.Lead) - 1))
		if e.silentTicks > leaderTimeoutTicks+int(allowedLatency/g.set.Clock.Interval) {
			g.logger.Warn("the leader is silent", "term", status.GetTerm())
			g.replaceLeader(status.Lead)
		}
	case status.RaftState == raft.StateCandidate && status.GetTerm() != g.leaderTerm: // updateRole has yet to set its timeout.
	case g.set.Clock.TickCount >= e.campaignTick:
		g.campaign()
	case status.RaftState == raft.StatePreCandidate && e.yieldedToID == raft.None:
		g.repeatPreVote(status.GetTerm())
	}
}
