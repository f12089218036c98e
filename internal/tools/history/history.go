// Package history records what clients send to a cluster's HTTP API and receive from it, and checks the record against
// docs/concepts/guarantees.md. It shares no code with the server, so that they cannot share a mistake.
package history

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// Operation names an endpoint.
type Operation string

// The first seven operations are keyed writes.
const (
	Checkout        Operation = "checkout"
	Cancel          Operation = "cancel"
	Refund          Operation = "refund"
	Deposit         Operation = "deposit"
	Withdrawal      Operation = "withdrawal"
	Adjustment      Operation = "adjustment"
	Hold            Operation = "hold"
	Release         Operation = "release"
	GetHold         Operation = "get_hold"
	GetOutcome      Operation = "get_outcome"
	GetOrder        Operation = "get_order"
	GetCharge       Operation = "get_charge"
	GetAccount      Operation = "get_account"
	GetSKU          Operation = "get_sku"
	GetAvailability Operation = "get_availability"
	ListOrders      Operation = "list_orders"
	ListCharges     Operation = "list_charges"
	ListEvents      Operation = "list_events"
)

// hasStoredResponse is false for Cancel, which answers with a summary of its key's outcome.
func (o Operation) hasStoredResponse() bool {
	return o == Checkout || o == Refund || o == Deposit || o == Withdrawal || o == Adjustment || o == Hold
}

// IsWrite is true for the keyed writes and for Release.
func (o Operation) IsWrite() bool { return o == Cancel || o == Release || o.hasStoredResponse() }

// Request is one API request. Names and keys must need no percent-encoding.
type Request struct {
	Operation Operation
	// Owner is the SKU of Adjustment, GetSKU and GetAvailability, and otherwise the customer.
	Owner   string         `json:",omitzero"`
	Key     string         `json:",omitzero"`
	OrderID string         `json:",omitzero"`
	HoldID  string         `json:",omitzero"`
	Lines   []client.Line  `json:",omitzero"`
	Payment client.Payment `json:",omitzero"`
	// Amount is the tax of a checkout, the delta of an adjustment, the seconds of a hold, or the amount of a deposit, withdrawal or partial refund.
	Amount  int64 `json:",omitzero"`
	Restock bool  `json:",omitzero"`
	// IsPartial marks a refund that sends Amount and Lines.
	IsPartial bool   `json:",omitzero"`
	Cursor    string `json:",omitzero"`
}

// formatCanonical is equal for the requests that the API treats as the same one.
func (r Request) formatCanonical() string {
	r.Lines = sortLines(r.Lines)
	return fmt.Sprint(r)
}

func sortLines(lines []client.Line) []client.Line {
	return slices.SortedFunc(slices.Values(lines), func(a, b client.Line) int {
		return cmp.Or(cmp.Compare(a.SKU, b.SKU), cmp.Compare(a.Quantity, b.Quantity), cmp.Compare(a.UnitPrice, b.UnitPrice))
	})
}

func (r *Request) isCardPayment() bool { return r.Payment.Authorization != "" }

func (r *Request) getTotal() int64 {
	total := r.Amount
	for _, line := range r.Lines {
		total += line.Quantity * line.UnitPrice
	}
	return total
}

func sumQuantity(lines []client.Line, sku string) (quantity int64) {
	for _, line := range lines {
		if line.SKU == sku {
			quantity += line.Quantity
		}
	}
	return quantity
}

// scopedKey identifies an idempotency key. The rows of a history have distinct names, so owner implies its kind.
type scopedKey struct{ owner, key string }

func (r *Request) getScopedKey() scopedKey { return scopedKey{r.Owner, r.Key} }

