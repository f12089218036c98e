package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func TestFirstCallAtIsolatedNodeWaitsForTimeoutAsExpected(t *testing.T) {
	m := newQueueModel()
	m.gateway.Receive(m.now, message.Message{Event: message.IsolationChanged{IsIsolated: true}})
	m.run(time.Second, 0, 0)
	m.submitCheckouts(1)
	if m.run(DefaultTimeout+time.Second, 0, 0); m.countsByCode[schema.Unavailable] != 1 {
		t.Fatalf("the results are %v, expected one of code unavailable", m.countsByCode)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, m.maxLatency > time.Second, "the call failed after %v", m.maxLatency)
}
