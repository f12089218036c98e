package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestBudgetReleasesByAgeAtTheRateOfAnswers(t *testing.T) {
	const callsPerTick = int(tickCredit / retryCost)
	owner, calls := new(Client), make([]*call, 100*callsPerTick)
	for i := range calls {
		calls[i] = &call{client: owner, deadline: time.Hour + time.Duration(i), attemptCount: 1}
		calls[i].exchange.Context = t.Context()
	}
	var budget retryBudget
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(calls)) {
		budget.add(0, calls[i], true)
	}
	for _, tick := range []struct{ answerCount, attemptCount, expectedExtraCount int }{{0, 0, 0}, {40, 1, 10}, {40, 2, 40}, {0, 0, 0}} {
		for range tick.answerCount {
			budget.recordAnswer(&call{attemptCount: tick.attemptCount})
		}
		expected := calls[:callsPerTick+tick.expectedExtraCount]
		if actual, _ := budget.takeCalls(time.Minute, false); !slices.Equal(actual, expected) {
			t.Fatalf("%+v: %d calls were released, expected exactly the oldest %d", tick, len(actual), len(expected))
		}
		calls = calls[len(expected):]
	}
	if retried, ended := budget.takeCalls(2*time.Hour, false); len(retried) > 0 || !slices.Equal(ended, calls) {
		t.Fatalf("%d calls were retried and %d ended after their deadline, expected 0 and %d", len(retried), len(ended), len(calls))
	}
}
