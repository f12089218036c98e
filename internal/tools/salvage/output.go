package salvage

import (
	"cmp"
	"context"
	"math"
	"sort"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// An output key is the index of its group (16 bits), its section (8), and then a term (40) and a sequence (64).
const groupShift, sectionShift = 48, 40

// feedPositionBits are the low bits of a position in the merged feed. The others are the index of the copy that has the event.
const feedPositionBits = 44

// emitItem adds an item to the group of kind that owns slot. Each part is sorted by origin, and otherwise keeps the order of the calls.
func (m *merger) emitItem(kind layout.Kind, section schema.Section, slot layout.Slot, origin schema.OrderID, item []byte) {
	groupIndex := sort.Search(len(m.spans)-1, func(i int) bool {
		return cmp.Or(cmp.Compare(m.spans[i].Kind, kind), cmp.Compare(m.spans[i].EndSlot, slot+1)) >= 0
	})
	m.sorted.add(sortKey{uint64(groupIndex)<<groupShift | uint64(section)<<sectionShift | origin.Attempt.Term, origin.Attempt.Sequence}, item)
}

// emitRecord keeps the order of each source's feed. The events without a feedPosition follow, in the order of their attempts.
func (s *slotMerge) emitRecord(a *attempt) {
	s.emitItem(layout.Order, schema.RecordSection, s.slot, a.id, a.encoded)
	if entry, hasEvent := schema.NewFeedEntry(&a.record); hasEvent {
		position := a.id
		if a.feedPosition != 0 {
			position.Attempt = schema.AttemptID{Sequence: a.feedPosition}
		}
		s.buffer = entry.Append(s.buffer[:0])
		s.emitItem(layout.Order, schema.EventSection, s.slot, position, s.buffer)
	}
}

func (m *merger) emitTransfer(kind layout.Kind, rowName []byte, record *schema.Record) {
	transfer := schema.Transfer{RowName: rowName, Record: *record}
	m.buffer = transfer.Append(m.buffer[:0])
	m.emitItem(kind, schema.TransferSection, layout.HashSlot(rowName), record.GetOrderID(), m.buffer)
}

// writeBackup returns the ID of the new point.
func (m *merger) writeBackup(ctx context.Context) (string, error) {
	manifest := &backupfile.Manifest{ClusterID: m.reference.manifest.ClusterID, CreatedAt: m.now.UTC(), MaxTerm: m.nextAttempt.Term}
	parts := map[uint64]*backupfile.Part{}
	for index, span := range m.spans {
		for _, table := range state.ListExportedTables(span.Kind) {
			id, section := layout.GroupID(index), table.GetSpec().Section
			part := &backupfile.Part{PartKey: backupfile.PartKey{Group: id, Kind: span.Kind, FirstSlot: span.FirstSlot, EndSlot: span.EndSlot, Section: section, Coordinator: id}}
			parts[uint64(index)<<(groupShift-sectionShift)|uint64(section)], manifest.Parts = part, append(manifest.Parts, part)
		}
	}
	var writer *backupfile.PartWriter
	flush := func() error {
		if writer == nil {
			return nil
		}
		return writer.Flush()
	}
	current := uint64(math.MaxUint64)
	err := m.sorted.visitSorted(func(key sortKey, item []byte) error {
		if key[0]>>sectionShift != current {
			if err := flush(); err != nil {
				return err
			}
			current = key[0] >> sectionShift
			writer = m.output.NewPartWriter(parts[current])
		}
		return cmp.Or(writer.Add(item), ctx.Err())
	})
	if err = cmp.Or(err, flush()); err != nil {
		return "", err
	}
	err = m.output.AddPoint(manifest)
	return manifest.ID, err
}
