package liveness

import "time"

// Most lost segments cost a round trip, and a few cost TCP's timeout of 200 ms. Those few decide the p99, but are too
// rare for probes to find in a second. So a link's latency includes its share of lost segments times fullLossLatency.
const (
	fullLossLatency = 2 * time.Second
	// lossSampleTicks is the interval at which the kernel's counters are read.
	lossSampleTicks = 4
	// The counts decay with each sample, and start from priorSegmentCount, so that one loss on an idle link weighs little.
	lossDecay         = 7.0 / 8
	priorSegmentCount = 100
)

// lossEstimate has the last reading of Sensors.CountSegments, and decaying sums of its increases.
type lossEstimate struct {
	sentCount, lostCount uint64
	sentSum, lostSum     float64
}

func (e *lossEstimate) observeCounts(sentCount, lostCount uint64) {
	e.sentSum, e.lostSum = e.sentSum*lossDecay, e.lostSum*lossDecay
	if sentCount >= e.sentCount { // Otherwise the connection is new.
		e.sentSum += float64(sentCount - e.sentCount)
		// lostCount falls when a retransmission proves to have been needless.
		e.lostSum = max(e.lostSum+float64(lostCount)-float64(e.lostCount), 0)
	}
	e.sentCount, e.lostCount = sentCount, lostCount
}

func (e *lossEstimate) getLatency() time.Duration {
	return time.Duration(e.lostSum / (e.sentSum + priorSegmentCount) * float64(fullLossLatency))
}

// getAnnouncedLossLatency includes the losses that this node has on all its other links. A link with little
// traffic, such as that of a deferred follower, would show them late.
func (d *Detector) getAnnouncedLossLatency(member int) time.Duration {
	commonLatency, linkCount := fullLossLatency, 0
	for other := range d.links {
		if other != member && other != d.self && !d.isSilent(other) {
			commonLatency, linkCount = min(commonLatency, d.links[other].loss.getLatency()), linkCount+1
		}
	}
	if linkCount < 2 { // The fault may be that member's.
		commonLatency = 0
	}
	return max(d.links[member].loss.getLatency(), commonLatency)
}

func (d *Detector) tickLossEstimates() {
	if d.monitor.sensors.CountSegments == nil || d.monitor.tickCount%lossSampleTicks != 0 {
		return
	}
	for member, node := range d.members {
		if member != d.self {
			d.links[member].loss.observeCounts(d.monitor.sensors.CountSegments(node))
		}
	}
}
