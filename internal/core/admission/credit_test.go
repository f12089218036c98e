package admission

import (
	"testing"
	"time"
)

func TestIdleCreditShedsOneRequestSoonAfterLimit(t *testing.T) {
	var credit Credit
	now := time.Unix(1000, 0)
	credit.Limit(now, true)
	if !credit.ShedRequest(now) {
		t.Error("the first request is not shed")
	}
	if credit.ShedRequest(now) {
		t.Error("the second request is shed")
	}
	credit.Limit(now, true)
	if credit.ShedRequest(now.Add(ClientTimeout)) {
		t.Errorf("a request after %v is shed", ClientTimeout)
	}
}

func TestFloodedCreditAdmitsBatchesInProportionToAnswers(t *testing.T) {
	const batchWork, answerCount = minWindow, 1000
	var credit Credit
	now := time.Unix(1000, 0)
	admitBatches := func() (work Work) {
		for ; !credit.IsFlooded(0); work += batchWork {
			credit.Take(batchWork)
		}
		return work
	}
	if work := admitBatches(); work != minFloodWork {
		t.Errorf("without an answer, the admitted work is %d, expected %d", work, minFloodWork)
	}
	admittedWork := Work(0)
	for range answerCount {
		credit.Return(now, minCredit, 0, true)
		admittedWork += admitBatches()
	}
	if expected := intakeRatio * answerCount * minCredit; admittedWork > expected || admittedWork < expected-MaxBatchWork {
		t.Errorf("the answers admitted a work of %d, expected about %d", admittedWork, expected)
	}
}

func TestIdleCreditKeepsItsLimitUntilItExpires(t *testing.T) {
	var credit Credit
	now := time.Unix(1000, 0)
	credit.Limit(now, false)
	if credit.IsExhausted(0) || !credit.IsExhausted(minCredit) {
		t.Errorf("without pending work, the limit is not %d", minCredit)
	}
	if end := credit.ExpireLimit(now.Add(overloadMemory)); !end.IsZero() || credit.IsExhausted(minFloodWork) {
		t.Errorf("the limit lasts until %v", end)
	}
}

// runSaturatedCredit offers unlimited work to a server with a base latency and a capacity per second, and returns the last latency.
func runSaturatedCredit(credit *Credit, baseLatency time.Duration, capacity Work) (latency time.Duration) {
	const work = 128
	now := time.Unix(1000, 0)
	credit.Limit(now, false)
	for end := now.Add(20 * time.Second); now.Before(end) && !credit.ExpireLimit(now).IsZero(); {
		for !credit.IsExhausted(0) {
			credit.Take(work)
		}
		latency = max(baseLatency, time.Second*time.Duration(credit.pendingWork)/time.Duration(capacity))
		now = now.Add(latency * work / time.Duration(credit.pendingWork))
		credit.Return(now, work, latency, true)
	}
	return latency
}

func TestLimitSettlesAtTargetLatency(t *testing.T) {
	for _, test := range []struct {
		baseLatency, expectedLatency time.Duration
		capacity                     Work
	}{{10 * time.Millisecond, targetLatency, 8 << 20}, {2 * serviceTime, overloadFactor * serviceTime, 256 << 10}} {
		var credit Credit
		latency := runSaturatedCredit(&credit, test.baseLatency, test.capacity)
		if (latency-test.expectedLatency).Abs() > test.expectedLatency/10 || credit.limit == 0 {
			t.Errorf("%+v: the latency is %v with the limit %d", test, latency, credit.limit)
		}
	}
}

func TestLimitOfBatchesSettlesAtServiceTime(t *testing.T) {
	credit := Credit{HasBatches: true}
	if latency := runSaturatedCredit(&credit, 10*time.Millisecond, 8<<20); (latency - serviceTime).Abs() > serviceTime/10 {
		t.Errorf("the latency is %v, expected %v", latency, serviceTime)
	}
}

func TestLimitWithoutTimelyAnswersEnds(t *testing.T) {
	var credit Credit
	if runSaturatedCredit(&credit, ClientTimeout+serviceTime, 8<<20); credit.limit != 0 {
		t.Errorf("the limit is %d, expected none", credit.limit)
	}
}

