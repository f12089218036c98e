package participant

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

// streamView is what a leader has proposed from one coordinator, so that it does not log duplicates and gaps.
type streamView struct {
	term, position uint64
	coordinator    message.Address
	// dequeuedVotes is the body of the next commit.Dequeued reply.
	dequeuedVotes []byte
	// knownPosition is this group's last position that the coordinator has named, in or after its last opening batch.
	knownPosition replication.HistoryPoint
	partialScan   partialChargeScan
	// scan is for the last message.PaymentDigestQuery, which had scanTerm.
	scan     *reconcile.SalesScan
	scanTerm uint64
}

func (p *Participant) getStreamView(coordinator layout.GroupID) *streamView {
	view := p.leader.streams[coordinator]
	if view == nil {
		applied := p.prepares.peekSource(coordinator)
		view = &streamView{term: applied.term, position: applied.position}
		p.leader.streams[coordinator] = view
	}
	return view
}

func (p *Participant) sendReply(to message.Address, term, number uint64, status commit.Status, body []byte) {
	payload := commit.Header{Group: p.group.ID, Term: term, Number: number}.NewPayload(message.StreamReply, 1+len(body))
	p.outbox.Send(to, append(append(payload, byte(status)), body...))
}

func (p *Participant) receiveBatch(m message.Message, reader *codec.Reader) {
	header := commit.ReadHeader(reader)
	if reader.Err() != nil || m.From.Port != message.GetGroupPort(header.Group) {
		return
	}
	if p.leader == nil {
		p.sendReply(m.From, header.Term, header.Number, commit.NotLeader, nil)
		return
	}
	if !p.isPeer(header.Group) {
		p.deferBatch(m)
		return
	}
	applied := p.prepares.peekSource(header.Group)
	view := p.getStreamView(header.Group)
	isOpening := header.Number == commit.OpeningNumber
	if isOpening && (header.Term < view.term || header.Term == view.term && view.position > commit.OpeningNumber) {
		p.sendReply(m.From, header.Term, header.Number, commit.Superseded, codec.AppendUint(nil, view.term))
		return
	}
	if !isOpening && p.leader.reconciliation.GetRefusal() != schema.OK {
		return
	}
	if header.Term < view.term {
		if failpoint.Active == failpoint.SkipStreamFencing {
			p.leader.proposer.Propose(m.Payload)
		}
		return
	}
	if header.Term > view.term {
		view.term, view.position = header.Term, 0
	}
	view.coordinator = m.From
	if items := *reader; isOpening && commit.SkipToItem(&items, commit.ProbeItem) {
		view.knownPosition = replication.ReadHistoryPoint(&items)
	}
	switch {
	case header.Term == applied.term && header.Number <= applied.position:
		p.answerDuplicate(m.From, header, applied, reader)
	case header.Number == view.position+1:
		view.position++
		p.recordBatchStep(trace.BatchReceived, header)
		p.proposeBatch(applied, m.Payload, reader)
	case header.Number > view.position:
		p.sendReply(m.From, header.Term, view.position+1, commit.Gap, nil)
	}
}

func (p *Participant) recordBatchStep(kind trace.Kind, header commit.Header) {
	p.outbox.Recorder.Record(trace.Event{Kind: kind, Group: header.Group, Peer: uint16(p.group.ID), Number: trace.AddTerm(header.Term, header.Number)})
}

// answerDuplicate repeats each Yes. The reason for a refusal is not stored, so it becomes Contended and the coordinator retries.
func (p *Participant) answerDuplicate(to message.Address, header commit.Header, s *source, items *codec.Reader) {
	var votes []byte
	for prepare := new(commit.Prepare); prepare.DecodeNext(items); {
		vote := commit.Vote{Sequence: prepare.Sequence, Verdict: commit.Contended}
		pending := s.pending.find(schema.AttemptID{Term: header.Term, Sequence: vote.Sequence})
		if pending != nil && pending.reservation != nil && pending.reservation.IsAccepted {
			vote.Verdict, vote.Detail = commit.Yes, pending.reservation.Detail
			p.addPeriod(&vote, pending.reservation)
			if pending.reservation.IsLate {
				vote.Verdict = commit.LateYes
			}
		}
		votes = vote.Append(votes)
	}
	p.sendApplied(to, header, s, votes)
}

