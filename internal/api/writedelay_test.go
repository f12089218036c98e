package api

import (
	"sync/atomic"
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

// A delay can only lengthen an interval between two accepts, so the shortest one shows whether the listener sleeps.
func TestListenerPacesHandshakesOnlyIfPacerAllows(t *testing.T) {
	const burstSize, maxBurstCount = 10, 20
	f := newFixture(t, respondWithCommit)
	f.raiseConnectionLimit()
	var isContended atomic.Bool
	queryTimes := make(chan time.Time, burstSize)
	f.server.pacer.isCPUContended = func(now time.Time) bool {
		defer func() { queryTimes <- now }()
		return isContended.Load()
	}
	f.enableTLS()
	for _, w := range f.server.workers {
		w.loop.Call(func() {
			w.writeDelay.startedAt = time.Now().Add(time.Hour) // No sample replaces the verdicts.
			w.writeDelay.isQueueing.Store(true)
			w.writeDelay.hasTimeouts.Store(true)
		})
	}
	measureShortestInterval := func() time.Duration {
		for range burstSize {
			f.dial()
		}
		waitUntil(t, "the listener asks the pacer about each connection", func() bool { return len(queryTimes) == burstSize })
		first := <-queryTimes
		shortest, previous := time.Hour, first
		for range burstSize - 1 {
			now := <-queryTimes
			if previous.Sub(first) < maxPacingDuration {
				shortest = min(shortest, now.Sub(previous))
			}
			previous = now
		}
		return shortest
	}
	for burstCount := 1; measureShortestInterval() >= stormHandshakeInterval; burstCount++ {
		if burstCount == maxBurstCount {
			t.Fatalf("without CPU contention, all accepts were at least %v apart", stormHandshakeInterval)
		}
	}
	isContended.Store(true)
	if interval := measureShortestInterval(); interval < stormHandshakeInterval {
		t.Errorf("with CPU contention, two accepts were %v apart, expected at least %v", interval, stormHandshakeInterval)
	}
}
