package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/trace"
)

const maxEntryBytes = 256 << 10

// readExpiryInterval bounds the reads of a leader that cannot commit: each waits for one to two intervals.
const readExpiryInterval = 5 * time.Second

// ReadCallback runs when a read may proceed, or with isConfirmed false when it has expired or the leadership has ended.
type ReadCallback func(now time.Time, isConfirmed bool)

// Proposer passes one term's commands to the Host, as one log entry per proposal.
type Proposer struct {
	replica *Replica
	group   layout.GroupID
	term    uint64
	outbox  message.Outbox
	data    []byte
	reads   []ReadCallback
	encoder entryEncoder
	// unapplied has the reads of each proposal that the Host has, oldest first.
	unapplied     [][]ReadCallback
	proposalCount uint64
	// The reads of unapplied[:expiringCount] expire at expiryAt.
	expiringCount int
	expiryAt      time.Time
	// roundStart is that of the last round that had a proposal.
	roundStart time.Time
	pipeline   message.Pipeline
	// The proposal unapplied[timedCount-1], unless timedCount is 0, was made at timedAt.
	timedCount int
	timedAt    time.Time
	// isCommandExpected is set from ExpectCommand until Propose.
	isCommandExpected bool
}

func newProposer(group layout.GroupID, term uint64, outbox message.Outbox) *Proposer {
	return &Proposer{group: group, term: term, outbox: outbox}
}

// GetTerm returns the term under which all commands are proposed.
func (p *Proposer) GetTerm() uint64 { return p.term }

// Propose copies a non-empty command into the next entry. If a command commits, so do all earlier ones of the term.
func (p *Proposer) Propose(command []byte) {
	p.data, p.isCommandExpected = codec.AppendBytes(p.data, command), false
	if len(p.data) >= maxEntryBytes {
		p.postProposal()
	}
}

// EndEntry keeps the commands so far out of the entry of the next one.
func (p *Proposer) EndEntry() {
	if len(p.data) > 1 { // ConfirmRead's empty command alone needs no entry.
		p.postProposal()
	}
}

// ExpectCommand makes reads wait briefly for the next command, as they do while a transaction is in doubt.
func (p *Proposer) ExpectCommand() { p.isCommandExpected = true }

// ConfirmRead runs callback once the applied state includes every write that was acknowledged before this call.
// The proof is the commit of the next entry in this term, which under load costs no extra message and needs no lease.
func (p *Proposer) ConfirmRead(callback ReadCallback) {
	p.reads = append(p.reads, callback)
	if len(p.data) == 0 {
		p.data = codec.AppendBytes(p.data, nil)
	}
}

func (p *Proposer) postProposal() {
	p.proposalCount++
	p.outbox.Recorder.Record(trace.Event{Kind: trace.EntryProposed, Group: p.group, Number: trace.AddTerm(p.term, p.proposalCount)})
	p.outbox.Post(message.ReplicationPort, proposal{p.group, p.term, p.encoder.encodeEntry(p.data)})
	p.unapplied = append(p.unapplied, p.reads)
	p.data, p.reads = p.data[:0], nil
}

// startRound proposes the queued commands and reads. expectsCommands is as for getReadDeadline.
func (p *Proposer) startRound(now time.Time, expectsCommands bool) bool {
	if len(p.data) == 0 || now.Before(p.getReadDeadline(expectsCommands)) {
		return false
	}
	p.roundStart = now
	p.postProposal()
	if p.timedCount == 0 {
		p.timedCount, p.timedAt = len(p.unapplied), now
	}
	p.expireReads(now)
	return true
}

func (p *Proposer) expireReads(now time.Time) {
	if now.Before(p.expiryAt) {
		return
	}
	for i := range p.expiringCount {
		reads := p.unapplied[i]
		p.unapplied[i] = nil
		for _, callback := range reads {
			callback(now, false)
		}
	}
	p.expiringCount, p.expiryAt = len(p.unapplied), now.Add(readExpiryInterval)
}

// getReadDeadline returns until when the queued reads wait for a command, or the zero time. If commands are about to
// arrive, an entry for reads alone would cost five syncs, and delay them by a round.
func (p *Proposer) getReadDeadline(expectsCommands bool) time.Time {
	if len(p.data) == 1 && (expectsCommands || p.isCommandExpected) { // ConfirmRead's empty command
		return p.roundStart.Add(message.RoundTimeout)
	}
	return time.Time{}
}

func (p *Proposer) getRoundDeadline() time.Time {
	return p.pipeline.GetRoundDeadline(p.roundStart, len(p.unapplied))
}

// recordApply precedes the apply of an entry of this term.
func (p *Proposer) recordApply(entry raftlog.Entry) {
	if recorder := p.outbox.Recorder; recorder.IsActive() && !isHistoryEntry(entry.Data) {
		recorder.Record(trace.Event{Kind: trace.ProposalCommitted, Group: p.group, Number: trace.AddTerm(p.term, p.proposalCount+1-uint64(len(p.unapplied)))})
		recorder.Record(trace.Event{Kind: trace.EntryApplying, Group: p.group, Number: entry.Index})
	}
}

// finishEntry follows the apply of the oldest unapplied proposal.
func (p *Proposer) finishEntry(now time.Time) {
	reads := p.unapplied[0]
	p.unapplied[0], p.unapplied = nil, p.unapplied[1:]
	if p.timedCount == 1 {
		p.pipeline.ObserveAnswer(now, now.Sub(p.timedAt))
	}
	p.expiringCount, p.timedCount = max(p.expiringCount-1, 0), max(p.timedCount-1, 0)
	for _, callback := range reads {
		callback(now, true)
	}
}

func (p *Proposer) cancelReads(now time.Time) {
	for _, cancelled := range append(p.unapplied, p.reads) {
		for _, callback := range cancelled {
			callback(now, false)
		}
	}
}
