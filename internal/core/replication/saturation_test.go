package replication

import (
	"testing"
	"time"
)

func observeTicks(m *saturationMeter, count int, tickDelay, runnableTime time.Duration) {
	for range count {
		m.observeTick(tickDelay, m.runnableTime+runnableTime)
	}
}

func TestOnlySaturationGivesLoadAllowance(t *testing.T) {
	for name, test := range map[string]struct{ tickDelay, runnableTime, expected time.Duration }{
		"idle":             {0, time.Millisecond, 0},
		"busy and on time": {2 * time.Millisecond, 4 * TickInterval, 0},
		"stopped for 80%":  {75 * time.Millisecond, 40 * time.Millisecond, 0},
		"saturated":        {75 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond},
		"starved":          {time.Second, 2 * time.Second, maxLoadAllowance},
	} {
		var m saturationMeter
		if observeTicks(&m, 10, test.tickDelay, test.runnableTime); m.allowance != test.expected {
			t.Errorf("%s: the allowance is %v, expected %v", name, m.allowance, test.expected)
		}
		if observeTicks(&m, int(2*maxLoadAllowance/TickInterval), 0, 0); m.allowance != 0 {
			t.Errorf("%s: the allowance is %v after %v without load, expected 0", name, m.allowance, 2*maxLoadAllowance)
		}
	}
}

func TestLoadAllowanceCoversOnlyBoundedSilenceOfLiveProcess(t *testing.T) {
	for name, test := range map[string]struct {
		allowance, silence, expected time.Duration
		isUp                         bool
	}{
		"not saturated":        {0, time.Second / 2, maxLatency, true},
		"within the allowance": {time.Second, time.Second / 2, 0, true},
		"beyond the allowance": {time.Second, 2 * time.Second, maxLatency, true},
		"ended":                {time.Second, 0, maxLatency, false},
	} {
		now := time.Unix(1, 0)
		s := replicaSet{host: &Host{tickAt: now.Add(TickInterval), tickCount: int(test.silence / TickInterval)}}
		s.links[1] = link{last: probe{loadAllowance: test.allowance}, heardAt: now.Add(-test.silence), isUp: test.isUp}
		if latency := s.getLatency(1); latency != test.expected {
			t.Errorf("%s: the latency is %v, expected %v", name, latency, test.expected)
		}
	}
}
