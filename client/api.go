package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

// fetch performs a request unless one of validationErrors is set.
func fetch[T any](ctx context.Context, c *Client, r *request, validationErrors ...error) (*T, error) {
	if err := cmp.Or(validationErrors...); err != nil {
		return nil, err
	}
	finished, err := c.perform(ctx, r)
	if err != nil {
		if errors.Is(err, ErrOutcomeUnknown) {
			c.closeAbandonedRequests()
		}
		return nil, err
	}
	defer finished.release()
	result, err := decodeResponse[T](r, finished.response.Body)
	if err != nil {
		return nil, err
	}
	setETag(result, finished.response.ETag)
	switch result := any(result).(type) {
	case *Receipt:
		result.IsReplayed = finished.response.IsReplayed
	case *Hold:
		result.IsReplayed = finished.response.IsReplayed
	case *Routing:
		if !c.config.DisableRouting {
			c.adoptRouting(result, finished.node, true)
		}
	}
	return result, nil
}

func decodeResponse[T any](r *request, body []byte) (*T, error) {
	result := new(T)
	if err := json.Unmarshal(body, result); err != nil {
		return nil, wrapFailure(r.Method, fmt.Errorf("decode the response to %s %s: %w", r.Method, r.Path, err))
	}
	return result, nil
}

func newGetRequest(group *replicaGroup, path []byte) *request {
	return &request{Request: httpclient.Request{Method: http.MethodGet, Path: path}, group: group}
}

func newPostRequest(group *replicaGroup, path, body []byte) *request {
	return &request{Request: httpclient.Request{Method: http.MethodPost, Path: path, Body: body}, group: group}
}

// GetOutcome returns the outcome of a checkout key. NotFound means none is stored yet; the checkout may still commit.
func (c *Client) GetOutcome(ctx context.Context, customerID, key string) (*Outcome, error) {
	return fetchRow[Outcome](ctx, c, ReadOutcome, customerID, key)
}

// CancelCheckout stores the decline Cancelled unless the key has an outcome, and returns the key's final outcome.
func (c *Client) CancelCheckout(ctx context.Context, customerID, key string) (*Outcome, error) {
	r := newPostRequest(c.findGroup(orderKind, hashName(customerID)), buildPath("customers", customerID, "checkouts", key, "cancel"), nil)
	return fetch[Outcome](ctx, c, r, validateName("customer_id", customerID), validateKey(key))
}

// GetKeyRecord returns the stored response to a customer's key of any operation. It needs the admin token.
func (c *Client) GetKeyRecord(ctx context.Context, customerID, key string) (*KeyRecord, error) {
	r := newGetRequest(c.findGroup(orderKind, hashName(customerID)), buildPath("customers", customerID, "keys", key))
	return fetch[KeyRecord](ctx, c, r, validateName("customer_id", customerID), validateKey(key))
}

// GetAdjustmentRecord is GetKeyRecord for the key of AdjustStock.
func (c *Client) GetAdjustmentRecord(ctx context.Context, sku, key string) (*KeyRecord, error) {
	r := newGetRequest(c.findGroup(orderKind, hashName(sku)), buildPath("skus", sku, "keys", key))
	return fetch[KeyRecord](ctx, c, r, validateName("sku", sku), validateKey(key))
}

// GetOrder reads an order from the order database.
func (c *Client) GetOrder(ctx context.Context, orderID string) (*Order, error) {
	return fetchRow[Order](ctx, c, ReadOrder, orderID, "")
}

// GetCharge reads an order's charge from the payment database.
func (c *Client) GetCharge(ctx context.Context, orderID string) (*Charge, error) {
	return fetchRow[Charge](ctx, c, ReadCharge, orderID, "")
}

// GetAccount reads a customer's balance.
func (c *Client) GetAccount(ctx context.Context, customerID string) (*Account, error) {
	return fetchRow[Account](ctx, c, ReadAccount, customerID, "")
}

