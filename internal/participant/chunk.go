package participant

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/stream"
)

// maxChunkItemCount keeps what is prefetched in the first-level cache until it is used.
const maxChunkItemCount = 64

// chunk is the decoded part of a batch that is being applied. Its memory is reused.
type chunk struct {
	items    []chunkItem
	prepares []decodedPrepare
	// changes backs the Changes of all prepares.
	changes []stream.Change

	// The remaining fields are the work lists of prefetchChunk.
	hashes                  []rowHash
	decided                 []*reservation
	readNames, writtenNames [][]byte
}

type chunkItem struct {
	// id is that of a decision.
	id           schema.AttemptID
	prepareIndex int32
	itemType     stream.ItemType
}

type decodedPrepare struct {
	stream.Prepare
	encoded []byte
}

func (c *chunk) decodeItems(items *codec.Reader) error {
	c.items, c.prepares, c.changes = c.items[:0], c.prepares[:0], c.changes[:0]
	for items.HasMore() && len(c.items) < maxChunkItemCount {
		item := chunkItem{itemType: stream.ItemType(items.ReadUint8()), prepareIndex: int32(len(c.prepares))}
		if item.itemType == stream.PrepareItem {
			c.changes = slices.Grow(c.changes, 4)
			c.prepares = append(c.prepares, decodedPrepare{stream.Prepare{Changes: c.changes[len(c.changes):]}, items.ReadBytes()})
			prepare := &c.prepares[item.prepareIndex]
			cpucache.PrefetchAhead(prepare.encoded)
			if err := prepare.Decode(prepare.encoded); err != nil {
				return err
			}
			// This copies in place, unless Decode had to allocate.
			c.changes = append(c.changes, prepare.Changes...)
		} else {
			item.id = schema.ReadAttemptID(items)
		}
		c.items = append(c.items, item)
	}
	return items.Err()
}

// prefetchChunk overlaps the cache misses of p.chunk, which otherwise take most of the time to apply it.
// Each loop follows one more level of pointers.
func (p *Participant) prefetchChunk(s *source) {
	c, rows := &p.chunk, &p.escrow.rows
	c.hashes, c.decided, c.readNames, c.writtenNames = c.hashes[:0], c.decided[:0], c.readNames[:0], c.writtenNames[:0]
	for i := range c.changes {
		c.hashes = append(c.hashes, p.hashRow(c.changes[i].Name))
		rows.PrefetchSlot(uint64(c.hashes[i]))
	}
	for i := range c.items {
		if c.items[i].itemType == stream.PrepareItem {
			continue
		}
		if r := s.reservations.peek(c.items[i].id); r != nil {
			cpucache.PrefetchValue(r)
			c.decided = append(c.decided, r)
		}
	}
	for i, hash := range c.hashes {
		if row := rows.Find(uint64(hash), nil); row != nil {
			cpucache.PrefetchValue(row)
		} else {
			c.readNames = append(c.readNames, c.changes[i].Name)
		}
	}
	prefetchFree(p.escrow.freeReservations, len(c.prepares))
	prefetchFree(p.escrow.freeRows, len(c.readNames))
	for _, r := range c.decided {
		for _, h := range r.holds {
			cpucache.PrefetchValue(h.row)
		}
	}
	for _, r := range c.decided {
		for _, h := range r.holds {
			cpucache.PrefetchBytes(h.row.Name)
			rows.PrefetchSlot(uint64(h.row.hash))
			c.writtenNames = append(c.writtenNames, h.row.Name)
		}
	}
	p.store.PrefetchRows(c.readNames, c.writtenNames)
}

func (p *Participant) applyChunk(coordinator layout.GroupID, s *source) {
	for _, item := range p.chunk.items {
		if item.itemType != stream.PrepareItem {
			p.applyDecision(coordinator, s, item.id, item.itemType == stream.CommitItem)
			continue
		}
		prepare := &p.chunk.prepares[item.prepareIndex]
		if vote := p.applyPrepare(s, &prepare.Prepare, prepare.encoded); p.leader != nil {
			p.votes = vote.Append(p.votes)
		}
	}
}
