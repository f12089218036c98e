package retrybudget

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// testCall is its own deadline.
type testCall time.Duration

func (c testCall) GetDeadline() time.Duration { return time.Duration(c) }
func (c testCall) IsCancelled() bool          { return false }

func TestBudgetReleasesByAgeAtTheRateOfAnswers(t *testing.T) {
	const callsPerTick = int(tickCredit / retryCost)
	calls := make([]testCall, 100*callsPerTick)
	for i := range calls {
		calls[i] = testCall(time.Hour + time.Duration(i))
	}
	var budget Budget[testCall]
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(calls)) {
		budget.Add(0, calls[i], Failure{AttemptCount: 1, IsShed: true})
	}
	for _, tick := range []struct{ answerCount, attemptCount, expectedExtraCount int }{{0, 0, 0}, {40, 1, 10}, {40, 2, 40}, {0, 0, 0}} {
		for range tick.answerCount {
			budget.RecordAnswer(tick.attemptCount)
		}
		expected := calls[:callsPerTick+tick.expectedExtraCount]
		if actual, _ := budget.TakeCalls(time.Minute, 1, false); !slices.Equal(actual, expected) {
			t.Fatalf("%+v: %d calls were released, expected exactly the oldest %d", tick, len(actual), len(expected))
		}
		calls = calls[len(expected):]
	}
	if retried, ended := budget.TakeCalls(2*time.Hour, 1, false); len(retried) > 0 || !slices.Equal(ended, calls) {
		t.Fatalf("%d calls were retried and %d ended after their deadline, expected 0 and %d", len(retried), len(ended), len(calls))
	}
}

func TestManyBudgetsShareTheirCreditWithoutAnswers(t *testing.T) {
	const budgetCount, tickCount, expectedCount = 46, 50, 4 * 1600
	retryCount := 0
	for range budgetCount {
		var budget Budget[testCall]
		for range 2000 {
			budget.Add(0, testCall(time.Hour), Failure{AttemptCount: 1})
		}
		for range tickCount {
			retried, _ := budget.TakeCalls(time.Minute, budgetCount, false)
			retryCount += len(retried)
		}
	}
	if retryCount > expectedCount || retryCount < expectedCount*9/10 {
		t.Errorf("%d calls were retried in a second, expected about %d", retryCount, expectedCount)
	}
}

func TestLastingBacklogIsRetriedAtTheRateOfItsArrivals(t *testing.T) {
	for arrivalCount, expected := range map[int]int{5: minRetryRate, 200: 200, 5000: 1600} {
		var budget Budget[testCall]
		for i := range 10_000 {
			budget.Add(0, testCall(time.Hour), Failure{AttemptCount: 1, HasWaited: i >= arrivalCount})
		}
		retryCount := 0
		for now := time.Duration(0); now < 3*time.Second; now += TickInterval {
			if retried, _ := budget.TakeCalls(now, 1, false); now >= 2*time.Second {
				retryCount += len(retried)
			}
		}
		if retryCount != expected {
			t.Errorf("after %d arrivals, the third second had %d retries, expected %d", arrivalCount, retryCount, expected)
		}
	}
}

// The server admits 1% less than the new calls, and sheds first attempts and retries alike.
func TestRetriesDisplaceFewNewCallsInSlightOverload(t *testing.T) {
	const newCountPerTick, capacityPerTick, tickCount = 2000, 1980, 300
	var budget Budget[testCall]
	for range 50 * newCountPerTick {
		budget.Add(0, testCall(time.Hour), Failure{AttemptCount: 1})
	}
	shedCount := 0
	for tick := range tickCount {
		now := time.Second + time.Duration(tick)*TickInterval
		retried, _ := budget.TakeCalls(now, 1, false)
		for attemptCount, count := range []int{1: newCountPerTick, 2: len(retried)} {
			answeredCount := count * capacityPerTick / (newCountPerTick + len(retried))
			for range answeredCount {
				budget.RecordAnswer(attemptCount)
			}
			for range count - answeredCount {
				budget.Add(now, testCall(time.Hour), Failure{AttemptCount: attemptCount, IsShed: true, HasWaited: attemptCount > 1})
				shedCount++
			}
		}
	}
	if percent := 100 * shedCount / (tickCount * newCountPerTick); percent > 10 {
		t.Errorf("%d attempts were shed per 100 new calls, expected at most 10", percent)
	}
}
