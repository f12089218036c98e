package gateway

import "time"

const (
	// saturationPercent is the share of recent writes that must belong to full groups. It is high enough that
	// retries to one unavailable group do not shed the writes of the others.
	saturationPercent = 90
	arrivalWindow     = 4096
)

// IsSaturated reports whether nearly every new write would be shed, so that the HTTP layer can refuse it without
// parsing it. Any goroutine may call it.
func (g *Gateway) IsSaturated() bool { return g.isSaturated.Load() }

// IsBehind reports whether too many of submittedCount calls have not reached the gateway yet. When HTTP handlers take
// all of the CPU, the gateway cannot run to apply its limits. Any goroutine may call it.
func (g *Gateway) IsBehind(submittedCount int64) bool {
	return submittedCount-g.receivedCallCount.Load() >= 2*baseBudget+g.recentCallCount.Load()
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
		if traffic := &g.groups[group.ID]; traffic.isFull() {
			fullCount += traffic.arrivalCount
			traffic.recordShedding(now)
		}
	}
	g.hasShed = fullCount > 0 && 100*fullCount >= saturationPercent*g.arrivalCount
	g.isSaturated.Store(g.hasShed)
}
