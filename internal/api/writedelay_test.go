package api

import (
	"testing"
	"time"
)

func TestHandshakesAreSlowOnlyWhileWritesQueueAndClientsTimeOut(t *testing.T) {
	const ms = time.Millisecond
	w, now := new(worker), time.Unix(1000, 0)
	w.assignedCount.Store(1)
	for _, phase := range []struct {
		name                                    string
		duration, latency                       time.Duration
		hasTimeouts, isAcceptQueueShort, isSlow bool
	}{
		{"distant zones", time.Second, 150 * ms, true, true, false},
		{"one group's outage", time.Second, 20 * ms, true, true, false},
		{"a stall without answers", 10 * time.Second, 0, true, true, false},
		{"a backlog whose clients wait", time.Second, 300 * ms, false, false, false},
		{"timeouts of writes", time.Second, 300 * ms, true, false, true},
		{"timeouts in the accept queue", time.Second, 300 * ms, false, true, true},
		{"a lasting latency", 10 * time.Second, 300 * ms, true, true, false},
	} {
		for range phase.duration / loadSampleInterval {
			now = now.Add(loadSampleInterval)
			w.writeDelay.observeWrite(phase.latency, phase.latency > 0, false)
			w.writeDelay.observeWrite(500*ms, false, phase.hasTimeouts)
			w.writeDelay.sampleDelay(now)
		}
		expectEqual(t, "slow handshakes after "+phase.name, phase.isSlow, needsSlowHandshakes([]*worker{w}, phase.isAcceptQueueShort))
	}
}
