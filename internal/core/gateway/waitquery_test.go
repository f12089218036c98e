package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// The round trip is 350 ms, and every other checkout waits behind a decline. Each client gives up before its answer.
func TestTimeoutsAfterConfirmationsShedNothing(t *testing.T) {
	m := newQueueModel()
	m.latency = 700 * time.Millisecond
	firstID := m.gateway.firstID
	var submissions []*Submission
	for millisecond := range 1500 {
		submissions = append(submissions, m.submitCheckouts(1))
		if m.countsByCode[schema.Overloaded] > 0 {
			t.Fatalf("the gateway shed a checkout at %d ms", millisecond)
		}
		if millisecond >= 350 && millisecond%2 == 0 {
			m.gateway.answerWaitQuery(rpc.WaitQuery{RequestID: firstID + uint64(millisecond-350)})
		}
		if millisecond >= 500 {
			submissions[millisecond-500].IsCancelled.Store(true)
		}
		m.run(time.Millisecond, 0, 100)
	}
}

// The round trip is 800 ms, and the leader is idle. Every other client gives up after 500 ms, and the others wait.
func TestLongRoundTripShedsCheckoutsAsExpected(t *testing.T) {
	m := newQueueModel()
	m.latency = 800 * time.Millisecond
	var submissions []*Submission
	shedCount := 0
	for millisecond := range 5000 {
		submissions = append(submissions, m.submitCheckouts(1))
		shedCount += m.countsByCode[schema.Overloaded]
		if millisecond >= 500 && millisecond%2 == 0 {
			submissions[millisecond-500].IsCancelled.Store(true)
		}
		if m.run(time.Millisecond, 0, 100); millisecond < 800 && shedCount > 0 {
			t.Fatalf("the gateway shed a checkout at %d ms, before any late answer", millisecond)
		}
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, shedCount > 0, "the gateway shed %d of %d checkouts", shedCount, len(submissions))
}
