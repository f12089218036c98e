package history

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// script is a valid sequential history whose calls have names, by which a test plants a violation.
type script struct {
	History
	calls map[string]*Call
}

func (s *script) addCall(name string, request Request, statusCode int, response Response) {
	start := time.Duration(10 * (1 + len(s.Calls)))
	call := &Call{Request: request, Start: start, End: start + 5, StatusCode: statusCode, Response: response, Body: fmt.Sprint(response)}
	s.Calls, s.calls[name] = append(s.Calls, call), call
}

func (s *script) removeCall(name string) {
	s.Calls = slices.DeleteFunc(s.Calls, func(call *Call) bool { return call == s.calls[name] })
}

func newCheckout(customer, key string, quantity int64) Request {
	return Request{Operation: Checkout, Owner: customer, Key: key, Lines: []client.Line{{SKU: "tent", Quantity: quantity, UnitPrice: 10}}}
}

func newCharge(order Item) Item {
	order.Total, order.Amount = 0, order.Total
	return order
}

func newScript() *script {
	s := &script{calls: map[string]*Call{}, History: History{
		Accounts: []client.NewAccount{{CustomerID: "ann", Balance: 100}, {CustomerID: "bob", Balance: 5}},
		SKUs:     []client.NewSKU{{SKU: "tent", Price: 10, Stock: 5, PurchaseLimit: new(int64(3))}},
	}}
	first, second := newCheckout("ann", "first", 1), newCheckout("ann", "second", 2)
	firstOrder := Item{OrderID: "order-1", CustomerID: "ann", Status: client.StatusCommitted, Total: 10}
	secondOrder := Item{OrderID: "order-2", CustomerID: "ann", Status: client.StatusCommitted, Total: 20}
	refundedOrder := Item{OrderID: "order-1", CustomerID: "ann", Status: client.StatusRefunded, Total: 10}
	refund := Request{Operation: Refund, Owner: "ann", Key: "refund", OrderID: "order-1", Restock: true}

	s.addCall("unknown checkout", first, 0, Response{})
	s.addCall("balance before", Request{Operation: GetAccount, Owner: "ann"}, http.StatusOK, Response{Balance: 100})
	s.addCall("orders", Request{Operation: ListOrders, Owner: "ann"}, http.StatusOK, Response{Items: []Item{firstOrder}})
	s.addCall("charge", Request{Operation: GetCharge, Owner: "ann", OrderID: "order-1"}, http.StatusOK, Response{Item: newCharge(firstOrder)})
	s.addCall("balance", Request{Operation: GetAccount, Owner: "ann"}, http.StatusOK, Response{Balance: 90})
	s.addCall("stock", Request{Operation: GetSKU, Owner: "tent"}, http.StatusOK, Response{Stock: 4})
	s.addCall("outcome", Request{Operation: GetOutcome, Owner: "ann", Key: "first"}, http.StatusOK, Response{Item: firstOrder})
	s.addCall("retry", first, http.StatusCreated, Response{Item: firstOrder, Lines: first.Lines})
	s.addCall("checkout", second, http.StatusCreated, Response{Item: secondOrder, Lines: second.Lines})
	s.addCall("replay", second, http.StatusCreated, Response{Item: secondOrder, Lines: second.Lines})
	s.addCall("conflict", newCheckout("ann", "second", 1), http.StatusUnprocessableEntity, Response{})
	s.addCall("availability", Request{Operation: GetAvailability, Owner: "tent"}, http.StatusOK, Response{MinStock: 1, MaxStock: 2})
	s.addCall("over limit", newCheckout("ann", "third", 1), http.StatusConflict, Response{Code: client.PurchaseLimitExceeded, SKU: "tent"})
	s.addCall("sold out", newCheckout("bob", "first", 3), http.StatusConflict, Response{Code: client.OutOfStock, SKU: "tent"})
	s.addCall("unfunded", newCheckout("bob", "second", 1), http.StatusPaymentRequired, Response{Code: client.InsufficientFunds})
	s.addCall("cancel", Request{Operation: Cancel, Owner: "bob", Key: "third"}, http.StatusOK, Response{Code: client.Cancelled})
	s.addCall("cancelled", newCheckout("bob", "third", 1), http.StatusConflict, Response{Code: client.Cancelled})
	s.addCall("refund", refund, http.StatusCreated, Response{})
	refund.Key = "second refund"
	s.addCall("second refund", refund, http.StatusConflict, Response{Code: client.AlreadyRefunded})
	s.addCall("charges", Request{Operation: ListCharges, Owner: "ann"}, http.StatusOK, Response{Items: []Item{newCharge(refundedOrder), newCharge(secondOrder)}})
	s.addCall("no events", Request{Operation: ListEvents}, http.StatusOK, Response{})
	s.addCall("events", Request{Operation: ListEvents}, http.StatusOK, Response{Items: []Item{firstOrder, secondOrder, refundedOrder}})
	s.addCall("final balance", Request{Operation: GetAccount, Owner: "ann"}, http.StatusOK, Response{Balance: 80})
	s.addCall("final stock", Request{Operation: GetSKU, Owner: "tent"}, http.StatusOK, Response{Stock: 3})
	s.calls["retry"].IsReplayed, s.calls["replay"].IsReplayed, s.calls["cancelled"].IsReplayed = true, true, true
	s.calls["final balance"].IsFinal, s.calls["final stock"].IsFinal = true, true
	return s
}

