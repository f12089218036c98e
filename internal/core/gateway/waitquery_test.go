package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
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
func TestLongRoundTripShedsNothing(t *testing.T) {
	m := newQueueModel()
	m.latency = 800 * time.Millisecond
	var submissions []*Submission
	for millisecond := range 5000 {
		submissions = append(submissions, m.submitCheckouts(1))
		if m.countsByCode[schema.Overloaded] > 0 {
			t.Fatalf("the gateway shed a checkout at %d ms", millisecond)
		}
		if millisecond >= 500 && millisecond%2 == 0 {
			submissions[millisecond-500].IsCancelled.Store(true)
		}
		m.run(time.Millisecond, 0, 100)
	}
}

func TestWaitQueryIsConfirmedOnlyByClientProbe(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		m, probe := newQueueModel(), new(ClientProbe)
		m.latency = time.Second
		requestID := m.gateway.firstID
		m.submitCheckouts(1).ProbeClient = func() *ClientProbe { return probe }
		m.gateway.answerWaitQuery(rpc.WaitQuery{RequestID: requestID})
		m.run(10*time.Millisecond, 0, 100)
		if m.gateway.findPending(requestID).livenessCheckedAt != 0 {
			t.Fatal("the gateway confirmed the client before the end of its probe")
		}
		probe.Finish(isConfirmed)
		m.run(10*time.Millisecond, 0, 100)
		if isChecked := m.gateway.findPending(requestID).livenessCheckedAt != 0; isChecked != isConfirmed || len(m.gateway.probedQueries) > 0 {
			t.Errorf("after the result %t, the confirmation is %t and %d queries wait", isConfirmed, isChecked, len(m.gateway.probedQueries))
		}
	}
}
