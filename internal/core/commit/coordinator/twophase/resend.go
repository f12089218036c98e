package twophase

import "time"

// maxProbeBytes keeps the probes of a slow leader from prolonging the iterations that it takes for silence.
const maxProbeBytes = 1 << 10

// ResendBatches sends all unanswered batches again, after the participant's leader has changed.
func (s *Stream) ResendBatches(now time.Time) { s.resendFrom(now, 0) }

// ReceiveGap takes a commit.Gap. It reports whether the participant expects a batch that it has already answered.
func (s *Stream) ReceiveGap(now time.Time, expectedNumber uint64) (isAnsweredBatch bool) {
	if expectedNumber > s.resentNumber || s.mayResend(now) { // A later gap is another loss.
		s.resendFrom(now, expectedNumber)
	}
	return expectedNumber < s.firstNumber && len(s.unanswered) > 0
}

func (s *Stream) resendFrom(now time.Time, number uint64) {
	s.resentAt, s.probedAt, s.resentNumber = now, now, number
	s.sendPayloads(s.unanswered[min(max(number, s.firstNumber)-s.firstNumber, uint64(len(s.unanswered))):])
}

func (s *Stream) sendPayloads(payloads [][]byte) {
	s.timedNumber = 0
	for _, payload := range payloads {
		if payload != nil {
			s.options.Outbox.Send(s.options.Tracker.GetLeader(s.group), payload)
		}
	}
}

// mayResend allows one resend per round trip, because each later batch reports the same loss.
func (s *Stream) mayResend(now time.Time) bool {
	return now.Sub(s.resentAt) >= s.roundTrip.GetTimeout(SweepInterval, AttemptTimeout)
}

// Sweep handles a participant that does not answer. It must run every SweepInterval while HasUnanswered is true.
func (s *Stream) Sweep(now time.Time) {
	if len(s.unanswered) == 0 {
		return
	}
	silence := now.Sub(s.progressAt)
	oldestAge := silence
	if s.timedNumber != 0 {
		oldestAge = max(silence, now.Sub(s.timedAt))
	}
	s.options.Tracker.ObserveWait(now, s.group, oldestAge, &s.roundTrip)
	if timeout := s.roundTrip.GetResendTimeout(); silence >= timeout && now.Sub(s.probedAt) >= timeout/2 {
		s.sendProbe(now)
	}
}

// sendProbe sends only one small batch, the newest, whose reply shows what was lost. Usually the participant is only slow,
// and the whole backlog would slow it further (journal/decisions/overload/overload.md).
func (s *Stream) sendProbe(now time.Time) {
	s.probedAt, s.resentAt = now, time.Time{}
	end := len(s.unanswered)
	for s.unanswered[end-1] == nil {
		end--
	}
	if len(s.unanswered[end-1]) > maxProbeBytes {
		s.SendBatch(now) // The reply to a new batch shows the same, and later probes repeat that one.
	} else {
		s.sendPayloads(s.unanswered[end-1 : end])
	}
}