// newCardScript is a valid history of a customer without an account.
func newCardScript() *script {
	s := &script{calls: map[string]*Call{}, History: History{SKUs: []client.NewSKU{{SKU: "tent", Price: 10, Stock: 5}}}}
	payment, refundedAt := client.Payment{Authorization: "auth", Amount: 100}, time.Unix(1, 0)
	newCardCheckout := func(key string, quantity int64) Request {
		request := newCheckout("guest", key, quantity)
		request.Payment = payment
		return request
	}
	checkout := newCardCheckout("second", 1)
	order := Item{OrderID: "order-1", CustomerID: "guest", Status: client.StatusCommitted, Total: 10, Payment: payment}
	charge := Item{OrderID: "order-1", CustomerID: "guest", Status: client.StatusRefunded, Amount: 10, Authorization: "auth", RefundedAt: refundedAt}
	refundedOrder := order
	refundedOrder.Status, refundedOrder.RefundedAt = client.StatusRefunded, refundedAt

	s.addCall("sold out", newCardCheckout("first", 6), http.StatusConflict, Response{Code: client.OutOfStock, SKU: "tent"})
	s.addCall("checkout", checkout, http.StatusCreated, Response{Item: order, Lines: checkout.Lines})
	s.addCall("refund", Request{Operation: Refund, Owner: "guest", Key: "refund", OrderID: "order-1"}, http.StatusCreated, Response{Item: Item{CreatedAt: refundedAt}})
	s.addCall("reuse", newCardCheckout("third", 1), http.StatusPaymentRequired, Response{Code: client.AuthorizationUsed})
	s.addCall("charge", Request{Operation: GetCharge, Owner: "guest", OrderID: "order-1"}, http.StatusOK, Response{Item: charge})
	s.addCall("account", Request{Operation: GetAccount, Owner: "guest"}, http.StatusNotFound, Response{})
	s.addCall("events", Request{Operation: ListEvents}, http.StatusOK, Response{Items: []Item{order, refundedOrder}})
	return s
}

func TestCheckFindsViolationsOfCardPayments(t *testing.T) {
	if report := Check(newCardScript().History); !report.IsClean() {
		t.Fatal(report.FormatText())
	}
	for name, test := range map[string]struct {
		expectedKind string
		plant        func(calls map[string]*Call)
	}{
		"unused authorization is declined": {NotLinearizable, func(calls map[string]*Call) { calls["sold out"].Response = Response{Code: client.AuthorizationUsed} }},
		"card needs an account":            {NotLinearizable, func(calls map[string]*Call) { calls["sold out"].Response = Response{Code: client.UnknownAccount} }},
		"refund opens an account":          {NotLinearizable, func(calls map[string]*Call) { calls["account"].StatusCode = http.StatusOK }},
		"charge lacks its authorization":   {WrongRow, func(calls map[string]*Call) { calls["charge"].Response.Authorization = "" }},
		"charge lacks refunded_at":         {WrongRow, func(calls map[string]*Call) { calls["charge"].Response.RefundedAt = time.Time{} }},
		"event lacks its payment":          {WrongRow, func(calls map[string]*Call) { calls["events"].Response.Items[0].Payment = client.Payment{} }},
		"authorization pays twice": {NotLinearizable, func(calls map[string]*Call) {
			reuse, events := calls["reuse"], &calls["events"].Response
			reuse.StatusCode, reuse.Response = http.StatusCreated, calls["checkout"].Response
			reuse.Response.OrderID = "order-2"
			events.Items = append(events.Items, reuse.Response.Item)
		}},
	} {
		s := newCardScript()
		test.plant(s.calls)
		if report := Check(s.History); report.IsClean() || report.Violations[0].Kind != test.expectedKind {
			t.Errorf("%s: expected the violation %s, got: %s", name, test.expectedKind, report.FormatText())
		}
	}
}

func TestCheckAcceptsValidHistory(t *testing.T) {
	if report := Check(newScript().History); !report.IsClean() || report.UnknownCount != 1 {
		t.Fatal(report.FormatText())
	}
}

