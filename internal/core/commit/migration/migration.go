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
	hashes *index.Index
}

// NewConverter returns the Converter of one group's store.
func NewConverter(l *layout.Layout, group *layout.Group) *Converter {
	return &Converter{group, index.New(nil, l.HashSeed)}
}

// ConvertStore passes the rows of old to put in their current encoding. The visit functions of old must be able to call it.
func (c *Converter) ConvertStore(old state.Reader, metadata []byte, put state.PutFunc) (newMetadata []byte, err error) {
	isSeedChecked := false
	for table := state.Outcomes; table <= state.Rows && err == nil; table++ {
		old.Scan(table, nil, func(key, value []byte) bool {
			put(table, key, value)
			if table == state.Rows {
				err = c.checkSlot(key)
			} else if customer := findCustomer(table, value); customer != nil {
				err = c.checkSlot(customer)
				if err == nil && !isSeedChecked {
					isSeedChecked, err = true, c.checkSeed(old, customer)
				}
			}
			return err == nil
		})
	}
	return metadata, err
}

// findCustomer returns the customer of a stored order or charge, and nil for any other value.
func findCustomer(table state.Table, value []byte) []byte {
	switch table {
	case state.Outcomes:
		if record, err := schema.DecodeRecord(value); err == nil && record.Code == schema.OK {
			if operation, customer, _ := schema.PeekKey(record.Request); operation == schema.Checkout {
				return customer
			}
		}
	case state.Charges:
		if charge, err := schema.DecodeCharge(value); err == nil {
			return charge.Customer
		}
	}
	return nil
}

func (c *Converter) checkSlot(name []byte) error {
	if slot := layout.HashSlot(name); slot < c.group.FirstSlot || slot >= c.group.EndSlot {
		return fmt.Errorf("first_slot, end_slot are %d, %d in cluster.toml, but the store has %q in slot %d", c.group.FirstSlot, c.group.EndSlot, name, slot)
	}
	return nil
}

func (c *Converter) checkSeed(old state.Reader, customer []byte) error {
	err := fmt.Errorf("hash_seed in cluster.toml differs from the one that the store was written with: customer %q is not in its index", customer)
	old.ScanHash(state.CustomerIndex, binary.BigEndian.AppendUint64(nil, c.hashes.HashName(customer)), func([]byte) bool {
		err = nil
		return false
	})
	return err
}
