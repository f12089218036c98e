package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
)

// fetch performs a request unless one of validationErrors is set.
func fetch[T any](ctx context.Context, c *Client, r *request, validationErrors ...error) (*T, error) {
	if err := cmp.Or(validationErrors...); err != nil {
		return nil, err
	}
	result := new(T)
	if _, err := c.call(ctx, nil, r, result); err != nil {
		return nil, err
	}
	return result, nil
}

func newGetRequest(path []byte) *request { return &request{method: http.MethodGet, path: path} }

func (c *Client) newPointRead(kind groupKind, hash uint32, path []byte) *request {
	return &request{method: http.MethodGet, path: path, group: c.findReadGroup(kind, hash)}
}

// GetOutcome returns the outcome of a checkout key. NotFound means none is stored yet; the checkout may still commit.
func (c *Client) GetOutcome(ctx context.Context, customerID, key string) (*Outcome, error) {
	r := c.newPointRead(orderKind, hashName(customerID), buildPath("customers", customerID, "checkouts", key))
	return fetch[Outcome](ctx, c, r, validateName("customer_id", customerID), validateKey(key))
}

// CancelCheckout stores the decline Cancelled unless the key has an outcome, and returns the key's final outcome.
func (c *Client) CancelCheckout(ctx context.Context, customerID, key string) (*Outcome, error) {
	r := &request{method: http.MethodPost, path: buildPath("customers", customerID, "checkouts", key, "cancel")}
	return fetch[Outcome](ctx, c, r, validateName("customer_id", customerID), validateKey(key))
}

// GetKeyRecord returns the stored response to a customer's key of any operation. It needs the admin token.
func (c *Client) GetKeyRecord(ctx context.Context, customerID, key string) (*KeyRecord, error) {
	r := newGetRequest(buildPath("customers", customerID, "keys", key))
	return fetch[KeyRecord](ctx, c, r, validateName("customer_id", customerID), validateKey(key))
}

// GetOrder reads an order from the order database.
func (c *Client) GetOrder(ctx context.Context, orderID string) (*Order, error) {
	r := c.newPointRead(orderKind, hashOrderID(orderID), buildPath("orders", orderID))
	return fetch[Order](ctx, c, r, validateName("order_id", orderID))
}

// GetCharge reads an order's charge from the payment database.
func (c *Client) GetCharge(ctx context.Context, orderID string) (*Charge, error) {
	r := c.newPointRead(paymentKind, hashOrderID(orderID), buildPath("charges", orderID))
	return fetch[Charge](ctx, c, r, validateName("order_id", orderID))
}

// GetAccount reads a customer's balance.
func (c *Client) GetAccount(ctx context.Context, customerID string) (*Account, error) {
	r := c.newPointRead(paymentKind, hashName(customerID), buildPath("customers", customerID, "account"))
	return fetch[Account](ctx, c, r, validateName("customer_id", customerID))
}

// GetSKU reads a SKU, waiting for in-doubt transactions on it.
func (c *Client) GetSKU(ctx context.Context, sku string) (*SKU, error) {
	r := c.newPointRead(inventoryKind, hashName(sku), buildPath("skus", sku))
	if r.group == nil {
		return fetch[SKU](ctx, c, r, validateName("sku", sku))
	}
	return c.skuReads.readSKU(ctx, sku, func() (*SKU, error) { return fetch[SKU](context.Background(), c, r, validateName("sku", sku)) })
}

// GetAvailability reads the bounds on a SKU's stock without waiting for in-doubt transactions.
func (c *Client) GetAvailability(ctx context.Context, sku string) (*Availability, error) {
	r := c.newPointRead(inventoryKind, hashName(sku), buildPath("skus", sku, "availability"))
	return fetch[Availability](ctx, c, r, validateName("sku", sku))
}

// GetRouting returns one node's view of the slot map and leaders.
func (c *Client) GetRouting(ctx context.Context) (*Routing, error) {
	return fetch[Routing](ctx, c, newGetRequest([]byte(fullRoutingPath)))
}

// GetStatus returns the view of whichever endpoint answers. It needs the admin token.
func (c *Client) GetStatus(ctx context.Context) (*NodeStatus, error) {
	return fetch[NodeStatus](ctx, c, newGetRequest([]byte("/v1/status")))
}

// Deposit adds to a balance, and opens the account if needed. It and all writes below need the admin token.
func (c *Client) Deposit(ctx context.Context, customerID, key string, amount int64) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"amount":%d}`, amount)
	return c.postKeyed(ctx, buildPath("customers", customerID, "deposits"), key, body, validateName("customer_id", customerID))
}

// Withdraw subtracts from a balance.
func (c *Client) Withdraw(ctx context.Context, customerID, key string, amount int64) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"amount":%d}`, amount)
	return c.postKeyed(ctx, buildPath("customers", customerID, "withdrawals"), key, body, validateName("customer_id", customerID))
}

// AdjustStock adds delta, which may be negative, to a SKU's stock. The key is scoped to the SKU.
func (c *Client) AdjustStock(ctx context.Context, sku, key string, delta int64) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"delta":%d}`, delta)
	return c.postKeyed(ctx, buildPath("skus", sku, "adjustments"), key, body, validateName("sku", sku))
}

// RefundOrder refunds a whole order in both databases. The key is scoped to the order's customer.
func (c *Client) RefundOrder(ctx context.Context, orderID, key string, restock bool) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"restock":%t}`, restock)
	return c.postKeyed(ctx, buildPath("orders", orderID, "refunds"), key, body, validateName("order_id", orderID))
}

func (c *Client) postKeyed(ctx context.Context, path []byte, key string, body []byte, nameErr error) (*Receipt, error) {
	if err := cmp.Or(nameErr, validateKey(key)); err != nil {
		return nil, err
	}
	receipt := new(Receipt)
	isReplayed, err := c.call(ctx, nil, &request{method: http.MethodPost, path: path, key: key, body: body}, receipt)
	if err != nil {
		return nil, err
	}
	receipt.IsReplayed = isReplayed
	return receipt, nil
}

// CreateSKUs creates any number of SKUs. It never changes an existing row, so it is safe to repeat.
func (c *Client) CreateSKUs(ctx context.Context, skus []NewSKU) (CreateCounts, error) {
	return createRows(ctx, c, "skus", skus)
}

// CreateAccounts creates any number of accounts. It never changes an existing row, so it is safe to repeat.
func (c *Client) CreateAccounts(ctx context.Context, accounts []NewAccount) (CreateCounts, error) {
	return createRows(ctx, c, "accounts", accounts)
}

func createRows[T any](ctx context.Context, c *Client, collection string, rows []T) (CreateCounts, error) {
	var total CreateCounts
	for chunk := range slices.Chunk(rows, MaxBulkRows) {
		body, err := json.Marshal(map[string][]T{collection: chunk})
		if err != nil {
			return total, newInvalidRequestError("%v", err)
		}
		counts, err := fetch[CreateCounts](ctx, c, &request{method: http.MethodPost, path: []byte("/v1/" + collection), body: body, isBulk: true})
		if err != nil {
			return total, err
		}
		total.Created += counts.Created
		total.Existing += counts.Existing
	}
	return total, nil
}
