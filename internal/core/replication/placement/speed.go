package placement

import (
	"math"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// Followers are compared after they have done the same work for minComparisonTime. Leaders need settlingTime, in
	// which a backlog drains and checkpoints average out. That is also the time constant of the means.
	minComparisonTime, settlingTime = time.Second, 4 * time.Second
	// Below comparedPercent, a faster leader gains less than its transfer costs.
	comparedPercent = 40
	// A leader is not replaced for its speed below limitingPercent, where its queues are still short. A successor needs
	// seconds to reach its capacity (journal/experiments/performance/hundred-machines.md).
	limitingPercent = 85
	// A member is slow from minSlowness percent on, and until it is within half of that.
	minSlowness, maxSlowness = 30, 400
	// A leader without a comparable peer is suspect if its utilization is trialRatio times the others'.
	trialRatio    = 2.2
	trialSlowness = 150
)

// speed measures how much slower this node's machine is than the fastest member's. Members that lead the same share of
// the groups do the same work, so their utilizations differ by their clocks, cores, steal time and neighbors.
//
// A sole leader has no such peer. If it is the limit, it presumes that it is slow. That moves its groups, and it is then
// compared as a follower. This also finds a slow link, which saturation hides from the failure detector.
type speed struct {
	means [layout.ReplicaCount]meanUtilization
	// comparedAt is 0 before the first comparison. trialAt is when any member was last on trial, or 0.
	comparedAt, trialAt, expiry time.Duration
	// saturatedSince is when this node's machine was last below saturatedPercent.
	saturatedSince time.Duration
	// leaderSlowness is the result of the last comparison as a leader, until leaderExpiry. A follower's cannot replace it, or
	// a group would keep moving between two slow members.
	leaderSlowness int
	leaderExpiry   time.Duration
}

// meanUtilization covers the duration for which a member has been healthy and has led weight.
type meanUtilization struct {
	percent, weight float64
	duration        time.Duration
}

func (m *meanUtilization) add(member *memberLoad, elapsed time.Duration) {
	if member.utilization == 0 || member.condition > liveness.Demoted || !isSameWeight(member.weight, m.weight) {
		*m = meanUtilization{weight: member.weight}
		return
	}
	m.duration += elapsed
	m.percent = smooth(m.percent, float64(member.utilization), elapsed, min(m.duration, settlingTime))
}

func isSameWeight(a, b float64) bool { return math.Abs(a-b) <= max(a, b)/20 }

func (p *Planner) updateSpeed(elapsed time.Duration) {
	s, own := &p.speed, &p.reports[p.self]
	for member := range s.means {
		s.means[member].add(&p.assignment.members[member], elapsed)
		if p.reports[member].isOnTrial && p.assignment.members[member].condition < liveness.Ineligible {
			s.trialAt = p.now
		}
	}
	if own.utilization < saturatedPercent {
		s.saturatedSince = p.now
	}
	switch slowness, isCompared := p.compareWithPeers(); {
	case isCompared:
		if slowness < minSlowness/2 || slowness < minSlowness && own.slowness == 0 {
			slowness = 0
		}
		if s.means[p.self].weight > 0 {
			s.leaderSlowness, s.leaderExpiry = slowness, p.now+memoryDuration
		} else if p.now < s.leaderExpiry && s.leaderSlowness > minSlowness {
			slowness = s.leaderSlowness
		}
		own.slowness, own.isOnTrial, s.comparedAt, s.expiry = slowness, false, p.now, p.now+memoryDuration
	case p.needsTrial():
		own.slowness, own.isOnTrial, s.expiry = trialSlowness, true, p.now+memoryDuration
	case p.now >= s.expiry || own.isOnTrial && p.hasLoadFollowed():
		own.slowness, own.isOnTrial = 0, false
	}
}

func (p *Planner) compareWithPeers() (slowness int, isCompared bool) {
	own, fastestPercent := &p.speed.means[p.self], math.Inf(1)
	if own.duration < minComparisonTime || own.weight > 0 && (own.duration < settlingTime || own.percent < comparedPercent) {
		return 0, false
	}
	for member, mean := range p.speed.means {
		if member != p.self && mean.duration >= minComparisonTime && isSameWeight(mean.weight, own.weight) {
			fastestPercent = min(fastestPercent, mean.percent)
		}
	}
	slowness = int(min(max(100*own.percent/fastestPercent-100, 0), maxSlowness))
	// Clients may have chosen a follower to forward their requests, which must not keep it from leading.
	if own.weight == 0 || own.percent < limitingPercent {
		slowness = min(slowness, minSlowness)
	}
	return slowness, !math.IsInf(fastestPercent, 1)
}

// needsTrial is true once per memoryDuration at most, in case the load follows the groups to any member.
func (p *Planner) needsTrial() bool {
	s, own := &p.speed, &p.assignment.members[p.self]
	isSettled := s.means[p.self].duration >= minComparisonTime+minLimitDuration && (p.IsSpread() || len(p.assignment.groups) == 1)
	// A collection or a step in load saturates any leader briefly.
	isLastinglyBusy := s.means[p.self].duration >= settlingTime && s.means[p.self].percent >= limitingPercent
	isSuspect := p.now-s.saturatedSince >= minLimitDuration || isLastinglyBusy && s.comparedAt == 0 && !p.IsSpread()
	return isSettled && isSuspect && p.isLastingLimit() && (s.trialAt == 0 || p.now-s.trialAt >= memoryDuration) &&
		float64(own.utilization) >= trialRatio*float64(p.assignment.getMedianUtilization(p.self))
}

// hasLoadFollowed reports whether a successor is saturated too.
func (p *Planner) hasLoadFollowed() bool {
	for member, mean := range p.speed.means {
		if member != p.self && mean.weight > 0 && mean.duration >= minComparisonTime && mean.percent >= saturatedPercent {
			return true
		}
	}
	return false
}
