package replication

import (
	"log/slog"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// TickInterval is the unit of all Raft timeouts.
const TickInterval = liveness.TickInterval

// HostOptions configures a Host.
type HostOptions struct {
	Layout      *layout.Layout
	Outbox      message.Outbox
	Random      *rand.Rand
	Logger      *slog.Logger
	FormatNodes NodeFormatter
	// RetainedLogBytes is the size of each group's in-memory log, beyond which a lagging follower needs a snapshot.
	RetainedLogBytes int
	Sensors          liveness.Sensors
	// SaveDiskEpochs can be nil.
	SaveDiskEpochs DiskEpochSaver
	// FirstCreatableGroup is layout.Topology.CountCreatedGroups of the first topology that the disk has stored, or follows the last
	// group that its log has had. OnFirstCreatableGroupRaised, which can be nil, stores it outside the log, and must not block.
	FirstCreatableGroup         layout.GroupID
	OnFirstCreatableGroupRaised func(layout.GroupID)
}

// Host is the actor at message.ReplicationPort.
type Host struct {
	HostOptions
	// incarnation identifies this process. A disk can only be damaged between two processes.
	incarnation uint64
	groups      []*raftGroup
	tickCount   int
	tickAt      time.Time
	isDraining  bool
	sets        []*replicaSet
	monitor     *liveness.Monitor
	isIsolated  bool
	// fragmentedCount numbers the appends that are sent in fragments.
	fragmentedCount uint64
	fragments       map[fragmentSource]incomingFragments

	// records will form the write with the sequence number sentSequence+1.
	records                      []raftlog.Record
	sentSequence, syncedSequence uint64
	// syncProgressTick is the last tick at which a write completed or none was outstanding.
	syncProgressTick int
	// writeTick is when the last write started.
	writeTick      int
	waitingForSync []syncWaiter
	// appendedBytes sums all groups' new entries. rewriteSequence is the last write of tickLogPin.
	appendedBytes   int
	rewriteSequence uint64
}

// syncWaiter is what a group does once the write with a sequence number is durable.
type syncWaiter struct {
	sequence  uint64
	group     *raftGroup
	nodeEpoch int
	// messages is nil for the record that starts a RawNode.
	messages []*pb.Message
}

// NewHost returns a Host without groups.
func NewHost(options HostOptions) *Host {
	incarnation := options.Random.Uint64()
	return &Host{
		HostOptions: options, incarnation: incarnation, monitor: liveness.NewMonitor(options.Sensors, incarnation),
		fragments: map[fragmentSource]incomingFragments{},
	}
}

// AddGroup hosts the group of replica, whose log was recovered as stored. It precedes the first Receive or Flush.
func (h *Host) AddGroup(replica *Replica, stored raftlog.GroupLog) {
	h.groups = append(h.groups, newRaftGroup(h, replica, stored))
}

func (h *Host) findGroup(id layout.GroupID) *raftGroup {
	for _, g := range h.groups {
		if g.ID == id {
			return g
		}
	}
	return nil
}

// Receive implements message.Actor.
func (h *Host) Receive(now time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case nil:
		h.receivePayload(now, m)
	case proposal:
		g := h.findGroup(event.group)
		g.proposals = append(g.proposals, event)
	case logSynced:
		h.syncedSequence, h.syncProgressTick = event.sequence, h.tickCount
		h.runSyncWaiters()
	case checkpointDurable:
		h.findGroup(event.group).setCheckpoint(event.position)
	case snapshotProcessed:
		h.findGroup(event.group).adoptSnapshot(event)
	case SnapshotSent:
		h.findGroup(event.Group).finishSnapshot(event)
	case CreateGroup:
		h.findGroup(event.Group).createGroup(event.FirstCommand)
	case GiveUpDisks:
		for _, g := range h.groups {
			g.giveUpDisks(event.Nodes)
		}
	case RewriteLog:
		for _, g := range h.groups {
			g.rewriteLog()
		}
	case Drain:
		h.isDraining = true
		for _, g := range h.groups {
			g.transferToAnyFollower()
		}
	case message.LayoutChanged:
		h.Layout = event.Layout
		for _, g := range h.groups {
			g.announcer.SetLayout(h.Layout, g.Group)
			g.replica.isActive.Store(h.Layout.FindGroupByID(g.ID).State == layout.ActiveGroup)
		}
	case message.PeerDown:
		for _, s := range h.sets {
			if member := s.findMember(event.Node); member >= 0 {
				s.ObserveProcessEnd(member)
			}
		}
	}
}

func (h *Host) receivePayload(now time.Time, m message.Message) {
	messageType, reader := m.Open()
	id := layout.GroupID(reader.ReadUint())
	if messageType == message.Probe {
		h.receiveProbe(now, m.From.Node, id, &reader)
		return
	}
	g := h.findGroup(id)
	if g == nil || reader.Err() != nil {
		return
	}
	switch member := g.FindMember(m.From.Node); {
	case messageType == message.LeaderQuery:
		g.announcer.AnswerQuery(now, m.From)
	case messageType == message.CreationPermit:
		g.receivePermit(&reader)
	case member < 0 || member == g.self:
	default:
		g.receiveFromMember(now, member, messageType, reader)
	}
}

