package metadata

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// reportLifetimeTicks, plus recentTicks at the submitter, is below layout.MinDeadNodeTimeout. So a zone is seen to
	// be down before any of its members counts as dead.
	reportLifetimeTicks = 6
	// firstReportTicks is the time in which each running node reports to a new leader.
	firstReportTicks = unassignedReportTicks + recentTicks
	// requestTimeoutTicks limits the wait for a request's turn.
	requestTimeoutTicks = 3

	// blockedReplacementProblem is reported by the leader, and only in a cluster that has had spares.
	blockedReplacementProblem control.ProblemKind = "replacement_blocked"
)

// The errors of a Request, besides those of its Change. After ErrUnavailable, the change may still be made.
var (
	ErrNotLeader   = errors.New("this node does not lead the metadata group")
	ErrUnavailable = errors.New("the metadata group is unavailable")
)

// IsTransient reports whether the repeat of a Request that has failed with err may succeed.
func IsTransient(err error) bool {
	return errors.Is(err, ErrNotLeader) || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNoReport)
}

// Request is the event that asks a replica of the metadata group for a change.
type Request struct {
	Change Change
	// OnDone runs once, in the replica. Its topology is committed and has the change. It must not block.
	OnDone func(*layout.Topology, error)
	// expiryTick ends the wait for its turn.
	arrivalTick, expiryTick uint64
	arrivedAt               time.Time
}

// proposer is the part of a replication.Proposer that a leader uses.
type proposer interface {
	Propose(command []byte)
	ConfirmRead(callback replication.ReadCallback)
}

// leader is the state of one term. It has at most one proposal at a time, so each change sees the previous one.
type leader struct {
	*StateMachine
	clock
	proposer    proposer
	isProposing bool
	requests    []Request
	// deferredRequests return to requests at the next tick; see upgrade.go.
	deferredRequests []Request
	reports          Reports
	receipts         map[layout.NodeID]receipt
	// merged is the last adopted topology of which the log is known to have everything.
	merged *layout.Topology
	// isCurrent means that no quorum of a replica set can have a change that the log lacks.
	isCurrent bool
	// hasObservedZones means that StateMachine.stability is this leader's own.
	hasObservedZones bool
	retentions       retentions
	obstacles        error
}

func (l *leader) addRequest(now time.Time, request Request) {
	request.arrivalTick, request.expiryTick, request.arrivedAt = l.tickCount, l.tickCount+requestTimeoutTicks, now
	l.requests = append(l.requests, request)
}

func (l *leader) flush(now time.Time) time.Time {
	isTick := l.advance(now)
	if isTick {
		l.tick(now)
	}
	switch {
	case l.isProposing:
	case l.topology == nil || l.adopted != l.merged:
		l.recoverTopology()
	case !l.isCurrent:
	case l.proposeNextRequest(now):
	case isTick:
		l.runController(now)
	}
	return l.tickAt
}

func (l *leader) tick(now time.Time) {
	maps.DeleteFunc(l.reports, func(node layout.NodeID, _ Report) bool {
		return l.tickCount-l.receipts[node].tick > reportLifetimeTicks
	})
	l.requests = slices.DeleteFunc(l.requests, func(r Request) bool {
		if r.expiryTick < l.tickCount {
			r.OnDone(nil, fmt.Errorf("%w: its leader needs a commit, and reports from a quorum of every replica set", ErrUnavailable))
		}
		return r.expiryTick < l.tickCount
	})
	l.requests, l.deferredRequests = append(l.requests, l.deferredRequests...), nil
	if l.topology == nil {
		return
	}
	c := newCluster(l.topology, l.reports)
	l.observeZones(now, l.isCurrent && c.findDownZone() == "")
	// If all members are on old disks, only a spare or a gateway has the later topology. Each gets the time to report.
	mayHaveUnheardNodes := l.tickCount <= firstReportTicks && slices.ContainsFunc(c.machines, func(m *machine) bool {
		return m.State == layout.UnassignedMachine && (m.report == nil || m.report.Stamp != l.stamp)
	})
	l.isCurrent = l.isCurrent || !mayHaveUnheardNodes && c.isKnownToQuorums(l.stamp)
}

