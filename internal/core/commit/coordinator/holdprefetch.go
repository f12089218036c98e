package coordinator

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var _ replication.Prefetcher = (*Coordinator)(nil)

// PrefetchCommands implements replication.Prefetcher. It overlaps the cache misses on the customers' counts of holds.
func (c *Coordinator) PrefetchCommands(commands [][]byte) {
	if !c.table.Holds.TakeRecentUse() {
		return
	}
	for _, encoded := range commands {
		reader := codec.NewReader(encoded)
		if reader.ReadUint8() != command.Commit {
			continue
		}
		for range reader.ReadCount() {
			reader.ReadUint()
		}
		record, _ := schema.DecodeRecord(reader.PeekRest()) // Apply reports errors.
		if customer := schema.PeekHoldCustomer(record.Request); customer != nil {
			c.table.Holds.PrefetchCustomer(c.table.HashName(customer))
		}
	}
}
