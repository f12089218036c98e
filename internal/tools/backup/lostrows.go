package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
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

// checkEpochs returns an error if an inventory group has lost the previous backup's barrier, and so perhaps a patch, which
// no comparison of rows can tell from a later one. It must precede the next barrier, which erases that evidence.
func (b *backupRun) checkEpochs() error {
	for _, group := range b.listGroups(layout.Inventory) {
		if b.states[group.ID].Barrier.Epoch < b.previous.Epoch {
			return fmt.Errorf("group %s was rolled back, and the directory's backup may have writes that it has lost; keep it, and use another directory", group.Name)
		}
	}
	return nil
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
