package replication

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const (
	maxAppendBytes = 512 << 10
	// maxInflightBytes bounds what a follower with a stalled disk buffers.
	maxInflightBytes = 2 << 20
	maxInflightCount = 512
	// maxStalledTicks is the disk stall at which a follower does the same. Each reply waits in memory for the disk.
	maxStalledTicks = 200
	// followerApplyCount is the number of committed entries that a follower applies without waiting for a tick.
	followerApplyCount = 16
)

// raftGroup is the Host's state for one group.
type raftGroup struct {
	*layout.Group
	host      *Host
	replica   *Replica
	logger    *slog.Logger
	announcer *leaders.Announcer
	self      int // index in Members
	log       memoryLog
	// node is nil until the replica may take part in Raft. nodeEpoch counts how often it was discarded.
	node      *raft.RawNode
	nodeEpoch int
	// role, leaderID and leaderTerm are as of the last Ready.
	role                 raft.StateType
	leaderID, leaderTerm uint64
	unproven             unprovenAppends
	// unidentifiedTerm is a term that this replica has won, until its first entry has got a history ID. It is otherwise 0.
	unidentifiedTerm uint64
	// deliveredIndex is the last index given to the Replica, counting the entries that still wait in committed.
	deliveredIndex         uint64
	lastTickDeliveredIndex uint64
	// tickCommittedBytes were delivered during the last tick. commitTick is the last one at which that was not 0.
	tickCommittedBytes, commitTick int
	storedCommit                   uint64
	committed                      []raftlog.Entry
	proposals                      []proposal
	peers                          [layout.ReplicaCount]peer
	election                       election
	set                            *replicaSet
	transfer                       transfer
	applyProgress                  applyProgress
	logPin                         logPin
	// state selects which of verification and detached is in use.
	state        recovery.State
	verification verification
	detached     detachedLog
	// unsynced has the appends since the replica was verified, and may begin with some that are synced.
	unsynced []unsyncedAppend
	// saveSequence is that of the last log write with raftlog.Record.SavesFiles or IsReset, which a release must not overtake.
	saveSequence uint64
	// everLostMembers has each member that the status has listed as lost.
	everLostMembers   layout.MemberSet
	creationSequence  uint64 // the write with the group's creation, or 0
	confirmation      confirmation
	lastAppend        appendKey
	lastAppendPayload []byte
}

// peer is the state for one other member.
type peer struct {
	// canProbe allows one append without entries; see queueAppend.
	canProbe          bool
	isSendingSnapshot bool
	// snapshotTerm is the term in which this replica started the current transfer as a leader, or 0.
	snapshotTerm      uint64
	snapshotRetryTick int
	// appendTick and acknowledgedTick are when entries were last sent and acknowledged.
	appendTick, acknowledgedTick int
	stream                       appendStream
	fence                        fence
	// campaignID is that of the member's last vote request.
	campaignID uint64
	// preVoteCount counts its consecutive pre-vote requests, the last of which arrived at preVoteTick.
	preVoteCount, preVoteTick int
	// ignoredPreVote is that request, if this replica still had a leader.
	ignoredPreVote *pb.Message
	disk           peerDisk
	// noticeTick is when it was last told that its messages are not admitted.
	noticeTick int
	// epochSequence is the write that stores its disk epoch. voteEpoch was that epoch at its vote in voteTerm.
	epochSequence, voteTerm uint64
	voteEpoch               raftlog.DiskEpoch
	// isEpochSaved means that the DiskEpochSaver has its disk epoch.
	isEpochSaved bool
}

// peerDisk is what is known of a member's log since its disk epoch last rose.
type peerDisk struct {
	// committed is from the member's last trailer, and reportsConflict from its last report.
	committed       HistoryPoint
	reportsConflict bool
	// isCompared means that a trailer has set committed.
	isCompared bool
	// last is the end of its log as of its last RecoveryRequest, and hasGivenUpTail the result of isGivenUpTail for it.
	last           HistoryPoint
	hasGivenUpTail bool
	// hasTarget means that its recovery with that epoch has got a target, so enough logs have the epoch.
	hasTarget bool
}

