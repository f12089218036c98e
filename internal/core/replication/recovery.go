package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A replica whose disk may be empty, old or corrupt can have forgotten votes and acknowledged entries. It stays silent
// until it has learned a term, in which it counts as having voted, and a floor: a log position that covers all that it
// may have acknowledged. It then follows a leader, but never campaigns, and never votes for a log below the floor.
// It is verified when its own log reaches the floor. There are two sources, both tied to a fresh nonce:
//
//   - A leader commits a fence entry without this replica. That settles all earlier acknowledgements, and no campaign
//     that holds a forgotten vote can still win, because its candidate lacks the fence. The floor is the fence.
//   - No member leads, and all four report their term and last position, twice in a row from the same processes, so that
//     the reports cover one moment's disks. The floor is the highest position.
//     This tolerates two damaged disks. Five empty disks found the group in the same way.
const (
	recoveryRequestTicks = 2
	// recoveryRestartTicks is the time without progress after which the floor is requested again.
	recoveryRestartTicks = 80
	maxDamagedDiskCount  = 2
	// trustedReportTicks gives every reachable member time to report before a trusted replica takes its floor.
	trustedReportTicks = 8
	// trustedTermGap skips the terms that only missing disks knew. Participants have fenced them, and order IDs contain them.
	trustedTermGap = 1 << 12
)

type recovery struct {
	nonce     uint64
	startTick int
	reports   [layout.ReplicaCount]*recoveryReport
	// incarnations are those of the reporting processes, in this round of reports and in the last complete one.
	incarnations, previousIncarnations [layout.ReplicaCount]uint64
	isTrusted                          bool
	// isDiverged is final; see detectDivergence.
	isDiverged bool
	hasFloor   bool
	floor      position
	// progressTick is when the log last grew, or when a leader was last heard that had no entry to send.
	progressTick, appendTick int
	lastPosition             position
}

type recoveryReport struct {
	term     uint64
	last     position
	isLeader bool
}

// fence is a leader's record of one member's recovery.
type fence struct {
	nonce       uint64
	position    position
	isCommitted bool
}

func (g *raftGroup) startRecovery() {
	g.generation++
	g.node, g.role, g.leaderID = nil, raft.StateFollower, raft.None
	g.recovery = &recovery{nonce: g.host.Random.Uint64(), startTick: g.host.tickCount}
	g.alignLogWithCheckpoint()
}

func (g *raftGroup) tickRecovery() {
	r := g.recovery
	switch {
	case r == nil || r.isDiverged:
	case !r.hasFloor:
		if g.host.tickCount%recoveryRequestTicks == 0 {
			g.requestReports()
		}
	case r.isTrusted: // The operator may need minutes to trust enough members. Another trust-disk requests a new floor.
	case r.lastPosition != g.log.getLast():
		r.lastPosition, r.progressTick = g.log.getLast(), g.host.tickCount
	case g.host.tickCount-r.progressTick > recoveryRestartTicks:
		// The holder of the floor has lost it, or the leader that committed the fence is unreachable.
		g.startRecovery()
	}
}

func (g *raftGroup) requestReports() {
	payload := newPayload(message.RecoveryRequest, g.ID, 8, g.recovery.nonce)
	for member := range g.Members {
		if member != g.self {
			g.sendToMember(member, payload)
		}
	}
}

// admitDuringRecovery reports whether raft may process m.
func (g *raftGroup) admitDuringRecovery(m *pb.Message) bool {
	r := g.recovery
	if r == nil {
		return true
	}
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		return !position{m.GetLogTerm(), m.GetIndex()}.isBefore(r.floor)
	case pb.MsgTimeoutNow:
		return false
	case pb.MsgApp:
		r.appendTick = g.host.tickCount
	case pb.MsgHeartbeat:
		// The commit index may rest on an acknowledgement that this replica has forgotten.
		m.Commit = nil
		if g.host.tickCount-r.appendTick > recoveryRestartTicks/2 {
			r.progressTick = g.host.tickCount // The leader is sending a snapshot.
		}
	}
	return true
}

