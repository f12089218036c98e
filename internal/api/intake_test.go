package api

import (
	"bufio"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func (f *fixture) countWaitingBatches() (count int) {
	for _, w := range f.server.workers {
		w.loop.Call(func() { count += len(w.waitingBatches) })
	}
	return count
}

func TestFloodedGatewayLeavesBatchesUndecoded(t *testing.T) {
	for name, test := range map[string]struct {
		endFlood           func(*fixture, net.Conn)
		expectedStatusCode int
		expectedCallCount  int64
	}{
		"admitted":  {func(f *fixture, _ net.Conn) { f.backend.isFlooded.Store(false) }, 200, 2},
		"shed":      {func(f *fixture, _ net.Conn) { f.backend.isOverloaded.Store(true) }, 429, 0},
		"cancelled": {func(f *fixture, conn net.Conn) { requireNoError(f.t, conn.Close()) }, 0, 0},
		"expired": {func(f *fixture, _ net.Conn) {
			for _, w := range f.server.workers {
				w.loop.Call(func() { w.runWaitingBatches(time.Now().Add(time.Minute)) })
			}
		}, 503, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, body := newFixture(t, respondWithCommit), formatBatch("a", "b")
			f.backend.isFlooded.Store(true)
			conn := f.dial()
			_, err := io.WriteString(conn, formatRawRequest("POST /v1/checkouts/batch", f.tokens.Admin[0], len(body), body))
			requireNoError(t, err)
			waitUntil(t, "the batch waits", func() bool { return f.countWaitingBatches() == 1 })
			test.endFlood(f, conn)
			waitUntil(t, "the batch stops waiting", func() bool { return f.countWaitingBatches() == 0 })
			if test.expectedStatusCode != 0 {
				requireNoError(t, expectRawResponse(bufio.NewReader(conn), test.expectedStatusCode, ""))
			}
			waitUntil(t, "its reservation is released", func() bool { return f.server.bufferedBytes.Load() == 0 })
			expectEqual(t, "calls", test.expectedCallCount, f.backend.callCount.Load())
			for _, w := range f.server.workers {
				w.loop.Call(func() { expectEqual(t, "unstarted work", 0, w.unstartedWork) })
			}
		})
	}
}

func TestUnstartedWorkCoversAllChunksOfBatch(t *testing.T) {
	const size = 3*maxBodySize + 100
	f, submissions := newFixture(t, respondWithCommit), make(chan *gateway.Submission, 1)
	f.backend.diverted.Store(&submissions)
	_, err := io.WriteString(f.dial(), formatRawRequest("POST /v1/checkouts/batch", f.tokens.Admin[0], size, padBody(formatBatch("a", "b"), size)))
	requireNoError(t, err)
	submission, unstartedWork := <-submissions, admission.Work(0)
	for _, w := range f.server.workers {
		w.loop.Call(func() { unstartedWork += w.unstartedWork })
	}
	expectEqual(t, "unstarted work", size, unstartedWork)
	f.backend.answerCalls(submission.Calls)
	submission.OnDone()
}

func TestReadThrottleResumesAtItsRateAfterLongIteration(t *testing.T) {
	const readSize = largeRequestBytes / 8
	throttle, now := readThrottle{bytesPerSecond: readSize, burstBytes: largeRequestBytes}, time.Unix(1000, 0)
	for range 8 + 20 {
		throttle.countRead(&connection{}, readSize, now)
	}
	throttle.resumeNext(throttle.emptyUntil)
	expectEqual(t, "paused connections when the bucket has tokens again", 19, len(throttle.paused))
	throttle.resumeNext(throttle.emptyUntil.Add(10 * time.Second))
	expectEqual(t, "paused connections after the duration of ten reads", 9, len(throttle.paused))
}

func TestRefusalThrottleKeepsSomeConnectionsCurrent(t *testing.T) {
	const readSize, connectionCount = largeReadSize, 8
	throttle, now := readThrottle{bytesPerSecond: 2 * readSize, resumesNewest: true}, time.Unix(1000, 0)
	connections, readCounts := make([]connection, connectionCount), make([]int, connectionCount)
	for range 100 { // Each connection has one read per second.
		for i := range connections {
			if !connections[i].isThrottled {
				throttle.countRead(&connections[i], readSize, now)
				readCounts[i]++
			}
		}
		now = now.Add(time.Second)
		throttle.resumeNext(now)
	}
	if slices.Max(readCounts) < 90 || slices.Min(readCounts) > 5 {
		t.Errorf("the connections had %v of 100 reads, expected nearly all or none each", readCounts)
	}
}

func TestAvailabilityLookupNeitherWaitsNorIsShedWithBatches(t *testing.T) {
	f := newFixture(t, func(layout.GroupID, *schema.Request) schema.Response {
		return schema.Response{Body: new(schema.PageBuilder).Finish(nil, false)}
	})
	f.backend.isFlooded.Store(true)
	f.send("POST /v1/lookups/availability", `{"names":["tent"]}`).expectResponse(200)
	f.backend.isOverloaded.Store(true)
	f.send("POST /v1/lookups/availability", `{"names":["tent"]}`).expectResponse(200)
}
