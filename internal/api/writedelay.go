package api

import (
	"slices"
	"sync/atomic"
	"time"
)

// After a stall, HTTP/1.1 clients that time out ask for far more connections than their load needs. Once a node's writes queue,
// further ones only lengthen that queue, and their handshakes take the CPU time that would drain it
// (journal/decisions/overload/connection-storms.md).

const (
	// stormHandshakeInterval separates the handshakes while writes queue and clients time out.
	stormHandshakeInterval = 10 * time.Millisecond
	// Pacing lasts up to maxPacingDuration, and starts again only after its conditions were absent for pacingResetInterval.
	maxPacingDuration, pacingResetInterval = 4 * time.Second, 3 * time.Second
	// minWriteQueueDelay is the mean latency above the base at which writes count as queued.
	minWriteQueueDelay = 100 * time.Millisecond
	// The base rises by 1/baseDriftDivisor of the elapsed time, so that a lasting latency, such as a slow disk's, gets its connections.
	baseDriftDivisor = 50
)

// writeDelay samples the latency of a worker's HTTP/1.1 writes.
type writeDelay struct {
	// These are the verdicts on the last sample, for any goroutine.
	isQueueing, hasTimeouts atomic.Bool

	startedAt                  time.Time
	totalLatency               time.Duration
	writeCount, cancelledCount int
	// base is the lowest recent mean, or 0.
	base time.Duration
}

// observeWrite takes the latency only of a write that its group has answered. One group's outage says nothing about capacity.
func (d *writeDelay) observeWrite(latency time.Duration, isAnswered, isCancelled bool) {
	if isAnswered {
		d.totalLatency += latency
		d.writeCount++
	}
	if isCancelled {
		d.cancelledCount++
	}
}

func (d *writeDelay) sampleDelay(now time.Time) {
	elapsed := now.Sub(d.startedAt)
	if elapsed < loadSampleInterval {
		return
	}
	mean := d.totalLatency / time.Duration(max(d.writeCount, 1))
	if d.base == 0 {
		d.base = mean
	} else if mean > 0 {
		d.base = min(d.base+elapsed/baseDriftDivisor, mean)
	}
	d.isQueueing.Store(mean > d.base+minWriteQueueDelay)
	d.hasTimeouts.Store(10*d.cancelledCount > d.writeCount)
	d.startedAt, d.totalLatency, d.writeCount, d.cancelledCount = now, 0, 0, 0
}

// needsSlowHandshakes ignores a worker without connections, which takes no samples. A short accept queue also shows timeouts.
func needsSlowHandshakes(workers []*worker, isAcceptQueueShort bool) bool {
	return slices.ContainsFunc(workers, func(w *worker) bool {
		return w.writeDelay.isQueueing.Load() && (isAcceptQueueShort || w.writeDelay.hasTimeouts.Load()) && w.assignedCount.Load() > 0
	})
}

// handshakePacer limits pacing, which itself shortens the accept queue and causes timeouts if clients have no keep-alive.
// Only the listener's goroutine uses it.
type handshakePacer struct {
	isCPUContended          func(now time.Time) bool
	startedAt, lastNeededAt time.Time
}

// allowPacing is called for each handshake for which needsSlowHandshakes is true.
func (p *handshakePacer) allowPacing(now time.Time) bool {
	if p.isCPUContended == nil || !p.isCPUContended(now) {
		return false
	}
	if now.Sub(p.lastNeededAt) >= pacingResetInterval {
		p.startedAt = now
	}
	p.lastNeededAt = now
	return now.Sub(p.startedAt) < maxPacingDuration
}
