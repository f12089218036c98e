package httpclient

import (
	"net/http"
	"sync/atomic"
	"time"
)

// HTTP/1.1 has no PING frame, so a host with many exchanges keeps one connection idle, and sends a request on it when no
// response arrives. A paused server's kernel still accepts connections, and would otherwise get all that the pool has.

// minPingedCount is the number of exchanges that justifies a ping. Fewer just time out.
const minPingedCount = 8

// pingState is guarded by the host's mutex, except for dialDuration.
type pingState struct {
	// ping has no Handler unless EnablePings has run.
	ping          Exchange
	isPingPending bool
	// silence is the time without a response, counted in sweeps. It exceeds pingDelay only while a ping is pending.
	silence time.Duration
	// dialDuration is that of the last successful dial, which bounds the round trip.
	dialDuration atomic.Int64
}

// EnablePings precedes the first Send. Any response to a GET of path counts.
func (h *Host) EnablePings(path string) {
	h.ping = Exchange{Request: Request{Method: http.MethodGet, Path: []byte(path)}, Handler: pingHandler{h}, Timeout: h.pool.DialTimeout}
}

// countSpareConnections returns the number of idle connections that no other exchange may take. The caller holds the mutex.
func (h *Host) countSpareConnections() int {
	if h.ping.Handler != nil && len(h.http1Connections) > minPingedCount {
		return 1
	}
	return 0
}

// awaitsPing requires the mutex.
func (h *Host) awaitsPing() bool { return h.isPingPending && h.silence >= pingDelay }

// advanceSilence returns the connection on which the caller must send h.ping, or nil. The caller holds the mutex.
func (h *Host) advanceSilence(s *sweep) (spare *http1Connection) {
	busyCount := len(h.http1Connections) - len(h.idle)
	switch {
	case s.latency.count > 0 || busyCount == 0:
		h.silence = 0
	case h.isPingPending || h.silence < pingDelay && busyCount >= minPingedCount:
		h.silence += SweepInterval
	}
	s.activity.IsPingOverdue, s.isHTTP1Silent = h.silence > pingDelay, h.silence >= maxSilence+time.Duration(h.dialDuration.Load())
	if h.silence < pingDelay || h.isPingPending || h.ping.Handler == nil || len(h.idle) == 0 {
		return nil
	}
	h.isPingPending, h.ping.StartedAt = true, s.now
	return h.takeIdleConnection()
}

type pingHandler struct{ host *Host }

func (p pingHandler) HandleResponse(_ Response, err error) {
	h := p.host
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isPingPending = false; err == nil {
		h.silence = 0
	}
	h.dialForWaiting()
}

func (pingHandler) HandleStall(bool) error { return nil }
