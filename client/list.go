package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/internal/base/jsonscan"
)

// readAheadPageCount is the number of a long list's pages that are fetched and decoded ahead of its consumer.
const readAheadPageCount = 4

// ListOptions selects a part of a list.
type ListOptions struct {
	// Cursor is a NextCursor of the same list, or empty for the start.
	Cursor string
	// PageSize is the most rows per request. Default 1,000.
	PageSize int
	// Group restricts a whole-database list to one group named by GetRouting, so that groups can be read in parallel.
	Group string
	// CreatedFrom and CreatedBefore, unless they are zero, restrict ListOrders and ListCharges to CreatedFrom <= CreatedAt < CreatedBefore.
	CreatedFrom, CreatedBefore time.Time
	// Partition restricts GetEvents to some of the customers. Each partition has its own cursor.
	Partition Partition
	// Wait, at most 30 s, makes GetEvents wait that long for an event before it returns an empty page.
	Wait time.Duration
}

// Partition is one of Count, at most 256, parts of the feed. Index counts from 0. The zero value is the whole feed.
type Partition struct{ Index, Count int }

// Page is one response of a list. It can be short, or empty, and still have a NextCursor.
type Page[T any] struct {
	Data       []T    `json:"data"`
	NextCursor string `json:"next_cursor"`
	// HasMore marks an empty page of a partition that is not at the end of the feed.
	HasMore bool `json:"has_more,omitzero"`
}

// ListCustomerOrders iterates over a customer's orders, oldest first. Like every list, it ends after yielding an error.
func (c *Client) ListCustomerOrders(ctx context.Context, customerID string, options ListOptions) iter.Seq2[Order, error] {
	group := c.findGroup(orderKind, hashName(customerID))
	return listRows[Order](ctx, c, group, buildPath("customers", customerID, "orders"), options, validateName("customer_id", customerID))
}

// ListCustomerCharges iterates over a customer's charges, oldest first.
func (c *Client) ListCustomerCharges(ctx context.Context, customerID string, options ListOptions) iter.Seq2[Charge, error] {
	group := c.findGroup(paymentKind, hashName(customerID))
	return listRows[Charge](ctx, c, group, buildPath("customers", customerID, "charges"), options, validateName("customer_id", customerID))
}

// ListOrders iterates over all orders. It and the lists below need the admin token.
func (c *Client) ListOrders(ctx context.Context, options ListOptions) iter.Seq2[Order, error] {
	return listRows[Order](ctx, c, c.findNamedGroup(options.Group), []byte("/v1/orders"), options, nil)
}

// ListCharges iterates over all charges.
func (c *Client) ListCharges(ctx context.Context, options ListOptions) iter.Seq2[Charge, error] {
	return listRows[Charge](ctx, c, c.findNamedGroup(options.Group), []byte("/v1/charges"), options, nil)
}

// ListSKUs iterates over all SKUs.
func (c *Client) ListSKUs(ctx context.Context, options ListOptions) iter.Seq2[SKU, error] {
	return listRows[SKU](ctx, c, c.findNamedGroup(options.Group), []byte("/v1/skus"), options, nil)
}

// ListAccounts iterates over all accounts.
func (c *Client) ListAccounts(ctx context.Context, options ListOptions) iter.Seq2[Account, error] {
	return listRows[Account](ctx, c, c.findNamedGroup(options.Group), []byte("/v1/accounts"), options, nil)
}

// GetEvents returns the events after options.Cursor. NextCursor is always set: save it once the page is processed.
// The events token suffices.
func (c *Client) GetEvents(ctx context.Context, options ListOptions) (*Page[Event], error) {
	return fetch[Page[Event]](ctx, c, newPageRequest(nil, []byte("/v1/events"), options))
}

func newPageRequest(group *replicaGroup, path []byte, options ListOptions) *request {
	query := url.Values{"limit": {strconv.Itoa(cmp.Or(options.PageSize, 1000))}}
	if options.Cursor != "" {
		query.Set("cursor", options.Cursor)
	}
	if options.Group != "" {
		query.Set("group", options.Group)
	}
	for name, bound := range map[string]time.Time{"created_from": options.CreatedFrom, "created_before": options.CreatedBefore} {
		if !bound.IsZero() {
			query.Set(name, bound.UTC().Format(time.RFC3339Nano))
		}
	}
	if options.Partition != (Partition{}) {
		query.Set("partition", fmt.Sprintf("%d/%d", options.Partition.Index, options.Partition.Count))
	}
	if options.Wait != 0 {
		query.Set("wait", strconv.FormatFloat(options.Wait.Seconds(), 'f', -1, 64))
	}
	r := newGetRequest(group, []byte(string(path)+"?"+query.Encode()))
	r.isBulk, r.wait = true, max(options.Wait, 0)
	return r
}

func listRows[T any](ctx context.Context, c *Client, group *replicaGroup, path []byte, options ListOptions, nameErr error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		yieldPage := func(page *Page[T], err error) (hasMore bool) {
			if err != nil {
				yield(*new(T), err)
				return false
			}
			for _, row := range page.Data {
				if !yield(row, nil) {
					return false
				}
			}
			return page.NextCursor != ""
		}
		first, err := fetch[Page[T]](ctx, c, newPageRequest(group, path, options), nameErr)
		if !yieldPage(first, err) {
			return
		}
		fetchCtx, cancel := context.WithCancel(ctx)
		pages := make(chan func() (*Page[T], error), readAheadPageCount-1)
		rest := options
		rest.Cursor = first.NextCursor
		go readAhead(fetchCtx, c, group, path, rest, pages)
		defer func() {
			cancel()
			for range pages { // Lets readAhead end.
			}
		}()
		for getPage := range pages {
			if !yieldPage(getPage()) {
				return
			}
		}
	}
}

// readAhead requests each page as soon as the previous one has arrived, and decodes the pages in parallel: decoding
// takes longer than fetching. It closes pages after the last page or an error.
func readAhead[T any](ctx context.Context, c *Client, group *replicaGroup, path []byte, options ListOptions, pages chan<- func() (*Page[T], error)) {
	defer close(pages)
	for options.Cursor != "" {
		if group != nil && group != c.findNamedGroup(group.name) {
			group = nil // The routes were discarded, so the cursor may be from the endpoints' new cluster.
		}
		r := newPageRequest(group, path, options)
		finished, err := c.perform(ctx, r)
		if err == nil {
			options.Cursor, err = findNextCursor(finished.response.Body)
		}
		if err != nil {
			pages <- func() (*Page[T], error) { return nil, err }
			return
		}
		decodePage := sync.OnceValues(func() (*Page[T], error) { return decodeResponse[Page[T]](r, finished.response.Body) })
		go decodePage() //nolint:errcheck // The consumer's call returns the error.
		pages <- decodePage
	}
}

// findNextCursor returns "" for the last page, and for a malformed one, whose decoding then fails.
func findNextCursor(page []byte) (cursor string, err error) {
	for members := jsonscan.New(page); members.Next(); {
		if string(members.Name) == "next_cursor" {
			err = json.Unmarshal(members.Value, &cursor)
		}
	}
	return cursor, err
}