func (g *raftGroup) answerRecoveryRequest(now time.Time, member int, reader *codec.Reader) {
	nonce := reader.ReadUint()
	if reader.Err() != nil {
		return
	}
	g.processReady(now) // The report must include what raft has accepted but not yet handed over.
	last, isLeader := g.log.getLast(), g.role == raft.StateLeader
	g.sendToMember(member, newPayload(message.RecoveryReport, g.ID, 8, nonce, g.log.hardState.Term, last.term, last.index, encodeBool(isLeader), g.host.incarnation))
	switch f := &g.peers[member].fence; {
	case g.isWaitingForLogOf(member):
		// Only that member can lead, so the operator's trust must cover it too.
		g.sendToMember(member, newPayload(message.RecoveryFence, g.ID, 8, nonce, g.recovery.floor.term, g.recovery.floor.index))
	case !isLeader:
	case f.nonce != nonce || f.position.term != g.leaderTerm:
		if g.node.Propose(nil) == nil {
			*f = fence{nonce: nonce, position: position{g.leaderTerm, last.index + 1}}
		}
	case f.isCommitted:
		g.sendFence(member)
	}
}

// isWaitingForLogOf reports whether this replica is trusted, and has long lacked a floor that it took from member's report.
func (g *raftGroup) isWaitingForLogOf(member int) bool {
	r := g.recovery
	return r != nil && r.isTrusted && r.hasFloor && g.host.tickCount-r.progressTick > recoveryRestartTicks &&
		g.log.getLast().isBefore(r.floor) && r.reports[member] != nil && r.reports[member].last == r.floor
}

func (g *raftGroup) confirmFences() {
	for member := range g.peers {
		f := &g.peers[member].fence
		if f.isCommitted || f.position.index == 0 || g.log.hardState.Commit < f.position.index || !g.isLeaderInTerm(f.position.term) {
			continue
		}
		f.isCommitted = true
		g.resetProgress(getRaftID(member))
		g.sendFence(member)
	}
}

func (g *raftGroup) sendFence(member int) {
	f := &g.peers[member].fence
	g.sendToMember(member, newPayload(message.RecoveryFence, g.ID, 8, f.nonce, f.position.term, f.position.index))
}

func (g *raftGroup) getMatchIndex(id uint64) (match uint64) {
	g.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progressID == id {
			match = progress.Match
		}
	})
	return match
}

// discardForgottenMatch undoes an acknowledgement from before the fence that arrived after it. Raft never probes below
// the match index, so it would answer each rejection with the same append, without pause.
func (g *raftGroup) discardForgottenMatch(rejection *pb.Message) {
	id := rejection.GetFrom()
	if f := &g.peers[id-1].fence; f.isCommitted && g.isLeaderInTerm(f.position.term) {
		if match := g.getMatchIndex(id); rejection.GetIndex() <= match && match < f.position.index {
			g.resetProgress(id)
		}
	}
}

// resetProgress makes the leader forget what a member has acknowledged, which raft offers only by removing and adding it.
// The change is local. In between, a commit needs three of the other four, which is also a quorum of five.
func (g *raftGroup) resetProgress(id uint64) {
	if g.getMatchIndex(id) > 0 {
		g.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &id})
		g.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
}

func (g *raftGroup) isAwaitingFloor(nonce uint64, reader *codec.Reader) bool {
	return reader.Err() == nil && g.recovery != nil && !g.recovery.hasFloor && g.recovery.nonce == nonce
}

func (g *raftGroup) receiveRecoveryFence(reader *codec.Reader) {
	nonce, floor := reader.ReadUint(), position{reader.ReadUint(), reader.ReadUint()}
	if g.isAwaitingFloor(nonce, reader) {
		g.adoptFloor(floor.term, floor)
	}
}

