package sim

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

func newRowState(row schema.Row) linearizability.Row {
	return linearizability.Row{
		Exists: true, OnSale: row.OnSale, Quantity: row.Quantity, Price: row.Price,
		PurchaseLimit: row.PurchaseLimit, Supplied: row.Supplied, WrittenOff: row.WrittenOff, Sale: newSaleState(row.Sale),
	}
}

type objectName struct {
	kind layout.Kind // Payment for a customer, Inventory for a SKU
	name string
}

// object is a unit of linearizability.
type object struct {
	objectName
	linearizability.Object
}

func (c *checker) getObject(kind layout.Kind, name []byte) *object {
	key := objectName{kind, string(name)}
	if c.objectsByName[key] == nil {
		c.objectsByName[key] = &object{objectName: key}
		c.objects = append(c.objects, c.objectsByName[key])
	}
	return c.objectsByName[key]
}

func (c *checker) checkHistory() {
	c.checkKeyedResponses()
	c.addExpiryCalls()
	for _, r := range c.History.Requests {
		c.addUnkeyedWrite(r)
	}
	for _, call := range c.History.calls {
		c.addPointRead(call)
	}
	for _, l := range c.History.listings {
		c.addListing(l)
	}
	// The reads have now lowered the return times, which makes an effect seen in one object binding for all others.
	for _, o := range c.outcomes {
		c.addKeyedWrite(o)
	}
	for _, l := range c.History.listings {
		c.checkListingIsComplete(l)
	}
	for _, o := range c.objects {
		if err := o.Check(); err != nil {
			Failf("%v\nThis is the history of %s, in logical time.", err, o.name)
		}
	}
	c.checkShortages()
}
