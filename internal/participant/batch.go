package participant

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/schema"
	"heathmoor.example/checkoutdb/internal/stream"
)

// batch is the decoded batch that is being applied. Its memory is reused.
type batch struct {
	items    []batchItem
	prepares []decodedPrepare
	// changes backs the Changes of all prepares.
	changes []stream.Change

	// The remaining fields are the work lists of prefetchBatch.
	hashes                  []rowHash
	decided                 []*reservation
	readNames, writtenNames [][]byte
}

type batchItem struct {
	id           schema.AttemptID
	prepareIndex int32
	itemType     stream.ItemType
}

type decodedPrepare struct {
	stream.Prepare
	encoded []byte
}

func (b *batch) decodeItems(items *codec.Reader, term uint64) error {
	for items.HasMore() {
		item := batchItem{itemType: stream.ItemType(items.ReadUint8()), prepareIndex: int32(len(b.prepares))}
		if item.itemType == stream.PrepareItem {
			b.changes = slices.Grow(b.changes, 4)
			b.prepares = append(b.prepares, decodedPrepare{stream.Prepare{Changes: b.changes[len(b.changes):]}, items.ReadBytes()})
			prepare := &b.prepares[item.prepareIndex]
			if err := prepare.Decode(prepare.encoded); err != nil {
				return err
			}
			// This copies in place, unless Decode had to allocate.
			b.changes = append(b.changes, prepare.Changes...)
			item.id = schema.AttemptID{Term: term, Sequence: prepare.Sequence}
		} else {
			item.id = schema.ReadAttemptID(items)
		}
		b.items = append(b.items, item)
	}
	return items.Err()
}

func (b *batch) reset() {
	b.items, b.prepares, b.changes = b.items[:0], b.prepares[:0], b.changes[:0]
	b.hashes, b.decided, b.readNames, b.writtenNames = b.hashes[:0], b.decided[:0], b.readNames[:0], b.writtenNames[:0]
}

// prefetchBatch overlaps the cache misses of p.batch, which otherwise take most of the time to apply it.
// Each loop follows one more level of pointers.
func (p *Participant) prefetchBatch(s *source) {
	b, rows := &p.batch, &p.escrow.rows
	for i := range b.items {
		s.reservations.PrefetchSlot(hashAttempt(b.items[i].id))
	}
	for i := range b.changes {
		b.hashes = append(b.hashes, p.hashRow(b.changes[i].Name))
		rows.PrefetchSlot(uint64(b.hashes[i]))
	}
	for i := range b.items {
		if b.items[i].itemType == stream.PrepareItem {
			continue
		}
		if r := s.reservations.Find(hashAttempt(b.items[i].id), nil); r != nil {
			cpucache.PrefetchValue(r)
			b.decided = append(b.decided, r)
		}
	}
	for i, hash := range b.hashes {
		if row := rows.Find(uint64(hash), nil); row != nil {
			cpucache.PrefetchValue(row)
		} else {
			b.readNames = append(b.readNames, b.changes[i].Name)
		}
	}
	for _, r := range b.decided {
		for _, h := range r.holds {
			cpucache.PrefetchValue(h.row)
		}
	}
	for _, r := range b.decided {
		for _, h := range r.holds {
			cpucache.PrefetchBytes(h.row.Name)
			rows.PrefetchSlot(uint64(h.row.hash))
			b.writtenNames = append(b.writtenNames, h.row.Name)
		}
	}
	p.store.PrefetchRows(b.readNames, b.writtenNames)
}
