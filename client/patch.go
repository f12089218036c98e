package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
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
	// Sale replaces the whole sale. ClearSale removes it, and overrides Sale.
	Sale      *Sale
	ClearSale bool
	// IfMatch, if set, is the ETag of an earlier read. The result is PreconditionFailed if the SKU was patched since.
	IfMatch string
	// OmitStock leaves the result's Stock unset. Otherwise the result waits, as GetSKU does, for the transactions in doubt,
	// and is ErrOutcomeUnknown while an order group that has one is down.
	OmitStock bool
}

// PatchSKU changes a SKU's attributes. Every request is conditional on the SKU's ETag.
// Unless patch.IfMatch is set, PatchSKU reads it first, and starts again if another patch intervenes.
// After ErrOutcomeUnknown the patch can still apply, but never after a later patch has.
func (c *Client) PatchSKU(ctx context.Context, sku string, patch SKUPatch) (*SKU, error) {
	if patch.IfMatch != "" {
		return c.sendPatch(ctx, sku, patch)
	}
	for deadline := time.Now().Add(c.config.RetryTimeout); ; {
		current, err := c.GetAvailability(ctx, sku)
		if _, isRefusal := errors.AsType[*APIError](err); isRefusal {
			return nil, err
		} else if err != nil {
			return nil, wrapFailure(http.MethodPatch, err)
		}
		// A compressing proxy marks the ETag as weak, although it still names the version.
		patch.IfMatch = strings.TrimPrefix(current.ETag, "W/")
		patched, err := c.sendPatch(ctx, sku, patch)
		if !errors.Is(err, PreconditionFailed) || time.Now().After(deadline) {
			return patched, err
		}
	}
}

func (c *Client) sendPatch(ctx context.Context, sku string, patch SKUPatch) (*SKU, error) {
	if !isPrintableASCII(patch.IfMatch) {
		return nil, newInvalidRequestError("IfMatch %.200q must be printable ASCII", patch.IfMatch)
	}
	body, err := patch.encode()
	r := &request{
		Request: httpclient.Request{Method: http.MethodPatch, Path: buildPath("skus", sku), Body: body, IfMatch: patch.IfMatch, PrefersMinimal: patch.OmitStock},
		group:   c.findGroup(inventoryKind, hashName(sku)), isBulk: true,
	}
	if err = cmp.Or(validateName("sku", sku), err); err != nil {
		return nil, err
	}
	return c.fetchWithHedge(ctx, r)
}

// fetchWithHedge sends a second copy of a patch to another node once the first one's is silent or deposed. At most one copy applies,
// so a success is final. The other copy can cause a 412, which therefore counts only if both get it.
// Reading the SKU cannot tell whose patch set its values.
func (c *Client) fetchWithHedge(ctx context.Context, r *request) (*SKU, error) {
	type result struct {
		sku *SKU
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// silentNodes has nil for a node that still answers.
	results, silentNodes := make(chan result, 2), make(chan *node, 1)
	send := func(r *request) {
		sku, err := fetch[SKU](ctx, c, r)
		results <- result{sku, err}
	}
	first := *r
	first.startHedge = func(n *node, isSilent bool) {
		if !isSilent {
			n = nil
		}
		select {
		case silentNodes <- n:
		default:
		}
	}
	go send(&first)
	var failure error
	for pendingCount, hedgeTrigger := 1, silentNodes; pendingCount > 0; {
		select {
		case n := <-hedgeTrigger:
			if n != nil {
				n.recordFailure(0, errSilent)
			}
			pendingCount, hedgeTrigger = pendingCount+1, nil
			go send(r)
		case finished := <-results:
			if finished.err == nil {
				return finished.sku, nil
			}
			if pendingCount--; failure == nil || errors.Is(finished.err, ErrOutcomeUnknown) {
				failure = finished.err
			}
		}
	}
	return nil, failure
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
	if p.ClearSale {
		fields["sale"] = nil
	} else if p.Sale != nil {
		fields["sale"] = p.Sale
	}
	return json.Marshal(fields)
}
