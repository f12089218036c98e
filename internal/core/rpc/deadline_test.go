package rpc

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/steppedclock"
)

func TestDeadlineIgnoresStepsOfWallClock(t *testing.T) {
	sentAt := time.Now()
	request := Request{Deadline: NewTimestamp(sentAt.Add(time.Second))}
	for _, step := range []time.Duration{-120 * time.Second, -3 * time.Second, 0, 120 * time.Second} {
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			if remaining := request.GetRemainingTime(steppedclock.StepWallClock(sentAt.Add(delay), step)); remaining != time.Second-delay {
				t.Errorf("after a delay of %v and a step of %v, %v remain, expected %v", delay, step, remaining, time.Second-delay)
			}
		}
	}
}

func TestDeadlineInClockOfEarlierProcessHasPassed(t *testing.T) {
	now := time.Now()
	request := Request{Deadline: NewTimestamp(now.Add(120 * time.Second))}
	if remaining := request.GetRemainingTime(now); remaining >= 0 {
		t.Errorf("%v remain, expected a negative time", remaining)
	}
}