func (g *raftGroup) receiveRecoveryReport(member int, reader *codec.Reader) {
	nonce := reader.ReadUint()
	report := &recoveryReport{term: reader.ReadUint(), last: position{reader.ReadUint(), reader.ReadUint()}, isLeader: reader.ReadBool()}
	if incarnation := reader.ReadUint(); g.isAwaitingFloor(nonce, reader) {
		g.recovery.reports[member], g.recovery.incarnations[member] = report, incarnation
		g.adoptReports()
	}
}

func (g *raftGroup) trustDisk() {
	if g.recovery != nil {
		g.logger.Warn("an operator has trusted this disk; data that only the missing disks held is lost")
		if g.recovery.hasFloor {
			g.startRecovery()
		}
		g.recovery.isTrusted = true
	}
}

// evaluateReports returns the highest term and position among the reports and this replica's own log.
// It also returns the reason for which they do not yet suffice, if any.
func (g *raftGroup) evaluateReports() (term uint64, floor position, waitingFor string) {
	r := g.recovery
	r.reports[g.self] = &recoveryReport{term: g.log.hardState.Term, last: g.log.getLast()}
	var silentMembers []layout.NodeID
	emptyCount := 0
	for member, report := range r.reports {
		if report == nil {
			silentMembers = append(silentMembers, g.Members[member])
			continue
		}
		if report.isLeader {
			waitingFor = "the leader to commit an entry without this replica"
		}
		if term = max(term, report.term); report.term == 0 {
			emptyCount++
		}
		if floor.isBefore(report.last) {
			floor = report.last
		}
	}
	switch {
	case waitingFor != "" || r.isTrusted:
	case silentMembers != nil:
		waitingFor = fmt.Sprintf("a leader, or replies from %s, or trust-disk", g.host.FormatNodes(silentMembers))
	case emptyCount > maxDamagedDiskCount && floor.index > 0:
		waitingFor = fmt.Sprintf("trust-disk: %d of %d disks are empty, so acknowledged writes may be lost", emptyCount, layout.ReplicaCount)
	}
	return term, floor, waitingFor
}

func (g *raftGroup) adoptReports() {
	r := g.recovery
	switch term, floor, waitingFor := g.evaluateReports(); {
	case waitingFor != "":
	case r.isTrusted:
		if g.host.tickCount-r.startTick >= trustedReportTicks {
			g.adoptFloor(term+trustedTermGap, floor)
		}
	case r.incarnations == r.previousIncarnations:
		g.adoptFloor(max(term, 1), floor)
	default:
		// Each holder of an entry may have reported while it was the damaged one, at different times.
		*r = recovery{nonce: g.host.Random.Uint64(), previousIncarnations: r.incarnations}
		g.requestReports()
	}
}

func (g *raftGroup) adoptFloor(term uint64, floor position) {
	r := g.recovery
	r.hasFloor, r.floor, r.progressTick, r.appendTick = true, floor, g.host.tickCount, g.host.tickCount
	if hardState := &g.log.hardState; term >= hardState.Term {
		hardState.Term, hardState.Vote = term, getRaftID(g.self)
	}
	g.writeRecord(raftlog.Record{})
	g.scheduleRaftStart()
}

func (g *raftGroup) finishRecovery() {
	if r := g.recovery; r != nil && g.node != nil && !g.log.getLast().isBefore(r.floor) {
		g.logger.Info("disk verified", "floor_term", r.floor.term, "floor_index", r.floor.index)
		g.recovery, g.log.hardState.IsVerified = nil, true
		g.writeRecord(raftlog.Record{})
	}
}

func (g *raftGroup) describeRecovery() string {
	if g.recovery.isDiverged {
		return "an operator to erase the data directory: it has writes that the group lost by trust-disk"
	}
	if r := g.recovery; r.hasFloor {
		return fmt.Sprintf("log entry %d of term %d; it has entry %d", r.floor.index, r.floor.term, g.log.getLast().index)
	}
	_, _, waitingFor := g.evaluateReports()
	return waitingFor
}
