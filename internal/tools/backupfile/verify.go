package backupfile

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/concurrent"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Tables are compared by sums of hashes, which need neither a common order nor memory.

// ErrNeedsSalvage is the result of Verify for an intact point whose databases disagree, and which would give wrong answers.
var ErrNeedsSalvage = errors.New("the backup's cluster had lost writes in only some groups, so its orders, charges and stock can disagree")

var errFeedMismatch = errors.New("the backup's feed does not have exactly one event for each committed checkout and refund")

// Verify reads all of a point, and returns an error unless it can be restored.
func (d *Directory) Verify(ctx context.Context, m *Manifest) error {
	if m.Dump != nil {
		return errors.New("this is a dump of one node, not a backup; salvage turns dumps into a backup")
	}
	var feedDifference, paymentDifference atomic.Uint64
	err := concurrent.RunForEach(ctx, slices.Values(m.Parts), runtime.GOMAXPROCS(0), func(ctx context.Context, p *Part) error {
		var feedSum, paymentSum uint64
		table := p.GetTable()
		err := d.VisitItems(p, func(item []byte) error {
			location, err := p.locateItem(table.GetSpec(), item)
			if err != nil {
				return err
			}
			entry, hasEvent := findFeedEntry(table, item)
			if hasEvent {
				feedSum += hashFeedEntry(entry)
			}
			switch {
			case table == state.Outcomes && hasEvent:
				paymentSum += schema.HashPayment(entry.Order, entry.IsRefund())
			case table == state.Charges:
				paymentSum += schema.HashPayment(location.Origin, false)
			case table == state.Refunds:
				refund, _ := schema.DecodeRefundRow(item) // locateItem has decoded it.
				paymentSum += schema.HashPayment(refund.Order, true)
			}
			return ctx.Err()
		})
		feedDifference.Add(signChecksum(table, feedSum))
		paymentDifference.Add(signChecksum(table, paymentSum))
		return err
	})
	switch {
	case err != nil:
		return err
	case feedDifference.Load() != 0:
		return errFeedMismatch
	case paymentDifference.Load() != 0 || len(m.AcceptedLosses) > 0: // Only the latest of the earlier releases recorded its losses.
		return ErrNeedsSalvage
	case m.Version == 1 || m.Version == 2:
		return cmp.Or(d.checkLegacyStock(m), d.checkLegacyTransfers(m))
	}
	return nil
}

// signChecksum makes the sum of another table cancel that of the records.
func signChecksum(table state.Table, sum uint64) uint64 {
	if table == state.Outcomes {
		return sum
	}
	return -sum
}

// findFeedEntry returns the event of an item that its table can locate.
func findFeedEntry(table state.Table, item []byte) (entry schema.FeedEntry, hasEvent bool) {
	switch table {
	case state.Outcomes:
		record, _ := schema.DecodeRecord(item)
		return schema.NewFeedEntry(&record)
	case state.Events:
		entry, _ = schema.DecodeFeedEntry(item)
		return entry, true
	}
	return entry, false
}

func hashFeedEntry(entry schema.FeedEntry) uint64 {
	var buffer [48]byte
	return xxh3.Hash(entry.Append(buffer[:0]))
}