func (g *raftGroup) receiveFromMember(now time.Time, member int, messageType message.Type, reader codec.Reader) {
	sender, isValid := cutTrailer(&reader)
	if !isValid || !g.admitMessage(member, messageType, &sender) {
		return
	}
	switch messageType {
	case message.Raft:
		raftMessage, campaignID := decodeRaftMessage(&reader, getRaftID(member), getRaftID(g.self))
		if raftMessage != nil {
			// With an outdated last position, two pre-candidates would yield to each other. And a new leader's append must be
			// compared with the entries that raft has just accepted from its predecessor.
			isNewLeader := raftMessage.GetType() == pb.MsgApp && (raftMessage.GetTerm() != g.leaderTerm || raftMessage.GetFrom() != g.leaderID)
			if raftMessage.GetType() == pb.MsgPreVote || isNewLeader {
				g.processReady(now)
			}
			g.receiveRaftMessage(raftMessage, campaignID)
		}
	case message.ForwardedEntries:
		g.receiveForwardedEntries(now, member, &reader)
	case message.AppendFragment:
		if payload := g.receiveFragment(member, &reader); payload != nil {
			g.host.receivePayload(now, message.Message{From: message.Address{Node: g.Members[member]}, Payload: payload})
		}
	case message.FragmentReceipt:
		g.receiveFragmentReceipt(member, &reader)
	case message.RecoveryRequest:
		g.answerRecoveryRequest(now, member, &reader)
	case message.RecoveryReport:
		g.receiveRecoveryReport(member, &reader, &sender)
	case message.RecoveryFence:
		g.receiveRecoveryFence(&reader)
	case message.CheckpointRequest:
		g.answerCheckpointRequest(member, &reader)
	case message.CheckpointReply:
		g.receiveCheckpointReply(member, &reader)
	}
}

// runAfterSync delivers messages once all records added so far are durable.
func (h *Host) runAfterSync(g *raftGroup, messages []*pb.Message) {
	sequence := h.sentSequence
	if len(h.records) > 0 {
		sequence++
	}
	h.waitingForSync = append(h.waitingForSync, syncWaiter{sequence, g, g.nodeEpoch, messages})
	h.runSyncWaiters()
}

func (h *Host) runSyncWaiters() {
	for len(h.waitingForSync) > 0 && h.waitingForSync[0].sequence <= h.syncedSequence {
		waiter := h.waitingForSync[0]
		h.waitingForSync[0], h.waitingForSync = syncWaiter{}, h.waitingForSync[1:]
		switch g := waiter.group; {
		case waiter.nodeEpoch != g.nodeEpoch:
		case waiter.messages == nil:
			g.startRaft()
		default:
			for _, m := range waiter.messages {
				g.routeRaftMessage(m)
			}
		}
	}
}

// countStalledTicks returns for how long the log has had an outstanding write without completing any.
func (h *Host) countStalledTicks() int { return h.tickCount - h.syncProgressTick }

// Flush implements message.Actor.
func (h *Host) Flush(now time.Time) time.Time {
	h.monitor.StartIteration(now)
	isTick := !now.Before(h.tickAt)
	if isTick {
		h.tick(now)
	}
	for _, g := range h.groups {
		g.submitProposals()
		g.processReady(now)
		if isTick {
			g.publishStatus()
		}
	}
	if len(h.records) > 0 {
		h.sentSequence++
		h.Outbox.Recorder.Record(trace.Event{Kind: trace.LogWriteQueued, Number: h.sentSequence})
		h.Outbox.Post(message.LogPort, logWrite{h.sentSequence, h.records})
		h.records, h.writeTick = nil, h.tickCount
	}
	h.monitor.EndIteration(now, h.sentSequence, h.syncedSequence, isTick)
	wakeAt := h.tickAt
	for _, s := range h.sets {
		wakeAt = message.GetEarlier(wakeAt, s.flushAppends(now))
		s.SendProbes(now)
	}
	return wakeAt
}

func (h *Host) tick(now time.Time) {
	var delay time.Duration
	if h.tickCount > 0 {
		delay = now.Sub(h.tickAt)
	}
	if delay >= message.MinStallDuration {
		h.Logger.Warn("the process was paused or waited for CPU", "duration", delay)
	}
	h.tickAt = now.Add(TickInterval)
	h.tickCount++
	if h.syncedSequence == h.sentSequence {
		h.syncProgressTick = h.tickCount
	}
	h.monitor.Tick(now, TickInterval+delay)
	for _, s := range h.sets {
		s.Tick(TickInterval + delay)
	}
	for _, g := range h.groups {
		g.tickTarget()
		g.tick()
	}
	h.tickIsolation()
}
