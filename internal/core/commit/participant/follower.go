package participant

import (
	"errors"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// followItems applies a batch without voting. It keeps prepares encoded, and touches a row only for a commit.
func (p *Participant) followItems(coordinator layout.GroupID, s *source, items *codec.Reader) (err error) {
	for err == nil && items.HasMore() {
		switch itemType := commit.ItemType(items.ReadUint8()); itemType {
		case commit.PrepareItem:
			encoded := items.ReadBytes()
			reader := codec.NewReader(encoded)
			p.prepares.addPending(s, schema.AttemptID{Term: s.term, Sequence: reader.ReadUint()}, encoded)
		case commit.AbortItem:
			p.abortPrepare(s, schema.ReadAttemptID(items))
		case commit.CommitItem:
			if pending := s.takePending(schema.ReadAttemptID(items)); pending != nil {
				cpucache.PrefetchBytes(pending.encoded)
				p.chunk.decided = append(p.chunk.decided, pending)
			}
			if len(p.chunk.decided) == maxChunkItemCount {
				err = p.followCommits(coordinator, s)
			}
		default:
			err = errors.Join(p.followCommits(coordinator, s), p.applyControlItem(coordinator, s, itemType, items))
		}
	}
	return errors.Join(err, items.Err(), p.followCommits(coordinator, s))
}

// followCommits applies the commits in p.chunk.decided together, so that their cache misses overlap.
func (p *Participant) followCommits(coordinator layout.GroupID, s *source) error {
	c := &p.chunk
	c.readRows = c.readRows[:0]
	for i, pending := range c.decided {
		prepare := &c.prepares[i].Prepare
		if err := prepare.Decode(pending.encoded); err != nil {
			return err
		}
		for j := range prepare.Changes {
			if change := &prepare.Changes[j]; !getEffect(change).IsCard() {
				c.readRows = append(c.readRows, state.NewRowHint(change.Name))
			}
		}
	}
	p.store.PrefetchRows(c.readRows, nil)
	hints := c.readRows
	for i, pending := range c.decided {
		hints = p.commitPrepare(coordinator, s, pending.id, &c.prepares[i], hints)
		s.digest.AddAttempt(pending.id)
		p.prepares.finishPending(pending, nil)
	}
	c.decided = c.decided[:0]
	return nil
}

// commitPrepare takes one of hints for each change of a row, and returns the rest.
func (p *Participant) commitPrepare(coordinator layout.GroupID, s *source, id schema.AttemptID, prepare *decodedPrepare, hints []state.RowHint) []state.RowHint {
	fields := &p.chunk.fields // A local variable would escape to the heap.
	prepare.copyRecordFields(fields)
	for i := range prepare.Changes {
		change := &prepare.Changes[i]
		row, effect := &p.chunk.row, getEffect(change)
		if effect.IsCard() {
			row.Name = change.Name
		} else {
			hint := &hints[0]
			hints = hints[1:]
			// Nearly every change is a purchase, which needs no field but the quantity, unless a backup saves the row.
			if effect.Kind == commit.Purchase && p.saved.values == nil && p.store.DebitRow(change.Name, hint, effect.Amount) {
				p.recordEffect(coordinator, s, id, fields, change.Name, effect)
				continue
			}
			*row = escrow.StoredRow{Row: schema.Row{Name: change.Name}, Hint: *hint}
			var isLost bool
			if row.Exists, isLost = p.loadRow(&row.Row, &row.Hint); isLost {
				p.deferEffect(coordinator, s, id, fields, change.Name, effect)
				continue
			}
		}
		p.commitEffect(coordinator, s, id, fields, row, effect)
	}
	return hints
}
