// Package pacing chooses the intervals between batches. A message or a sync costs far more CPU than a checkout in it,
// so batches are frequent while the load is low, for latency, and become longer as it grows, for throughput.
// The values come from journal/pacing.md.
package pacing

import "time"

// window is the period over which a rate is measured.
const window, minWindow = 50 * time.Millisecond, 10 * time.Millisecond

// Pacer maps a measured rate to an interval, linearly between two points.
type Pacer struct {
	lowRate, highRate         float64
	lowInterval, highInterval time.Duration

	windowStart time.Time
	count       int
	interval    time.Duration
}

func newPacer(lowRate, highRate float64, lowInterval, highInterval time.Duration) *Pacer {
	return &Pacer{lowRate: lowRate, highRate: highRate, lowInterval: lowInterval, highInterval: highInterval, interval: lowInterval}
}

// NewRequestPacer returns the Pacer of a node's polls for HTTP requests. It counts requests, and a fraction of the
// checkouts in batches.
func NewRequestPacer() *Pacer { return newPacer(2_000, 8_500, 0, 4*time.Millisecond) }

// NewEntryPacer returns the Pacer of a node's log entries, each of which costs eight messages and five syncs. It counts bytes.
func NewEntryPacer() *Pacer { return newPacer(1.2e6, 3e6, time.Millisecond/2, 5*time.Millisecond) }

// NewStreamPacer returns the Pacer of the batches to a participant that hears from senderCount coordinators. It counts bytes.
func NewStreamPacer(senderCount int) *Pacer {
	// This keeps an inventory leader, which hears from every order group, at a bounded message rate.
	fanInInterval := min(time.Duration(senderCount)*200*time.Microsecond, 12*time.Millisecond)
	return newPacer(0.3e6, 1e6, max(time.Millisecond, fanInInterval), max(3*time.Millisecond, fanInInterval))
}

// Count adds to the measured load.
func (p *Pacer) Count(now time.Time, count int) {
	p.count += count
	elapsed := now.Sub(p.windowStart)
	if elapsed < minWindow {
		return
	}
	share := (float64(p.count)/elapsed.Seconds() - p.lowRate) / (p.highRate - p.lowRate)
	// A window ends early after a step in load, when every message saved shortens the backlog.
	if elapsed >= window || share >= 1 && p.interval < p.highInterval {
		p.interval = p.lowInterval + time.Duration(min(max(share, 0), 1)*float64(p.highInterval-p.lowInterval))
		p.windowStart, p.count = now, 0
	}
}

// GetInterval returns the time to leave between two batches.
func (p *Pacer) GetInterval() time.Duration { return p.interval }
