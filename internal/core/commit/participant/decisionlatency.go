package participant

import (
	"cmp"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// A coordinator is slow if its latency is at least slowDecisionFactor times the lowest one, and minSlowDecisionLatency.
	slowDecisionFactor     = 3
	minSlowDecisionLatency = commit.MinStallTimeout / 2
	// decisionSampleWeight is the inverse of a sample's share in the moving average.
	decisionSampleWeight = 16
)

// decisionLatencies has each coordinator's average time from a commit.Dequeued vote to its decision.
type decisionLatencies map[layout.GroupID]time.Duration

// observeDecision ends the wait of queued, or samples the time since its vote. A cart with a timeout may have waited at another group.
func (p *Participant) observeDecision(queued *queuedPrepare) {
	if queued.pending = nil; queued.votedAt.IsZero() || queued.timeout > 0 {
		return
	}
	latencies, sample := p.leader.decisionLatencies, min(p.now.Sub(queued.votedAt), maxDrainTime)
	average := cmp.Or(latencies[queued.coordinator], sample)
	latencies[queued.coordinator] = average + (sample-average)/decisionSampleWeight
}

// markSlowDebits keeps freeQuantity from the debits of slow coordinators, if others with the same priority can take it all.
// Every buyer of the SKU would otherwise wait for a slow decision, and later for that of the hold's expiry.
func (p *Participant) markSlowDebits(q *prepareQueue, freeQuantity int64) {
	latencies := p.leader.decisionLatencies
	threshold := latencies.getSlowThreshold()
	firstOrdinary := q.findRank(firstOrdinaryRank)
	for _, prepares := range [...][]*queuedPrepare{q.prepares[:firstOrdinary], q.prepares[firstOrdinary:]} {
		var fastQuantity int64
		for i := 0; i < len(prepares) && fastQuantity < freeQuantity; i++ {
			if prepares[i].mayTake(freeQuantity) && latencies[prepares[i].coordinator] < threshold {
				fastQuantity += prepares[i].Amount
			}
		}
		for i := 0; i < len(prepares) && fastQuantity >= freeQuantity; i++ {
			if prepares[i].mayTake(freeQuantity) && latencies[prepares[i].coordinator] >= threshold {
				prepares[i].isOverdue = true
			}
		}
	}
}

// getSlowThreshold returns the latency from which a coordinator is slow.
func (d decisionLatencies) getSlowThreshold() time.Duration {
	lowest := maxDrainTime
	for _, latency := range d {
		lowest = min(lowest, latency)
	}
	return max(slowDecisionFactor*lowest, minSlowDecisionLatency)
}
