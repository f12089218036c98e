package twophase

import (
	"iter"
	"time"
)

const (
	// AttemptTimeout bounds how long an unreachable participant keeps reservations at the others, unless it was slow before.
	AttemptTimeout    = time.Second
	maxAttemptTimeout = 30 * time.Second
	// SweepInterval is the resolution of all timeouts.
	SweepInterval = 10 * time.Millisecond
	// MaxReservedWait bounds how long a concluded attempt keeps reservations while it waits, because reads of its rows wait too.
	MaxReservedWait = 50 * time.Millisecond
	// latencyFactor allows for a batch that waits for the previous one's log write, and for variation.
	latencyFactor = 3
	// queueLatencyFactor allows for variation and for three generations of reservations, of two latencies each.
	queueLatencyFactor = 10
	// drainLatencyFactor is those three generations.
	drainLatencyFactor = 6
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
	// steadyLatency is the lower of the last two samples, so that one outage does not raise it.
	steadyLatency time.Duration
}

func (v *voteTimer) observeSend(now time.Time, number uint64) {
	if v.number == 0 {
		v.number, v.sentAt = number, now
	}
}

// observeAnswer bounds the sample, so that an outage lengthens the timeout by only one step.
func (v *voteTimer) observeAnswer(now time.Time, number uint64) {
	if number == v.number {
		sample := min(now.Sub(v.sentAt), v.getTimeout())
		v.number, v.latency, v.steadyLatency = 0, sample, min(sample, v.latency)
	}
}

func (v *voteTimer) getTimeout() time.Duration {
	return min(max(latencyFactor*v.latency, AttemptTimeout), maxAttemptTimeout)
}

// EstimateVoteLatency returns the time that the slowest participant of a has recently taken for a vote.
func (a *Attempt) EstimateVoteLatency() (latency time.Duration) {
	for i := range a.Branches {
		latency = max(latency, a.Branches[i].Stream.voteTimer.latency)
	}
	return latency
}

// GetSteadyVoteLatency returns the time that the slowest participant has recently taken for a vote, without a single outage.
func (m *Manager) GetSteadyVoteLatency() (latency time.Duration) {
	for _, stream := range m.ListStreams() {
		latency = max(latency, stream.voteTimer.steadyLatency)
	}
	return latency
}

// getQueueTimeout is needed because a commit.Dequeued reply is never resent.
func (a *Attempt) getQueueTimeout() time.Duration {
	return max(AttemptTimeout, a.EstimateQueueWait())
}

// EstimateQueueWait returns the longest wait in a queue while no transaction is in doubt.
func (a *Attempt) EstimateQueueWait() time.Duration {
	return queueLatencyFactor * a.EstimateVoteLatency()
}

// getExpiryQueueTimeout leaves time for the vote and the commit within the CreditTimeout. With several groups, a reservation
// at one keeps its buyers undecided during the wait at another, so that wait lasts only as long as a queue needs to drain.
func (a *Attempt) getExpiryQueueTimeout() time.Duration {
	latency := a.EstimateVoteLatency()
	timeout := a.CreditTimeout - 2*latency
	if len(a.Branches) > 1 {
		timeout = min(timeout, drainLatencyFactor*latency)
	}
	return max(timeout, time.Millisecond)
}

// HasTimeForRetry reports whether an abort and another vote would end within the CreditTimeout of a.
func (a *Attempt) HasTimeForRetry(now time.Time) bool {
	return now.Sub(a.startedAt)+latencyFactor*a.EstimateVoteLatency() < a.CreditTimeout
}

// RestartTimeout follows each step of a, so that no number of stages and queues uses up the time of the next one.
func (a *Attempt) RestartTimeout(now time.Time) { a.progressAge = now.Sub(a.startedAt) }

// IsExpired reports whether a voting attempt must abort. isAbandoned means that no request waits for it.
func (a *Attempt) IsExpired(now time.Time, isAbandoned bool) bool {
	age, longestTimeout := now.Sub(a.startedAt)-a.progressAge, AttemptTimeout
	for i := range a.Branches {
		branch := &a.Branches[i]
		timeout := branch.Stream.voteTimer.getTimeout()
		if age >= timeout && branch.isSent && branch.Verdict == 0 && now.Sub(branch.Stream.progressAt) >= timeout/2 {
			return true
		}
		longestTimeout = max(longestTimeout, timeout)
	}
	return age >= backlogFactor*longestTimeout || age >= longestTimeout && isAbandoned || age >= a.getQueueTimeout() && a.IsQueued()
}

// ListOverdue yields the voting attempts that are old enough for IsExpired. The caller may conclude them.
func (m *Manager) ListOverdue(now time.Time) iter.Seq[*Attempt] {
	return func(yield func(*Attempt) bool) {
		for a := range m.ListVoting() {
			if now.Sub(a.startedAt) < AttemptTimeout || !yield(a) {
				return
			}
		}
	}
}

// RestartTimeouts gives every voting attempt its whole timeout again.
func (m *Manager) RestartTimeouts(now time.Time) {
	for a := range m.ListVoting() {
		a.startedAt, a.progressAge = now, 0
	}
}
