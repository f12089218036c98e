package client

import (
	"cmp"
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"
)

// ListOptions selects a part of a list.
type ListOptions struct {
	// Cursor is a NextCursor of the same list, or empty for the start.
	Cursor string
	// PageSize is the most rows per request. Default 1,000.
	PageSize int
	// Group restricts a whole-database list to one group named by GetRouting, so that groups can be read in parallel.
	Group string
}

// Page is one response of a list. It can be short, or empty, and still have a NextCursor.
type Page[T any] struct {
	Data       []T    `json:"data"`
	NextCursor string `json:"next_cursor"`
}

// ListCustomerOrders iterates over a customer's orders, oldest first. Like every list, it ends after yielding an error.
func (c *Client) ListCustomerOrders(ctx context.Context, customerID string, options ListOptions) iter.Seq2[Order, error] {
	return listRows[Order](ctx, c, buildPath("customers", customerID, "orders"), options, validateName("customer_id", customerID))
}

// ListCustomerCharges iterates over a customer's charges, oldest first.
func (c *Client) ListCustomerCharges(ctx context.Context, customerID string, options ListOptions) iter.Seq2[Charge, error] {
	return listRows[Charge](ctx, c, buildPath("customers", customerID, "charges"), options, validateName("customer_id", customerID))
}

// ListOrders iterates over all orders. It and the lists below need the admin token.
func (c *Client) ListOrders(ctx context.Context, options ListOptions) iter.Seq2[Order, error] {
	return listRows[Order](ctx, c, []byte("/v1/orders"), options, nil)
}

// ListCharges iterates over all charges.
func (c *Client) ListCharges(ctx context.Context, options ListOptions) iter.Seq2[Charge, error] {
	return listRows[Charge](ctx, c, []byte("/v1/charges"), options, nil)
}

// ListSKUs iterates over all SKUs.
func (c *Client) ListSKUs(ctx context.Context, options ListOptions) iter.Seq2[SKU, error] {
	return listRows[SKU](ctx, c, []byte("/v1/skus"), options, nil)
}

// ListAccounts iterates over all accounts.
func (c *Client) ListAccounts(ctx context.Context, options ListOptions) iter.Seq2[Account, error] {
	return listRows[Account](ctx, c, []byte("/v1/accounts"), options, nil)
}

// GetEvents returns the events after options.Cursor. NextCursor is always set: save it once the page is processed.
func (c *Client) GetEvents(ctx context.Context, options ListOptions) (*Page[Event], error) {
	return fetch[Page[Event]](ctx, c, newPageRequest([]byte("/v1/events"), options))
}

func newPageRequest(path []byte, options ListOptions) *request {
	query := url.Values{"limit": {strconv.Itoa(cmp.Or(options.PageSize, 1000))}}
	if options.Cursor != "" {
		query.Set("cursor", options.Cursor)
	}
	if options.Group != "" {
		query.Set("group", options.Group)
	}
	return &request{method: http.MethodGet, path: []byte(string(path) + "?" + query.Encode()), isBulk: true}
}

func listRows[T any](ctx context.Context, c *Client, path []byte, options ListOptions, nameErr error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for options := options; ; {
			page, err := fetch[Page[T]](ctx, c, newPageRequest(path, options), nameErr)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, row := range page.Data {
				if !yield(row, nil) {
					return
				}
			}
			if options.Cursor = page.NextCursor; options.Cursor == "" {
				return
			}
		}
	}
}
