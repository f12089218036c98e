package metadata

import (
	"fmt"
	"time"
)

// A new cluster version locks out every earlier binary, and a report outlives its process by seconds. So a request raises the
// version only when all reports are from after its arrival.

// freshReportTicks exceeds the time in which each running node's report is replaced by one from after a request.
const freshReportTicks = 4

var errStaleReports = fmt.Errorf("%w from each node since the request to raise the cluster version", ErrNoReport)

// receipt describes the arrival of a node's latest report.
type receipt struct {
	tick uint64
	// minCreatedAt precedes the report's creation, apart from the delays of its messages.
	minCreatedAt time.Time
}

// addReports takes a submission, which starts with its sender's report. That has the ages of the others.
func (l *leader) addReports(now time.Time, reports []Report) {
	var ageTicks uint64
	if len(reports) > 0 {
		for _, ticks := range reports[0].SilentTicks {
			if ticks <= recentTicks {
				ageTicks = max(ageTicks, ticks)
			}
		}
	}
	for _, report := range reports {
		l.reports[report.Node], l.receipts[report.Node] = report, receipt{l.tickCount, now.Add(-time.Duration(ageTicks) * tickInterval)}
	}
}

func (l *leader) hasReportBefore(arrivedAt time.Time) bool {
	for node := range l.reports {
		if l.receipts[node].minCreatedAt.Before(arrivedAt) {
			return true
		}
	}
	return false
}

// deferUpgrade repeats request at the next tick, or fails it once the reports have had their time.
func (l *leader) deferUpgrade(request Request) {
	if l.tickCount >= request.arrivalTick+freshReportTicks {
		request.OnDone(nil, errStaleReports)
		return
	}
	l.deferredRequests = append(l.deferredRequests, request)
}
