package twophase

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// busyAttemptCount is the concurrency from which a round lasts its pipeline's whole interval. Faster answers would otherwise make
// the rounds of a cluster in one zone use all of its CPU time (journal/decisions/performance/overlapping-rounds.md).
const busyAttemptCount = 12

// maxDeclineSurplus bounds Manager.declineSurplus. A minority of declines does not reach half of it by chance.
const maxDeclineSurplus = 64

func (m *Manager) countDecision(code schema.Code) {
	if code == schema.OK {
		m.declineSurplus = max(m.declineSurplus-1, 0)
	} else if code != AbortCode {
		m.declineSurplus = min(m.declineSurplus+1, maxDeclineSurplus)
	}
}

// IsMostlyDeclining reports whether attempts are in progress and most recent outcomes were declines, as in a sell-out.
// A decline takes a third round for its witness, so rounds then end with their answers (journal/decisions/performance/sell-out-latency.md).
func (m *Manager) IsMostlyDeclining() bool {
	return m.attemptCount > 0 && m.declineSurplus >= maxDeclineSurplus/2
}

// StartRound is that of message.Batcher.
func (m *Manager) StartRound(now time.Time) (hasSent bool) {
	for _, s := range m.streams {
		if len(s.items) > 0 && !now.Before(s.flushAt) && !s.isAwaitingReply(now) {
			s.SendBatch(now)
			hasSent = true
		}
	}
	return hasSent
}

func (s *Stream) isAwaitingReply(now time.Time) bool {
	isFull := s.options.Clocking == ReplyClocking && len(s.unanswered) > 0 ||
		s.options.Clocking == PipelineClocking && len(s.unanswered) >= s.pipeline.CountRounds()
	return isFull && now.Sub(s.sentAt) < s.roundTrip.GetResendTimeout()
}

// GetRoundDeadline is that of message.Batcher.
func (m *Manager) GetRoundDeadline() (deadline time.Time) {
	for _, s := range m.streams {
		deadline = message.GetLater(deadline, s.pipeline.GetRoundDeadline(s.sentAt, len(s.unanswered)))
		if m.attemptCount >= busyAttemptCount && !m.IsMostlyDeclining() {
			deadline = message.GetLater(deadline, s.sentAt.Add(s.pipeline.GetInterval()))
		}
	}
	return deadline
}

// CountHeldBytes returns the mean size of the streams' next batches.
func (m *Manager) CountHeldBytes() int {
	totalBytes := 0
	for _, s := range m.streams {
		totalBytes += len(s.items)
	}
	return totalBytes / max(len(m.streams), 1)
}

// GetWakeTime returns when the next batch becomes due, or the zero time, and whether a stream needs Sweep.
func (m *Manager) GetWakeTime(now time.Time) (wakeAt time.Time, needsSweep bool) {
	for _, s := range m.streams {
		if now.Before(s.flushAt) {
			wakeAt = message.GetEarlier(wakeAt, s.flushAt)
		}
		needsSweep = needsSweep || len(s.unanswered) > 0
	}
	return wakeAt, needsSweep
}