// recoverTopology logs what the nodes' copies have beyond the log, or else the cluster file as epoch 1.
func (l *leader) recoverTopology() {
	adopted := l.adopted
	next := l.topology.Merge(adopted)
	if next == nil {
		next = l.configured.Clone()
		next.Epoch = 1
	}
	if next.ComputeStamp() == l.stamp || next.Validate() != nil {
		l.merged = adopted
		return
	}
	// A cutover, a revocation, or the renewal of a retention, always starts at a node. It is no sign that the log lacks other changes.
	if withoutCutovers := next.Clone(); l.topology != nil && len(next.Groups) == len(l.topology.Groups) {
		if withoutCutovers.Groups, withoutCutovers.RevokedTokens = l.topology.Groups, l.topology.RevokedTokens; withoutCutovers.ComputeStamp() == l.stamp {
			l.proposeTopology(next, func(*layout.Topology, error) {})
			return
		}
	}
	if adopted != nil {
		l.logger.Warn("the metadata group adopts the nodes' topology, which has changes that its log lacks", "log_epoch", l.stamp.Epoch, "epoch", next.Epoch)
	}
	l.isCurrent = false
	l.proposeTopology(next, func(*layout.Topology, error) {})
}

func (l *leader) proposeNextRequest(now time.Time) (isProposed bool) {
	for len(l.requests) > 0 {
		request, next := l.requests[0], l.topology.Clone()
		l.requests = l.requests[1:]
		err := request.Change(next, l.reports)
		if err == nil && next.ClusterVersion > l.topology.ClusterVersion && l.hasReportBefore(request.arrivedAt) {
			l.deferUpgrade(request)
			continue
		}
		l.proposeChange(now, next, err, request.OnDone)
		return true
	}
	return false
}

// proposeChange answers only after a commit in this term, because a deposed leader would refuse by an old topology.
func (l *leader) proposeChange(now time.Time, next *layout.Topology, changeErr error, onDone func(*layout.Topology, error)) {
	if changeErr != nil || next.ComputeStamp() == l.stamp {
		next = l.topology
	} else {
		next.StartEpoch(l.topology, now)
	}
	l.proposeTopology(next, func(committed *layout.Topology, err error) {
		if err == nil && changeErr != nil {
			committed, err = nil, changeErr
		}
		onDone(committed, err)
	})
}

func (l *leader) proposeTopology(next *layout.Topology, onDone func(*layout.Topology, error)) {
	nextStamp := next.ComputeStamp()
	if nextStamp != l.stamp {
		l.proposer.Propose(encodeSwap(l.stamp, next))
	}
	l.isProposing = true
	l.proposer.ConfirmRead(func(_ time.Time, isConfirmed bool) {
		l.isProposing = false
		if isConfirmed && l.stamp == nextStamp {
			onDone(l.topology, nil)
		} else {
			onDone(nil, fmt.Errorf("%w: its leader could not commit epoch %d", ErrUnavailable, next.Epoch))
		}
	})
}

// runController proposes at most one change.
func (l *leader) runController(now time.Time) {
	next := l.topology.Clone()
	if RegisterMachines(l.configured.Machines)(next, nil) != nil { // The file's later certificates are merely useful.
		next = l.topology.Clone()
	}
	finishReplacements(next, l.reports)
	l.obstacles = nil
	l.retentions.observeGroups(l.topology.Groups, l.tickCount)
	o := observation{reports: l.reports, stamp: l.stamp, now: now, retentions: l.retentions}
	if l.hasObservedZones && l.tickCount > firstReportTicks { // Before, a member without a report may be running.
		o.stableTicks = l.stability.tickCount
	}
	// The reports of the nodes that a deletion frees precede it.
	if advanceResize(next, o); next.HasSameGroups(l.topology) && hasHadSpares(next) {
		l.obstacles = startReplacement(next, o)
	}
	if next.ComputeStamp() != l.stamp {
		next.StartEpoch(l.topology, now)
		l.proposeTopology(next, func(*layout.Topology, error) {})
	}
}

// hasHadSpares reports whether some role has more machines than members, or a resize has used or freed some.
func hasHadSpares(t *layout.Topology) bool {
	if slices.ContainsFunc(t.Groups, func(g layout.PlacedGroup) bool { return g.Step > 0 }) {
		return true
	}
	assignments, isStorageRole := t.ListAssignments(), map[string]bool{}
	for id, a := range assignments {
		isStorageRole[t.Machines[id].Role] = isStorageRole[t.Machines[id].Role] || a.State == layout.MemberMachine
	}
	return slices.ContainsFunc(assignments, func(a layout.Assignment) bool {
		return a.State != layout.MemberMachine && isStorageRole[t.Machines[a.Node].Role]
	})
}

// ListProblems implements replication.ProblemReporter.
func (s *StateMachine) ListProblems() []control.Problem {
	if s.leader == nil || s.leader.obstacles == nil {
		return nil
	}
	detail := strings.ReplaceAll(s.leader.obstacles.Error(), "\n", "; ")
	return []control.Problem{{Kind: blockedReplacementProblem, Group: layout.MetadataGroupName, Detail: detail}}
}
