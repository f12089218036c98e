package coordinator

import (
	"fmt"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const (
	timeAheadProblem      control.ProblemKind = "time_ahead"
	timeSetBackProblem    control.ProblemKind = "time_set_back"
	clocksDisagreeProblem control.ProblemKind = "clocks_disagree"
	// setBackReportDuration is how long timeSetBackProblem stays listed.
	setBackReportDuration = 24 * time.Hour
)

// proposeTime must precede the proposal of a record with timestamp.
func (l *leader) proposeTime(timestamp int64) {
	if logged, isNeeded := l.timestamps.AdvanceLog(timestamp); isNeeded {
		l.buffer = codec.AppendInt(append(l.buffer[:0], command.GroupTime), logged)
		l.proposer.Propose(l.buffer)
	}
}

// CanIssueTimestamp implements scheduler.Host.
func (l *leader) CanIssueTimestamp(now time.Time) bool { return l.clock.IsRecent(now) }

// boundaryWait delays an attempt while the group's time may be on either side of a sale's start or end, or of a hold's expiry.
type boundaryWait struct {
	leader   *leader
	boundary int64
}

// IsBlocking implements scheduler.Blocker.
func (w *boundaryWait) IsBlocking() bool {
	l := w.leader
	return w.boundary <= l.timestamps.GetUpperBound(l.now) && l.clock.ConfirmTime(w.boundary) < w.boundary
}

// checkPeriod takes the commit.Vote.Period of a vote that has just arrived. It returns nil if the group's time is certainly
// in it. The attempt's timestamp then gives the same verdict as the instant of the vote, at which the SKUs were read.
func (l *leader) checkPeriod(now time.Time, period schema.Interval) *boundaryWait {
	switch {
	case l.clock.ConfirmTime(period.StartsAt) < period.StartsAt:
		return &boundaryWait{l, period.StartsAt}
	case l.timestamps.GetUpperBound(now) >= period.EndsAt:
		return &boundaryWait{l, period.EndsAt}
	}
	return nil
}

// setTimeBack follows clocks that were corrected after running ahead. It ends the term, which discards every attempt and
// scan that has the old time.
func (l *leader) setTimeBack(now time.Time) {
	if l.getRefusal() == schema.OK && l.timestamps.IsAhead(now) && l.outbox.VersionGate.Allows(version.Second) &&
		l.resharder.GetPhase() == reshard.Serving && !l.maintainer.Mode.IsInRestore() {
		l.proposer.Propose(codec.AppendInt([]byte{command.TimeSetBack}, l.clock.GetTime(now)))
		l.advanceTerm(l.term + 1)
	}
}

func (c *Coordinator) applyTimeSetBack(timestamp int64) {
	if timestamp < c.loggedTime {
		c.lastSetBack, c.loggedTime = schema.Interval{StartsAt: timestamp, EndsAt: c.loggedTime}, timestamp
	}
	c.holdsActiveFrom = min(c.holdsActiveFrom, timestamp)
}

func (l *leader) appendTimeProblems(problems []control.Problem) []control.Problem {
	if !l.clock.IsKnown() {
		return problems
	}
	add := func(kind control.ProblemKind, format string, arguments ...any) {
		problems = append(problems, control.Problem{Kind: kind, Group: l.group.Name, Detail: fmt.Sprintf(format, arguments...), IsRepaired: kind == timeSetBackProblem})
	}
	groupTime := l.clock.GetTime(l.now)
	if interval := l.lastSetBack; interval != (schema.Interval{}) && groupTime < interval.StartsAt+setBackReportDuration.Milliseconds() {
		add(timeSetBackProblem, "its members' clocks were set back, and its time followed them from %s to %s; earlier writes with a created_at in "+
			"that interval were priced by the old time, and their holds keep their expires_at", formatTimestamp(interval.EndsAt), formatTimestamp(interval.StartsAt))
	}
	// Before version.Second a delayed reading looks like a slow clock, hence the margin.
	if l.loggedTime-l.clock.GetUpperBound(l.now) > 2*grouptime.MaxLead.Milliseconds() && l.clock.IsAccurate(l.now) && !l.outbox.VersionGate.Allows(version.Second) {
		add(timeAheadProblem, "its time stands still at %s, but its members' clocks have %s; run finalize-upgrade, after which it follows them",
			formatTimestamp(l.loggedTime), formatTimestamp(groupTime))
	}
	if l.clock.IsAmbiguous() {
		add(clocksDisagreeProblem, "its members' clocks have times from %s to %s, and too few are reachable to decide; new holds, and carts with a "+
			"sale that starts or ends in between, wait. Correct the clocks, or start the missing members", formatTimestamp(groupTime), formatTimestamp(l.clock.GetUpperBound(l.now)))
	}
	return problems
}

func formatTimestamp(timestamp int64) string {
	return time.UnixMilli(timestamp).UTC().Format(time.RFC3339)
}
