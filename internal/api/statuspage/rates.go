package statuspage

import (
	"slices"
	"time"
)

// rateWindow is the least time that a rate covers. A slow cluster decides its checkouts in bursts.
const rateWindow = 3 * time.Second

// reportInterval is the time between two polls of a node. Both reports are empty if the second poll failed.
type reportInterval struct {
	previous, latest *Report
	duration         time.Duration
}

// rateHistory has the fewest intervals that span rateWindow. It outlasts the node's process: when clients move to other nodes,
// this node's rates must fall as slowly as theirs rise.
type rateHistory struct {
	intervals []reportInterval
	// baseline is the last report, or nil.
	baseline *Report
}

// addReport uses the node's own uptime as the clock, so that network delay distorts no rate.
func (h *rateHistory) addReport(report *Report, hadFailed bool) {
	previous, uptime := h.baseline, time.Duration(report.UptimeMilliseconds)*time.Millisecond
	h.baseline = report
	switch {
	case hadFailed && uptime > rateWindow, !hadFailed && previous == nil:
	case previous == nil || report.UptimeMilliseconds < previous.UptimeMilliseconds: // A process starts its counters at 0.
		h.addInterval(reportInterval{new(Report), report, uptime})
	default:
		h.addInterval(reportInterval{previous, report, uptime - time.Duration(previous.UptimeMilliseconds)*time.Millisecond})
	}
}

func (h *rateHistory) addFailure(duration time.Duration) {
	if len(h.intervals) > 0 {
		h.addInterval(reportInterval{new(Report), new(Report), min(duration, rateWindow)})
	}
}

func (h *rateHistory) addInterval(interval reportInterval) {
	if interval.duration > 0 {
		h.intervals = append(h.intervals, interval)
	}
	for len(h.intervals) > 1 && sumDurations(h.intervals[1:]) >= rateWindow {
		h.intervals = slices.Delete(h.intervals, 0, 1)
	}
}

func sumDurations(intervals []reportInterval) (sum time.Duration) {
	for _, interval := range intervals {
		sum += interval.duration
	}
	return sum
}

// heldOutcome is the key of Overview.OutcomeRates for Report.Holds.
const heldOutcome = "held"

// addRates adds the share of one interval in its node's window.
func (o *Overview) addRates(previous, latest *Report, window time.Duration, ledGroups nameSet) {
	computeRate := func(before, after uint64) float64 { return float64(after-min(before, after)) / window.Seconds() }
	for outcome, count := range latest.Outcomes {
		o.OutcomeRates[outcome] += computeRate(previous.Outcomes[outcome], count)
		o.OutcomeClasses[outcome] = classifyOutcome(outcome)
	}
	if latest.Holds > 0 {
		o.OutcomeRates[heldOutcome] += computeRate(previous.Holds, latest.Holds)
		o.OutcomeClasses[heldOutcome] = committed
	}
	for _, after := range latest.Status.Groups {
		switch before := previous.findReplica(after.Group); {
		case before == nil:
			o.CommitRate += computeRate(0, after.LeaderCheckouts)
		case latest.HasLeaderCheckouts:
			o.CommitRate += computeRate(before.LeaderCheckouts, after.LeaderCheckouts)
		case ledGroups[after.Group]:
			o.CommitRate += computeRate(before.CommittedCheckouts, after.CommittedCheckouts)
		}
	}
	o.HasRates = true
	o.abandonedRate += computeRate(previous.Abandoned, latest.Abandoned)
	o.ArrivalRate += computeRate(previous.Arrivals, latest.Arrivals)
	o.WrongTokenRate += computeRate(previous.WrongTokens, latest.WrongTokens)
	o.ShedBatchRate += computeRate(previous.ShedBatches, latest.ShedBatches)
	o.ReplayRate += computeRate(previous.Replays, latest.Replays)
	for i, count := range latest.LatencyBuckets {
		o.Latency[i].Rate += computeRate(previous.LatencyBuckets[i], count)
	}
}
