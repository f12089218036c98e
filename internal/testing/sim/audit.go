package sim

import (
	"bytes"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// auditListings checks the lists that were read after the last write had its outcome.
func (c *checker) auditListings(final []*listing) {
	for _, l := range final {
		switch l.Operation {
		case schema.ListRows:
			for _, encoded := range l.items {
				c.checkConservation(c.Layout.Groups[l.Group].Kind, MustDecode(schema.DecodeRow(encoded)))
			}
		case schema.ListEvents:
			c.checkFeed(l)
		}
	}
}

// checkConservation checks that all money or stock that was supplied is still there, in an order or a hold, or written off.
func (c *checker) checkConservation(kind layout.Kind, row schema.Row) {
	total := row.Quantity + row.WrittenOff
	if kind == layout.Inventory {
		total += c.sumHeldQuantity(row.Name)
	}
	for _, order := range c.orders {
		if kind == layout.Inventory {
			total += order.getRemainingQuantity(row.Name)
		} else if !order.request.Cart.Payment.IsCard() && bytes.Equal(order.request.Owner, row.Name) {
			total += order.getRemainingAmount()
		}
	}
	if row.Quantity < 0 || total&schema.MaxAmount != row.Supplied {
		Failf("not conserved: %s has %d and accounts for %d, but %d was supplied", row.Name, row.Quantity, total, row.Supplied)
	}
}

// checkFeed checks that each customer's events are in real-time order, and that every consumer saw a prefix of the feed.
func (c *checker) checkFeed(feed *listing) {
	lastCallTimes := map[string]int64{}
	for _, item := range c.decodeItems(feed) {
		o := item.getLatestWrite()
		customer := string(o.request.Owner)
		if o.returnTime < lastCallTimes[customer] {
			Failf("wrong answer: the event of %v follows one that was requested after it had finished", o)
		}
		lastCallTimes[customer] = max(lastCallTimes[customer], o.callTime)
	}
	for _, l := range c.History.listings {
		if l.Operation == schema.ListEvents && l.Group == feed.Group && !slices.EqualFunc(l.items, feed.items[:min(len(l.items), len(feed.items))], bytes.Equal) {
			Failf("wrong answer: the events that a consumer of group %d had at %d are not a prefix of the final feed", l.Group, l.returnTime)
		}
	}
}
