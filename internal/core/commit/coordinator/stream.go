package coordinator

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// A batch per round from each coordinator saturates an inventory leader on a small machine: at a peak from
// minPipelineClockedFanIn coordinators on, and at any load from minReplyClockedFanIn on. With fewer, waiting for its replies
// only adds latency (journal/experiments/performance/fan-in.md and hundred-machines.md).
const minPipelineClockedFanIn, minReplyClockedFanIn = 8, 24

func selectClocking(participant layout.Kind, coordinatorCount int) twophase.Clocking {
	switch {
	case participant == layout.Payment || coordinatorCount < minPipelineClockedFanIn:
		return twophase.RoundClocking
	case coordinatorCount < minReplyClockedFanIn:
		return twophase.PipelineClocking
	}
	return twophase.ReplyClocking
}

// outgoingStream is this term's stream to one participant, with the comparison of their histories.
type outgoingStream struct {
	*twophase.Stream
	leader *leader
	group  layout.GroupID
	// isResolving is set while the decisions for earlier terms are read.
	isResolving bool
	// matched is set from the comparison until the stream opens.
	matched   *matchedOpening
	positions streamPositions
	// paymentDigest is the answer to a message.PaymentDigestQuery, or nil.
	paymentDigest *reconcile.CommitDigest
	// isPartialDigestEqual is the result of a payment group's message.PartialSalesQuery, or nil.
	isPartialDigestEqual *bool
	// stockStatus is the answer to a message.StockQuery, or 0.
	stockStatus commit.Status
	// lostSince is when the participant began to ask for an answered batch, or zero.
	lostSince time.Time
}

// addStream sends the opening batch.
func (l *leader) addStream(now time.Time, group layout.GroupID) {
	participant := &l.layout.Groups[group]
	s := &outgoingStream{leader: l, group: group, positions: newStreamPositions(l.state.History, group)}
	s.Stream = twophase.NewStream(twophase.StreamOptions{
		Coordinator: l.group.ID, Term: l.term, Participant: participant, Outbox: l.outbox, Tracker: l.tracker, AppendTrailer: s.appendPosition,
		Clocking: selectClocking(participant.Kind, len(l.layout.ListGroups(layout.Order))),
	})
	l.streams = append(l.streams, s)
	l.attempts.AddStream(s.Stream)
	s.AddItem(now, s.positions.logged.Append([]byte{byte(commit.ProbeItem)}))
	s.SendBatch(now)
	// This replica's hint may be old, and the participant's leader may have failed together with this group's.
	l.tracker.Query(now, group)
}

// findStream returns nil unless group is a participant.
func (l *leader) findStream(group layout.GroupID) *outgoingStream {
	for _, s := range l.streams {
		if s.group == group {
			return s
		}
	}
	return nil
}

// observeLeaderChange takes any group.
func (l *leader) observeLeaderChange(now time.Time, group layout.GroupID) {
	if s := l.findStream(group); s != nil {
		s.ResendBatches(now)
		l.abortQueuedAttempts(now, s.Stream)
	}
}

func (l *leader) receiveReply(now time.Time, from message.Address, reader *codec.Reader) {
	header, status := commit.ReadHeader(reader), commit.Status(reader.ReadUint8())
	switch s := l.findStream(header.Group); {
	case s == nil || reader.Err() != nil:
	case status == commit.ComparisonRequest:
		s.receiveComparisonRequest(now, from, header, reconcile.ReadEvidence(reader))
	case header.Term != l.term:
	case status == commit.NotLeader:
		l.tracker.Query(now, s.group)
	case status == commit.Superseded:
		// Either this leader is deposed, and cannot commit the command, or its group was rolled back.
		if !s.IsOpen() {
			l.advanceTerm(max(reader.ReadUint(), l.term) + 1)
		}
	case status == commit.Gap:
		if isAnsweredBatch := s.ReceiveGap(now, header.Number); isAnsweredBatch {
			s.observeLostBatch(now)
		}
	case status == commit.PaymentDigest:
		if digest := reconcile.ReadCommitDigest(reader); reader.Err() == nil {
			s.paymentDigest = &digest
		}
	case status == commit.RowsLost || status == commit.PartialPaymentDigest:
		s.receivePartialReply(now, status, reader)
	case status == commit.StockVerified || status == commit.StockDiffers:
		s.stockStatus = status
	case status == commit.Dequeued || status == commit.WitnessRequest:
		s.receiveVotes(now, reader)
	case header.Number == commit.OpeningNumber:
		s.receiveOpening(from, reader)
	case s.IsUnanswered(header.Number):
		s.markAnswered(now, header.Number)
		s.receiveVotes(now, reader)
	}
}

func (s *outgoingStream) markAnswered(now time.Time, number uint64) {
	s.MarkAnswered(now, number)
	s.lostSince = time.Time{}
}

func (s *outgoingStream) receiveVotes(now time.Time, reader *codec.Reader) {
	positions := reconcile.ReadPositions(reader)
	if reader.Err() != nil || !s.IsOpen() {
		return
	}
	s.receivePositions(now, positions)
	s.exchangeSalvage(now, positions.NeedsSalvage)
	for reader.HasMore() {
		s.leader.receiveVoteChunk(now, s.Stream, reader)
	}
}
