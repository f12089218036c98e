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

func TestPacingNeedsCPUContentionAndEndsByItself(t *testing.T) {
	var isContended bool
	pacer, now := handshakePacer{isCPUContended: func(time.Time) bool { return isContended }}, time.Unix(1000, 0)
	for _, phase := range []struct {
		name               string
		isContended        bool
		duration, expected time.Duration
	}{
		{"idle cores", false, time.Minute, 0},
		{"lasting contention", true, time.Minute, maxPacingDuration},
		{"a short interruption", false, time.Second, 0},
		{"the same contention", true, time.Minute, 0},
		{"a recovery", false, pacingResetInterval, 0},
		{"a second storm", true, time.Minute, maxPacingDuration},
	} {
		isContended = phase.isContended
		var pacedDuration time.Duration
		for range phase.duration / stormHandshakeInterval {
			if now = now.Add(stormHandshakeInterval); pacer.allowPacing(now) {
				pacedDuration += stormHandshakeInterval
			}
		}
		expectEqual(t, "paced time during "+phase.name, phase.expected, pacedDuration)
	}
}
