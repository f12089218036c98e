package admission

import "time"

const (
	// latencySampleCount is the time constant, in intervals, of latencyMeter.usual and latencyMeter.base.
	latencySampleCount = 8
	// Requests wait for capacity if their latency exceeds minRisePercent of the usual one.
	minRisePercent = 125
	// maxBasePercent of the base latency covers the variation between the paths of requests.
	maxBasePercent = 150
	// After baseLifetime, pages that seem to delay shoppers pause long enough for a new sample, as in BBR's ProbeRTT.
	baseLifetime = 5 * time.Second
)

// latencyMeter measures the time from a request's start to its answer. A distant node adds the same latency at any load,
// so only a rise of the latency indicates a lack of capacity.
type latencyMeter struct {
	// clock is the time of the last advance, in milliseconds since origin. It wraps around, which keeps a Ticket small.
	origin time.Time
	clock  uint16
	// sum, maximum and count cover the current interval. newCount of those requests have completed since the last advance.
	sum, maximum, count, newCount int
	// latest is the mean of the interval that ended at measuredAt, and usual that of the preceding ones.
	// base follows the intervals without large pages, the last of which ended at baseAt. Other intervals only lower it.
	latest, usual, base time.Duration
	measuredAt, baseAt  time.Time
}

func (m *latencyMeter) addRequest(startedAt uint16) {
	latency := int(m.clock - startedAt)
	m.sum, m.maximum = m.sum+latency, max(m.maximum, latency)
	m.count++
	m.newCount++
}

// advance takes the requests since its last call as completed at now.
func (m *latencyMeter) advance(now time.Time) {
	if m.origin.IsZero() {
		m.origin = now
	}
	clock := uint16(now.Sub(m.origin).Milliseconds())
	m.sum += m.newCount * int(clock-m.clock)
	m.clock, m.newCount = clock, 0
}

// endInterval takes the start of the last large page.
func (m *latencyMeter) endInterval(now, largePageAt time.Time) {
	if m.count == 0 {
		return
	}
	mean := time.Duration(m.sum) * time.Millisecond / time.Duration(m.count)
	if m.measuredAt.IsZero() {
		m.latest, m.usual, m.base = mean, mean, mean
	}
	m.usual += (m.latest - m.usual) / latencySampleCount
	if now.Sub(largePageAt) >= time.Duration(m.maximum)*time.Millisecond+serviceTime {
		m.base, m.baseAt = min(mean, (m.base+mean)/2), now // The first samples can still include the pages' backlog.
	} else if mean < m.base {
		m.base += (mean - m.base) / latencySampleCount
	}
	m.latest, m.measuredAt, m.sum, m.maximum, m.count = mean, now, 0, 0, 0
}

func (m *latencyMeter) hasRisen() bool { return 100*m.latest > minRisePercent*m.usual }

// getExcess returns the part of the latest latency that large pages may have caused, and whether base needs a new sample.
func (m *latencyMeter) getExcess(now time.Time) (excess time.Duration, isBaseStale bool) {
	if excess = m.latest - m.base*maxBasePercent/100; excess <= 0 || now.Sub(m.measuredAt) >= ClientTimeout {
		return 0, false
	}
	return excess, now.Sub(m.baseAt) >= baseLifetime
}
