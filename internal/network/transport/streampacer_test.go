package transport

import (
	"io"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// simulateStream writes for a duration through a link that carries linkRate bytes per second and has a queue without a
// limit. It returns the rate of the last tenth of that time, and the longest delay in the queue.
func simulateStream(linkRate float64, otherDelay, duration time.Duration) (rate float64, longestDelay time.Duration) {
	const roundTrip = 2 * time.Millisecond
	var pacer streamPacer
	start := time.Unix(1, 0)
	now, drainedAt, lateBytes := start, start, 0
	for now.Sub(start) < duration {
		writeAt := pacer.scheduleWrite(now, maxRecordSize, func() (recent, shortest time.Duration) {
			return roundTrip + otherDelay + max(drainedAt.Sub(now), 0), roundTrip
		})
		now = now.Add(max(writeAt.Sub(now), 0))
		delay := max(drainedAt.Sub(now), 0) + time.Duration(maxRecordSize/linkRate*float64(time.Second))
		drainedAt, longestDelay = now.Add(delay), max(longestDelay, delay)
		if now.Sub(start) > duration*9/10 {
			lateBytes += maxRecordSize
		}
	}
	return float64(lateBytes) / (duration / 10).Seconds(), longestDelay
}

func TestStreamUsesLinkWithoutFillingItsQueue(t *testing.T) {
	for _, linkRate := range []float64{20 << 20, 100 << 20, 1 << 30} {
		rate, longestDelay := simulateStream(linkRate, 0, 10*time.Second)
		if expected := min(linkRate, maxStreamRate); rate < 0.7*expected || rate > 1.05*expected || longestDelay > 15*time.Millisecond {
			t.Errorf("link of %.0f bytes/s: rate %.0f and queue delay %v, expected about %.0f and at most 15ms", linkRate, rate, longestDelay, expected)
		}
	}
}

func TestLongStreamAcceleratesOnCongestedPath(t *testing.T) {
	shortRate, _ := simulateStream(1<<30, 50*time.Millisecond, 30*time.Second)
	longRate, _ := simulateStream(1<<30, 50*time.Millisecond, 10*time.Minute)
	if shortRate > 1.05*minStreamRate || longRate < 9*minStreamRate {
		t.Errorf("rate %.0f after 30 s and %.0f after 10 minutes, expected %d and ten times that", shortRate, longRate, minStreamRate)
	}
}

func TestSlowStreamAcceleratesOnIdlePath(t *testing.T) {
	nodes, _ := createNodes(t, "ab")
	// An echo would carry the acknowledgements.
	nodes[0].options.HandleStream = func(_ layout.NodeID, stream io.ReadWriteCloser) { _, _ = io.Copy(io.Discard, stream) }
	startNodes(t, nodes...)
	opened, err := nodes[1].dialStream(t.Context(), 0, hello{IsStream: true, Destination: 0})
	requireNoError(t, err)
	defer func() { _ = opened.Close() }()
	// TCP acknowledges a connection's first segments at once, so the rate stays at its limit for many more.
	for range 256 {
		opened.pacer.rate, opened.pacer.startedAt = minStreamRate, time.Now()
		_, err := opened.Write(make([]byte, maxRecordSize))
		requireNoError(t, err)
	}
	requireCondition(t, "the stream accelerates", func() bool {
		_, err := opened.Write(make([]byte, 1<<20))
		requireNoError(t, err)
		return opened.pacer.rate > 4*minStreamRate
	})
}
