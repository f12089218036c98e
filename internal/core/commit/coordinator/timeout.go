package coordinator

import "time"

const (
	// attemptTimeout bounds how long an unreachable participant keeps reservations at the others, unless it was slow before.
	attemptTimeout    = time.Second
	maxAttemptTimeout = 30 * time.Second
	// latencyFactor allows for a batch that waits for the previous one's log write, and for variation.
	latencyFactor = 3
	// queueLatencyFactor allows for a queued attempt's stages and for three generations of reservations, of two latencies each.
	queueLatencyFactor = 10
	// backlogFactor extends the timeout while a participant answers earlier batches. An abort and a retry would add to its backlog.
	backlogFactor = 5
)

// voteTimer derives the timeout of attempts from the latency of one batch at a time. Unlike the round trip, that includes
// resent batches, which all batches of a slow participant are.
type voteTimer struct {
	// number is 0 between samples.
	number  uint64
	sentAt  time.Time
	latency time.Duration
}

func (v *voteTimer) observeSend(now time.Time, number uint64) {
	if v.number == 0 {
		v.number, v.sentAt = number, now
	}
}

// observeAnswer bounds the sample, so that an outage lengthens the timeout by only one step.
func (v *voteTimer) observeAnswer(now time.Time, number uint64) {
	if number == v.number {
		v.number, v.latency = 0, min(now.Sub(v.sentAt), v.getTimeout())
	}
}

func (v *voteTimer) getTimeout() time.Duration {
	return min(max(latencyFactor*v.latency, attemptTimeout), maxAttemptTimeout)
}

func (a *attempt) isExpired(now time.Time) bool {
	age, longestTimeout, queueTimeout := now.Sub(a.startedAt), attemptTimeout, attemptTimeout
	for i := range a.legs {
		leg := &a.legs[i]
		timeout := leg.stream.voteTimer.getTimeout()
		if age >= timeout && leg.isSent && leg.verdict == 0 && now.Sub(leg.stream.progressAt) >= timeout/2 {
			return true
		}
		longestTimeout, queueTimeout = max(longestTimeout, timeout), max(queueTimeout, queueLatencyFactor*leg.stream.voteTimer.latency)
	}
	isAbandoned := now.Sub(a.transaction.deadline) > resendGracePeriod
	return age >= backlogFactor*longestTimeout || age >= longestTimeout && isAbandoned || age >= queueTimeout && a.isQueued() // A commit.Dequeued reply is never resent.
}

func (l *leader) abortExpiredAttempts(now time.Time) {
	for _, a := range l.attempts {
		switch {
		case a == nil || a.phase != voting:
		case now.Sub(a.startedAt) < attemptTimeout || l.hold.isActive():
			return
		case a.isExpired(now):
			l.concludeAttempt(a, abortAttempt)
		}
	}
}
