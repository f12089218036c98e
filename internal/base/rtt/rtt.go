// Package rtt derives timeouts from measured round trips, as RFC 6298 does.
package rtt

import "time"

// Estimator smooths round-trip times. Its zero value has no sample.
type Estimator struct{ mean, deviation time.Duration }

// Observe adds a sample. An answer to a message that was sent twice is none, because it may belong to either copy.
func (e *Estimator) Observe(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/2
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// GetMean returns 0 before the first sample.
func (e *Estimator) GetMean() time.Duration { return e.mean }

// GetTimeout returns the time after which an answer is overdue. It is at least twice the mean, because the samples of
// one batch are equal and hide the deviation.
func (e *Estimator) GetTimeout(minTimeout, maxTimeout time.Duration) time.Duration {
	return min(max(e.mean+max(4*e.deviation, e.mean), minTimeout), maxTimeout)
}
