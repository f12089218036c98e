package participant

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// maxChunkItemCount keeps what is prefetched in the first-level cache until it is used.
const maxChunkItemCount = 64

// chunk is the decoded part of a batch that is being applied. Its memory is reused.
type chunk struct {
	items []chunkItem
	// The items point to the first prepareCount prepares.
	prepares     [maxChunkItemCount]decodedPrepare
	prepareCount int

	// The remaining fields are the scratch space of prefetchChunk and followCommits.
	decided               []*pendingPrepare
	row                   escrow.StoredRow
	fields                escrow.RecordFields
	readRows, writtenRows []state.RowHint
}

// chunkItem is a prepare, or else the decision of an attempt.
type chunkItem struct {
	prepare  *decodedPrepare
	id       schema.AttemptID
	isCommit bool
}

type decodedPrepare struct {
	commit.Prepare
	encoded []byte
	// hints has one element per change.
	hints []state.RowHint
}

func (d *decodedPrepare) decode(encoded []byte) error {
	err := d.Decode(encoded)
	d.encoded, d.hints = encoded, d.hints[:0]
	for i := range d.Changes {
		d.hints = append(d.hints, state.NewRowHint(d.Changes[i].Name))
	}
	return err
}

func (d *decodedPrepare) copyRecordFields(fields *escrow.RecordFields) {
	fields.CreatedAt, fields.Order, fields.Authorization, fields.Request = d.CreatedAt, d.Order, d.Authorization, d.Request
}

// leadItems applies a batch and appends its votes to p.votes.
func (p *Participant) leadItems(coordinator layout.GroupID, s *source, items *codec.Reader) (err error) {
	for err == nil && items.HasMore() {
		err = p.chunk.decodeItems(items)
		switch {
		case err != nil:
		case len(p.chunk.items) == 0:
			err = p.applyControlItem(coordinator, s, commit.ItemType(items.ReadUint8()), items)
		default:
			p.prefetchChunk(s)
			p.applyChunk(coordinator, s)
		}
	}
	return err
}

// decodeItems stops before an item that is neither a prepare nor a decision.
func (c *chunk) decodeItems(items *codec.Reader) error {
	c.items, c.prepareCount = c.items[:0], 0
	for items.HasMore() && len(c.items) < maxChunkItemCount {
		start := *items
		itemType := commit.ItemType(items.ReadUint8())
		switch itemType {
		case commit.CommitItem, commit.AbortItem:
			c.items = append(c.items, chunkItem{id: schema.ReadAttemptID(items), isCommit: itemType == commit.CommitItem})
		case commit.PrepareItem:
			prepare, encoded := &c.prepares[c.prepareCount], items.ReadBytes()
			cpucache.PrefetchAhead(encoded)
			if err := prepare.decode(encoded); err != nil {
				return err
			}
			c.items, c.prepareCount = append(c.items, chunkItem{prepare: prepare}), c.prepareCount+1
		default:
			*items = start
			return nil
		}
	}
	return items.Err()
}

// prefetchChunk overlaps the cache misses of p.chunk, which otherwise take most of the time to apply it.
// Each loop follows one more level of pointers.
func (p *Participant) prefetchChunk(s *source) {
	c := &p.chunk
	c.readRows, c.writtenRows = c.readRows[:0], c.writtenRows[:0]
	for _, item := range c.items {
		if item.prepare != nil {
			for _, hint := range item.prepare.hints {
				p.book.PrefetchRow(hint.Hash)
			}
		} else if pending := s.pending.peek(item.id); pending != nil && pending.reservation != nil {
			cpucache.PrefetchValue(pending.reservation)
			c.decided = append(c.decided, pending)
		}
	}
	for i := range c.prepareCount {
		for _, hint := range c.prepares[i].hints {
			if row := p.book.PeekRow(hint.Hash); row != nil {
				cpucache.PrefetchValue(row)
			} else {
				c.readRows = append(c.readRows, hint)
			}
		}
	}
	for _, pending := range c.decided {
		for _, change := range pending.reservation.Changes {
			cpucache.PrefetchValue(change.Row)
		}
	}
	for _, pending := range c.decided {
		for _, change := range pending.reservation.Changes {
			cpucache.PrefetchBytes(change.Row.Name)
			p.book.PrefetchRow(change.Row.Hint.Hash)
			c.writtenRows = append(c.writtenRows, change.Row.Hint)
		}
	}
	p.store.PrefetchRows(c.readRows, c.writtenRows)
	c.decided = c.decided[:0]
}

func (p *Participant) applyChunk(coordinator layout.GroupID, s *source) {
	for _, item := range p.chunk.items {
		switch {
		case item.prepare != nil:
			p.applyPrepare(coordinator, s, item.prepare)
		case item.isCommit:
			p.commitReservation(coordinator, s, item.id)
		default:
			p.abortPrepare(s, item.id)
		}
	}
}
