package gateway

import "time"

const (
	// maxPendingCount bounds memory. The limits of admission, which follow the throughput, normally apply first.
	maxPendingCount = 100_000
	// saturationPercent is the share of recent writes that must belong to full groups. It is high enough that
	// retries to one unavailable group do not shed the writes of the others.
	saturationPercent = 90
	arrivalWindow     = 4096
)

// IsSaturated reports whether nearly every new write would be shed, so that the HTTP layer can refuse it without
// parsing it. Any goroutine may call it.
func (g *Gateway) IsSaturated() bool { return g.isSaturated.Load() }

// CountPending returns the number of unanswered calls. Any goroutine may call it.
func (g *Gateway) CountPending() int64 { return g.publishedCount.Load() }

func (g *Gateway) isFull(now time.Time, traffic *groupTraffic) bool {
	return g.pendingCount >= maxPendingCount || traffic.isFull(now)
}

// isUnreachable reports whether a new call would only wait for its client's timeout, while another node could serve it. Each such
// timeout costs the client a connection (journal/failover.md). The calls that are already pending notice when the group answers again.
func (g *Gateway) isUnreachable(now time.Time, traffic *groupTraffic) bool {
	return g.isIsolated && traffic.pendingCount > 0 && now.Sub(traffic.answeredAt) > firstResendDelay
}

func (g *Gateway) countArrival(traffic *groupTraffic) {
	traffic.arrivalCount++
	if g.arrivalCount++; g.arrivalCount < arrivalWindow {
		return
	}
	g.arrivalCount = 0
	for _, group := range g.orderGroups {
		g.groups[group.ID].arrivalCount /= 2
		g.arrivalCount += g.groups[group.ID].arrivalCount
	}
}

func (g *Gateway) updateSaturation(now time.Time) {
	fullCount := 0
	for _, group := range g.orderGroups {
		if traffic := &g.groups[group.ID]; g.isFull(now, traffic) {
			fullCount += traffic.arrivalCount
			traffic.shedAt = now
		}
	}
	g.hasShed = fullCount > 0 && 100*fullCount >= saturationPercent*g.arrivalCount
	g.isSaturated.Store(g.hasShed)
}
