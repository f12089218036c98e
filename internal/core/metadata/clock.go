package metadata

import "time"

// tickInterval is the unit of all timeouts in this package.
const tickInterval = time.Second

// clock counts a late tick once, so neither a pause nor a jump of the time makes other nodes look silent.
type clock struct {
	tickCount uint64
	tickAt    time.Time
}

// advance reports whether a tick was due.
func (c *clock) advance(now time.Time) bool {
	if now.Before(c.tickAt) {
		return false
	}
	c.tickCount, c.tickAt = c.tickCount+1, now.Add(tickInterval)
	return true
}

// convertToTicks adds one, because the first tick can come at once.
func convertToTicks(duration time.Duration) uint64 { return uint64(duration/tickInterval) + 1 }
