package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/message"
	"heathmoor.example/checkoutdb/internal/pacing"
)

const maxEntryBytes = 256 << 10

// ReadCallback runs when a read may proceed, or with isConfirmed false when the leadership has ended.
type ReadCallback func(now time.Time, isConfirmed bool)

// Proposer packs one term's commands into log entries.
type Proposer struct {
	group  layout.GroupID
	term   uint64
	outbox message.Outbox
	data   []byte
	reads  []ReadCallback
	// unapplied has the reads of each proposed entry, oldest first.
	unapplied  [][]ReadCallback
	proposedAt time.Time
	pacer      *pacing.Pacer
	// floors apply even when no entry is outstanding.
	floors pacing.EntryFloors
}

func newProposer(group layout.GroupID, term uint64, outbox message.Outbox, floors pacing.EntryFloors) *Proposer {
	return &Proposer{group: group, term: term, outbox: outbox, pacer: pacing.NewEntryPacer(), floors: floors}
}

// GetTerm returns the term under which all commands are proposed.
func (p *Proposer) GetTerm() uint64 { return p.term }

// Propose copies a non-empty command into the next entry. If a command commits, so do all earlier ones of the term.
func (p *Proposer) Propose(command []byte) {
	if p.data = codec.AppendBytes(p.data, command); len(p.data) >= maxEntryBytes {
		p.proposeEntry()
	}
}

// ConfirmRead runs callback once the applied state includes every write that was acknowledged before this call.
// The proof is the commit of the next entry in this term, which under load costs no extra message and needs no lease.
func (p *Proposer) ConfirmRead(callback ReadCallback) {
	if p.reads = append(p.reads, callback); len(p.data) == 0 {
		p.data = codec.AppendBytes(p.data, nil)
	}
}

// Resign asks Raft to transfer the leadership, which ends this term. The transfer can fail.
func (p *Proposer) Resign() { p.outbox.Post(message.ReplicationPort, resignation{p.group, p.term}) }

func (p *Proposer) proposeEntry() {
	p.outbox.Post(message.ReplicationPort, proposal{p.group, p.term, append([]byte(nil), p.data...)})
	p.unapplied = append(p.unapplied, p.reads)
	p.data, p.reads = p.data[:0], nil
}

func (p *Proposer) flush(now time.Time) time.Time {
	if len(p.data) == 0 {
		return time.Time{}
	}
	floor := p.floors.Commands
	if len(p.data) == 1 { // ConfirmRead's empty command
		floor = p.floors.Reads
	}
	if dueAt := p.proposedAt.Add(floor); now.Before(dueAt) {
		return dueAt
	}
	if dueAt := p.proposedAt.Add(p.pacer.GetInterval()); len(p.unapplied) > 0 && now.Before(dueAt) {
		return dueAt
	}
	p.proposedAt = now
	p.pacer.Count(now, len(p.data))
	p.proposeEntry()
	return time.Time{}
}

func (p *Proposer) finishEntry(now time.Time) {
	reads := p.unapplied[0]
	p.unapplied[0], p.unapplied = nil, p.unapplied[1:]
	for _, callback := range reads {
		callback(now, true)
	}
}

func (p *Proposer) cancelReads(now time.Time) {
	for _, reads := range append(p.unapplied, p.reads) {
		for _, callback := range reads {
			callback(now, false)
		}
	}
}
