package liveness

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Condition is a node's own assessment of how well it would lead. Its probes carry it, so all members of a set order
// each other alike.
type Condition uint8

// The conditions, from best to worst.
const (
	Healthy Condition = iota
	// Demoted has been replaced as a leader while it was running. A lack of bandwidth or CPU may not show under a follower's load.
	Demoted
	// Lagging is catching up, which is load that a new leader must not have. A leader's own backlog would follow it.
	Lagging
	Degraded
	// Ineligible is recovering, draining, blocked or silent.
	Ineligible
)

// demotionTicks is long because the return of a group gains little, and a failed return costs an election.
const demotionTicks = int(5 * time.Minute / TickInterval)

// Health describes a node's replicas of one set. Each field is true if it holds for any of them.
type Health struct {
	IsLeading bool
	// IsOutOfService means recovering, draining or blocked.
	IsOutOfService bool
	// IsRepairFailing means that the replica, as a leader, would refuse rows that other members may have.
	IsRepairFailing bool
	IsLagging       bool
}

type ownCondition struct {
	condition          Condition
	isLeading          bool
	demotionExpiryTick int
}

// GetCondition returns the condition that member has announced, or a worse one that this node has observed.
func (d *Detector) GetCondition(member int) Condition {
	switch {
	case member == d.self:
		return d.own.condition
	case d.isSilent(member):
		return Ineligible
	case d.suspects.Contains(member) || d.IsDegraded(member):
		return max(d.links[member].last.condition, Degraded)
	}
	return d.links[member].last.condition
}

// IsOutOfService reports whether another member has exited, or has announced that it cannot lead. Silence proves neither.
func (d *Detector) IsOutOfService(member int) bool {
	return !d.links[member].isUp || d.links[member].last.condition == Ineligible
}

// GetLeaderRank returns the rank that another member has announced. isKnown is false before its first probe.
func (d *Detector) GetLeaderRank(member int) (rank uint8, isKnown bool) {
	l := &d.links[member]
	return l.last.leaderRank, !l.heardAt.IsZero()
}

// CanSucceed reports whether the condition of member allows a transfer to it. A demoted member only replaces a failing
// leader, or takes a group to join the set's other groups.
func (d *Detector) CanSucceed(member int) bool {
	worst := Healthy
	if d.own.condition >= Degraded || d.links[member].last.isLeading {
		worst = Demoted
	}
	return d.GetCondition(member) <= worst
}

// Demote makes this node Demoted at best for demotionTicks.
func (d *Detector) Demote() { d.own.demotionExpiryTick = d.monitor.tickCount + demotionTicks }

func (d *Detector) updateCondition() {
	own, health := &d.own, d.set.GetHealth()
	own.isLeading = health.IsLeading
	switch {
	case health.IsOutOfService:
		own.condition = Ineligible
	case health.IsRepairFailing || d.IsDegraded(d.self) || d.needsRelayForQuorum():
		own.condition = Degraded
	case health.IsLagging && !health.IsLeading:
		own.condition = Lagging
	case d.monitor.tickCount < own.demotionExpiryTick:
		own.condition = Demoted
	default:
		own.condition = Healthy
	}
}

// needsRelayForQuorum reports whether this node has direct links to too few members to be part of a connected majority.
// The length of a route is limited, so the other database may be unable to reach such a leader.
func (d *Detector) needsRelayForQuorum() bool {
	directCount, relayedCount, isRelayed := 0, 0, d.monitor.sensors.IsRelayed
	for member, node := range d.members {
		switch {
		case d.isSilent(member):
		case member != d.self && isRelayed != nil && isRelayed(node):
			relayedCount++
		default:
			directCount++
		}
	}
	return directCount < layout.QuorumSize && directCount+relayedCount >= layout.QuorumSize
}
