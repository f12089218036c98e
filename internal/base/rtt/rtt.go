// Package rtt derives timeouts from measured round trips, as RFC 6298 does.
package rtt

import "time"

// Estimator smooths round-trip times. Its zero value has no sample.
type Estimator struct{ mean, deviation time.Duration }

// Observe adds a sample.
func (e *Estimator) Observe(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/2
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// GetMean returns the smoothed round-trip time, or 0 without a sample.
func (e *Estimator) GetMean() time.Duration { return e.mean }

// GetTimeout returns the time after which an answer is overdue. It is at least twice the mean, because the samples of
// one batch are equal and hide the deviation.
func (e *Estimator) GetTimeout(minTimeout, maxTimeout time.Duration) time.Duration {
	return min(max(e.mean+max(4*e.deviation, e.mean), minTimeout), maxTimeout)
}

// GetResendTimeout returns the time after which requests and batches are sent again. TCP repairs lost packets, so a resend
// is needed only after a broken connection. That comes with stalls, which is why the deviation does not count here.
func (e *Estimator) GetResendTimeout() time.Duration {
	const minTimeout, maxTimeout = 100 * time.Millisecond, time.Second
	return min(max(2*e.mean, minTimeout), maxTimeout)
}

// GetDeviation returns the mean deviation of the samples.
func (e *Estimator) GetDeviation() time.Duration { return e.deviation }
