package client

import (
	"context"
	"iter"
	"strconv"
	"strings"
	"time"
)

// HoldRequest takes Lines from the stock for a while. IdempotencyKey shares the customer's keys with checkouts, so the
// hold and its checkout need different ones.
type HoldRequest struct {
	CustomerID, IdempotencyKey string
	Lines                      []Line
	// TTL is a whole number of seconds, up to 24 hours.
	TTL time.Duration
}

// The statuses of a hold. Only StatusActive can change.
const (
	StatusActive   Status = "active"
	StatusUsed     Status = "used"
	StatusReleased Status = "released"
	StatusExpired  Status = "expired"
)

// Hold keeps units and their prices for one customer. A checkout with its HoldID and its Lines buys them.
type Hold struct {
	HoldID     string    `json:"hold_id"`
	CustomerID string    `json:"customer_id"`
	Lines      []Line    `json:"lines"`
	CreatedAt  time.Time `json:"created_at"`
	ExpiresAt  time.Time `json:"expires_at"`
	Status     Status    `json:"status"`
	// OrderID is set with StatusUsed.
	OrderID string `json:"order_id,omitempty"`
	// IsReplayed is set if an earlier request with the same key created the hold. Status is then that of the first response.
	IsReplayed bool `json:"-"`
}

// CreateHold holds all lines or none. Its errors are those of Checkout, and CancelCheckout also cancels its key.
func (c *Client) CreateHold(ctx context.Context, hold HoldRequest) (*Hold, error) {
	body, err := appendHold(nil, hold)
	if err != nil {
		return nil, err
	}
	r := newPostRequest(c.findGroup(orderKind, hashName(hold.CustomerID)), buildPath("customers", hold.CustomerID, "holds"), body)
	r.IdempotencyKey = formatKeyHeader(hold.IdempotencyKey)
	return fetch[Hold](ctx, c, r)
}

func appendHold(buffer []byte, hold HoldRequest) ([]byte, error) {
	if hold.TTL%time.Second != 0 {
		return buffer, newInvalidRequestError("TTL %v must be a whole number of seconds", hold.TTL)
	}
	buffer, err := appendCheckout(buffer, &CheckoutRequest{CustomerID: hold.CustomerID, IdempotencyKey: hold.IdempotencyKey, Lines: hold.Lines}, false)
	if err != nil {
		return buffer, err
	}
	return append(strconv.AppendInt(append(buffer[:len(buffer)-len("}")], `,"ttl_seconds":`...), int64(hold.TTL/time.Second), 10), '}'), nil
}

// GetHold reads a hold.
func (c *Client) GetHold(ctx context.Context, holdID string) (*Hold, error) {
	return fetch[Hold](ctx, c, newGetRequest(c.findHoldGroup(holdID), buildPath("holds", holdID)), validateName("hold_id", holdID))
}

// ReleaseHold returns an active hold's units to the stock. It is safe to repeat. The result has the hold's final status,
// which is StatusUsed if a checkout came first.
func (c *Client) ReleaseHold(ctx context.Context, holdID string) (*Hold, error) {
	return fetch[Hold](ctx, c, newPostRequest(c.findHoldGroup(holdID), buildPath("holds", holdID, "release"), nil), validateName("hold_id", holdID))
}

// ListHolds iterates over all holds, active or not. It needs the admin token.
func (c *Client) ListHolds(ctx context.Context, options ListOptions) iter.Seq2[Hold, error] {
	return listRows[Hold](ctx, c, c.findNamedGroup(options.Group), []byte("/v1/holds"), options, nil)
}

func (c *Client) findHoldGroup(holdID string) *replicaGroup {
	return c.findGroup(orderKind, hashOrderID(strings.TrimPrefix(holdID, "h-")))
}
