package sim

import (
	"bytes"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A SKU's history can be linearizable although its committed stock was never short, since overlapping commits of different
// order groups may take either order. So each out_of_stock is also compared with the order in which they were committed.

// loggedCommit has an encoded schema.Record, and the last logical time before any replica applied it.
type loggedCommit struct {
	record      string
	logicalTime int64
}

func (s *Simulation) observeCommits(group *layout.Group, entry raftlog.Entry) {
	for _, encoded := range listCommands(entry) {
		if group.Kind == layout.Order && encoded[0] == command.Commit {
			reader := codec.NewReader(encoded[1:])
			for range reader.ReadCount() {
				reader.ReadUint()
			}
			s.History.commits = append(s.History.commits, loggedCommit{string(reader.PeekRest()), s.History.lastTime})
		}
	}
}

// getStockChange takes a committed outcome.
func (o *outcome) getStockChange(sku []byte) int64 {
	switch r := o.request; {
	case r.Operation == schema.Adjustment && bytes.Equal(r.Owner, sku):
		return r.Amount
	case r.Operation == schema.Hold, r.Operation == schema.Checkout && r.Cart.Hold == nil:
		return -o.sumQuantity(sku)
	case r.Operation == schema.Refund && r.Restock, r.Operation == schema.ReleaseHold && !slices.Contains(o.write.FullSKUs, string(sku)):
		return o.sumQuantity(sku)
	}
	return 0
}

// checkShortages needs every commit of one history. Rollbacks and compressed entries leave it incomplete.
func (c *checker) checkShortages() {
	committed := map[string]*outcome{}
	for _, o := range c.outcomes {
		if o.Code == schema.OK {
			committed[string(o.encoded)] = o
		}
	}
	commits := slices.DeleteFunc(slices.Clone(c.History.commits), func(commit loggedCommit) bool {
		return !schema.PeekOperation(MustDecode(schema.DecodeRecord([]byte(commit.record))).Request).IsKeyed()
	})
	if c.HasSeveralHistories || len(commits) != len(committed) || slices.ContainsFunc(commits, func(commit loggedCommit) bool { return committed[commit.record] == nil }) {
		return
	}
	for _, o := range c.outcomes {
		if o.Code != schema.OutOfStock {
			continue
		}
		sku, quantity := o.SKU, o.sumQuantity(o.SKU)
		if o.request.Operation == schema.Adjustment {
			sku, quantity = o.request.Owner, -o.request.Amount
		}
		stock, lowest := c.findLowestInitialStock(sku), int64(math.MaxInt64)
		for i := 0; i < len(commits) && commits[i].logicalTime < o.returnTime; i++ {
			if commits[i].logicalTime >= o.callTime {
				lowest = min(lowest, stock)
			}
			stock += committed[commits[i].record].getStockChange(sku)
		}
		if c.Counters["shortages of committed stock"]++; min(lowest, stock) >= quantity {
			Failf("false decline: %v, although the committed stock was at least %d throughout its request", o, min(lowest, stock))
		}
	}
}

// findLowestInitialStock allows for concurrent creations, any of which may have been first.
func (c *checker) findLowestInitialStock(sku []byte) int64 {
	lowest := int64(schema.MaxAmount)
	for _, r := range c.History.Requests {
		for _, row := range r.Rows {
			if r.Operation == schema.CreateSKUs && bytes.Equal(row.Name, sku) {
				lowest = min(lowest, row.Quantity)
			}
		}
	}
	return lowest
}
