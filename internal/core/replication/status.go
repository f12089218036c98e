package replication

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// publishStatus copies the group's state to where Replica.GetStatus can read it while this actor is busy.
func (g *raftGroup) publishStatus() {
	state, leader, wait := "follower", "", g.getRecoveryWait()
	switch {
	case g.state != recovery.Verified:
		state = "recovering"
	case g.isLeader():
		state = "leader"
	case g.role != raft.StateFollower:
		state = "candidate"
	}
	if g.leaderID != raft.None {
		leader = g.host.FormatNodes(g.Members[g.leaderID-1 : g.leaderID])
	}
	var unresponsiveMembers []string
	if g.isLeader() {
		unresponsiveMembers = g.listMemberNames(g.findUnresponsiveMembers())
	}
	lostMembers, waitingFor := g.findGivenUpEpochs(), wait.Describe(g.formatMembers)
	if g.log.state.IsGivenUp {
		lostMembers |= 1 << g.self
	}
	g.everLostMembers |= lostMembers
	var problems []control.Problem
	if wait.Reason == recovery.OldDisks {
		problems = []control.Problem{{Kind: control.RolledBackProblem, Group: g.Name, Detail: g.Name + " was rolled back, and waits for " + waitingFor}}
	}
	r := g.replica
	r.isHeardByLeader.Store(g.leaderID != raft.None && g.set.IsHeardBy(g.getSetMember(int(g.leaderID-1)), isolationTicks*TickInterval))
	r.avoidedMembers.Store(uint32(g.findAvoidedMembers()))
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	r.status.State, r.status.Leader, r.status.WaitingFor, r.status.UnresponsiveMembers = state, leader, waitingFor, unresponsiveMembers
	r.status.IsEmpty, r.status.IsDamaged, r.status.LostMembers = g.isEmpty(), g.isDamaged(), g.listMemberNames(lostMembers)
	r.status.ReturnedMembers = g.listMemberNames(g.everLostMembers &^ lostMembers)
	r.status.WaitReason, r.status.VoteObstacle, r.recoveryProblems = string(wait.Reason), g.findVoteObstacle(), problems
	r.status.LeaderCommitIndex, r.status.RelayedMembers = g.election.leaderCommit, g.listMemberNames(g.findRelayedMembers())
	r.logHistory.update(g)
	r.status.Term, r.status.CommitIndex = max(g.log.state.Term, g.leaderTerm), g.log.state.Commit
}

// findRelayedMembers finds none before the first tick, when the node has no transport yet.
func (g *raftGroup) findRelayedMembers() (members layout.MemberSet) {
	for member, node := range g.Members {
		if isRelayed := g.host.Sensors.IsRelayed; isRelayed != nil && g.host.tickCount > 0 && member != g.self && isRelayed(node) {
			members |= 1 << member
		}
	}
	return members
}

func (g *raftGroup) formatMembers(members layout.MemberSet) string {
	return g.host.FormatNodes(g.ListNodes(members))
}

func (g *raftGroup) listMemberNames(members layout.MemberSet) (names []string) {
	for _, node := range g.ListNodes(members) {
		names = append(names, g.host.FormatNodes([]layout.NodeID{node}))
	}
	return names
}

// ProblemReporter is a StateMachine that can have problems of its own.
type ProblemReporter interface {
	// ListProblems returns a new slice, or nil.
	ListProblems() []control.Problem
}

// CheckoutCounter is the StateMachine of an order group.
type CheckoutCounter interface {
	// CountCheckouts returns control.GroupStatus.CommittedCheckouts.
	CountCheckouts() uint64
	// CountExpiries returns control.GroupStatus.ExpiredHolds and LateExpiries.
	CountExpiries() (count, lateCount uint64)
}

// Importer is a StateMachine that can be the target of a resize.
type Importer interface {
	// CountImportedItems returns control.GroupStatus.ImportedCount.
	CountImportedItems() uint64
}

func (r *Replica) publishStatus() {
	r.appliedIndex.Store(r.applied.Index)
	count, since := r.machine.CountInDoubt()
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	if reporter, isReporter := r.machine.(ProblemReporter); isReporter {
		r.status.Problems = reporter.ListProblems()
	}
	if counter, isCounter := r.machine.(CheckoutCounter); isCounter {
		previousCount := r.status.CommittedCheckouts
		if r.status.CommittedCheckouts = counter.CountCheckouts(); r.proposer != nil && r.proposer == r.publishedProposer {
			r.status.LeaderCheckouts += r.status.CommittedCheckouts - previousCount
		}
		r.publishedProposer = r.proposer
		r.status.ExpiredHolds, r.status.LateExpiries = counter.CountExpiries()
	}
	if r.status.IsStandby, r.status.ImportedCount = r.IsStandby(), 0; r.status.IsStandby {
		r.status.ImportedCount = r.machine.(Importer).CountImportedItems()
	}
	r.status.InDoubt, r.status.SnapshotCount, r.inDoubtSince = count, r.snapshotCount, since
}

// IsHeardByLeader reports whether the replica leads, or its messages reach its leader. Any goroutine may call it.
func (r *Replica) IsHeardByLeader() bool { return r.isHeardByLeader.Load() }

// GetAppliedIndex returns the index of the last applied entry. Any goroutine may call it.
func (r *Replica) GetAppliedIndex() uint64 { return r.appliedIndex.Load() }

// GetStatus returns the replica's recent state. Any goroutine may call it.
func (r *Replica) GetStatus(now time.Time) control.GroupStatus {
	r.statusMutex.Lock()
	defer r.statusMutex.Unlock()
	status := r.status
	status.Group, status.Kind, status.AppliedIndex = r.Group.Name, r.Group.Kind.String(), r.GetAppliedIndex()
	status.Problems = append(slices.Clip(status.Problems), r.recoveryProblems...)
	status.CommitIndex = max(status.CommitIndex, status.AppliedIndex)
	if status.InDoubt > 0 && !r.inDoubtSince.IsZero() {
		status.OldestInDoubtMilliseconds = now.Sub(r.inDoubtSince).Milliseconds()
	}
	return status
}

// NodeFormatter returns the names of nodes, for operators.
type NodeFormatter func(nodes []layout.NodeID) string

// raftLogger keeps the library's warnings and drops its routine messages, which it would format on every election.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (raftLogger) Info(...any)                        {}
func (raftLogger) Infof(string, ...any)               {}
func (l raftLogger) Warning(v ...any)                 { l.logger.Warn(fmt.Sprint(v...)) }
func (l raftLogger) Warningf(format string, v ...any) { l.logger.Warn(fmt.Sprintf(format, v...)) }
func (l raftLogger) Error(v ...any)                   { l.logger.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.logger.Error(fmt.Sprintf(format, v...)) }
func (raftLogger) Fatal(v ...any)                     { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                     { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
