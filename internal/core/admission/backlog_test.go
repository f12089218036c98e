package admission

import (
	"slices"
	"testing"
	"time"
)

func TestInputBacklogShedsOnlyWhileItLasts(t *testing.T) {
	const requestCount = 10 * sampleCount
	var backlog InputBacklog
	now := time.Unix(1000, 0)
	for i, step := range []struct {
		elapsed           time.Duration
		hasMoreInput      bool
		expectedShedCount int
	}{
		{0, true, 0}, {maxBacklogDuration / 2, true, 0}, {maxBacklogDuration / 2, true, requestCount - sampleCount},
		{time.Millisecond, false, 0}, {time.Second, true, 0},
	} {
		now = now.Add(step.elapsed)
		backlog.ObserveRead(now, step.hasMoreInput)
		shedCount := 0
		for range requestCount {
			if backlog.IsShedding() {
				shedCount++
			} else {
				backlog.ObserveWrite(false)
			}
		}
		if shedCount != step.expectedShedCount {
			t.Errorf("read %d shed %d requests, expected %d", i, shedCount, step.expectedShedCount)
		}
	}
}

func TestInputBacklogShedsRestOfReadAfterConsecutiveRefusals(t *testing.T) {
	var backlog InputBacklog
	for i := range 3 * sampleCount {
		backlog.ObserveWrite(i%sampleCount != 0)
		if backlog.IsShedding() {
			t.Fatalf("it sheds after write %d, although one in %d is admitted", i, sampleCount)
		}
	}
	backlog.ObserveWrite(true)
	if !backlog.IsShedding() {
		t.Errorf("it does not shed after %d consecutive refusals", sampleCount)
	}
	backlog.ObserveRead(time.Unix(1000, 0), false)
	if backlog.IsShedding() {
		t.Error("it sheds the first write of the next read")
	}
}

func TestLateReadsAdmitTheirWritesTogether(t *testing.T) {
	var backlog InputBacklog
	now := time.Unix(1000, 0)
	backlog.ObserveRead(now.Add(-maxBacklogDuration), true)
	backlog.ObserveRead(now, true)
	var admittedCounts []int
	for range 2 * lateReadPeriod {
		backlog.ObserveRead(now, true)
		count := 0
		for ; !backlog.IsShedding(); count++ {
			backlog.ObserveWrite(false)
		}
		if count > 0 {
			admittedCounts = append(admittedCounts, count)
		}
	}
	if expected := []int{lateReadPeriod * sampleCount, lateReadPeriod * sampleCount}; !slices.Equal(admittedCounts, expected) {
		t.Errorf("the reads admitted %v writes, expected %v", admittedCounts, expected)
	}
}
