package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

// SKUPatch changes the attributes that are not nil.
type SKUPatch struct {
	Price, PurchaseLimit *int64
	OnSale               *bool
	// ClearPurchaseLimit removes the limit, and overrides PurchaseLimit.
	ClearPurchaseLimit bool
	// IfMatch, if set, is the ETag of an earlier read. The result is PreconditionFailed if the SKU was patched since.
	IfMatch string
}

// PatchSKU changes a SKU's attributes. Every request is conditional on the SKU's ETag, which PatchSKU reads first unless
// patch.IfMatch is set. After ErrOutcomeUnknown the patch can still apply, but never after a later patch has.
func (c *Client) PatchSKU(ctx context.Context, sku string, patch SKUPatch) (*SKU, error) {
	if patch.IfMatch != "" {
		return c.sendPatch(ctx, sku, patch)
	}
	for deadline := time.Now().Add(c.config.RetryTimeout); ; {
		current, err := c.readETag(ctx, sku)
		if _, isRefusal := errors.AsType[*APIError](err); isRefusal {
			return nil, err
		} else if err != nil {
			return nil, wrapFailure(http.MethodPatch, err)
		}
		patch.IfMatch = current.ETag
		patched, err := c.sendPatch(ctx, sku, patch)
		if !errors.Is(err, PreconditionFailed) || time.Now().After(deadline) {
			return patched, err
		}
	}
}

// readETag returns a SKU with at least its ETag. It prefers the availability, which waits for no transaction in doubt.
func (c *Client) readETag(ctx context.Context, sku string) (*SKU, error) {
	r := newGetRequest(c.findGroup(inventoryKind, hashName(sku)), buildPath("skus", sku, "availability"))
	current, err := fetch[SKU](ctx, c, r, validateName("sku", sku))
	if err == nil && current.ETag == "" { // The node has an earlier release.
		return c.GetSKU(ctx, sku)
	}
	return current, err
}

func (c *Client) sendPatch(ctx context.Context, sku string, patch SKUPatch) (*SKU, error) {
	if !isPrintableASCII(patch.IfMatch) {
		return nil, newInvalidRequestError("IfMatch %.200q must be printable ASCII", patch.IfMatch)
	}
	body, err := patch.encode()
	r := &request{
		Request: httpclient.Request{Method: http.MethodPatch, Path: buildPath("skus", sku), Body: body, IfMatch: patch.IfMatch},
		group:   c.findGroup(inventoryKind, hashName(sku)), isBulk: true,
		isSentOnce: patch.IfMatch == "" || patch.IfMatch == "*", // The first release has no ETag.
	}
	// A 412 after an unanswered attempt stays unknown. Reading the SKU cannot tell whose patch set its values.
	return fetch[SKU](ctx, c, r, validateName("sku", sku), err)
}

func (p *SKUPatch) encode() ([]byte, error) {
	fields := map[string]any{}
	if p.Price != nil {
		fields["price"] = p.Price
	}
	if p.OnSale != nil {
		fields["on_sale"] = p.OnSale
	}
	if p.ClearPurchaseLimit {
		fields["purchase_limit"] = nil
	} else if p.PurchaseLimit != nil {
		fields["purchase_limit"] = p.PurchaseLimit
	}
	return json.Marshal(fields)
}
