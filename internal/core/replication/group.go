package replication

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const (
	maxAppendBytes = 512 << 10
	// maxInflightBytes bounds what a heartbeat can queue behind, what the Host encodes at once for a follower that
	// returns, and what a follower with a stalled disk buffers.
	maxInflightBytes = 2 << 20
	maxInflightCount = 512
	// maxUnappliedBytes is the backlog at which a follower stops accepting entries.
	maxUnappliedBytes = 128 << 20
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
	// node is nil until the replica may take part in Raft. generation counts how often it was discarded.
	node       *raft.RawNode
	generation int
	// role, leaderID and leaderTerm are as of the last Ready.
	role                 raft.StateType
	leaderID, leaderTerm uint64
	// deliveredIndex is the last index given to the Replica, counting the entries that still wait in committed.
	deliveredIndex         uint64
	lastTickDeliveredIndex uint64
	commitTick             int
	committed              []raftlog.Entry
	proposals              []proposal
	peers                  [layout.ReplicaCount]peer
	election               election
	set                    *replicaSet
	transfer               transfer
	applyProgress          applyProgress
	recovery               *recovery // nil once the disk is verified
	detached               *detachedLog
	bootstrap              bootstrap
	// announcedRecoveryTerm is the Term of the last RecoveredFromReports.
	announcedRecoveryTerm uint64
	// restoredTerm is the term of the floor that this replica took from five restored disks, or 0.
	restoredTerm      uint64
	lastAppend        appendKey
	lastAppendPayload []byte
}

// appendKey identifies the contents of an append.
type appendKey struct {
	term, index, commit uint64
	firstEntry          *pb.Entry
	entryCount          int
}

// peer is the state for one other member.
type peer struct {
	// canProbe allows one append without entries; see routeRaftMessage.
	canProbe          bool
	isSendingSnapshot bool
	snapshotRetryTick int
	// appendTick and acknowledgedTick are when entries were last sent and acknowledged.
	appendTick, acknowledgedTick int
	catchUp                      catchUp
	fence                        fence
	// campaignID is that of the member's last vote request.
	campaignID uint64
	// preVoteCount counts its consecutive pre-vote requests, the last of which arrived at preVoteTick.
	preVoteCount, preVoteTick int
	// ignoredPreVote is that request, if this replica still had a leader.
	ignoredPreVote *pb.Message
}

func getRaftID(member int) uint64 { return uint64(member) + 1 }

func newRaftGroup(h *Host, replica *Replica, stored raftlog.GroupLog) *raftGroup {
	checkpoint := replica.applied
	g := &raftGroup{
		Group: replica.Group, host: h, replica: replica, logger: h.Logger.With("group", replica.Group.Name),
		announcer: leaders.NewAnnouncer(h.Layout, replica.Group, h.Outbox), self: replica.Group.FindMember(h.Outbox.Self.Node),
		log:       memoryLog{hardState: stored.HardState, checkpoint: checkpoint, base: checkpoint},
		bootstrap: bootstrap{witnesses: listWitnesses(h.Layout, replica.Group)},
	}
	g.set = h.joinReplicaSet(g)
	if stored.HardState.Term == 0 {
		g.log.hardState.Damage = max(stored.HardState.Damage, raftlog.Empty)
	}
	if stored.BaseIndex > checkpoint.index {
		g.detachLog(stored)
	} else {
		g.attachLog(stored)
	}
	g.publishStatus()
	return g
}

// attachLog loads the entries of a stored log that starts at or before the checkpoint, and joins the group.
func (g *raftGroup) attachLog(stored raftlog.GroupLog) {
	checkpoint, entries := g.log.checkpoint, stored.Entries
	g.log.reset(checkpoint)
	switch {
	case stored.BaseIndex < checkpoint.index && len(entries) > 0:
		g.log.base, entries = position{entries[0].Term, entries[0].Index}, entries[1:]
	case stored.BaseIndex < checkpoint.index:
		g.writeRecord(raftlog.Record{IsReset: true, ResetIndex: checkpoint.index})
	}
	for _, entry := range entries {
		g.log.appendEntry(newEntry(entry.Term, entry.Index, entry.Data))
	}
	g.alignLogWithCheckpoint()
	if g.log.hardState.IsVerified {
		g.scheduleRaftStart()
	} else {
		g.startRecovery()
	}
}

// rewriteLog stores the entries after the checkpoint again, which releases all earlier records.
func (g *raftGroup) rewriteLog() {
	if g.detached != nil {
		return
	}
	l, start := &g.log, g.log.base
	if l.contains(l.checkpoint) {
		start = l.checkpoint
	}
	g.writeRecord(raftlog.Record{IsReset: true, ResetIndex: start.index, Entries: appendEntries(nil, l.entries[start.index-l.base.index:])})
}

