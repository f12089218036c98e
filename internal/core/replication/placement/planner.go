// Package placement decides from measured load which members of a replica set lead its groups.
//
// One leader for all groups is cheapest, because they share its messages and syncs. The groups are spread once that
// leader's machine is the limit, and a member that is slower than its peers leads less. Every member computes the same
// plan from the reports in the probes, so elections and transfers both follow it. No guarantee depends on the plan.
// journal/decisions/replication/leader-placement.md has the alternatives.
package placement

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// NoMember is the Leader of a group that has none.
const NoMember = -1

const (
	// A member that was replaced while it ran gets no group for minExclusion. That grows by exclusionFactor with each
	// further replacement within memoryDuration, because its fault may show only under a leader's load.
	minExclusion, exclusionFactor = time.Second, 8
	// memoryDuration is how long a finding about a machine lasts without new evidence.
	memoryDuration = 5 * time.Minute
)

// View is a replica set as one member sees it. Its member indexes are those of the set's liveness.Detector.
type View struct {
	Members [layout.ReplicaCount]Member
	Groups  []Group
}

// Member is one node of a View.
type Member struct {
	Condition liveness.Condition
	// Rank is the configured preference, which breaks ties.
	Rank int
}

// Group is one group of a View.
type Group struct {
	*layout.Group
	Leader int
}

// Preference orders the members of one condition as leaders of a group.
type Preference uint8

// The preferences, from best to worst.
const (
	// Planned is the member that the load calls for. Without load there is none.
	Planned Preference = iota
	Neutral
	Slow
	// VerySlow is slower than any forwarding could make it look.
	VerySlow
	PreferenceCount
)

// Planner is one node's placement state for one replica set.
type Planner struct {
	self  int
	meter meter
	// now is the sum of the ticks' durations.
	now time.Duration
	// reports has this node's own at self.
	reports [layout.ReplicaCount]Report
	// assignment has the current leaders, and targets the planned one of each group, or NoMember.
	assignment assignment
	targets    []int
	spreading  spreading
	speed      speed
	// limitedSince is when this node's machine became the limit of its set.
	limitedSince, replacedAt, exclusion time.Duration
}

// NewPlanner takes this node's index among the set's members.
func NewPlanner(sensors liveness.Sensors, self int) *Planner {
	return &Planner{self: self, meter: meter{sensors: sensors}}
}

// Tick measures the load and updates the plan. committedBytes is the growth of the set's logs since the last one.
func (p *Planner) Tick(elapsed time.Duration, view *View, committedBytes int) {
	wallTime := elapsed
	elapsed = min(elapsed, sampleInterval) // A pause of this process is no evidence of lasting load, or of its absence.
	p.now += elapsed
	own, isSetActive := &p.reports[p.self], false
	for member, m := range view.Members {
		isSetActive = isSetActive || p.reports[member].isActive && m.Condition < liveness.Ineligible
	}
	p.meter.tick(wallTime, isSetActive)
	own.isActive, own.utilization = p.meter.isActive, p.meter.getPercent()
	own.stealPercent = p.meter.getStealPercent()
	own.isExcluded = p.now < p.replacedAt+p.exclusion
	p.assignment.load(view, &p.reports)
	if !p.isLimit() {
		p.limitedSince = p.now
	}
	p.updateSpreading(elapsed, committedBytes)
	p.updateSpeed(elapsed)
	p.UpdatePlan(view)
}

// UpdatePlan follows a change of view between two ticks, such as the failure of a leader.
func (p *Planner) UpdatePlan(view *View) {
	p.assignment.load(view, &p.reports)
	if p.IsSpread() {
		p.assignment.markReceivers(&p.speed.means)
		p.targets = p.assignment.planSpread(p.targets[:0])
	} else {
		p.targets = p.assignment.planPacked(p.targets[:0], &p.speed.means)
	}
}

// GetPreference takes an index of View.Groups, or a negative one for a group that causes no load.
func (p *Planner) GetPreference(group, member int) Preference {
	switch {
	case group < 0: // Speed gains it nothing, and each change of steal time would move it.
	case group < len(p.targets) && p.targets[group] == member:
		return Planned
	case p.assignment.members[member].isVerySlow():
		return VerySlow
	case p.assignment.members[member].slowness > 0:
		return Slow
	}
	return Neutral
}

// IsLeading reports whether member leads any group of the View.
func (p *Planner) IsLeading(member int) bool { return p.assignment.members[member].groupCount > 0 }

// CanForward reports whether member has room for the clients of a busy leader. One that leads or is very slow would
// delay them more than the leader does.
func (p *Planner) CanForward(member int) bool {
	m := &p.assignment.members[member]
	return m.condition <= liveness.Demoted && m.groupCount == 0 && !m.isVerySlow()
}

// ObserveReplacement reports that this node has lost a group in an election while it was running.
func (p *Planner) ObserveReplacement() {
	switch age := p.now - p.replacedAt; {
	case p.exclusion == 0 || age > memoryDuration+p.exclusion:
		p.exclusion = minExclusion
	case age >= p.exclusion: // Its other groups belong to the same failure.
		p.exclusion = min(p.exclusion*exclusionFactor, memoryDuration)
	}
	p.replacedAt = p.now
}

// isLimit reports whether this node leads on a busy machine while the other members have room. Nodes that share
// their cores report the same utilization, so none of them is the limit.
func (p *Planner) isLimit() bool {
	own := &p.assignment.members[p.self]
	return own.weight > 0 && own.utilization >= busyPercent && p.assignment.getMedianUtilization(p.self) <= own.utilization-minHeadroomPercent
}

func (p *Planner) isLastingLimit() bool { return p.now-p.limitedSince >= minLimitDuration }
