package client

import (
	"context"
	"slices"

	"github.com/go-json-experiment/json"
)

// FindSKUs returns those of any number of SKUs that exist, as ListSKUs does, in any order. It needs the admin token.
func (c *Client) FindSKUs(ctx context.Context, skus []string) ([]SKU, error) {
	return findRows[SKU](ctx, c, "/v1/lookups/skus", skus, MaxBulkRows)
}

// FindAccounts is FindSKUs for accounts.
func (c *Client) FindAccounts(ctx context.Context, customerIDs []string) ([]Account, error) {
	return findRows[Account](ctx, c, "/v1/lookups/accounts", customerIDs, MaxBulkRows)
}

// FindAvailability is GetAvailability for those of any number of SKUs that exist, in any order. The results have no ETag.
func (c *Client) FindAvailability(ctx context.Context, skus []string) ([]Availability, error) {
	const maxNameCount = 1000
	return findRows[Availability](ctx, c, "/v1/lookups/availability", skus, maxNameCount)
}

// maxShopperNameCount is the largest lookup of availability that has the short timeout of a point read.
const maxShopperNameCount = 100

func findRows[T any](ctx context.Context, c *Client, path string, names []string, chunkSize int) (rows []T, err error) {
	for chunk := range slices.Chunk(names, chunkSize) {
		body, err := json.Marshal(map[string][]string{"names": chunk})
		if err != nil {
			return nil, newInvalidRequestError("%v", err)
		}
		r := newPostRequest(nil, []byte(path), body)
		r.isBulk = chunkSize == MaxBulkRows || len(chunk) > maxShopperNameCount
		page, err := fetch[Page[T]](ctx, c, r)
		if err != nil {
			return nil, err
		}
		rows = append(rows, page.Data...)
	}
	return rows, nil
}
