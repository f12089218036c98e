package loadsim

import (
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

type result uint8

const (
	pending result = iota
	answered
	failed
)

// record is the history of one operation.
type record struct {
	scheduledAt, finishedAt time.Duration
	firstNode               layout.NodeID
	kind                    operationKind
	result                  result
}

// Phase is the interval of one call of Run.
type Phase struct {
	cluster    *Cluster
	Start, End time.Duration
	// Usage is indexed by node.
	Usage []Usage
}

// Summary is what clients saw in a Phase.
type Summary struct {
	// CommitRate counts the distinct checkouts per second that were answered within an attempt's timeout.
	CommitRate float64
	// FirstCommit is the time from the start of the phase to the first of them.
	FirstCommit time.Duration
	// The latencies are those of the checkouts and reads that were scheduled in the phase, over all their attempts.
	// One that is still unanswered counts with its age.
	P50, P99, Max time.Duration
	// CheckoutP99 leaves out the reads, as bench does.
	CheckoutP99 time.Duration
	// ShedCount counts the attempts that got 429 or 503.
	ShedCount, TimeoutCount int
	// BulkCount counts the answered feed pages and items of batches.
	BulkCount     int
	LeaderChanges []LeaderChange
	// FailoverCount counts the LeaderChanges that are not transfers.
	FailoverCount int
	// Total is the usage of all machines, and BusiestNode used the most CPU.
	Total                       Usage
	BusiestNode                 layout.NodeID
	CoreCount, BusiestCoreCount float64
}

func (p Phase) addUsage(sign int) {
	for i, m := range p.cluster.machines {
		p.Usage[i].add(m.usage, sign)
	}
}

func (p Phase) contains(at time.Duration) bool { return p.Start <= at && at < p.End }

func (p Phase) countTimes(sorted []time.Duration) int {
	first, _ := slices.BinarySearch(sorted, p.Start)
	end, _ := slices.BinarySearch(sorted, p.End)
	return end - first
}

// Summarize leaves out the latencies of the requests whose first attempt went to one of excludedNodes.
// Call it after a later Run, so that the phase's last requests have finished.
func (p Phase) Summarize(excludedNodes ...layout.NodeID) Summary {
	duration := p.End - p.Start
	s := Summary{FirstCommit: duration}
	var latencies, checkoutLatencies []time.Duration
	for _, g := range p.cluster.generators {
		s.BulkCount += p.countTimes(g.bulkTimes)
		s.ShedCount += p.countTimes(g.shedTimes)
		s.TimeoutCount += p.countTimes(g.timeoutTimes)
		for _, r := range g.records {
			if r.result == pending {
				r.finishedAt = p.cluster.now
			}
			if r.kind.isStandard() && p.contains(r.scheduledAt) && !slices.Contains(excludedNodes, r.firstNode) {
				latencies = append(latencies, r.finishedAt-r.scheduledAt)
				if r.kind != read {
					checkoutLatencies = append(checkoutLatencies, r.finishedAt-r.scheduledAt)
				}
			}
			if r.kind == checkout && r.result == answered && p.contains(r.finishedAt) {
				s.CommitRate += 1 / duration.Seconds()
				s.FirstCommit = min(s.FirstCommit, r.finishedAt-p.Start)
			}
		}
	}
	slices.Sort(latencies)
	if count := len(latencies); count > 0 {
		s.P50, s.P99, s.Max = latencies[count/2], latencies[count*99/100], latencies[count-1]
	}
	slices.Sort(checkoutLatencies)
	if count := len(checkoutLatencies); count > 0 {
		s.CheckoutP99 = checkoutLatencies[count*99/100]
	}
	for _, change := range p.cluster.leaderChanges {
		if p.contains(change.At) {
			s.LeaderChanges = append(s.LeaderChanges, change)
			if !change.IsTransfer {
				s.FailoverCount++
			}
		}
	}
	for node, usage := range p.Usage {
		s.Total.add(usage, +1)
		if usage.CPU > p.Usage[s.BusiestNode].CPU {
			s.BusiestNode = layout.NodeID(node)
		}
	}
	s.CoreCount = s.Total.CPU.Seconds() / duration.Seconds()
	s.BusiestCoreCount = p.Usage[s.BusiestNode].CPU.Seconds() / duration.Seconds()
	return s
}

func (s Summary) String() string {
	const unit = 100 * time.Microsecond
	return fmt.Sprintf("%.0f commits/s, p50 %v, p99 %v (checkouts %v), max %v, %d shed, %d timeouts, %d leader changes (%d failovers), %.2f cores (%.2f on node %d)",
		s.CommitRate, s.P50.Round(unit), s.P99.Round(unit), s.CheckoutP99.Round(unit), s.Max.Round(unit), s.ShedCount, s.TimeoutCount, len(s.LeaderChanges), s.FailoverCount,
		s.CoreCount, s.BusiestCoreCount, s.BusiestNode)
}
