package history

import (
	"encoding/json"
	"errors"

	"heathmoor.example/checkoutdb/client"
)

// details holds the members of a response that only repeat a request, or a SKU's creation.
type details struct {
	CustomerID    string        `json:"customer_id,omitzero"`
	SKU           string        `json:"sku,omitzero"`
	Key           string        `json:"idempotency_key,omitzero"`
	Lines         []client.Line `json:"lines,omitzero"`
	Tax           int64         `json:"tax,omitzero"`
	Shipping      int64         `json:"shipping,omitzero"`
	Discount      int64         `json:"discount,omitzero"`
	Amount        int64         `json:"amount,omitzero"`
	Delta         int64         `json:"delta,omitzero"`
	Restock       bool          `json:"restock,omitzero"`
	Price         int64         `json:"price,omitzero"`
	OnSale        bool          `json:"on_sale,omitzero"`
	PurchaseLimit *int64        `json:"purchase_limit,omitzero"`
	Sale          *client.Sale  `json:"sale,omitzero"`
	HoldID        string        `json:"hold_id,omitzero"`
	// No request of a history has metadata.
	Metadata map[string]string `json:"metadata,omitempty"`
}

func (d details) formatCanonical() string {
	d.Lines = sortLines(d.Lines)
	text, _ := json.Marshal(d) // The fields are strings, integers and booleans.
	return string(text)
}

// decodeDetails sets the Details, EventIDs and Refunds of a successful call.
func decodeDetails(call *Call, body []byte, isOwnCustomer func(string) bool) error {
	var response struct {
		details
		Data []struct {
			details
			Order   details
			EventID string `json:"event_id"`
			Refund  client.Refund
		}
	}
	err := json.Unmarshal(body, &response)
	switch call.Request.Operation {
	case Cancel, GetOutcome, GetCharge, ListCharges, Release, GetHold: // Response has all their members.
	case ListOrders:
		for _, order := range response.Data {
			call.Details = append(call.Details, order.formatCanonical())
		}
	case ListEvents:
		for _, event := range response.Data {
			if isOwnCustomer(event.Order.CustomerID) {
				call.Details, call.EventIDs = append(call.Details, event.Order.formatCanonical()), append(call.EventIDs, event.EventID)
				call.Refunds = append(call.Refunds, event.Refund)
			}
		}
	case Hold:
		response.HoldID = ""
		call.Details = []string{response.formatCanonical()}
	case Refund:
		call.Refunds = make([]client.Refund, 1)
		err = errors.Join(err, json.Unmarshal(body, &call.Refunds[0]))
		response.Amount, response.Lines = 0, nil // checkRefunds compares them.
		fallthrough
	default:
		call.Details = []string{response.formatCanonical()}
	}
	return err
}

func (r *Request) getDetails() details {
	switch r.Operation {
	case Checkout:
		return details{CustomerID: r.Owner, Key: r.Key, Lines: r.Lines, Tax: r.Amount, HoldID: r.HoldID}
	case Hold:
		return details{CustomerID: r.Owner, Lines: r.Lines}
	case Adjustment:
		return details{SKU: r.Owner, Key: r.Key, Delta: r.Amount}
	case Refund:
		return details{CustomerID: r.Owner, Key: r.Key, Restock: r.Restock}
	}
	return details{CustomerID: r.Owner, Key: r.Key, Amount: r.Amount}
}

func (c *checker) getExpectedDetails(call *Call, index int) details {
	if items := call.listItems(); len(items) > 0 {
		return c.orders[items[index].OrderID].Request.getDetails()
	}
	operation, sku := call.Request.Operation, c.skus[call.Request.Owner]
	if operation != GetSKU && operation != GetAvailability {
		return call.Request.getDetails()
	}
	expected := details{SKU: sku.SKU, Price: sku.Price, Sale: sku.Sale, OnSale: c.getObject(call.Request.Owner).Initial.OnSale}
	if operation == GetSKU {
		expected.PurchaseLimit = sku.PurchaseLimit
	}
	return expected
}

func (c *checker) checkDetails() {
	c.checkRefunds()
	eventsByID := map[string]string{}
	for _, call := range c.history.Calls {
		for i, actual := range call.Details {
			if expected := c.getExpectedDetails(call, i).formatCanonical(); actual != expected {
				c.addViolation(WrongRow, "%v has %s, expected %s", call, actual, expected)
			}
		}
		if len(call.Details) > 0 && call.Request.Operation == Refund && call.Response.OrderID != call.Request.OrderID {
			c.addViolation(WrongRow, "%v names another order", call)
		}
		for i, id := range call.EventIDs {
			event := c.findEvent(call, i).String()
			if other, exists := eventsByID[id]; id == "" || exists && other != event {
				c.addViolation(WrongEventFeed, "the event_id %q of %s is empty, or is also that of %s", id, event, other)
			}
			eventsByID[id] = event
		}
	}
}