// GetSKU reads a SKU, waiting for in-doubt transactions on it.
func (c *Client) GetSKU(ctx context.Context, sku string) (*SKU, error) {
	return fetchRow[SKU](ctx, c, ReadSKU, sku, "")
}

// GetAvailability reads the bounds on a SKU's stock without waiting for in-doubt transactions.
func (c *Client) GetAvailability(ctx context.Context, sku string) (*Availability, error) {
	return fetchRow[Availability](ctx, c, ReadAvailability, sku, "")
}

// GetRouting returns one node's view of the slot map and leaders.
func (c *Client) GetRouting(ctx context.Context) (*Routing, error) {
	return fetch[Routing](ctx, c, newGetRequest(nil, []byte(fullRoutingPath)))
}

// GetStatus returns the view of whichever endpoint answers. It needs the admin token.
func (c *Client) GetStatus(ctx context.Context) (*NodeStatus, error) {
	return fetch[NodeStatus](ctx, c, newGetRequest(nil, []byte(statusPath)))
}

// Deposit adds to a balance, and opens the account if needed. It and all writes below need the admin token.
func (c *Client) Deposit(ctx context.Context, customerID, key string, amount int64) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"amount":%d}`, amount)
	r := newPostRequest(c.findGroup(orderKind, hashName(customerID)), buildPath("customers", customerID, "deposits"), body)
	return c.postKeyed(ctx, r, key, validateName("customer_id", customerID))
}

// Withdraw subtracts from a balance.
func (c *Client) Withdraw(ctx context.Context, customerID, key string, amount int64) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"amount":%d}`, amount)
	r := newPostRequest(c.findGroup(orderKind, hashName(customerID)), buildPath("customers", customerID, "withdrawals"), body)
	return c.postKeyed(ctx, r, key, validateName("customer_id", customerID))
}

// AdjustStock adds delta, which may be negative, to a SKU's stock. The key is scoped to the SKU.
func (c *Client) AdjustStock(ctx context.Context, sku, key string, delta int64) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"delta":%d}`, delta)
	r := newPostRequest(c.findGroup(orderKind, hashName(sku)), buildPath("skus", sku, "adjustments"), body)
	return c.postKeyed(ctx, r, key, validateName("sku", sku))
}

// RefundOrder refunds all that remains of an order, in both databases. The key is scoped to the order's customer.
func (c *Client) RefundOrder(ctx context.Context, orderID, key string, restock bool) (*Receipt, error) {
	body := fmt.Appendf(nil, `{"restock":%t}`, restock)
	r := newPostRequest(c.findGroup(orderKind, hashOrderID(orderID)), buildPath("orders", orderID, "refunds"), body)
	return c.postKeyed(ctx, r, key, validateName("order_id", orderID))
}

func (c *Client) postKeyed(ctx context.Context, r *request, key string, nameErr error) (*Receipt, error) {
	if err := cmp.Or(nameErr, validateKey(key)); err != nil {
		return nil, err
	}
	r.IdempotencyKey = formatKeyHeader(key)
	return fetch[Receipt](ctx, c, r)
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
	storedCount := 0
	for chunk := range slices.Chunk(rows, MaxBulkRows) {
		counts, err := createChunk(ctx, c, collection, chunk)
		if err != nil && storedCount > 0 && !errors.Is(err, ErrOutcomeUnknown) {
			// An APIError would claim that nothing was stored.
			err = &UnknownOutcomeError{Cause: fmt.Errorf("the first %d rows are stored, and the next request was refused: %w", storedCount, err)}
		}
		if err != nil {
			return total, err
		}
		total.Created += counts.Created
		total.Existing += counts.Existing
		storedCount += len(chunk)
	}
	return total, nil
}

func createChunk[T any](ctx context.Context, c *Client, collection string, rows []T) (*CreateCounts, error) {
	body, err := json.Marshal(map[string][]T{collection: rows})
	if err != nil {
		return nil, newInvalidRequestError("%v", err)
	}
	r := newPostRequest(nil, []byte("/v1/"+collection), body)
	r.isBulk = true
	return fetch[CreateCounts](ctx, c, r)
}
