package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// hashIdentity returns a hash of the part of an item that never changes.
func hashIdentity(section schema.Section, item []byte) uint64 {
	if reader := codec.NewReader(item); section == schema.RowSection {
		item = reader.ReadBytes()
	}
	return xxh3.Hash(item)
}

// hashRowKey differs from hashIdentity, which places chunk boundaries, for refunds. That of a card is replaced if its
// order group has lost and repeated it.
func hashRowKey(section schema.Section, item []byte) uint64 {
	if section == schema.RefundSection {
		refund, _ := schema.DecodeRefundRow(item) // It was decoded before it was written.
		item = refund.Order.AppendKey(nil)
	}
	return hashIdentity(section, item)
}

func (b *backupRun) newLostWritesError(p *part) error {
	return fmt.Errorf("the directory's backup has writes that group %s has lost; keep it, and use another directory", b.layout.Groups[p.Group].Name)
}

// checkHistories returns an error if a group has lost the log entries up to the previous backup of its rows, and so perhaps
// a patch or a deposit, whose loss no comparison of rows can tell from a later write.
func (b *backupRun) checkHistories(ctx context.Context) error {
	return runConcurrently(ctx, b.listParts(false), func(ctx context.Context, p *part) error {
		if p.Section != schema.RowSection {
			return nil
		}
		group, action := &b.layout.Groups[p.Group], schema.Maintenance{Action: schema.GetState}
		if old := b.previous.findPart(p.partKey); old != nil {
			action.Items = old.HistoryPoint
		}
		state, err := b.maintain(ctx, group, action)
		if err == nil && state.LacksPoint {
			return fmt.Errorf("group %s was rolled back, and the directory's backup may have writes that it has lost; keep it, and use another directory", group.Name)
		}
		p.HistoryPoint = state.HistoryPoint
		return err
	})
}

// checkRows returns an error if the previous backup has a row that the new one lacks. Only a rollback removes a row.
func (b *backupRun) checkRows(ctx context.Context) error {
	return runConcurrently(ctx, b.listParts(false), func(_ context.Context, p *part) error {
		old := b.previous.findPart(p.partKey)
		if old == nil {
			return nil
		}
		var hashes []uint64
		for _, c := range subtractChunks(p.Chunks, old.Chunks) {
			if err := b.directory.visitItems(c, func(item []byte) error {
				hashes = append(hashes, hashRowKey(p.Section, item))
				return nil
			}); err != nil {
				return err
			}
		}
		slices.Sort(hashes)
		oldCount, isLost := int64(0), false
		for _, c := range subtractChunks(old.Chunks, p.Chunks) {
			oldCount += c.ItemCount
			// A damaged chunk is replaced, and only its number of rows is compared.
			_ = b.directory.visitItems(c, func(item []byte) error {
				_, isFound := slices.BinarySearch(hashes, hashRowKey(p.Section, item))
				isLost = isLost || !isFound
				return nil
			})
		}
		if isLost || oldCount > int64(len(hashes)) {
			return b.newLostWritesError(p)
		}
		return nil
	})
}

func subtractChunks(chunks, others []chunk) []chunk {
	return slices.DeleteFunc(slices.Clone(chunks), func(c chunk) bool { return slices.Contains(others, c) })
}