// sendApplied answers a batch with its votes or, if it opens the stream, with a commit.Opening.
func (p *Participant) sendApplied(to message.Address, header commit.Header, s *source, votes []byte) {
	var body []byte
	if header.Number == commit.OpeningNumber {
		opening := commit.Opening{Evidence: p.getEvidence(header.Group)}
		for _, r := range s.listPending() {
			if r.id.Term < header.Term {
				opening.Unresolved = append(opening.Unresolved, r.id)
			}
		}
		body = opening.Append(nil)
	} else {
		body = p.encodeVotes(header.Group, s, votes)
	}
	p.sendReply(to, header.Term, header.Number, commit.Applied, body)
}

// encodeVotes returns the body of a reply. It marks votes that follow a barrier which s has yet to pass.
func (p *Participant) encodeVotes(coordinator layout.GroupID, s *source, votes []byte) []byte {
	p.replyBody = p.getPositions(coordinator).Append(p.replyBody[:0])
	if epoch := p.maintainer.Barrier.Epoch; s.barrier.Epoch < epoch && failpoint.Active != failpoint.VotePastBarrier {
		marker := commit.Vote{Sequence: epoch, Verdict: commit.BarrierPassed}
		p.replyBody = marker.Append(p.replyBody)
	}
	p.replyBody = append(p.replyBody, votes...)
	return p.replyBody
}

func (p *Participant) applyBatch(items *codec.Reader) error {
	header := commit.ReadHeader(items)
	s := p.prepares.getSource(header.Group)
	if failpoint.Active == failpoint.SkipStreamFencing && header.Term < s.term {
		defer func(term, position uint64) { s.term, s.position = term, position }(s.term, s.position)
		s.term, s.position = header.Term, header.Number-1
	}
	if header.Term > s.term && header.Number == commit.OpeningNumber {
		s.term, s.position = header.Term, 0
	}
	if header.Term != s.term || header.Number != s.position+1 {
		return items.Err()
	}
	s.position++
	if p.leader == nil {
		return p.followItems(header.Group, s, items)
	}
	p.votes = p.votes[:0]
	err := p.leadItems(header.Group, s, items)
	if view := p.leader.streams[header.Group]; err == nil && view.term == header.Term {
		p.recordBatchStep(trace.BatchAnswered, header)
		p.sendApplied(view.coordinator, header, s, p.votes)
	}
	return err
}

// applyControlItem applies the rest of an item that is neither a prepare nor a decision.
func (p *Participant) applyControlItem(coordinator layout.GroupID, s *source, itemType commit.ItemType, items *codec.Reader) error {
	switch itemType {
	case commit.DigestItem:
		s.digest = reconcile.ReadCommitDigest(items)
	case commit.LossItem:
		p.addLosses(s, schema.ReadAcceptedLosses(items))
	case commit.SalvageItem:
		p.state.NeedsSalvage = true
	case commit.HistoryItem:
		p.applyStreamStart(coordinator, commit.ReadStreamStart(items))
		s.serviceTime = reconcile.ServiceTime{}
	case commit.ServiceTimeItem:
		s.serviceTime = reconcile.ReadServiceTime(items)
	case commit.ProbeItem:
		replication.ReadHistoryPoint(items)
	case commit.PositionItem:
		p.applyPosition(coordinator, items.ReadUint())
	case commit.WitnessedItem:
		p.applyWitnessed(replication.ReadHistoryPoint(items))
	case commit.BarrierItem:
		p.applyBarrier(s, schema.ReadBarrier(items))
	case commit.AbortFormat1Item:
		for _, pending := range s.listPending() {
			if pending.id.IsFromFormat1() {
				p.abortPrepare(s, pending.id)
			}
		}
	default:
		return fmt.Errorf("unknown item type %d", itemType)
	}
	return items.Err()
}
