package state

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const maxRowNameSize = 255

func newOrderLocation(id schema.OrderID) Location { return Location{Slot: id.Slot, Origin: id} }

func locateRecord(item []byte) (Location, error) {
	record, err := schema.DecodeRecord(item)
	return newOrderLocation(record.GetOrderID()), err
}

func isValidRecord(item []byte, scratch *schema.Request) bool {
	record, _ := schema.DecodeRecord(item) // locateRecord has accepted it.
	return record.Code.IsOutcome() && scratch.Decode(record.Request) == nil && scratch.Operation.IsKeyed()
}

// isKeyedRecord excludes the creations of accounts, which the rows cover.
func isKeyedRecord(value []byte) bool {
	record, _ := schema.DecodeRecord(value) // It was decoded before it was stored.
	return schema.PeekOperation(record.Request).IsKeyed()
}

func locateFeedEntry(item []byte) (Location, error) {
	entry, err := schema.DecodeFeedEntry(item)
	return newOrderLocation(schema.OrderID{Slot: entry.Order.Slot, Attempt: entry.GetAttempt()}), err
}

func locateCharge(item []byte) (Location, error) {
	charge, err := schema.DecodeCharge(item)
	return newOrderLocation(charge.GetOrderID()), err
}

func locateRefund(item []byte) (Location, error) {
	refund, err := schema.DecodeRefundRow(item)
	return newOrderLocation(schema.OrderID{Slot: refund.Order.Slot, Attempt: refund.Attempt}), err
}

func locateTransfer(item []byte) (Location, error) {
	transfer, err := schema.DecodeTransfer(item)
	return Location{Slot: layout.HashSlot(transfer.RowName), Origin: transfer.Record.GetOrderID(), KeySuffix: transfer.RowName}, err
}

func locateRow(item []byte) (Location, error) {
	row, err := schema.DecodeRow(item)
	return Location{Slot: layout.HashSlot(row.Name), KeySuffix: row.Name}, err
}

func isValidRow(item []byte, _ *schema.Request) bool {
	row, _ := schema.DecodeRow(item) // locateRow has accepted it.
	return len(row.Name) > 0 && len(row.Name) <= maxRowNameSize && row.Quantity >= 0 && row.Quantity <= schema.MaxAmount
}
