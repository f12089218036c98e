package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// In the order of arrival, every request of the next seconds would start after its client has given up.
func TestBacklogOfExpiredCallsDoesNotDelayNewOnes(t *testing.T) {
	const offeredRate, capacity, timeoutMilliseconds = 27, 30, 500
	m := newQueueModel()
	var submissions []*Submission
	run := func(milliseconds, capacity int) (answeredCount int) {
		for range milliseconds {
			submissions = append(submissions, m.submitCheckouts(offeredRate))
			if expired := len(submissions) - timeoutMilliseconds; expired >= 0 {
				submissions[expired].IsCancelled.Store(true)
			}
			m.run(time.Millisecond, 0, capacity)
			answeredCount += m.countsByCode[schema.OK]
		}
		return answeredCount
	}
	run(1000, capacity)
	run(800, 0)
	if actual, expected := run(1000, capacity), 850*capacity; actual < expected {
		t.Errorf("%d calls were answered in time in the second after the stall, expected at least %d", actual, expected)
	}
}

func TestOvertakenCallIsResentOnlyToAnotherNode(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		m := newQueueModel()
		if isLocal {
			m.gateway.self = leaderNode
		}
		m.run(time.Second, 1, 10)
		m.started = m.started[1:] // This call waits for a row.
		m.run(copyLifetime/2, 1, 10)
		if isResent := m.resendCount > 0; isResent == isLocal {
			t.Errorf("with isLocal %t, the call was resent %d times", isLocal, m.resendCount)
		}
	}
}

func TestGatewayWithoutLeaderBoundsItsPendingCalls(t *testing.T) {
	const maxPendingCount = 270_000
	m := newQueueModel()
	m.gateway.round.requester = rpc.NewRequester(message.Outbox{Sender: senderFunc(func(message.Message) {})}, rand.New(rand.NewPCG(1, 1)))
	m.run(time.Second, 400, 0)
	if count := m.gateway.CountPending(); count > maxPendingCount || m.earlyShedCount < 400_000-maxPendingCount {
		t.Errorf("%d calls are pending and %d were refused undecoded, expected at most %d pending", count, m.earlyShedCount, maxPendingCount)
	}
}

// 429 promises that the request stored nothing.
func TestShedCopyOfWriteThatPreviousLeaderMayHaveCommittedIsUnavailable(t *testing.T) {
	for _, code := range []schema.Code{schema.Overloaded, schema.Throttled} {
		for hasNewLeader, expectedCode := range map[bool]schema.Code{false: schema.Overloaded, true: schema.Unavailable} {
			m := newQueueModel()
			m.run(time.Second, 1, 10)
			m.run(time.Second, 0, 10)
			submission := m.submitCheckouts(1)
			m.run(time.Millisecond, 0, 0)
			if hasNewLeader {
				m.started = nil
				clear(m.isStarted)
				m.gateway.sendToNewLeader(0)
				m.run(time.Millisecond, 0, 0)
			}
			m.responder.RespondCode(m.started[0].caller, code)
			m.run(time.Millisecond, 0, 0)
			if actual := submission.Calls[0].Response.Code; actual != expectedCode {
				t.Errorf("with hasNewLeader %t, the leader's %v gave %v", hasNewLeader, code, actual)
			}
		}
	}
}
