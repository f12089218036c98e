package participant

import (
	"errors"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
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
		if err := c.prepares[i].decode(pending.encoded); err != nil {
			return err
		}
		if len(c.prepares[i].Authorization) == 0 {
			c.readRows = append(c.readRows, c.prepares[i].hints...)
		}
	}
	p.store.PrefetchRows(c.readRows, nil)
	for i, pending := range c.decided {
		p.commitPrepare(coordinator, s, pending.id, &c.prepares[i])
		s.digest.AddAttempt(pending.id)
		p.prepares.finishPending(pending, nil)
	}
	c.decided = c.decided[:0]
	return nil
}

func (p *Participant) commitPrepare(coordinator layout.GroupID, s *source, id schema.AttemptID, prepare *decodedPrepare) {
	p.chunk.fields = prepare.getRecordFields() // A local variable would escape to the heap.
	for i := range prepare.Changes {
		change := &prepare.Changes[i]
		row, effect := &p.chunk.row, getEffect(change)
		*row = escrow.StoredRow{Row: schema.Row{Name: change.Name}, Hint: prepare.hints[i]}
		if !effect.IsCard() {
			row.Exists = p.loadRow(&row.Row, &row.Hint)
		}
		p.commitEffect(coordinator, s, id, &p.chunk.fields, row, effect)
	}
}
