package participant

import (
	"errors"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Among many accounts, reading one from the files costs more than the rest of a purchase. The leader has read it in order
// to vote, so it logs the account with the commit. Neither its followers nor a replay after a restart read it again.

// loggedRow is the account of a purchase that its batch commits.
type loggedRow struct {
	attempt schema.AttemptID
	// value is the account's stored value before the batch, or empty if the leader cannot know that yet.
	name, value []byte
}

func (r *loggedRow) append(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(r.attempt.Append(buffer), r.name), r.value)
}

func readLoggedRow(reader *codec.Reader) loggedRow {
	return loggedRow{schema.ReadAttemptID(reader), reader.ReadBytes(), reader.ReadBytes()}
}

// proposeBatch proposes payload, a batch from s that has items.
func (p *Participant) proposeBatch(s *source, payload []byte, items *codec.Reader) {
	if p.traits.HasCatalog || !p.store.HasManyRows() {
		p.leader.proposer.Propose(payload)
		return
	}
	rows := p.leader.loggedRows[:0]
	for commit.SkipToItem(items, commit.CommitItem) {
		rows = p.appendLoggedRow(rows, s.pending.find(schema.ReadAttemptID(items)))
	}
	p.leader.loggedRows = rows
	p.buffer = append(codec.AppendBytes(append(p.buffer[:0], command.BatchWithRows), rows), payload...)
	p.leader.proposer.Propose(p.buffer)
}

func (p *Participant) appendLoggedRow(rows []byte, pending *pendingPrepare) []byte {
	if pending == nil || pending.reservation == nil {
		return rows
	}
	for _, change := range pending.reservation.Changes {
		if change.Kind != commit.Purchase {
			continue
		}
		row := loggedRow{attempt: pending.id, name: change.Row.Name}
		// Only a commit changes an account, and it follows a vote, so each proposed change already has a reservation here.
		if (change.Row.CountReservations() == 1 || failpoint.Active == failpoint.LogContendedAccount) && change.Row.Exists {
			row.value = p.encodeValue(&change.Row.Row)
		}
		rows = row.append(rows)
	}
	return rows
}

// splitLoggedRows returns the rows of a command.BatchWithRows, and advances encoded to the header of its batch.
func splitLoggedRows(encoded *codec.Reader) (rows codec.Reader) {
	rows = codec.NewReader(encoded.ReadBytes())
	encoded.ReadUint8()
	return rows
}

// queueUnknownRows queues the rows that were logged without a value.
func (p *Participant) queueUnknownRows(rows codec.Reader) {
	for rows.HasMore() {
		if row := readLoggedRow(&rows); len(row.value) == 0 {
			p.rowNames = append(p.rowNames, row.name)
		}
	}
}

func (p *Participant) applyBatchWithRows(encoded *codec.Reader) error {
	rows := splitLoggedRows(encoded)
	if p.leader == nil {
		batch := *encoded
		p.cacheLoggedRows(p.prepares.peekSource(commit.ReadHeader(&batch).Group), &rows)
	}
	return errors.Join(rows.Err(), p.applyBatch(encoded))
}

// cacheLoggedRows works in chunks, so that the cache misses overlap.
func (p *Participant) cacheLoggedRows(s *source, rows *codec.Reader) {
	for rows.HasMore() {
		known, hints := make([]loggedRow, 0, maxChunkItemCount), p.chunk.readRows[:0]
		for rows.HasMore() && len(known) < maxChunkItemCount {
			// If an earlier batch had the same commit, the value is out of date.
			if row := readLoggedRow(rows); len(row.value) > 0 && s.pending.find(row.attempt) != nil {
				known, hints = append(known, row), append(hints, state.NewRowHint(row.name))
			}
		}
		p.chunk.readRows = hints
		p.store.PrefetchRows(hints, nil)
		for i, row := range known {
			p.store.CacheRow(row.name, &hints[i], row.value)
		}
	}
}
