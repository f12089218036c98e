package history

import (
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// This file translates the recorded calls into operations of the sequential specification.

// object is a customer or a SKU.
type object struct {
	linearizability.Object
	outcomes []*outcome
}

func (c *checker) getObject(name string) *object {
	if c.objects[name] == nil {
		c.objects[name] = new(object)
	}
	return c.objects[name]
}

func (c *checker) checkLinearizability() {
	for _, o := range c.outcomes {
		if o.latest < o.earliest {
			c.addViolation(NotLinearizable, "%v was seen at %v, before its request at %v", o, o.latest, o.earliest)
			return
		}
		c.describeWrite(o)
	}
	for _, o := range c.outcomes {
		c.addWrite(o)
	}
	for _, call := range c.history.Calls {
		if apply := c.newReadTransition(call); apply != nil {
			c.getObject(call.Request.Owner).AddOperation(int64(call.Start), int64(call.End), apply, readDescription{call})
		}
	}
	var searches errgroup.Group
	var mutex sync.Mutex
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for name, o := range c.objects {
		searches.Go(func() error {
			err := o.Check()
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, linearizability.ErrUndecided) {
				c.addViolation(SearchTimeout, "%s: %v", name, err)
			} else if err != nil {
				c.addViolation(NotLinearizable, "%s: %v", name, err)
			}
			return nil
		})
	}
	_ = searches.Wait() // The searches return no error.
}

var writeOperations = map[Operation]linearizability.Operation{
	Checkout: linearizability.Checkout, Refund: linearizability.Refund, Deposit: linearizability.Deposit,
	Withdrawal: linearizability.Withdrawal, Adjustment: linearizability.Adjustment, Hold: linearizability.Hold, Release: linearizability.Release,
}

func (c *checker) describeWrite(o *outcome) {
	request, w := &o.Request, &o.write
	*w = linearizability.Write{
		Operation: writeOperations[request.Operation], Amount: request.getTotal(), Lines: request.Lines, Authorization: request.Payment.Authorization,
		Limits: map[string]linearizability.LimitRange{}, Restock: request.Restock, Code: o.Response.Code,
		Sales: map[string][]linearizability.Sale{}, HasHoldID: request.HoldID != "", ExpiresAt: o.Response.ExpiresAt.UnixMilli(),
		CreatedAt: linearizability.TimeRange{Earliest: o.Response.CreatedAt.UnixMilli(), Latest: o.Response.CreatedAt.UnixMilli()},
	}
	if !o.IsCommitted() {
		w.CauseSKU, w.CreatedAt = o.Response.SKU, linearizability.UnknownTime
	}
	if o.hold != nil {
		w.Hold = &o.hold.write
	}
	if w.Code == client.Cancelled {
		w.Operation = linearizability.Cancel
	}
	if o.order != nil {
		w.Order, w.Amount, w.Lines, w.IsPartial = &o.order.write, o.getRefund().Amount, o.getLines(), request.IsPartial
	}
	for _, line := range request.Lines {
		w.Sales[line.SKU] = []linearizability.Sale{newSaleState(c.skus[line.SKU].Sale)}
		if limit := c.skus[line.SKU].PurchaseLimit; limit != nil {
			w.Limits[line.SKU] = linearizability.LimitRange{Lowest: *limit, Highest: *limit}
		}
	}
	c.getObject(request.Owner).AddKey(w)
}

func (c *checker) addWrite(o *outcome) {
	code, cause := o.Response.Code, o.Response.SKU
	if cause != "" && !slices.Contains(o.listRows(), cause) {
		c.addViolation(FalseDecline, "%v names a SKU that is not in the request", o)
	}
	for _, name := range o.listRows() {
		row := c.getObject(name)
		switch {
		case name == o.Request.Owner && o.Request.Operation != Adjustment:
			row.AddOperation(int64(o.earliest), int64(o.latest), row.NewCustomerTransition(&o.write), o)
		case o.IsCommitted() || o.Request.Operation == Adjustment || (name == cause && code != client.PurchaseLimitExceeded):
			row.AddOperation(int64(o.earliest), int64(o.latest), linearizability.NewSKUTransition(&o.write, name), o)
		}
	}
}

// newReadTransition returns nil for a call that is not a read of one object.
func (c *checker) newReadTransition(call *Call) linearizability.Transition {
	response, isFound := &call.Response, call.StatusCode == http.StatusOK
	switch operation := call.Request.Operation; {
	case operation == GetAccount || operation == GetSKU:
		return func(s *linearizability.State) bool {
			return s.Exists == isFound && s.Quantity == response.Balance+response.Stock
		}
	case operation == GetAvailability:
		return func(s *linearizability.State) bool {
			return s.Exists == isFound && response.MinStock <= s.Quantity && s.Quantity <= response.MaxStock
		}
	case call.showsHold():
		return c.newHoldRead(call)
	case operation == GetOutcome:
		return linearizability.NewOutcomeRead(&c.byKey[call.Request.getScopedKey()].write, isFound)
	case (operation == GetOrder || operation == GetCharge) && c.orders[call.Request.OrderID] != nil:
		return linearizability.NewOrderRead(&c.orders[call.Request.OrderID].write, isFound, response.getRefundState())
	case call.isCompleteList() && !call.IsPaged:
		var listed linearizability.OrderList
		for _, item := range response.Items {
			listed.AddOrder(&c.orders[item.OrderID].write, item.getRefundState())
		}
		return listed.IsCurrent
	}
	return nil
}

type readDescription struct{ call *Call }

func (d readDescription) String() string {
	call, r := d.call, &d.call.Response
	return fmt.Sprintf("%v at %s: %d %s quantity=%d bounds=%d..%d items=%d",
		call.Request, call.Endpoint, call.StatusCode, r.Status, r.Balance+r.Stock, r.MinStock, r.MaxStock, len(r.Items))
}
