package admission

import (
	"testing"
	"time"
)

func TestInputBacklogShedsLateReadsOnlyOnceTheyLast(t *testing.T) {
	var backlog InputBacklog
	var lateSince time.Time
	now := time.Unix(1000, 0)
	for _, step := range []struct {
		name         string
		elapsed, age time.Duration
		size         int
		isShed       bool
	}{
		{"the backlog of a pause", 0, 2 * time.Second, minBacklogBytes, false},
		{"its rest", MaxLateDuration / 2, 2 * time.Second, minBacklogBytes, false},
		{"a timely read", MaxLateDuration, 0, minBacklogBytes, false},
		{"a small late read", time.Second, time.Second, minBacklogBytes - 1, false},
		{"the first late read", time.Second, serviceTime, minBacklogBytes, false},
		{"a lasting backlog", MaxLateDuration, serviceTime, minBacklogBytes, true},
		{"its end", time.Millisecond, serviceTime / 2, minBacklogBytes, false},
		{"its return", time.Second, serviceTime, minBacklogBytes, true},
		{"its second end", time.Millisecond, 0, minBacklogBytes, false},
		{"a later pause", overloadMemory, time.Second, minBacklogBytes, false},
	} {
		now = now.Add(step.elapsed)
		if isShed := backlog.ShedRead(now, now.Add(-step.age), step.size, &lateSince); isShed != step.isShed {
			t.Errorf("ShedRead is %t for %s", isShed, step.name)
		} else if isShed {
			backlog.ObserveShedWrites(now)
		} else if !lateSince.IsZero() {
			backlog.ObserveLateStarts(now, maxBurstCount+1)
		}
	}
}

func TestInputBacklogServesBurstsHoweverLate(t *testing.T) {
	const readCount = 8
	var backlog InputBacklog
	var lateSince time.Time
	now := time.Unix(1000, 0)
	for burst := range 2 {
		now = now.Add(overloadMemory)
		for read := range readCount + 1 {
			now = now.Add(time.Second)
			if backlog.ShedRead(now, now.Add(-time.Second), minBacklogBytes, &lateSince) {
				t.Fatalf("read %d of burst %d is shed", read, burst)
			}
			backlog.ObserveLateStarts(now, maxBurstCount/readCount)
		}
	}
	if !backlog.ShedRead(now, now.Add(-time.Second), minBacklogBytes, &lateSince) {
		t.Errorf("a read after more than %d late requests is not shed", maxBurstCount)
	}
}

func TestInputBacklogOfPauseMayTakeHalfOfItsLength(t *testing.T) {
	const pause = 2 * time.Second
	var backlog InputBacklog
	var lateSince time.Time
	resumedAt := time.Unix(1000, 0)
	for elapsed := time.Duration(0); elapsed <= pause/2; elapsed += serviceTime {
		now := resumedAt.Add(elapsed)
		if isShed := backlog.ShedRead(now, resumedAt.Add(-pause), minBacklogBytes, &lateSince); isShed != (elapsed == pause/2) {
			t.Errorf("ShedRead is %t at %v after the pause", isShed, elapsed)
		}
		backlog.ObserveLateStarts(now, maxBurstCount)
	}
}
