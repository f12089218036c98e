package node

import (
	"io"
	"sync"
	"time"
)

// A snapshot takes its sender about 2 ns per byte, and after a zone's return a leader sends several while it has the least
// room. So they share one rate, which follows the idle time (journal/decisions/performance/leaders-at-zone-failure.md).
const (
	minSnapshotIdlePercent = 15
	// The lower limit of the rate, in bytes per second and core, rises from firstSnapshotRate to lastingSnapshotRate in
	// snapshotRampTime. A long transfer must outpace the writes of a saturated node.
	firstSnapshotRate, lastingSnapshotRate = 20 << 20, 64 << 20
	snapshotRampTime                       = 30 * time.Second
	// The rate changes by snapshotRateFactor in each contentionWindow. maxSnapshotRate is beyond what the streams can send.
	snapshotRateFactor, maxSnapshotRate = 1.5, 4 << 30
	// snapshotResetTime exceeds the delay before a transfer is repeated.
	snapshotResetTime = 5 * time.Second
)

// snapshotThrottle schedules the writes of all snapshots that a node sends.
type snapshotThrottle struct {
	coreCount   int
	isContended func(now time.Time) bool

	mutex                              sync.Mutex
	rate                               float64
	startedAt, adjustedAt, nextWriteAt time.Time
}

func (n *node) newSnapshotThrottle() *snapshotThrottle {
	return &snapshotThrottle{coreCount: n.coreCount, isContended: n.newContentionMeter(minSnapshotIdlePercent).isContended}
}

// scheduleWrite returns the time at which size bytes may be written.
func (t *snapshotThrottle) scheduleWrite(now time.Time, size int) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.nextWriteAt) > snapshotResetTime {
		t.rate, t.startedAt = 0, now
	}
	if now.Sub(t.adjustedAt) >= contentionWindow {
		if t.adjustedAt = now; t.isContended(now) {
			t.rate /= snapshotRateFactor * snapshotRateFactor
		} else {
			t.rate = min(t.rate*snapshotRateFactor, maxSnapshotRate)
		}
	}
	rampShare := min(float64(now.Sub(t.startedAt))/float64(snapshotRampTime), 1)
	t.rate = max(t.rate, float64(t.coreCount)*(firstSnapshotRate+rampShare*(lastingSnapshotRate-firstSnapshotRate)))
	writeAt := t.nextWriteAt
	if writeAt.Before(now) {
		writeAt = now
	}
	t.nextWriteAt = writeAt.Add(time.Duration(float64(size) / t.rate * float64(time.Second)))
	return writeAt
}

// throttledWriter counts the bytes of one snapshot.
type throttledWriter struct {
	throttle *snapshotThrottle
	writer   io.Writer
	size     int64
}

func (w *throttledWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Until(w.throttle.scheduleWrite(time.Now(), len(data))))
	count, err := w.writer.Write(data)
	w.size += int64(count)
	return count, err
}
