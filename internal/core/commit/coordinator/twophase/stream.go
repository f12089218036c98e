package twophase

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/rtt"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const (
	maxBatchBytes = 128 << 10
	// decisionDelay is how long decisions wait for a prepare to travel with.
	decisionDelay = time.Millisecond
)

// Clocking says which rounds a Stream skips. A slow participant then gets fewer and larger batches, as in Nagle's
// algorithm, and the other streams keep their pace.
type Clocking uint8

const (
	// RoundClocking skips none.
	RoundClocking Clocking = iota
	// PipelineClocking waits while its message.Pipeline is full, which takes one batch once they queue at the participant.
	PipelineClocking
	// ReplyClocking waits for the reply to each batch.
	ReplyClocking
)

// StreamOptions configures a Stream.
type StreamOptions struct {
	Coordinator layout.GroupID
	Term        uint64
	Participant *layout.Group
	Outbox      message.Outbox
	Tracker     *leaders.Tracker
	Clocking    Clocking
	// AppendTrailer, unless it is nil, appends the last items of each batch.
	AppendTrailer func(items []byte) []byte
}

// Stream is one term's numbered batches to one participant. It resends them until they are answered.
type Stream struct {
	options   StreamOptions
	group     layout.GroupID
	isPayment bool
	isOpen    bool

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
	pipeline    message.Pipeline
	voteTimer   voteTimer
	// deferred has the unsent prepares by the hash of their owner, in the order of their attempts.
	deferred map[uint64][]deferredPrepare
}

// NewStream returns a Stream whose next batch is the opening one.
func NewStream(options StreamOptions) *Stream {
	return &Stream{
		options: options, group: options.Participant.ID, isPayment: options.Participant.Kind == layout.Payment,
		firstNumber: commit.OpeningNumber, deferred: map[uint64][]deferredPrepare{},
	}
}

// GetGroup returns the participant.
func (s *Stream) GetGroup() layout.GroupID { return s.group }

// IsPayment reports whether the participant is a payment group.
func (s *Stream) IsPayment() bool { return s.isPayment }

// MarkOpen follows the decisions for earlier terms, which must precede every prepare of this term.
func (s *Stream) MarkOpen() { s.isOpen = true }

// IsOpen reports whether MarkOpen has run.
func (s *Stream) IsOpen() bool { return s.isOpen }

// IsReachable reports whether a new prepare can expect a vote. roundTrip alone would never learn a latency above its
// timeout, because every batch is then resent. A cart would rarely find all its streams reachable at once.
func (s *Stream) IsReachable(now time.Time) bool {
	return s.isOpen && (len(s.unanswered) == 0 || now.Sub(s.progressAt) < max(s.roundTrip.GetResendTimeout(), 2*s.voteTimer.steadyLatency))
}

// GetSilence returns how long an unreachable stream has made no progress.
func (s *Stream) GetSilence(now time.Time) time.Duration { return now.Sub(s.progressAt) }

// GetFirstNumber returns the number of the oldest unanswered batch, or else of the next one.
func (s *Stream) GetFirstNumber() uint64 { return s.firstNumber }

// GetNextNumber returns the number of the next batch.
func (s *Stream) GetNextNumber() uint64 { return s.firstNumber + uint64(len(s.unanswered)) }

// HasUnanswered reports whether a batch awaits its reply.
func (s *Stream) HasUnanswered() bool { return len(s.unanswered) > 0 }

// IsUnanswered reports whether the batch with number awaits its reply.
func (s *Stream) IsUnanswered(number uint64) bool {
	index := number - s.firstNumber
	return index < uint64(len(s.unanswered)) && s.unanswered[index] != nil
}

func (s *Stream) addPrepare(now time.Time, prepare []byte) {
	s.items = codec.AppendBytes(append(s.items, byte(commit.PrepareItem)), prepare)
	s.scheduleBatch(now, now)
}

// AddDecision adds a commit.CommitItem or a commit.AbortItem to the next batch.
func (s *Stream) AddDecision(now time.Time, id schema.AttemptID, isCommit bool) {
	s.items = commit.AppendDecision(s.items, id, isCommit)
	s.scheduleBatch(now, now.Add(decisionDelay))
}

// AddItem adds an encoded item to the next batch, and makes that due.
func (s *Stream) AddItem(now time.Time, item []byte) {
	s.items = append(s.items, item...)
	s.scheduleBatch(now, now)
}

func (s *Stream) scheduleBatch(now, flushAt time.Time) {
	s.flushAt = message.GetEarlier(s.flushAt, flushAt)
	if len(s.items) >= maxBatchBytes {
		s.SendBatch(now)
	}
}

// SendBatch sends the next batch without waiting for a round, even if it is empty.
func (s *Stream) SendBatch(now time.Time) {
	o := &s.options
	if o.AppendTrailer != nil {
		s.items = o.AppendTrailer(s.items)
	}
	header := commit.Header{Group: o.Coordinator, Term: o.Term, Number: s.GetNextNumber()}
	payload := append(header.NewPayload(message.StreamBatch, len(s.items)), s.items...)
	if s.timedNumber == 0 {
		s.timedNumber, s.timedAt = header.Number, now
	}
	s.voteTimer.observeSend(now, header.Number)
	if len(s.unanswered) == 0 {
		s.progressAt = now
	}
	s.unanswered, s.items, s.flushAt, s.sentAt = append(s.unanswered, payload), s.items[:0], time.Time{}, now
	s.recordStep(trace.BatchSent, 0, header.Number)
	o.Outbox.Send(o.Tracker.GetLeader(s.group), payload)
}

func (s *Stream) recordStep(kind trace.Kind, id trace.CheckoutID, number uint64) {
	s.options.Outbox.Recorder.Record(trace.Event{Kind: kind, CheckoutID: id, Group: s.options.Coordinator, Peer: uint16(s.group), Number: trace.AddTerm(s.options.Term, number)})
}

// MarkAnswered requires IsUnanswered.
func (s *Stream) MarkAnswered(now time.Time, number uint64) {
	if number == s.timedNumber {
		s.roundTrip.Observe(now.Sub(s.timedAt))
		s.pipeline.ObserveAnswer(now, now.Sub(s.timedAt))
		s.timedNumber = 0
	}
	s.voteTimer.observeAnswer(now, number)
	s.recordStep(trace.VotesReceived, 0, number)
	index := number - s.firstNumber
	s.unanswered[index] = nil
	// A participant replies in order, so the earlier replies are lost.
	if index > 0 && s.mayResend(now) {
		s.resentAt = now
		s.sendPayloads(s.unanswered[:index])
	}
	for len(s.unanswered) > 0 && s.unanswered[0] == nil {
		s.unanswered, s.firstNumber, s.progressAt = s.unanswered[1:], s.firstNumber+1, now
	}
}
