package httpclient

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func waitUntil(t *testing.T, h *Host, condition func() bool) {
	t.Helper()
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(time.Millisecond) {
		h.mutex.Lock()
		isMet := condition()
		h.mutex.Unlock()
		if isMet {
			return
		}
	}
	t.Fatal("the condition is not met after a minute")
}

// startPingedHost returns a host with exchangeCount exchanges in progress, and its spare connection. The test sweeps it.
func startPingedHost(t *testing.T, listener net.Listener, exchangeCount int) *Host {
	h := (&Pool{DisableHTTP2: true, DialTimeout: time.Hour, MaxConnections: 100}).NewHost("http", listener.Addr().String())
	t.Cleanup(h.Close)
	h.EnablePings("/ping")
	for range exchangeCount {
		sendRequest(t.Context(), h, getRequest)
	}
	waitUntil(t, h, func() bool {
		h.dialForWaiting()
		return len(h.waiting) == 0 && h.dialCount == 0 && len(h.idle) == len(h.http1Connections)-exchangeCount
	})
	return h
}

func TestPausedHTTP1ServerGetsNoFurtherConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	h := startPingedHost(t, listener, 20)
	for range pingDelay / SweepInterval {
		h.Sweep(Now())
	}
	connectionCount := h.pool.connectionCount.Load()
	for range 50 {
		sendRequest(t.Context(), h, getRequest)
	}
	if activity := h.Sweep(Now()); !activity.IsPingOverdue || h.pool.connectionCount.Load() != connectionCount || h.GetQueueRatio() == 0 {
		t.Errorf("got IsPingOverdue %t, %d connections and the queue ratio %d, expected true, %d and more than 0",
			activity.IsPingOverdue, h.pool.connectionCount.Load(), h.GetQueueRatio(), connectionCount)
	}
}

func TestStalledHTTP1ServerThatAnswersPingsIsNotSilent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/ping" {
			<-r.Context().Done()
		}
	}))
	t.Cleanup(server.Close)
	h := startPingedHost(t, server.Listener, 20)
	for range 2 * maxSilence / SweepInterval {
		if activity := h.Sweep(Now()); activity.IsPingOverdue || activity.MeanLatency != 0 {
			t.Fatalf("got %+v, expected no overdue ping and no latency", activity)
		}
		waitUntil(t, h, func() bool { return !h.isPingPending && len(h.idle) > 0 })
	}
}
