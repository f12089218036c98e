package admission

import (
	"testing"
	"time"
)

func TestIdleCreditShedsOneRequestSoonAfterLimit(t *testing.T) {
	var credit Credit
	now := time.Unix(1000, 0)
	credit.Limit(now)
	if !credit.ShedRequest(now) {
		t.Error("the first request is not shed")
	}
	if credit.ShedRequest(now) {
		t.Error("the second request is shed")
	}
	credit.Limit(now)
	if credit.ShedRequest(now.Add(clientTimeout)) {
		t.Errorf("a request after %v is shed", clientTimeout)
	}
}

func TestFloodedCreditAdmitsBatchesInProportionToAnswers(t *testing.T) {
	const batchWork, answerCount = minWindow, 1000
	var credit Credit
	now := time.Unix(1000, 0)
	admitBatches := func() (work Work) {
		for ; !credit.IsFlooded(0); work += batchWork {
			credit.Take(now, batchWork)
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

func TestOnlyTimelyAnswersRaiseLimitAfterTimeout(t *testing.T) {
	for latency, isExpected := range map[time.Duration]bool{maxTimelyLatency / 2: false, clientTimeout / 2: true} {
		var credit Credit
		now := time.Unix(1000, 0)
		credit.Take(now, minWindow)
		credit.ObserveTimeout(now, clientTimeout, true)
		credit.Return(now, minCredit, latency, true)
		if credit.IsExhausted(minCredit) != isExpected {
			t.Errorf("after an answer within %v IsExhausted is not %v", latency, isExpected)
		}
	}
}

func TestTimeoutsOfFewShoppersShedNothing(t *testing.T) {
	for pendingWork, isExpected := range map[Work]bool{minCredit / 2: false, 2 * minCredit: false, 4 * minCredit: true} {
		var credit Credit
		now := time.Unix(1000, 0)
		credit.Take(now, pendingWork)
		credit.ObserveTimeout(now, clientTimeout, true)
		if credit.ShedRequest(now) != isExpected {
			t.Errorf("with a pending work of %d, ShedRequest is not %v", pendingWork, isExpected)
		}
	}
}
