package schema

import (
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// FeedEntry names one event. A backup lists them in the order of the feed, which the records alone do not give.
type FeedEntry struct {
	Order OrderID
	// Refund is the attempt of a refund, or zero for the order's commit.
	Refund AttemptID
}

// NewFeedEntry returns the event of record, if it has one.
func NewFeedEntry(record *Record) (entry FeedEntry, hasEvent bool) {
	switch operation := PeekOperation(record.Request); {
	case record.Code != OK:
	case operation == Checkout:
		return FeedEntry{Order: record.GetOrderID()}, true
	case operation == Refund:
		var request Request
		err := request.Decode(record.Request)
		return FeedEntry{Order: request.Order, Refund: record.Attempt}, err == nil
	}
	return entry, false
}

// IsRefund reports whether the event is a refund.
func (e FeedEntry) IsRefund() bool { return e.Refund != AttemptID{} }

// GetAttempt returns the attempt of the record that made the event.
func (e FeedEntry) GetAttempt() AttemptID {
	if e.IsRefund() {
		return e.Refund
	}
	return e.Order.Attempt
}

// Append appends the encoding of e.
func (e FeedEntry) Append(buffer []byte) []byte {
	if buffer = e.Order.append(buffer); e.IsRefund() {
		return e.Refund.Append(buffer)
	}
	return buffer
}

// DecodeFeedEntry decodes the output of FeedEntry.Append.
func DecodeFeedEntry(data []byte) (FeedEntry, error) {
	reader := codec.NewReader(data)
	entry := FeedEntry{Order: readOrderID(&reader)}
	if reader.HasMore() {
		entry.Refund = ReadAttemptID(&reader)
	}
	return entry, reader.Err()
}

// HashPayment identifies the charge of an order, or its refund, in a sum that compares the two databases. It omits the
// attempt of a refund, which a payment group of format 1 did not store.
func HashPayment(order OrderID, isRefund bool) uint64 {
	var key [OrderKeySize + 1]byte
	return xxh3.Hash(codec.AppendBool(order.AppendKey(key[:0]), isRefund))
}
