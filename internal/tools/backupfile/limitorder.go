package backupfile

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxOvertakingMilliseconds is the transaction timeout of the release that wrote version 1. A refund that started later
// than that after an order cannot have committed before it, so the SKU had a higher limit at that time.
const maxOvertakingMilliseconds = 5000

// limitOrder gives the events of version 1 a valid order, which is not provably the original: it moves a refund ahead of a
// concurrent order that would otherwise exceed a purchase limit. The zero value keeps the order of the records.
type limitOrder struct {
	limits map[string]int64
	// refunds has those that have not been emitted, by their order.
	refunds map[schema.OrderID]pendingRefund
	// purchases has the lines with limited SKUs in the unrefunded orders of each customer with a refund.
	purchases map[string][]purchase
	output    []schema.FeedEntry
}

type pendingRefund struct {
	entry     schema.FeedEntry
	createdAt int64
}

type purchase struct {
	order    schema.OrderID
	sku      string
	quantity int64
}

func (o *limitOrder) loadInputs(d *Directory, m *Manifest, records *Part) error {
	o.limits, o.refunds, o.purchases = map[string]int64{}, map[schema.OrderID]pendingRefund{}, map[string][]purchase{}
	for _, p := range m.Parts {
		if p.Kind != layout.Inventory {
			continue
		}
		if err := d.VisitItems(p, func(item []byte) error {
			row, err := schema.DecodeRow(item)
			if row.PurchaseLimit != schema.NoPurchaseLimit {
				o.limits[string(row.Name)] = row.PurchaseLimit
			}
			return err
		}); err != nil {
			return err
		}
	}
	if len(o.limits) == 0 {
		return nil
	}
	return d.visitEvents(records, func(record *schema.Record, entry schema.FeedEntry) error {
		if _, customer, _ := schema.PeekKey(record.Request); entry.IsRefund() {
			o.refunds[entry.Order], o.purchases[string(customer)] = pendingRefund{entry, record.CreatedAt}, nil
		}
		return nil
	})
}

// addEvent returns the events to emit for the next record. They are valid until the next call.
func (o *limitOrder) addEvent(record *schema.Record, entry schema.FeedEntry) []schema.FeedEntry {
	o.output = o.output[:0]
	_, customer, _ := schema.PeekKey(record.Request)
	purchases, hasRefund := o.purchases[string(customer)]
	switch {
	case !hasRefund:
		o.output = append(o.output, entry)
	case entry.IsRefund():
		o.purchases[string(customer)] = o.emitRefund(purchases, entry.Order)
	default:
		for line := range schema.PeekLines(record.Request) {
			if _, isLimited := o.limits[string(line.SKU)]; isLimited {
				purchases = append(purchases, purchase{entry.Order, string(line.SKU), line.Quantity})
				for _, order := range o.selectOvertakingRefunds(purchases, record) {
					purchases = o.emitRefund(purchases, order)
				}
			}
		}
		o.purchases[string(customer)], o.output = purchases, append(o.output, entry)
	}
	return o.output
}

// emitRefund does nothing for a refund that was moved ahead.
func (o *limitOrder) emitRefund(purchases []purchase, order schema.OrderID) []purchase {
	if refund, isPending := o.refunds[order]; isPending {
		o.output = append(o.output, refund.entry)
		delete(o.refunds, order)
	}
	return slices.DeleteFunc(purchases, func(p purchase) bool { return p.order == order })
}

// selectOvertakingRefunds returns the orders whose concurrent refunds bring the last purchase, that of record, within its
// limit. It returns none if they do not suffice, since the limit was then lowered later.
func (o *limitOrder) selectOvertakingRefunds(purchases []purchase, record *schema.Record) (orders []schema.OrderID) {
	last := purchases[len(purchases)-1]
	excess, refundable := -o.limits[last.sku], map[schema.OrderID]int64{}
	for _, p := range purchases {
		if p.sku != last.sku {
			continue
		}
		excess += p.quantity
		refund, isPending := o.refunds[p.order]
		if isPending && p.order != last.order && refund.entry.Refund.Term == record.Attempt.Term && refund.createdAt-record.CreatedAt <= maxOvertakingMilliseconds {
			if refundable[p.order] == 0 {
				orders = append(orders, p.order)
			}
			refundable[p.order] += p.quantity
		}
	}
	slices.SortFunc(orders, func(a, b schema.OrderID) int { return o.refunds[a].entry.Refund.Compare(o.refunds[b].entry.Refund) })
	count := 0
	for ; excess > 0 && count < len(orders); count++ {
		excess -= refundable[orders[count]]
	}
	if excess > 0 {
		return nil
	}
	return orders[:count]
}
