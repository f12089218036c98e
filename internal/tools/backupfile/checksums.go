package backupfile

import (
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Checksums compare a part with other tables. They are sums of hashes, which need neither a common order nor memory.
type Checksums struct {
	// FeedChecksum covers the events of a part of records or of the feed.
	FeedChecksum uint64 `json:"feed_checksum,omitempty,string"`
	// PaymentChecksum covers the orders and refunds of a part of records, charges or refunds.
	PaymentChecksum uint64 `json:"payment_checksum,omitempty,string"`
}

// addItem takes an item that table has located.
func (c *Checksums) addItem(table state.Table, location state.Location, item []byte) {
	switch table {
	case state.Outcomes:
		record, _ := schema.DecodeRecord(item)
		if entry, hasEvent := schema.NewFeedEntry(&record); hasEvent {
			c.FeedChecksum += hashFeedEntry(entry)
			c.PaymentChecksum += schema.HashPayment(entry.Order, entry.IsRefund())
		}
	case state.Events:
		entry, _ := schema.DecodeFeedEntry(item)
		c.FeedChecksum += hashFeedEntry(entry)
	case state.Charges:
		c.PaymentChecksum += schema.HashPayment(location.Origin, false)
	case state.Refunds:
		refund, _ := schema.DecodeRefundRow(item)
		c.PaymentChecksum += schema.HashPayment(refund.Order, true)
	}
}

func hashFeedEntry(entry schema.FeedEntry) uint64 {
	var buffer [48]byte
	return xxh3.Hash(entry.Append(buffer[:0]))
}

// HasEqualChecksums reports whether the stored checksums of the records equal those of the other tables.
func (m *Manifest) HasEqualChecksums() bool { return sumChecksums(m.Parts) == Checksums{} }

// sumChecksums subtracts the other tables from the records, so both results are 0 for a consistent point.
func sumChecksums(parts []*Part) (difference Checksums) {
	for _, p := range parts {
		sums := p.Checksums
		if p.GetTable() != state.Outcomes {
			sums = Checksums{-sums.FeedChecksum, -sums.PaymentChecksum}
		}
		difference.FeedChecksum += sums.FeedChecksum
		difference.PaymentChecksum += sums.PaymentChecksum
	}
	return difference
}