func getRaftID(member int) uint64 { return uint64(member) + 1 }

func newRaftGroup(h *Host, replica *Replica, stored raftlog.GroupLog) *raftGroup {
	checkpoint := replica.applied
	g := &raftGroup{
		Group: replica.Group, host: h, replica: replica, logger: h.Logger.With("group", replica.Group.Name),
		announcer: leaders.NewAnnouncer(h.Layout, replica.Group, h.Outbox), self: replica.Group.FindMember(h.Outbox.Self.Node),
		log: memoryLog{state: stored.State, checkpoint: checkpoint, base: checkpoint},
	}
	g.set = h.joinReplicaSet(g)
	if stored.State.Term == 0 {
		g.log.state.Damage = max(stored.State.Damage, raftlog.Empty)
	}
	if stored.BaseIndex > checkpoint.Index {
		g.detachLog(stored)
	} else {
		g.attachLog(stored)
	}
	g.publishStatus()
	return g
}

// scheduleRaftStart waits for the log writer, because a new RawNode treats all of its storage as durable.
func (g *raftGroup) scheduleRaftStart() { g.host.runAfterSync(g, nil) }

func (g *raftGroup) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: getRaftID(g.self), Storage: &g.log, Applied: g.deliveredIndex, Logger: raftLogger{g.logger},
		HeartbeatTick: 1, ElectionTick: quorumCheckTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: 8 * maxAppendBytes,
		MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
	})
	if err != nil {
		panic(fmt.Sprintf("group %s: invalid raft configuration: %v", g.Name, err))
	}
	g.node = node
	g.resetElection()
}

// stopRaft discards the RawNode, with all that it has not yet emitted.
func (g *raftGroup) stopRaft() {
	if g.isLeader() {
		g.postToReplica(leadershipChanged{})
		g.announcer.SetLeader(g.host.tickAt, g.leaderTerm, -1)
	}
	g.nodeEpoch++
	g.node, g.role, g.leaderID, g.unidentifiedTerm = nil, raft.StateFollower, raft.None, 0
}

// restartRaft ends a leadership.
func (g *raftGroup) restartRaft() {
	g.stopRaft()
	g.scheduleRaftStart()
}

// step ignores errors, which only report a message that raft discarded.
func (g *raftGroup) step(m *pb.Message) {
	if g.host.Outbox.Recorder.IsActive() && m.GetType() == pb.MsgAppResp && !m.GetReject() {
		g.recordStep(trace.EntryAcknowledged, g.Members[m.GetFrom()-1], m.GetIndex())
	}
	wasCandidate := m.GetType() == pb.MsgVoteResp && !g.isLeaderInTerm(m.GetTerm())
	_ = g.node.Step(m)
	if wasCandidate && g.isLeaderInTerm(m.GetTerm()) {
		g.unidentifiedTerm = m.GetTerm()
	}
}

func (g *raftGroup) recordStep(kind trace.Kind, peer layout.NodeID, index uint64) {
	g.host.Outbox.Recorder.Record(trace.Event{Kind: kind, Group: g.ID, Peer: uint16(peer), Number: index})
}

// isLeader is as of the last Ready.
func (g *raftGroup) isLeader() bool { return g.role == raft.StateLeader }

func (g *raftGroup) isLeaderInTerm(term uint64) bool {
	if g.node == nil {
		return false
	}
	status := g.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == term
}

func (g *raftGroup) processReady(now time.Time) {
	g.announceConfirmation()
	for g.node != nil && g.node.HasReady() {
		ready := g.node.Ready()
		if ready.SoftState != nil || (ready.HardState != nil && ready.GetTerm() != g.leaderTerm) {
			g.updateRole(now)
		}
		for _, m := range ready.Messages {
			if m.GetType() == pb.MsgStorageAppend { // The appends to followers need the history IDs of these entries.
				g.appendToLog(m)
			}
		}
		var voteRequests []*pb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
			case pb.MsgStorageApply:
				g.acknowledgeApply(m)
			case pb.MsgVote:
				// Recovery relies on a candidate remembering every term in which it asked for votes.
				voteRequests = append(voteRequests, m)
			default:
				g.routeRaftMessage(m)
			}
		}
		if voteRequests != nil {
			g.host.runAfterSync(g, voteRequests)
		}
		if g.isLeader() {
			// Raft would wait for this node's own sync, although a quorum's disks have the entries.
			g.deliverEntries(g.log.state.Commit)
		}
		g.confirmFences()
	}
	g.finishRecovery()
}