func TestFirstLimitAfterShortStallAllowsMostOfUsualRate(t *testing.T) {
	const workPerMillisecond = 10 << 10
	var credit Credit
	now := time.Unix(1000, 0)
	for range 3000 {
		now = now.Add(time.Millisecond)
		credit.Take(workPerMillisecond)
		credit.Return(now, workPerMillisecond, time.Millisecond, true)
	}
	credit.Limit(now.Add(400*time.Millisecond), true)
	if usualWork := workPerMillisecond * Work(serviceTime.Milliseconds()); credit.limit < usualWork/2 || credit.limit > usualWork {
		t.Errorf("the limit is %d, expected 50 to 100%% of %d", credit.limit, usualWork)
	}
}

// A third of the requests wait for contended stock, and the others show that the leader has room.
func TestOvertakenRequestsDoNotLowerLimit(t *testing.T) {
	const work, waitingWork = 128, 4 * minWindow
	for _, isAnswered := range []bool{true, false} {
		var credit Credit
		now := time.Unix(1000, 0)
		credit.Take(minWindow + waitingWork)
		credit.Limit(now, true)
		now = now.Add(time.Second)
		for range waitingWork / work / 3 {
			now = now.Add(100 * time.Microsecond)
			credit.Return(now, 2*work, targetLatency, true)
			credit.Return(now, work, ClientTimeout, isAnswered)
		}
		if credit.limit < minWindow || credit.isIneffective {
			t.Errorf("with isAnswered %t, the limit is %d, expected at least %d; isIneffective is %t", isAnswered, credit.limit, minWindow, credit.isIneffective)
		}
	}
}

// Each of these limits is so small that its latency alone would double it in every round trip.
func TestGatewaysOfOneLeaderForwardFewRequestsThatItSheds(t *testing.T) {
	const work, capacityCount, roundCount = 128, 1500, 200
	credits, now := make([]Credit, 6), time.Unix(1000, 0)
	for i := range credits {
		credits[i].Limit(now, true)
	}
	shedCount := 0
	for range roundCount {
		counts, totalCount := make([]int, len(credits)), 0
		for i := range credits {
			for ; !credits[i].IsExhausted(0); counts[i]++ {
				credits[i].Take(work)
				totalCount++
			}
		}
		now = now.Add(serviceTime)
		for i, count := range counts {
			answeredCount := min(count, count*capacityCount/totalCount)
			for index := range count {
				if credits[i].Return(now, work, serviceTime, index < answeredCount); index >= answeredCount {
					credits[i].Limit(now, true)
					shedCount++
				}
			}
		}
	}
	if maxCount := capacityCount * roundCount / 8; shedCount > maxCount {
		t.Errorf("the leader shed %d requests, expected at most %d", shedCount, maxCount)
	}
}

// Replays and the calls to an idle group are answered early, however long the others wait.
func TestFastAnswersDoNotHideLatencyOfOthers(t *testing.T) {
	const work = 128
	var credit Credit
	now := time.Unix(1000, 0)
	credit.Take(8 * minWindow)
	credit.Limit(now, true)
	credit.limit, now = 4*minWindow, now.Add(time.Second)
	for range 100 {
		credit.Return(now, work, 20*time.Millisecond, true)
		credit.Return(now, 9*work, 2*targetLatency, true)
	}
	if credit.limit >= 4*minWindow {
		t.Errorf("the limit is %d, expected less than %d", credit.limit, 4*minWindow)
	}
}

func TestMassDropLeavesLimitForHalfOfUsualRate(t *testing.T) {
	const workPerMillisecond = 10 << 10
	var credit Credit
	now := time.Unix(1000, 0)
	for range 5000 {
		now = now.Add(time.Millisecond)
		credit.Take(workPerMillisecond)
		credit.Return(now, workPerMillisecond, time.Millisecond, true)
	}
	credit.Limit(now, true)
	credit.Take(credit.limit)
	credit.Return(now, credit.limit, 0, false)
	if expected := workPerMillisecond * Work(serviceTime.Milliseconds()) * 45 / 100; credit.limit < expected {
		t.Errorf("the limit is %d, expected at least %d", credit.limit, expected)
	}
}