func TestCheckRejectsPlantedViolations(t *testing.T) {
	setNotFound := func(call *Call) { call.StatusCode, call.Response = http.StatusNotFound, Response{} }
	for _, test := range []struct {
		name, callName, expectedKind string
		// mutate changes the named call. If it is nil, the call is removed.
		mutate func(*Call)
	}{
		{"internal error", "replay", UnexpectedResponse, func(c *Call) { c.StatusCode = http.StatusInternalServerError }},
		{"key without an outcome", "retry", UnresolvedKey, nil},
		{"replay with another body", "replay", ChangedOutcome, func(c *Call) { c.Body += " " }},
		{"unknown outcome reported as a decline", "replay", ChangedOutcome, func(c *Call) { c.StatusCode = http.StatusConflict }},
		{"conflicting body accepted", "conflict", ChangedOutcome, func(c *Call) { c.StatusCode, c.IsReplayed = http.StatusCreated, true }},
		{"outcome with another order", "outcome", ChangedOutcome, func(c *Call) { c.Response.OrderID = "order-2" }},
		{"key executed again", "replay", RepeatedEffect, func(c *Call) { c.IsReplayed = false }},
		{"order refunded twice", "second refund", RepeatedEffect, func(c *Call) { c.StatusCode, c.Response = http.StatusCreated, Response{} }},
		{"charge without an order", "charges", RepeatedEffect, func(c *Call) { c.Response.Items[1].OrderID = "order-3" }},
		{"order without a charge", "charge", MissingEffect, setNotFound},
		{"lost charge", "charges", MissingEffect, func(c *Call) { c.Response.Items = c.Response.Items[:1] }},
		{"lost refund", "charges", MissingEffect, func(c *Call) { c.Response.Items[0].Status = client.StatusCommitted }},
		{"charge of another amount", "charge", WrongRow, func(c *Call) { c.Response.Amount++ }},
		{"order of another total", "orders", WrongRow, func(c *Call) { c.Response.Items[0].Total++ }},
		{"refunded without a refund", "charges", WrongRow, func(c *Call) { c.Response.Items[1].Status = client.StatusRefunded }},
		{"list out of order", "charges", WrongRow, func(c *Call) { slices.Reverse(c.Response.Items) }},
		{"negative stock", "stock", NegativeQuantity, func(c *Call) { c.Response.Stock = -1 }},
		{"double debit", "final balance", NotConserved, func(c *Call) { c.Response.Balance -= 10 }},
		{"lost stock", "final stock", NotConserved, func(c *Call) { c.Response.Stock-- }},
		{"stale balance", "balance", NotLinearizable, func(c *Call) { c.Response.Balance = 100 }},
		{"stale stock after the order was seen", "stock", NotLinearizable, func(c *Call) { c.Response.Stock = 5 }},
		{"stale outcome", "outcome", NotLinearizable, setNotFound},
		{"stock outside its bounds", "availability", NotLinearizable, func(c *Call) { c.Response.MaxStock = 1 }},
		{"effect before its request", "unknown checkout", NotLinearizable, nil},
		{"false out_of_stock", "sold out", NotLinearizable, func(c *Call) { c.Request.Lines[0].Quantity = 2 }},
		{"false insufficient_funds", "unfunded", NotLinearizable, func(c *Call) { c.Request.Owner, c.Request.Key = "ann", "fourth" }},
		{"false purchase_limit_exceeded", "over limit", NotLinearizable, func(c *Call) { c.Request.Owner, c.Request.Key = "bob", "fourth" }},
		{"false price_changed", "sold out", NotLinearizable, func(c *Call) { c.Response.Code = client.PriceChanged }},
		{"decline for a foreign SKU", "sold out", FalseDecline, func(c *Call) { c.Response.SKU = "stove" }},
		{"cancelled without a cancel", "cancel", FalseDecline, nil},
		{"missing event", "events", WrongEventFeed, func(c *Call) { c.Response.Items = c.Response.Items[:2] }},
		{"repeated event", "events", WrongEventFeed, func(c *Call) { c.Response.Items = append(c.Response.Items, c.Response.Items[2]) }},
		{"events out of order", "events", WrongEventFeed, func(c *Call) { slices.Reverse(c.Response.Items) }},
		{"premature empty page", "no events", WrongEventFeed, func(c *Call) { c.IsEmptyPage = true }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScript()
			if test.mutate == nil {
				s.removeCall(test.callName)
			} else {
				test.mutate(s.calls[test.callName])
			}
			if report := Check(s.History); report.IsClean() || report.Violations[0].Kind != test.expectedKind {
				t.Errorf("expected a violation of kind %s:\n%s", test.expectedKind, report.FormatText())
			}
		})
	}
}

func TestCheckRejectsCommitBeyondLimits(t *testing.T) {
	for name, mutate := range map[string]func(*script){
		"stock":          func(s *script) { s.SKUs[0].Stock = 2 },
		"balance":        func(s *script) { s.Accounts[0].Balance = 29 },
		"purchase limit": func(s *script) { *s.SKUs[0].PurchaseLimit = 2 },
	} {
		s := newScript()
		s.Calls = slices.DeleteFunc(s.Calls, func(call *Call) bool {
			return slices.Contains([]Operation{GetAccount, GetSKU, GetAvailability}, call.Request.Operation)
		})
		mutate(s)
		if report := Check(s.History); report.IsClean() || report.Violations[0].Kind != NotLinearizable {
			t.Errorf("expected a violation for a commit beyond the %s:\n%s", name, report.FormatText())
		}
	}
}