func (g *raftGroup) updateRole(now time.Time) {
	status := g.node.BasicStatus()
	wasLeader, previousTerm := g.isLeader(), g.leaderTerm
	g.role, g.leaderID, g.leaderTerm = status.RaftState, status.Lead, status.GetTerm()
	g.updateDemotion(wasLeader)
	if g.leaderID != raft.None {
		g.election.lastLedTerm = g.leaderTerm
	}
	if g.isLeader() {
		g.logger.Info("elected leader", "term", g.leaderTerm)
		g.transfer, g.confirmation.electedTick = transfer{}, g.host.tickCount
		g.postToReplica(leadershipChanged{g.leaderTerm})
	} else if wasLeader {
		g.logger.Info("stepped down", "term", g.leaderTerm)
		g.postToReplica(leadershipChanged{})
		g.election.silentTicks = 0
		g.election.campaignTick = max(g.election.campaignTick, g.set.Clock.TickCount+preVoteTimeoutTicks)
		if g.leaderTerm == previousTerm { // No quorum answered, so the followers campaign first.
			g.election.campaignTick += leaderTimeoutTicks + layout.ReplicaCount
		}
	}
	if g.role == raft.StateCandidate {
		g.election.campaignTick = g.set.Clock.TickCount + g.getVoteTimeoutTicks()
	}
	g.postToReplica(LeaderChanged{})
	g.announcer.SetLeader(now, g.leaderTerm, int(g.leaderID)-1)
	g.publishStatus()
}

func (g *raftGroup) postToReplica(event any) {
	g.postCommitted()
	g.host.Outbox.Post(message.GetGroupPort(g.ID), event)
}

func (g *raftGroup) postCommitted() {
	if len(g.committed) > 0 {
		g.host.Outbox.Post(message.GetGroupPort(g.ID), EntriesCommitted{g.committed})
		g.committed = nil
	}
}

// acknowledgeApply tells raft at once that the entries are applied. Only configuration changes would depend on that.
func (g *raftGroup) acknowledgeApply(m *pb.Message) {
	g.deliverEntries(m.Entries[len(m.Entries)-1].GetIndex())
	for _, response := range m.Responses {
		g.step(response)
	}
}

// deliverEntries gives the Replica the entries up to the committed index last.
func (g *raftGroup) deliverEntries(last uint64) {
	if last <= g.deliveredIndex {
		return
	}
	if g.isLeader() {
		g.recordStep(trace.EntryCommitted, 0, last)
	}
	base := g.log.base.Index
	g.committed, g.deliveredIndex = appendEntries(g.committed, g.log.entries[g.deliveredIndex-base:last-base]), last
	// Nobody waits for a follower's state, so it saves wake-ups by applying many entries at once.
	if g.isLeader() || len(g.committed) >= followerApplyCount {
		g.postCommitted()
	}
}

func (g *raftGroup) tick() {
	for i := range g.peers {
		if p := &g.peers[i]; p.appendTick < g.host.tickCount-1 { // Otherwise the next append reveals a loss.
			p.canProbe = true
		}
	}
	if g.isMetadata() {
		g.tickMetadataGroup()
	}
	g.postCommitted()
	g.tickDetachedLog()
	g.tickConfirmation()
	g.tickConflicts()
	g.tickFences()
	g.tickKnownLoss()
	g.tickDivergence()
	g.tickRecovery()
	g.tickStoredCommit()
	g.tickCatchUp()
	g.tickApplyProgress()
	g.tickLogPin()
	g.tickSnapshots()
	if g.node != nil {
		g.tickElection()
		g.truncateLog()
	}
}
