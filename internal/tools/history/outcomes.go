package history

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

// outcome is the one result of an idempotency key. It took effect between the first call that can have caused it and
// the first response of any endpoint that showed it.
type outcome struct {
	// Call is the first call that returned the stored response.
	*Call
	earliest, latest time.Duration
	write            linearizability.Write
	// order is set for a refund, and refunds has the committed ones of an order.
	order   *outcome
	refunds []*outcome
	// hold is set for a checkout or a release that names its customer's hold. holdEnd is the committed one of a hold.
	hold, holdEnd *outcome
}

func (o *outcome) String() string {
	return fmt.Sprintf("%v: %d %s%s %s", o.Request, o.StatusCode, o.Response.OrderID, string(o.Response.Code), o.Response.SKU)
}

func (o *outcome) observeAt(end time.Duration) { o.latest = min(o.latest, end) }

func (o *outcome) isOrder() bool { return o.IsCommitted() && o.Request.Operation == Checkout }

// listRows returns the distinct accounts and SKUs that the request changes if it commits.
func (o *outcome) listRows() []string {
	names := []string{o.Request.Owner}
	if o.Request.Operation == Checkout && o.Request.HoldID != "" {
		return names
	}
	for _, line := range o.getLines() {
		if !slices.Contains(names, line.SKU) && (o.order == nil || o.Request.Restock) {
			names = append(names, line.SKU)
		}
	}
	return names
}

// getDelta returns the change to one of listRows.
func (o *outcome) getDelta(name string) int64 {
	switch request := &o.Request; {
	case request.Operation == Hold:
		return -sumQuantity(request.Lines, name)
	case request.Operation == Release, request.Operation == Refund && name != request.Owner:
		return sumQuantity(o.getLines(), name)
	case request.Operation == Refund && !o.order.Request.isCardPayment():
		return o.getRefund().Amount
	case request.Operation == Refund:
		return 0
	case request.isCardPayment() && name == request.Owner:
		return 0
	case request.Operation == Checkout && name == request.Owner:
		return -request.getTotal()
	case request.Operation == Checkout:
		return -sumQuantity(request.Lines, name)
	case request.Operation == Withdrawal:
		return -request.Amount
	}
	return o.Request.Amount
}

// checkKeys finds each key's outcome, and checks that every response for the key agrees with it.
func (c *checker) checkKeys() {
	callsByKey := map[scopedKey][]*Call{}
	for _, call := range c.history.Calls {
		if key := call.Request.getScopedKey(); key.key != "" {
			callsByKey[key] = append(callsByKey[key], call)
			if call.hasOutcome() && c.byKey[key] == nil {
				c.addOutcome(call)
			}
		}
	}
	for key, calls := range callsByKey {
		if o := c.byKey[key]; o != nil {
			c.checkKey(o, calls)
		} else {
			c.addViolation(UnresolvedKey, "no request with the key returned an outcome; the last one: %v", calls[len(calls)-1])
		}
	}
}

func (c *checker) addOutcome(call *Call) {
	owner := c.getObject(call.Request.Owner)
	o := &outcome{Call: call, earliest: math.MaxInt64, latest: call.End}
	c.outcomes, c.byKey[call.Request.getScopedKey()], owner.outcomes = append(c.outcomes, o), o, append(owner.outcomes, o)
	c.Outcomes[cmp.Or(string(call.Response.Code), string(call.Request.Operation))]++
	if !o.isOrder() {
		return
	}
	if other := c.orders[call.Response.OrderID]; other != nil {
		c.addViolation(WrongRow, "two keys have one order ID: %v and %v", other, o)
	}
	c.orders[call.Response.OrderID] = o
	echoed := call.Request
	echoed.Lines = call.Response.Lines
	if echoed.formatCanonical() != call.Request.formatCanonical() {
		c.addViolation(WrongRow, "the order has other lines than its request: %v", call)
	}
}

func (c *checker) checkKey(o *outcome, calls []*Call) {
	original, isCancelled := o.Request.formatCanonical(), o.Response.Code == client.Cancelled
	var firstResponse *Call
	for _, call := range calls {
		isOriginal := call.Request.formatCanonical() == original
		if (isCancelled && call.Request.Operation == Cancel) || (!isCancelled && isOriginal) {
			o.earliest = min(o.earliest, call.Start)
		}
		if call.IsUnknown() || call.StatusCode == http.StatusNotFound {
			continue
		}
		if call.hasOutcome() && !call.IsReplayed {
			if firstResponse != nil || call.Start > o.latest {
				c.addViolation(RepeatedEffect, "%v without Idempotent-Replayed, although the key had the outcome %v", call, o)
			}
			firstResponse = call
		}
		o.observeAt(call.End)
		var isConsistent bool
		switch {
		case !call.Request.Operation.hasStoredResponse():
			isConsistent = call.Response.OrderID == o.Response.OrderID && call.Response.Code == o.Response.Code && call.Response.SKU == o.Response.SKU &&
				(o.Request.Operation != Hold || call.Response.HoldID == o.Response.HoldID) &&
				(call.Response.Status == client.StatusCommitted) == o.IsCommitted()
		case isOriginal || isCancelled:
			isConsistent = call.StatusCode == o.StatusCode && call.Body == o.Body
		default:
			isConsistent = call.StatusCode == http.StatusUnprocessableEntity
		}
		if !isConsistent {
			c.addViolation(ChangedOutcome, "%v, but %v", call, o.Call)
		}
	}
	if o.earliest == math.MaxInt64 {
		c.addViolation(FalseDecline, "no client cancelled %v", o)
	}
}