// Item is an order or a charge.
type Item struct {
	OrderID    string        `json:"order_id,omitzero"`
	CustomerID string        `json:"customer_id,omitzero"`
	Status     client.Status `json:"status,omitzero"`
	Total      int64         `json:"total,omitzero"`
	Amount     int64         `json:"amount,omitzero"`
	CreatedAt  time.Time     `json:"created_at,omitzero"`
	RefundedAt time.Time     `json:"refunded_at,omitzero"`
	// RefundedAmount is absent in earlier releases' responses.
	RefundedAmount int64 `json:"refunded_amount,omitzero"`
	// IsPartialEvent marks the order of an event of type order.partially_refunded.
	IsPartialEvent bool `json:",omitzero"`
	// An order has Payment, and a charge has Authorization.
	Payment       client.Payment `json:"payment,omitzero"`
	Authorization string         `json:"authorization,omitzero"`
}

// Response is the union of the fields that the checker uses from all response bodies.
type Response struct {
	Item
	Lines     []client.Line `json:"lines,omitzero"`
	HoldID    string        `json:"hold_id,omitzero"`
	ExpiresAt time.Time     `json:"expires_at,omitzero"`
	Code      client.Code   `json:"code,omitzero"`
	SKU       string        `json:"sku,omitzero"`
	Balance   int64         `json:"balance,omitzero"`
	Stock     int64         `json:"stock,omitzero"`
	Supplied  int64         `json:"supplied,omitzero"`
	MinStock  int64         `json:"min_stock,omitzero"`
	MaxStock  int64         `json:"max_stock,omitzero"`
	// Items is a page of a list. An event is represented by its order, whose status and IsPartialEvent give its type.
	Items      []Item `json:"data,omitzero"`
	NextCursor string `json:"next_cursor,omitzero"`
}

// Call is one HTTP exchange, without retries. Start and End are on the recorder's monotonic clock.
type Call struct {
	Request    Request
	Endpoint   string
	Start, End time.Duration
	// StatusCode is 0 if no response arrived.
	StatusCode int
	IsReplayed bool `json:",omitzero"`
	IsHTTP2    bool `json:",omitzero"`
	// Body is kept only for keyed writes and unexpected responses.
	Body     string   `json:",omitzero"`
	Response Response `json:",omitzero"`
	// Details has the canonical details of each row of the response, and EventIDs the event_id of each of its Items.
	Details, EventIDs []string `json:",omitzero"`
	// Refunds has the refund in a response, or that of each of its Items.
	Refunds []client.Refund `json:",omitzero"`
	// IsPaged marks a customer's list that took several exchanges, and so is not a snapshot.
	IsPaged bool `json:",omitzero"`
	// IsEmptyPage marks a page of the event feed that has no event of any customer.
	IsEmptyPage bool `json:",omitzero"`
	// IsFinal marks a read that started after every key was resolved.
	IsFinal bool `json:",omitzero"`
}

// IsUnknown reports whether the call says nothing about its request, which may still take effect.
func (c *Call) IsUnknown() bool {
	return c.StatusCode == 0 || c.StatusCode == http.StatusRequestTimeout || c.StatusCode == http.StatusTooManyRequests ||
		c.StatusCode == http.StatusServiceUnavailable
}

// IsCommitted reports whether the call returned a committed write.
func (c *Call) IsCommitted() bool { return c.StatusCode == http.StatusCreated }

// hasOutcome reports whether the call returned its key's stored response.
func (c *Call) hasOutcome() bool {
	return c.IsCommitted() || c.StatusCode == http.StatusPaymentRequired || c.StatusCode == http.StatusConflict
}

func (c *Call) String() string {
	return fmt.Sprintf("%v at %s during %v..%v returned %d %s", c.Request, c.Endpoint, c.Start, c.End, c.StatusCode, c.Body)
}

// History is the rows that a recorder created, and its calls in the order of their ends.
type History struct {
	// Prefix starts the name of every row.
	Prefix   string
	Accounts []client.NewAccount
	SKUs     []client.NewSKU
	// Calls omits the reads that got no answer.
	Calls []*Call
}
