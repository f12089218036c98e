package httpclient

import (
	"math"
	"time"
)

const (
	// A host has up to maxHTTP1Dials dials in progress while it has fewer connections than its demand, and otherwise
	// minHTTP1Dials: requests then wait because the server is slow, and handshakes would slow it further (journal/go-client.md).
	minHTTP1Dials, maxHTTP1Dials = 2, 8
	// initialHTTP1Dials, plus one per open connection, keeps the first handshakes from sharing the server with many others.
	initialHTTP1Dials = 8
	// minDemandWindow is the p99 of a healthy cluster.
	minDemandWindow = StallThreshold / 2
	// baseLatency rises by at most 1/baseLatencyRiseDivisor of the elapsed time, so that it excludes queueing and stalls.
	baseLatencyRiseDivisor = 100
)

// connectionDemand estimates the HTTP/1.1 connections that a host needs. By Little's law that is the number of requests
// which start within one response time.
type connectionDemand struct {
	// recentRequestCount decays exponentially, over a window of twice baseLatency.
	recentRequestCount float64
	// baseLatency is the least recent mean latency of a sweep, or 0 before the first response.
	baseLatency, updatedAt time.Duration
}

// updateWindow runs at each sweep. meanLatency is 0 if there was no response.
func (d *connectionDemand) updateWindow(now, meanLatency time.Duration) {
	elapsed := min(now-d.updatedAt, minDemandWindow) // An idle client does not sweep.
	d.updatedAt = now
	if d.baseLatency == 0 {
		d.baseLatency = meanLatency
	} else if meanLatency > 0 {
		d.baseLatency = min(meanLatency, d.baseLatency+elapsed/baseLatencyRiseDivisor)
	}
	d.recentRequestCount *= math.Exp(-float64(elapsed) / float64(max(2*d.baseLatency, minDemandWindow)))
}

func (d *connectionDemand) getDialLimit(connectionCount int) int {
	return min(max(int(d.recentRequestCount)-connectionCount, minHTTP1Dials), initialHTTP1Dials+connectionCount, maxHTTP1Dials)
}
