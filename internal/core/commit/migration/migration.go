// Package migration converts the rows of a store of format version 1.
package migration

import (
	"encoding/binary"
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Converter also checks the settings that version 1 did not record, for which its rows are the only evidence.
type Converter struct {
	group  *layout.Group
	hashes index.Hasher
}

// NewConverter returns the Converter of one group's store.
func NewConverter(l *layout.Layout, group *layout.Group) *Converter {
	return &Converter{group, index.Hasher(l.HashSeed)}
}

// ConvertStore passes the rows of old to put in their current encoding. The visit functions of old must be able to call it.
func (c *Converter) ConvertStore(old state.Reader, metadata []byte, put state.PutFunc) (newMetadata []byte, err error) {
	isSeedChecked := false
	writer := index.NewWriter(put, uint64(c.hashes))
	for table := state.Outcomes; table <= state.Rows && err == nil; table++ {
		old.Scan(table, nil, func(key, value []byte) bool {
			c.convertRow(table, key, value, put, writer)
			if table == state.Rows {
				err = c.checkSlot(key)
			} else if owner, indexTable, hash := c.findIndexEntry(table, value); owner != nil {
				err = c.checkSlot(owner)
				if err == nil && !isSeedChecked {
					isSeedChecked, err = true, checkSeed(old, owner, indexTable, hash)
				}
			}
			return err == nil
		})
	}
	return metadata, err
}

// convertRow derives an order group's customer index and refunds from its records, which have the SKUs and the times.
func (c *Converter) convertRow(table state.Table, key, value []byte, put state.PutFunc, writer *index.Writer) {
	isOrderGroup := c.group.Kind == layout.Order
	switch {
	case isOrderGroup && (table == state.CustomerIndex || table == state.RefundIndex):
	case table == state.RefundIndex:
		// The hash is that of the attempt's key, XOR the slot.
		slot := binary.BigEndian.Uint64(key) ^ c.hashes.HashName(key[state.HashSize:])
		writer.AddRefund(schema.RefundRow{Order: schema.OrderID{Slot: layout.Slot(slot), Attempt: schema.ParseAttemptKey(key)}})
	case table == state.Outcomes:
		put(table, key, value)
		indexRecord(value, writer)
	default:
		put(table, key, value)
	}
}

func indexRecord(encoded []byte, writer *index.Writer) {
	record, err := schema.DecodeRecord(encoded)
	if err != nil || record.Code != schema.OK {
		return
	}
	var refund schema.Request
	switch operation, customer, _ := schema.PeekKey(record.Request); {
	case operation == schema.Checkout:
		writer.AddOrder(writer.HashName(customer), record.Attempt, writer.HashCart(record.Request))
	case operation == schema.Refund && refund.Decode(record.Request) == nil:
		writer.AddRefund(schema.RefundRow{Order: refund.Order, Attempt: record.Attempt, CreatedAt: record.CreatedAt})
	}
}

// findIndexEntry returns the owner of a keyed record or a charge, and where it must be indexed. For other values owner is nil.
func (c *Converter) findIndexEntry(table state.Table, value []byte) (owner []byte, indexTable state.Table, hash uint64) {
	switch table {
	case state.Outcomes:
		record, _ := schema.DecodeRecord(value) // A malformed record has no request.
		if operation, owner, key := schema.PeekKey(record.Request); operation.IsKeyed() {
			return owner, state.KeyIndex, c.hashes.HashKey(c.hashes.HashName(owner), key)
		}
	case state.Charges:
		if charge, err := schema.DecodeCharge(value); err == nil {
			return charge.Customer, state.CustomerIndex, c.hashes.HashName(charge.Customer)
		}
	}
	return nil, 0, 0
}

func (c *Converter) checkSlot(name []byte) error {
	if slot := layout.HashSlot(name); slot < c.group.FirstSlot || slot >= c.group.EndSlot {
		return fmt.Errorf("first_slot, end_slot are %d, %d in cluster.toml, but the store has %q in slot %d", c.group.FirstSlot, c.group.EndSlot, name, slot)
	}
	return nil
}

func checkSeed(old state.Reader, owner []byte, table state.Table, hash uint64) error {
	err := fmt.Errorf("hash_seed in cluster.toml differs from the one that the store was written with: a row of %q is not in its index", owner)
	old.ScanHash(table, binary.BigEndian.AppendUint64(nil, hash), func([]byte) bool {
		err = nil
		return false
	})
	return err
}
