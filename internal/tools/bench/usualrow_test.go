package bench

import (
	"net/http"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestUsualRowsAreRenderedRowsThatPassTheDecodedCheck(t *testing.T) {
	options := NewOptions()
	options.SelloutSKUs = 1
	g, renderer := &generator{workload: newWorkload(&options)}, new(render.Renderer)
	for _, payment := range []client.Payment{{}, {Authorization: "auth", Amount: 100}} {
		checkout := schema.Request{Operation: schema.Checkout, Owner: []byte("alice"), Key: []byte("key"), Cart: schema.Cart{
			Lines: []schema.Line{{SKU: []byte("tent"), Quantity: 1, UnitPrice: 100}}, Payment: schema.Payment{Authorization: []byte(payment.Authorization), Amount: payment.Amount},
		}}
		record := schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: schema.MinSequence}, CreatedAt: 1_800_000_000_123, Request: checkout.Append(nil)}
		mustRender := func(body []byte, err error) []byte {
			if err != nil {
				t.Fatal(err)
			}
			return body
		}
		answer := mustRender(renderer.AppendRecord(nil, &record))
		request := &client.CheckoutRequest{CustomerID: "alice", IdempotencyKey: "key", Lines: []client.Line{{SKU: "tent", Quantity: 1, UnitPrice: 100}}, Payment: payment}
		order := &sample{
			orderID: string(matchUsualOrder(answer, request, 100)), orderHash: hashUsualOrder(answer, request, 100),
			customerID: "alice", total: 100, authorization: payment.Authorization,
		}
		sku := schema.Row{Name: []byte("tent"), Quantity: 905, Price: 100, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
		charge := schema.Charge{Attempt: record.Attempt, Customer: checkout.Owner, Amount: 100, CreatedAt: record.CreatedAt, Authorization: checkout.Cart.Payment.Authorization}
		bodies := map[client.ReadKind][]byte{
			client.ReadSKU:          mustRender(renderer.AppendSKU(nil, sku.Append(nil))),
			client.ReadAvailability: mustRender(renderer.AppendAvailability(nil, (&schema.Availability{Row: sku, MinStock: 10, MaxStock: 12}).Append(nil))),
			client.ReadOrder:        mustRender(renderer.AppendOrder(nil, schema.AppendOrderView(nil, schema.RefundStatus{}, record.Append(nil)))),
			client.ReadCharge:       mustRender(renderer.AppendCharge(nil, charge.Append(nil))),
			client.ReadOutcome:      render.AppendCheckoutOutcome(nil, &record),
		}
		if payment.Authorization == "" {
			bodies[client.ReadAccount] = mustRender(renderer.AppendAccount(nil, (&schema.Row{Name: checkout.Owner, Quantity: initialBalance - 100}).Append(nil)))
		}
		for kind, body := range bodies {
			r := &read{Read: client.Read{Kind: kind, Name: "tent"}, generator: g, order: order}
			if !r.isUsualRow(body) {
				t.Errorf("%s is not usual", body)
			}
			for offset := range body {
				for _, inserted := range []string{"", "0", "1", "9", "-", ",", `"`, `\`, "~", "\xff"} {
					for _, changed := range [][]byte{slices.Concat(body[:offset], []byte(inserted), body[offset:]), slices.Concat(body[:offset], []byte(inserted), body[offset+1:])} {
						if err := r.checkDecodedRow(&client.Reply{StatusCode: http.StatusOK, Body: changed}); r.isUsualRow(changed) && err != nil {
							t.Errorf("%s is usual, but fails the check: %v", changed, err)
						}
					}
				}
			}
		}
	}
}
