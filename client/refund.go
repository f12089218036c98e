package client

import (
	"context"

	"github.com/go-json-experiment/json"
)

// PartialRefund returns some of an order's money and units. Amount is positive, or 0 with Lines. Restock covers Lines.
type PartialRefund struct {
	Amount  int64        `json:"amount"`
	Lines   []RefundLine `json:"lines,omitempty"`
	Restock bool         `json:"restock"`
}

// RefundPart is RefundOrder for a part. More money or units than remain is the decline RefundExceedsOrder.
func (c *Client) RefundPart(ctx context.Context, orderID, key string, part PartialRefund) (*Receipt, error) {
	body, err := json.Marshal(part)
	if err != nil {
		return nil, newInvalidRequestError("%v", err)
	}
	r := newPostRequest(c.findGroup(orderKind, hashOrderID(orderID)), buildPath("orders", orderID, "refunds"), body)
	return c.postKeyed(ctx, r, key, validateName("order_id", orderID))
}
