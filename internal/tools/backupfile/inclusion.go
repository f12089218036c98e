package backupfile

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

var errItemMissing = errors.New("the later point lacks an item")

// HasContentOf reports whether later is known to have the writes of earlier, without the log positions that version 1 lacks.
// A SKU whose attributes differ is no proof, since a later patch looks like the loss of an earlier one. Nor is an unreadable file.
func (d *Directory) HasContentOf(ctx context.Context, later, earlier *Manifest) bool {
	if earlier.Version != 1 {
		return earlier.ComputeContentID() == later.ComputeContentID()
	}
	laterSums, err := d.sumTransfers(later)
	earlierSums, earlierErr := d.sumTransfers(earlier)
	if err != nil || earlierErr != nil {
		return false
	}
	for _, p := range earlier.Parts {
		includesItem := bytes.Equal
		switch p.GetTable() {
		case state.Events: // The records have its events.
			continue
		case state.Rows:
			includesItem = func(laterItem, earlierItem []byte) bool {
				a, _ := schema.DecodeRow(laterItem) // PartWriter.Add has decoded it.
				b, err := schema.DecodeRow(earlierItem)
				key := rowKey{p.Kind, string(b.Name)}
				return err == nil && bytes.Equal(a.Name, b.Name) && a.Price == b.Price && a.PurchaseLimit == b.PurchaseLimit && a.OnSale == b.OnSale &&
					(a.Supplied-laterSums[key]-b.Supplied+earlierSums[key])&schema.MaxAmount == 0
			}
		}
		if laterPart := later.FindPart(p.PartKey); laterPart == nil || !d.isSubsequence(ctx, p, laterPart, includesItem) {
			return false
		}
	}
	return true
}

// isSubsequence relies on both parts being in the order of their table's keys.
func (d *Directory) isSubsequence(ctx context.Context, earlier, later *Part, includesItem func(laterItem, earlierItem []byte) bool) bool {
	next, stop := iter.Pull(func(yield func([]byte) bool) {
		_ = d.VisitItems(later, func(item []byte) error { // An error ends the sequence, which then lacks an item.
			if !yield(item) {
				return errItemMissing
			}
			return ctx.Err()
		})
	})
	defer stop()
	return d.VisitItems(earlier, func(earlierItem []byte) error {
		for laterItem, isFound := next(); isFound; laterItem, isFound = next() {
			if includesItem(laterItem, earlierItem) {
				return nil
			}
		}
		return errItemMissing
	}) == nil
}
