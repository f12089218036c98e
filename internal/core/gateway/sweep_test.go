package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// newBacklog returns a gateway whose leader is busy: all its calls are overdue, and none is lost. Their requests lie
// in memory like those of a node's pool.
func newBacklog(callCount int) (*Gateway, []*Submission) {
	type pooledRequest struct {
		Submission
		callArray [1]Call
		text      [400]byte
	}
	m := newQueueModel()
	g := m.gateway
	g.round.requester = rpc.NewRequester(message.Outbox{Sender: senderFunc(func(message.Message) {})}, rand.New(rand.NewPCG(1, 1)))
	requests, submissions := make([]pooledRequest, callCount), make([]*Submission, callCount)
	for i, index := range rand.New(rand.NewPCG(1, 1)).Perm(callCount) {
		r := &requests[index]
		r.text[0] = byte(schema.Checkout)
		r.callArray[0].Request = r.text[:64]
		r.Calls, r.Timeout, r.OnDone, submissions[i] = r.callArray[:], DefaultTimeout, func() {}, &r.Submission
	}
	g.Receive(m.now, message.Message{Event: submissions})
	g.setTime(m.now.Add(400 * time.Millisecond))
	for priority := range g.groups[0].flows {
		g.groups[0].flows[priority].answeredAt = g.now
	}
	return g, submissions
}

func TestSweepReadsOnlyCancelledSubmissionsOfBacklog(t *testing.T) {
	const callCount, cancelledIndex = 1000, 700
	g, submissions := newBacklog(callCount)
	for _, p := range g.listPending() {
		if p.submission != submissions[cancelledIndex] {
			p.submission, p.call.Request = nil, nil // A read would panic.
		}
	}
	g.sweepCalls()
	submissions[cancelledIndex].IsCancelled.Store(true)
	g.sweepCalls()
	if code := submissions[cancelledIndex].Calls[0].Response.Code; g.pendingCount != callCount-1 || code != schema.Unavailable {
		t.Errorf("%d calls are pending and the cancelled one has %v, expected %d and %v", g.pendingCount, code, callCount-1, schema.Unavailable)
	}
}

func BenchmarkSweepOfBacklog(b *testing.B) {
	const callCount = 200_000
	g, _ := newBacklog(callCount)
	for b.Loop() {
		g.sweepCalls()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/callCount, "ns/call")
}
