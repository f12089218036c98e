package coordinator

import "time"

// rateWindow is longer than a failover, so that one of the last two windows has the rate from before it.
const rateWindow = 500 * time.Millisecond

// rateMeter measures the rate of applied decisions.
type rateMeter struct {
	windowStart time.Time
	// counts has the current window first.
	counts [3]int
}

func (m *rateMeter) countDecision(now time.Time) (isNewWindow bool) {
	if isNewWindow = now.Sub(m.windowStart) >= rateWindow; isNewWindow {
		m.windowStart, m.counts = now, [3]int{0, m.counts[0], m.counts[1]}
	}
	m.counts[0]++
	return isNewWindow
}

func (m *rateMeter) getRecentRate(now time.Time) float64 {
	if now.Sub(m.windowStart) > 4*rateWindow {
		return 0
	}
	return float64(max(m.counts[0], m.counts[1], m.counts[2])) / rateWindow.Seconds()
}
