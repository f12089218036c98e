package gateway

import (
	"testing"
	"time"
)

func TestRoundFollowsOnlyLatencyThatVaries(t *testing.T) {
	const latency = 40 * time.Millisecond
	for deviation, expected := range map[time.Duration]time.Duration{0: minRoundInterval, latency / 4: latency / roundsPerLatency} {
		m := newQueueModel()
		for i := range 100 {
			for priority := range m.gateway.groups[0].flows {
				m.gateway.groups[0].flows[priority].roundTrip.Observe(latency + time.Duration(i%2*2-1)*deviation)
			}
		}
		m.submitCheckouts(1)
		m.gateway.StartRound(m.now)
		if actual := m.gateway.GetRoundDeadline().Sub(m.now); (actual - expected).Abs() > expected/10 {
			t.Errorf("with a latency of %v ± %v a round lasts %v, expected about %v", latency, deviation, actual, expected)
		}
	}
}
