package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/rtt"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	maxBatchBytes = 128 << 10
	// decisionDelay is how long decisions wait for a prepare to travel with.
	decisionDelay = time.Millisecond
	// maxStartCount bounds the parked transactions that start in one Flush, so that votes are not delayed behind them.
	maxStartCount = 512
)

// outgoingStream is this term's stream to one participant.
type outgoingStream struct {
	leader    *leader
	group     layout.GroupID
	isPayment bool
	// isOpen is set once the decisions for earlier terms are in the stream, ahead of every prepare of this term.
	isOpen bool
	// isResolving is set while those decisions are read.
	isResolving bool
	// matched is set from the comparison until the stream opens.
	matched          *matchedOpening
	positions        streamPositions
	proposedLoss     schema.AcceptedLoss
	proposedMismatch acceptedMismatch

	// items will form the next batch, at flushAt.
	items           []byte
	flushAt, sentAt time.Time
	// unanswered[i] is the payload of batch firstNumber+i, or nil if it is answered. unanswered[0] is not nil.
	unanswered  [][]byte
	firstNumber uint64
	// progressAt is when the oldest batch was last answered, or was sent to an idle stream.
	progressAt, resentAt, probedAt time.Time
	// resentNumber is the batch at which the last resend started.
	resentNumber uint64
	// The batch timedNumber, unless that is 0, was sent once, at timedAt.
	timedNumber uint64
	timedAt     time.Time
	roundTrip   rtt.Estimator
	voteTimer   voteTimer
	// lostSince is when the participant began to ask for an answered batch, or zero.
	lostSince time.Time
	// parked has the transactions that wait for the participant to be reachable.
	parked []*transaction
	// deferred has the unsent prepares by the hash of their customer, in the order of their attempts.
	deferred map[uint64][]deferredPrepare
}

func newOutgoingStream(now time.Time, l *leader, group layout.GroupID) *outgoingStream {
	s := &outgoingStream{leader: l, group: group, isPayment: l.layout.Groups[group].Kind == layout.Payment, firstNumber: commit.OpeningNumber}
	s.deferred = map[uint64][]deferredPrepare{}
	s.positions = newStreamPositions(l.terms.History, group)
	s.items = s.positions.logged.Append([]byte{byte(commit.ProbeItem)})
	s.sendBatch(now)
	// This replica's hint may be old, and the participant's leader may have failed together with this group's.
	l.tracker.Query(now, group)
	return s
}

func (s *outgoingStream) isReachable(now time.Time) bool {
	return s.isOpen && (len(s.unanswered) == 0 || now.Sub(s.progressAt) < s.roundTrip.GetResendTimeout())
}

func (s *outgoingStream) addPrepare(now time.Time, prepare []byte) {
	s.items = codec.AppendBytes(append(s.items, byte(commit.PrepareItem)), prepare)
	s.scheduleBatch(now, now)
}

func (s *outgoingStream) addDecision(now time.Time, id schema.AttemptID, isCommit bool) {
	s.items = commit.AppendDecision(s.items, id, isCommit)
	s.scheduleBatch(now, now.Add(decisionDelay))
}

func (s *outgoingStream) addItem(now time.Time, item []byte) {
	s.items = append(s.items, item...)
	s.scheduleBatch(now, now)
}

func (s *outgoingStream) scheduleBatch(now, flushAt time.Time) {
	s.flushAt = message.GetEarlier(s.flushAt, flushAt)
	if len(s.items) >= maxBatchBytes {
		s.sendBatch(now)
	}
}

func (s *outgoingStream) sendBatch(now time.Time) {
	l := s.leader
	s.appendPosition()
	header := commit.Header{Group: l.group.ID, Term: l.term, Number: s.firstNumber + uint64(len(s.unanswered))}
	payload := append(header.NewPayload(message.StreamBatch, len(s.items)), s.items...)
	if s.timedNumber == 0 {
		s.timedNumber, s.timedAt = header.Number, now
	}
	s.voteTimer.observeSend(now, header.Number)
	if len(s.unanswered) == 0 {
		s.progressAt = now
	}
	s.unanswered, s.items, s.flushAt, s.sentAt = append(s.unanswered, payload), s.items[:0], time.Time{}, now
	l.outbox.Send(l.tracker.GetLeader(s.group), payload)
}

// resendBatches sends the unanswered batches again, from firstNumber upward.
func (s *outgoingStream) resendBatches(now time.Time, firstNumber uint64) {
	s.resentAt, s.probedAt, s.resentNumber = now, now, firstNumber
	s.sendPayloads(s.unanswered[min(max(firstNumber, s.firstNumber)-s.firstNumber, uint64(len(s.unanswered))):])
}