// alignLogWithCheckpoint runs while there is no RawNode. The checkpoint is ahead of the log if a snapshot was installed
// that raft did not record, and ahead of the stored commit index because a change of that index alone is not written.
func (g *raftGroup) alignLogWithCheckpoint() {
	if g.detached != nil {
		return
	}
	l := &g.log
	if l.checkpoint.term > l.hardState.Term {
		l.hardState.Term, l.hardState.Vote = l.checkpoint.term, 0
	}
	if !l.contains(l.checkpoint) {
		l.reset(l.checkpoint)
		l.hardState.Commit = l.checkpoint.index
		g.writeRecord(raftlog.Record{IsReset: true, ResetIndex: l.checkpoint.index})
	}
	l.hardState.Commit = max(l.checkpoint.index, min(l.hardState.Commit, l.getLast().index))
	g.deliveredIndex = max(g.deliveredIndex, l.checkpoint.index)
}

func (g *raftGroup) writeRecord(record raftlog.Record) {
	g.log.hardState.Commit = min(g.log.hardState.Commit, g.log.getLast().index)
	record.Group, record.HardState = g.ID, g.log.hardState
	g.host.records = append(g.host.records, record)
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

// step ignores errors, which only report a message that raft discarded.
func (g *raftGroup) step(m *pb.Message) { _ = g.node.Step(m) }

func (g *raftGroup) receiveRaftMessage(m *pb.Message, campaignID uint64) {
	if g.node == nil || !g.admitDuringRecovery(m) || !g.admitElectionMessage(m, campaignID) {
		return
	}
	switch m.GetType() {
	case pb.MsgApp:
		if g.detectDivergence(m) {
			return
		}
		if g.log.countBytes(g.replica.GetAppliedIndex(), g.deliveredIndex) > maxUnappliedBytes || g.host.countStalledTicks() > maxStalledTicks {
			g.observeLeader(m)
			return
		}
	case pb.MsgVoteResp:
		reader := codec.NewReader(m.Context)
		g.raiseRecoveryTerm(reader.ReadUint())
	case pb.MsgAppResp:
		if !m.GetReject() {
			g.peers[m.GetFrom()-1].acknowledgedTick = g.host.tickCount
		} else {
			g.peers[m.GetFrom()-1].canProbe = true
			g.discardForgottenMatch(m)
		}
	}
	g.step(m)
	g.observeElectionMessage(m)
}

func (g *raftGroup) isLeaderInTerm(term uint64) bool {
	if g.node == nil {
		return false
	}
	status := g.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == term
}

func (g *raftGroup) processReady(now time.Time) {
	g.announceRecoveryTerm()
	for g.node != nil && g.node.HasReady() {
		ready := g.node.Ready()
		if ready.SoftState != nil || (ready.HardState != nil && ready.GetTerm() != g.leaderTerm) {
			g.updateRole(now)
		}
		var voteRequests []*pb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				g.appendToLog(m)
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
		if g.role == raft.StateLeader {
			// Raft would wait for this node's own sync, although a quorum's disks have the entries.
			g.deliverEntries(g.log.hardState.Commit)
		}
		g.confirmFences()
	}
	g.finishRecovery()
}

func (g *raftGroup) updateRole(now time.Time) {
	status := g.node.BasicStatus()
	wasLeader, previousTerm := g.role == raft.StateLeader, g.leaderTerm
	g.role, g.leaderID, g.leaderTerm = status.RaftState, status.Lead, status.GetTerm()
	g.updateDemotion(wasLeader)
	if g.leaderID != raft.None {
		g.election.lastLedTerm = g.leaderTerm
	}
	if g.role == raft.StateLeader {
		g.logger.Info("elected leader", "term", g.leaderTerm)
		g.transfer = transfer{}
		g.postToReplica(leadershipChanged{g.leaderTerm})
	} else if wasLeader {
		g.logger.Info("stepped down", "term", g.leaderTerm)
		g.postToReplica(leadershipChanged{})
		g.election.silentTicks = 0
		g.election.campaignTick = max(g.election.campaignTick, g.set.clock.tickCount+preVoteTimeoutTicks)
		if g.leaderTerm == previousTerm { // No quorum answered, so the followers campaign first.
			g.election.campaignTick += leaderTimeoutTicks + layout.ReplicaCount
		}
	}
	if g.role == raft.StateCandidate {
		g.election.campaignTick = g.set.clock.tickCount + g.getVoteTimeoutTicks()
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

func appendEntries(converted []raftlog.Entry, entries []*pb.Entry) []raftlog.Entry {
	for _, entry := range entries {
		converted = append(converted, raftlog.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data})
	}
	return converted
}

func (g *raftGroup) appendToLog(m *pb.Message) {
	hardState := &g.log.hardState
	record := raftlog.Record{Entries: appendEntries(nil, m.Entries)}
	mustWrite := len(m.Entries) > 0
	if m.Term != nil {
		mustWrite = mustWrite || m.GetTerm() != hardState.Term || m.GetVote() != hardState.Vote
		hardState.Term, hardState.Vote, hardState.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if metadata := m.GetSnapshot().GetMetadata(); metadata.GetIndex() > 0 {
		g.log.reset(position{metadata.GetTerm(), metadata.GetIndex()})
		g.deliveredIndex = metadata.GetIndex()
		record.IsReset, record.ResetIndex, mustWrite = true, metadata.GetIndex(), true
	}
	for _, entry := range m.Entries {
		g.log.appendEntry(entry)
	}
	if mustWrite {
		g.writeRecord(record)
	}
	if len(m.Responses) > 0 {
		g.host.runAfterSync(g, m.Responses)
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
	base := g.log.base.index
	g.committed, g.deliveredIndex = appendEntries(g.committed, g.log.entries[g.deliveredIndex-base:last-base]), last
	// Nobody waits for a follower's state, so it saves wake-ups by applying many entries at once.
	if g.role == raft.StateLeader || len(g.committed) >= followerApplyCount {
		g.postCommitted()
	}
}

func (g *raftGroup) routeRaftMessage(m *pb.Message) {
	member := int(m.GetTo()) - 1
	switch p := &g.peers[member]; {
	case member == g.self:
		g.step(m)
		return
	case m.GetType() == pb.MsgVote:
		g.sendToMember(member, encodeRaftMessage(g.ID, m, g.getCampaignID(m.GetTerm())))
		return
	case m.GetType() == pb.MsgVoteResp:
		m.Context = codec.AppendUint(nil, g.log.hardState.RecoveryTerm) // Raft does not use this field of a vote.
		g.sendToMember(member, encodeRaftMessage(g.ID, m, p.campaignID))
		return
	case m.GetType() == pb.MsgHeartbeat && len(m.Context) == 0 && !g.needsHeartbeat(p):
		return
	case m.GetType() == pb.MsgApp && len(m.Entries) > 0:
		p.appendTick = g.host.tickCount
	case m.GetType() == pb.MsgSnap:
		g.startSnapshot(member, m.GetTerm())
		return
	case m.GetType() == pb.MsgApp && len(m.Entries) == 0:
		// Raft announces each new commit index with an empty append, which doubles its traffic. Followers learn
		// the index from the next append or heartbeat anyway, so only the probes for lost messages are sent.
		if !p.canProbe {
			return
		}
		p.canProbe = false
	}
	g.sendToMember(member, g.encodeMessage(m))
}

// needsHeartbeat is false while appends and their acknowledgements do a heartbeat's job.
func (g *raftGroup) needsHeartbeat(p *peer) bool {
	return g.host.tickCount%heartbeatTicks == 0 && min(p.appendTick, p.acknowledgedTick) < g.host.tickCount-1
}

// encodeMessage shares one payload among the followers that get the same append.
func (g *raftGroup) encodeMessage(m *pb.Message) []byte {
	if len(m.Entries) == 0 {
		return encodeRaftMessage(g.ID, m, 0)
	}
	if key := (appendKey{m.GetTerm(), m.GetIndex(), m.GetCommit(), m.Entries[0], len(m.Entries)}); key != g.lastAppend {
		g.lastAppend, g.lastAppendPayload = key, encodeRaftMessage(g.ID, m, 0)
	}
	return g.lastAppendPayload
}

func (g *raftGroup) sendToMember(member int, payload []byte) {
	g.set.links[g.getSetMember(member)].hasTraffic = true
	g.host.Outbox.Send(message.Address{Node: g.Members[member], Port: message.ReplicationPort}, payload)
}

func (g *raftGroup) tick() {
	for i := range g.peers {
		g.peers[i].canProbe = true
	}
	g.postCommitted()
	g.tickDetachedLog()
	g.tickBootstrap()
	g.tickRecovery()
	g.tickCatchUp()
	g.tickApplyProgress()
	if g.node != nil {
		g.tickElection()
		g.truncateLog()
	}
}
