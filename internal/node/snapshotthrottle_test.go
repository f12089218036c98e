package node

import (
	"testing"
	"time"
)

func TestSnapshotsUseOnlyIdleTimeOrLowerLimit(t *testing.T) {
	const writeSize = 256 << 10
	var isContended bool
	throttle := &snapshotThrottle{coreCount: 1, isContended: func(time.Time) bool { return isContended }}
	now := time.Unix(1000, 0)
	for _, phase := range []struct {
		name             string
		isContended      bool
		pause, duration  time.Duration
		minRate, maxRate float64
	}{
		{"the first second at a peak", true, 0, time.Second, firstSnapshotRate, 1.1 * firstSnapshotRate},
		{"a lasting peak", true, 0, snapshotRampTime, firstSnapshotRate, lastingSnapshotRate},
		{"a repetition", true, time.Second, time.Second, 0.99 * lastingSnapshotRate, 1.01 * lastingSnapshotRate},
		{"an idle node", false, 2 * snapshotResetTime, 2 * time.Second, 1 << 30, maxSnapshotRate},
		{"the start of a peak", true, 0, time.Second, firstSnapshotRate, maxSnapshotRate / 5},
		{"its next second", true, 0, time.Second, firstSnapshotRate, 1.5 * firstSnapshotRate},
	} {
		isContended, now = phase.isContended, now.Add(phase.pause)
		byteCount := 0
		for endTime := now.Add(phase.duration); now.Before(endTime); byteCount += writeSize {
			now = throttle.scheduleWrite(now, writeSize)
		}
		if rate := float64(byteCount) / phase.duration.Seconds(); rate < phase.minRate || rate > phase.maxRate {
			t.Errorf("%s: the rate is %.0f bytes/s, expected %.0f to %.0f", phase.name, rate, phase.minRate, phase.maxRate)
		}
	}
}