func (s *outgoingStream) sendPayloads(payloads [][]byte) {
	s.timedNumber = 0
	for _, payload := range payloads {
		if payload != nil {
			s.leader.outbox.Send(s.leader.tracker.GetLeader(s.group), payload)
		}
	}
}

// mayResend allows one resend per round trip, because each later batch reports the same loss.
func (s *outgoingStream) mayResend(now time.Time) bool {
	return now.Sub(s.resentAt) >= s.roundTrip.GetTimeout(sweepInterval, attemptTimeout)
}

// sendProbe resends only the newest unanswered batch, whose reply shows what was lost. Usually the participant is only slow,
// and the whole backlog would slow it further (journal/decisions/overload/overload.md).
func (s *outgoingStream) sendProbe(now time.Time) {
	s.probedAt, s.resentAt = now, time.Time{}
	end := len(s.unanswered)
	for s.unanswered[end-1] == nil {
		end--
	}
	s.sendPayloads(s.unanswered[end-1 : end])
}

func (s *outgoingStream) sweep(now time.Time) {
	if len(s.unanswered) == 0 {
		return
	}
	silence := now.Sub(s.progressAt)
	oldestAge := silence
	if s.timedNumber != 0 {
		oldestAge = max(silence, now.Sub(s.timedAt))
	}
	s.leader.tracker.ObserveWait(now, s.group, oldestAge, &s.roundTrip)
	if timeout := s.roundTrip.GetResendTimeout(); silence >= timeout && now.Sub(s.probedAt) >= timeout/2 {
		s.sendProbe(now)
	}
}

func (s *outgoingStream) startParked(now time.Time) {
	for count := 0; count < maxStartCount && len(s.parked) > 0 && s.isReachable(now); count++ {
		t := s.parked[0]
		s.parked[0], s.parked = nil, s.parked[1:]
		s.leader.startAttempt(now, t)
	}
}

func (l *leader) receiveReply(now time.Time, from message.Address, reader *codec.Reader) {
	header, status := commit.ReadHeader(reader), commit.Status(reader.ReadUint8())
	s := l.streamsByGroup[header.Group]
	if s == nil || reader.Err() != nil {
		return
	}
	switch index := header.Number - s.firstNumber; {
	case status == commit.Position:
		s.receivePosition(now, from, header, commit.ReadProvenance(reader))
	case header.Term != l.term:
	case status == commit.NotLeader:
		l.tracker.Query(now, s.group)
	case status == commit.Superseded:
		// Either this leader is deposed, and cannot commit the command, or its group was rolled back.
		if !s.isOpen {
			l.advanceTerm(max(reader.ReadUint(), l.term) + 1)
		}
	case status == commit.Gap:
		if header.Number > s.resentNumber || s.mayResend(now) { // A later gap is another loss.
			s.resendBatches(now, header.Number)
		}
		if header.Number < s.firstNumber && len(s.unanswered) > 0 {
			s.observeLostBatch(now)
		}
	case status == commit.Dequeued || status == commit.WitnessRequest:
		s.receiveVotes(now, reader)
	case header.Number == commit.OpeningNumber:
		s.receiveOpening(from, reader)
	case index < uint64(len(s.unanswered)) && s.unanswered[index] != nil:
		if header.Number == commit.OpeningNumber+1 {
			s.endMismatch()
		}
		s.markAnswered(now, index)
		s.receiveVotes(now, reader)
	}
}

func (s *outgoingStream) receiveVotes(now time.Time, reader *codec.Reader) {
	positions := commit.ReadPositions(reader)
	if reader.Err() != nil || !s.isOpen {
		return
	}
	s.receivePositions(now, positions)
	for reader.HasMore() {
		if vote := commit.ReadVote(reader); reader.Err() == nil {
			s.leader.dropCreditOfLostCharge(&vote)
			s.leader.receiveVote(now, s, &vote)
		}
	}
}

// markAnswered forgets the batch s.unanswered[index].
func (s *outgoingStream) markAnswered(now time.Time, index uint64) {
	if s.firstNumber+index == s.timedNumber {
		s.roundTrip.Observe(now.Sub(s.timedAt))
		s.timedNumber = 0
	}
	s.voteTimer.observeAnswer(now, s.firstNumber+index)
	s.unanswered[index], s.lostSince = nil, time.Time{}
	// A participant replies in order, so the earlier replies are lost.
	if index > 0 && s.mayResend(now) {
		s.resentAt = now
		s.sendPayloads(s.unanswered[:index])
	}
	for len(s.unanswered) > 0 && s.unanswered[0] == nil {
		s.unanswered, s.firstNumber, s.progressAt = s.unanswered[1:], s.firstNumber+1, now
	}
}
